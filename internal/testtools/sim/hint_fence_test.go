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

// hintCall stands for the server of target, which repeats the hint of a client without the Hint-Fence header until it sees a cancellation.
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
	for name, isCancellationDelivered := range map[string]bool{"canceled": true, "cancellation delayed": false} {
		t.Run(name, func(t *testing.T) {
			r := startClockRun(t, 2)
			home := r.regions[regionUS]
			paused := home.servers[2]
			home.servers, paused.pausedUntil = home.servers[:2], r.now+5*time.Second
			abandoned := hintCall{target: paused, amount: 900, isCanceled: isCancellationDelivered}
			abandoned.sendAttempt(t, 0)
			r.runFor(server.DefaultTimeout)
			for _, amount := range []int64{900, 1} {
				later := hintCall{target: home.servers[0], amount: amount}
				later.sendAttempt(t, 0)
				r.runFor(time.Second)
				require.True(t, later.isConfirmed)
			}
			r.client.waitForCalls()
			amount := readHintAmount(t, r)
			requireLastHint := func(t require.TestingT) { require.EqualValues(t, 1, amount) }
			if isCancellationDelivered {
				requireLastHint(t)
			} else {
				knownbugs.ExpectFailure(t, "delayed-hint-replaces-newer", requireLastHint)
			}
		})
	}
}

func TestConcurrentHintsNeedFewAttempts(t *testing.T) {
	r := startClockRun(t, 2)
	calls := make([]hintCall, 100)
	for index := range calls {
		calls[index] = hintCall{target: r.drawServer(regionUS), amount: int64(10 + index)}
		calls[index].sendAttempt(t, 0)
	}
	r.client.waitForCalls()
	for _, call := range calls {
		require.True(t, call.isConfirmed)
		require.Less(t, call.attemptCount, 20)
	}
	require.GreaterOrEqual(t, readHintAmount(t, r), int64(10))

	later := hintCall{target: r.drawServer(regionUS), amount: 1}
	later.sendAttempt(t, 0)
	r.client.waitForCalls()
	require.EqualValues(t, 1, readHintAmount(t, r))
}
