package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestCrossRegionIsTheSameOnALateRepeat(t *testing.T) {
	r := startClockRun(t, 2)
	expectedFlags := map[string]bool{
		r.formatPayment("withdraw", regionEU, 900): true, r.formatPayment("withdraw", regionEU, 5000): true, r.formatPayment("deposit", regionEU, 1): false,
	}
	for range 2 {
		for text, expected := range expectedFlags {
			require.Equal(t, expected, r.executeOperation(regionEU, "%s", text).GetWrite().GetCrossRegion(), text)
		}
		// Each write after a minute ends one generation of the replicas' volatile set.
		for range 2 {
			for _, target := range r.nodes {
				target.pausedUntil = r.now + 2*time.Minute
			}
			r.runFor(2*time.Minute + 2*time.Second)
			r.depositFunds(regionEU)
		}
	}
}

func TestLateAttemptOfAHintReplacesNoLaterHint(t *testing.T) {
	r := startClockRun(t, 2)
	newHint := func(amount int64) *wire.Request {
		request := new(wire.Request)
		hint := &pb.PlacementHint{AccountId: "us.payer", Region: "eu", Amount: amount}
		require.NoError(t, r.regions[regionUS].converter.ConvertPlacementHint(hint, request))
		return request
	}
	home := r.regions[regionUS]
	paused := home.servers[2]
	home.servers, paused.pausedUntil = home.servers[:2], r.now+5*time.Second
	r.sendRequest(paused, newHint(900), server.DefaultTimeout, func(checker.Attempt, *wire.Response) {})
	r.runFor(server.DefaultTimeout)
	for _, amount := range []int64{900, 1} {
		require.NoError(t, server.ConvertError(r.callNode(home.servers[0], newHint(amount))))
	}
	r.client.waitForCalls()
	hints := r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetPlacementHints()
	require.Len(t, hints, 1)
	knownbugs.ExpectFailure(t, "delayed-hint-replaces-newer", func(t require.TestingT) { require.EqualValues(t, 1, hints[0].GetAmount()) })
}
