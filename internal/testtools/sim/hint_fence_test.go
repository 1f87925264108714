package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

// hintCall stands for the server of target, which repeats the hint of a client without the Hint-Fence header while a probe finds that client waiting.
type hintCall struct {
	target                  *node
	amount                  int64
	attemptCount            int
	isCanceled, isConfirmed bool
}

func (c *hintCall) sendAttempt(t *testing.T, fence uint64) {
	s, request := c.target.s, new(wire.Request)
	hint := &pb.PlacementHint{AccountId: "us.payer", Region: "eu", Amount: c.amount}
	require.NoError(t, s.regions[regionUS].converter.ConvertPlacementHint(hint, request))
	request.Hint.Fence, c.attemptCount = &fence, c.attemptCount+1
	s.sendRequest(c.target, request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
		if c.isConfirmed = server.ConvertError(response) == nil && response.HintFence == 0; response.HintFence != 0 && !c.isCanceled {
			c.sendAttempt(t, response.HintFence)
		}
	})
}

func readHintAmount(t *testing.T, r *clockRun) int64 {
	hints := r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetPlacementHints()
	require.Len(t, hints, 1)
	return hints[0].GetAmount()
}

func TestHintAtAPausedNodeReplacesNoLaterHint(t *testing.T) {
	r := startClockRun(t, 2)
	home := r.regions[regionUS]
	paused := home.servers[2]
	home.servers, paused.pausedUntil = home.servers[:2], r.now+5*time.Second
	abandoned := hintCall{target: paused, amount: 900}
	abandoned.sendAttempt(t, 0)
	r.runFor(server.DefaultTimeout)
	abandoned.isCanceled = true
	for _, amount := range []int64{900, 1} {
		later := hintCall{target: home.servers[0], amount: amount}
		later.sendAttempt(t, 0)
		r.runFor(time.Second)
		require.True(t, later.isConfirmed)
	}
	r.client.waitForCalls()
	require.EqualValues(t, 1, readHintAmount(t, r))
}

// countConcurrentHintAttempts returns the most attempts that one of 100 hints takes, whose amounts differ by amountStep.
func countConcurrentHintAttempts(t *testing.T, amountStep int) (maxAttemptCount int) {
	r := startClockRun(t, 2)
	calls := make([]hintCall, 100)
	for index := range calls {
		calls[index] = hintCall{target: r.drawServer(regionUS), amount: int64(10 + index*amountStep)}
		calls[index].sendAttempt(t, 0)
	}
	r.client.waitForCalls()
	for _, call := range calls {
		require.True(t, call.isConfirmed)
		maxAttemptCount = max(maxAttemptCount, call.attemptCount)
	}
	require.GreaterOrEqual(t, readHintAmount(t, r), int64(10))
	return maxAttemptCount
}

func TestEqualConcurrentHintsNeedFewAttempts(t *testing.T) {
	require.Less(t, countConcurrentHintAttempts(t, 0), 20)
}

func TestDifferentConcurrentHintsNeedFewAttempts(t *testing.T) {
	require.Equal(t, 2, countConcurrentHintAttempts(t, 1))
}

// sendFencedHint makes one attempt of a hint for eu in us, and returns the next fence, or 0 for success.
func (r *clockRun) sendFencedHint(amount int64, durationSeconds uint32, fence uint64) uint64 {
	request := &wire.Request{Operation: wire.Operation_SET_HINT, Account: "us.payer", Hint: &wire.Hint{
		Region: regionEU, Amount: amount, DurationSeconds: durationSeconds, Fence: &fence,
	}}
	response := r.callNode(r.drawServer(regionUS), request)
	require.NoError(r.t, server.ConvertError(response))
	return response.HintFence
}

// The later hint holds, whichever attempt arrives first, and also if the leader changes before one of the four steps.
func TestAbandonedHintThatCommitsDuringALaterOneIsReplaced(t *testing.T) {
	r := startClockRun(t, 2)
	for _, later := range []*wire.Hint{{Amount: 1, DurationSeconds: 600}, {Amount: 900, DurationSeconds: 300}} {
		for _, isAbandonedFirst := range []bool{true, false} {
			for restartIndex := range 4 {
				var abandonedFence, laterFence uint64
				sendAbandoned := func() { abandonedFence = r.sendFencedHint(900, 600, abandonedFence) }
				sendLater := func() { laterFence = r.sendFencedHint(later.Amount, later.DurationSeconds, laterFence) }
				steps := []func(){sendAbandoned, sendLater, sendLater, sendAbandoned}
				if isAbandonedFirst {
					steps[2], steps[3] = sendAbandoned, sendLater
				}
				for index, step := range steps {
					if index == restartIndex && index > 0 {
						r.restartRegion(regionUS, time.Millisecond)
					}
					step()
				}
				if restartIndex == 0 {
					require.Zero(t, abandonedFence, "the abandoned hint is neither committed nor replaced")
				}
				if laterFence != 0 {
					sendLater()
				}
				require.Zero(t, laterFence)
				hints := r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetPlacementHints()
				require.Len(t, hints, 1)
				require.Equal(t, later.Amount, hints[0].GetAmount())
				require.InDelta(t, later.DurationSeconds, hints[0].GetDurationSeconds(), 30)
			}
		}
	}
}

func TestHintWithAFenceThatWasNotIssuedIsNotPosted(t *testing.T) {
	r := startClockRun(t, 2)
	require.NotZero(t, r.sendFencedHint(1, 600, r.sendFencedHint(1, 600, 0)+uint64(time.Second)))
}
