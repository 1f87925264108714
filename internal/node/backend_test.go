package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestRequestTimesOutAtItsDeadline(t *testing.T) {
	for _, age := range []time.Duration{0, 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			backend, receiveTime := &backend{inbox: newInbox()}, time.Now().Add(-age)
			go backend.expireRequests(t.Context())
			responses := make(chan *wire.Response, 1)
			backend.Submit([]*wire.Request{{TimeoutMs: 2000}}, receiveTime, func(_ int, response *wire.Response) { responses <- response })
			for range 8000 {
				submitRequests(backend, 1, time.Minute)
			}
			response := receiveValue(t, responses)
			require.Equal(t, wire.Code_TIMEOUT, response.Code)
			require.Contains(t, response.Message, "retry with the same ID")
			require.Equal(t, 2*time.Second, time.Since(receiveTime))
		})
	}
}

// timeoutRecorder is a host that records the timeout_ms of each request.
type timeoutRecorder struct {
	fakeHost
	timeouts []uint32
}

func (h *timeoutRecorder) Submit(request *wire.Request, _ int, _ func(int, *wire.Response)) {
	h.timeouts = append(h.timeouts, request.TimeoutMs)
}

func TestWaitInTheInboxDoesNotMoveTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, recorder := &eventLoop{backend: &backend{inbox: newInbox()}}, new(timeoutRecorder)
		expired := submitRequests(loop.backend, 1, 100*time.Millisecond)
		submitRequests(loop.backend, maxRequestsPerIteration, time.Second)
		submitRequests(loop.backend, 1, time.Second)
		<-time.After(300 * time.Millisecond)
		require.NoError(t, loop.deliverInputs(recorder, time.Now()))
		require.Equal(t, wire.Code_TIMEOUT, receiveValue(t, expired).Code)
		require.Len(t, recorder.timeouts, maxRequestsPerIteration)
		require.InDelta(t, 700, recorder.timeouts[0], 1)
		require.Equal(t, 300*time.Millisecond, loop.batch.backlogDelay)
	})
}
