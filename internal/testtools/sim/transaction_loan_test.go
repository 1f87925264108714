package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// The second transaction starts once us has the rights of eu.alice, and reserves them before the first one is refused.
func TestOverlappingRefusedTransactionsReturnTheirRights(t *testing.T) {
	r := startClockRun(t, 2)
	r.executeOperation(regionEU, `{"create_account": {"id": "eu.alice", "currency": "USD", "opening_balance": 1000}}`)
	creditID := r.openPlacedAccount(regionUS, 50)
	r.runFor(2 * time.Second)
	first := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatOverdraft("eu.alice", creditID, 2000))
	r.runFor(300 * time.Millisecond)
	require.Nil(t, first.Result)
	second := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatOverdraft("eu.alice", creditID, 2000))
	require.Equal(t, "insufficient_funds", r.awaitWrite(first).Reason.String())
	require.Equal(t, "insufficient_funds", r.awaitWrite(second).Reason.String())
	r.runFor(convergenceLimit)
	rightsOfEU := r.getRightsOfEU("eu.alice")
	knownbugs.ExpectFailure(t, "overlapping-refusals-keep-rights", func(t require.TestingT) {
		require.Equal(t, "1000", rightsOfEU)
	})
}
