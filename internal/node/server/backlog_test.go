package server

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/rawio"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestOnlyAStandingBacklogIsRejected(t *testing.T) {
	var monitor backlogMonitor
	var now time.Duration
	const short, long = overloadBacklogDuration, overloadBacklogDuration + 1
	// countRejections observes a request per millisecond, of which the first lateCount in each 100 have lateBacklog.
	countRejections := func(duration time.Duration, lateCount int, lateBacklog time.Duration) (count int) {
		for index := range int(duration / time.Millisecond) {
			backlog := maxBacklogDuration
			if now += time.Millisecond; index%100 < lateCount {
				backlog = lateBacklog
			}
			if monitor.observeRequest(backlog, func() time.Duration { return now }) {
				count++
			}
		}
		return count
	}
	for range 2 {
		require.Zero(t, countRejections(backlogPeriod, 100, long), "a burst")
		now += time.Hour
	}
	require.Zero(t, countRejections(10*time.Second, 10, long), "stalls")
	require.Zero(t, countRejections(10*time.Second, 50, short), "a standing backlog that is bounded")
	require.Equal(t, 50, countRejections(100*time.Millisecond, 50, long), "the start of an overload")
	require.Equal(t, 4950, countRejections(9900*time.Millisecond, 50, short), "the late requests of an overload")
	require.LessOrEqual(t, countRejections(backlogPeriod, 10, short), 50)
	require.Zero(t, countRejections(10*time.Second, 10, long), "stalls after an overload")
}

// slowBackend confirms each write after blocking its connection's goroutine for a millisecond.
type slowBackend struct{ requestCount atomic.Int64 }

func (b *slowBackend) Submit(_ []*wire.Request, _ time.Time, done func(int, *wire.Response)) {
	b.requestCount.Add(1)
	time.Sleep(time.Millisecond)
	done(0, &wire.Response{Timestamp: 1})
}

func TestNodeThatIsBehindOnAConnectionRejectsItsCallsUnexecuted(t *testing.T) {
	const callCount = 4000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if !rawio.IsEnabled() {
		t.Skip("only a node that polls in turns measures its backlog")
	}
	backend := new(slowBackend)
	f := startFixture(t, backend, nil)
	ctx, cancel := context.WithTimeout(withAuthorization(t.Context(), f.writeHeader), time.Minute)
	defer cancel()
	var clients sync.WaitGroup
	var counts [codes.Unauthenticated + 1]atomic.Int64
	sendDeposit := func() {
		_, err := f.client.Deposit(ctx, &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 1})
		counts[status.Code(err)].Add(1)
	}
	for range callCount {
		clients.Go(sendDeposit)
	}
	clients.Wait()
	rejectedCount := counts[codes.ResourceExhausted].Load()
	require.Positive(t, rejectedCount)
	sendDeposit()
	require.Equal(t, callCount+1-rejectedCount, counts[codes.OK].Load())
	require.Equal(t, callCount+1-rejectedCount, backend.requestCount.Load())
}
