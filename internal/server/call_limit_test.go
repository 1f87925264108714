package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func newFixedService(stopping context.Context, code wire.Code) *service {
	return &service{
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
	for name, c := range map[string]struct {
		code                    wire.Code
		callCount, delayedCount int64
		isStopping              bool
		expected                time.Duration
	}{
		"confirmation":       {code: wire.Code_OK, delayedCount: 99},
		"conflict":           {code: wire.Code_CONFLICT, delayedCount: 99},
		"only rejection":     {code: wire.Code_OVERLOADED, expected: rejectionInterval},
		"unavailable":        {code: wire.Code_UNAVAILABLE, delayedCount: 99, expected: 100 * rejectionInterval},
		"call limit":         {code: wire.Code_OK, callCount: maxUnaryCalls, delayedCount: 99, expected: 100 * rejectionInterval},
		"share of timeout":   {code: wire.Code_OVERLOADED, delayedCount: 10_000, expected: 400 * time.Millisecond},
		"too many delayed":   {code: wire.Code_OVERLOADED, delayedCount: maxDelayedRejections},
		"server is stopping": {code: wire.Code_OVERLOADED, delayedCount: 99, isStopping: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			stopping, stop := context.WithCancel(t.Context())
			defer stop()
			if c.isStopping {
				stop()
			}
			s := newFixedService(stopping, c.code)
			s.callCount.Store(c.callCount)
			s.delayedRejectionCount.Store(c.delayedCount)
			require.Equal(t, c.expected, measureDeposit(t.Context(), s, time.Second), name)
			require.Equal(t, c.callCount, s.callCount.Load(), name)
			require.Equal(t, c.delayedCount, s.delayedRejectionCount.Load(), name)
		})
	}
}
