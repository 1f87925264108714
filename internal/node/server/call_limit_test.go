package server

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/wire"
)

func newFixedService(stopping context.Context, code wire.Code) *service {
	return &service{
		pacer:     new(pace.Pacer),
		converter: NewConverter(newTestCluster(), 0), backend: &fixedBackend{response: &wire.Response{Code: code}},
		stopping: stopping, metrics: newRequestMetrics(),
	}
}

// measureDeposit returns the duration of one call, on the simulated clock of synctest.
func measureDeposit(ctx context.Context, s *service, timeout time.Duration) time.Duration {
	startTime := time.Now()
	ctx = context.WithValue(ctx, callOptionsKey{}, &callOptions{scope: config.ScopeWrite, timeout: timeout})
	_, _ = s.Deposit(ctx, &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 1})
	return time.Since(startTime)
}

func TestRejectionRateDoesNotGrowWithClientsThatRetryAtOnce(t *testing.T) {
	for _, clientCount := range []int{10, 1000} {
		synctest.Test(t, func(t *testing.T) {
			const attemptCount = 20_000
			s, startTime := newFixedService(t.Context(), wire.Code_OVERLOADED), time.Now()
			var clients sync.WaitGroup
			var startedCount atomic.Int64
			for range clientCount {
				clients.Go(func() {
					for startedCount.Add(1) <= attemptCount {
						measureDeposit(t.Context(), s, DefaultTimeout)
					}
				})
			}
			clients.Wait()
			require.InEpsilon(t, attemptCount*rejectionInterval, time.Since(startTime), 0.1, "%d clients", clientCount)
		})
	}
}

func TestRejectionDelay(t *testing.T) {
	const ok, overloaded, millisecond = wire.Code_OK, wire.Code_OVERLOADED, time.Millisecond
	for name, c := range map[string]struct {
		code                    wire.Code
		callCount, delayedCount int64
		timeout, expected       time.Duration
	}{
		"confirmation":        {code: ok, delayedCount: 99},
		"conflict":            {code: wire.Code_CONFLICT, delayedCount: 99},
		"only rejection":      {code: overloaded, expected: rejectionInterval},
		"unavailable":         {code: wire.Code_UNAVAILABLE, delayedCount: 99, expected: 100 * rejectionInterval},
		"call limit":          {code: ok, callCount: maxUnaryCalls, delayedCount: 99, expected: 100 * rejectionInterval},
		"short timeout":       {code: overloaded, delayedCount: 10_000, timeout: time.Second, expected: 400 * millisecond},
		"long timeout":        {code: overloaded, delayedCount: 10_000, timeout: timing.MaxRequestTimeout, expected: 800 * millisecond},
		"too many open calls": {code: ok, callCount: maxUnaryCalls, delayedCount: maxOpenCalls - maxUnaryCalls},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newFixedService(t.Context(), c.code)
			s.queue.activeCount = c.callCount
			s.delayedRejectionCount.Store(c.delayedCount)
			require.Equal(t, c.expected, measureDeposit(t.Context(), s, c.timeout), name)
			require.Equal(t, c.callCount, s.queue.activeCount, name)
			require.Equal(t, c.delayedCount, s.delayedRejectionCount.Load(), name)
		})
	}
}

func TestRejectionIsNotDelayedWhenLateCanceledOrStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		s, startTime := &service{stopping: t.Context()}, time.Now()
		s.delayRejection(t.Context(), startTime.Add(-DefaultTimeout/2), DefaultTimeout)
		s.delayRejection(canceled, startTime, DefaultTimeout)
		s.stopping = canceled
		s.delayRejection(t.Context(), startTime, DefaultTimeout)
		require.Zero(t, time.Since(startTime))
	})
}

func TestWaitingCallDoesNotRetainItsBody(t *testing.T) {
	const callCount, paddingSize = 100, 200 << 10
	backend := make(manualBackend, callCount)
	f, body := startFixture(t, backend, nil), depositBody+strings.Repeat(" ", paddingSize)
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties every sync.Pool.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialSize, submissions := measureHeap(), make([]submission, callCount)
	var clients sync.WaitGroup
	for index := range submissions {
		clients.Go(func() { f.sendHTTP(t, depositRoute, body, timeoutHeader, timing.MaxRequestTimeout.String()) })
		submissions[index] = <-backend
	}
	growth := measureHeap() - initialSize
	for _, submission := range submissions {
		submission.confirmAll()
	}
	clients.Wait()
	require.Less(t, growth, int64(callCount*paddingSize/2))
}

// readBlockingBackend confirms writes, and answers no read.
type readBlockingBackend struct{}

func (readBlockingBackend) Submit(requests []*wire.Request, _ time.Time, done func(int, *wire.Response)) {
	if requests[0].IsWrite() {
		done(0, &wire.Response{Timestamp: 1})
	}
}

func TestBlockedReadsLeaveSlotsForWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFixedService(t.Context(), wire.Code_OK)
		s.backend = readBlockingBackend{}
		ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callOptionsKey{}, &callOptions{scope: config.ScopeWrite}))
		defer cancel()
		for range maxUnaryCalls + 100 {
			go func() { _, _ = s.GetAccount(ctx, &pb.GetAccountRequest{Id: "us.a"}) }()
		}
		synctest.Wait()
		require.EqualValues(t, maxUnaryCalls, s.queue.getActiveCount())
		_, err := s.Deposit(ctx, &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 1})
		require.NoError(t, err)
	})
}
