package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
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

// The delayed attempt has a fence, as from the SDK. The last hint lasts for 1 s, so it expires during the longer delays.
func TestLateAttemptOfAHintReplacesNoLaterHint(t *testing.T) {
	r := startClockRun(t, 2)
	sendHint := func(amount int64, durationSeconds uint32, fence uint64) (nextFence uint64) {
		request := new(wire.Request)
		hint := &pb.PlacementHint{AccountId: "us.payer", Region: "eu", Amount: amount, DurationSeconds: durationSeconds}
		require.NoError(t, r.regions[regionUS].converter.ConvertPlacementHint(hint, request))
		request.Hint.Fence = &fence
		response := r.callNode(r.regions[regionUS].servers[0], request)
		require.NoError(t, server.ConvertError(response))
		return response.HintFence
	}
	delayedFence := sendHint(900, 600, 0)
	require.Zero(t, sendHint(900, 600, sendHint(900, 600, 0)))
	require.Zero(t, sendHint(1, 1, sendHint(1, 1, 0)))
	for _, step := range []struct {
		delay           time.Duration
		expectedAmounts []int64
	}{{0, []int64{1}}, {5 * time.Second, nil}, {70 * time.Second, nil}} {
		r.runFor(step.delay)
		nextFence := sendHint(900, 600, delayedFence)
		var amounts []int64
		for _, hint := range r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetPlacementHints() {
			amounts = append(amounts, hint.GetAmount())
		}
		require.Equal(t, step.expectedAmounts, amounts, "after %v", step.delay)
		// While its fence is valid, the attempt counts as replaced by the last hint.
		if step.delay < time.Minute {
			require.Zero(t, nextFence, "after %v", step.delay)
		} else {
			require.Greater(t, nextFence, delayedFence)
		}
	}
}
