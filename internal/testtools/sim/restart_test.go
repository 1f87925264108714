package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

// The start itself takes a round trip to the witnesses in other regions.
func TestRestartedNodeDoesNotWaitForPeriodicLeaderNotice(t *testing.T) {
	r := startIdleAccounts(t, 1, 1, 100_000)
	home := r.regions[regionUS]
	target := home.nodes[home.placement[0][0].Index()]
	for downtime := time.Second; downtime < 1500*time.Millisecond; downtime += 125 * time.Millisecond {
		r.runFor(3 * time.Second)
		target.killProcess()
		r.runFor(downtime)
		target.startProcess()
		startTime := r.now
		response := r.callNode(target, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.getAccountID(0)})
		require.Equal(t, wire.Code_OK, response.Code)
		t.Logf("answered %v after the start", r.now-startTime)
		require.Less(t, r.now-startTime, 150*time.Millisecond)
	}
}
