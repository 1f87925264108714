package server

import (
	"context"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestCallsAboveTheAdmissionLimitWaitInOrderExceptFreezes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, backend := newFixedService(t.Context(), wire.Code_OK), make(manualBackend, 8)
		s.backend = backend
		s.queue.setAdmission(1, 200*time.Millisecond)
		ctx, results := context.WithValue(t.Context(), callOptionsKey{}, &callOptions{scope: config.ScopeAdmin}), make(chan error)
		startTime := time.Now()
		for _, id := range []string{"us.a", "us.b", "us.c", "us.d"} {
			go func() {
				_, err := s.Deposit(ctx, &pb.DepositRequest{AccountId: "us.a", Id: id, Amount: 1})
				results <- err
			}()
			synctest.Wait()
		}
		takeSubmission := func(expectedID string) submission {
			synctest.Wait()
			require.Len(t, backend, 1)
			next := <-backend
			require.Equal(t, expectedID, next.requests[0].PaymentId)
			require.Equal(t, startTime, next.receiveTime)
			return next
		}
		first := takeSubmission("us.a")
		go func() {
			_, err := s.FreezeAccount(ctx, &pb.FreezeRequest{AccountId: "us.a", Id: "us.freeze"})
			results <- err
		}()
		takeSubmission("us.freeze").confirmAll()
		require.NoError(t, <-results)

		<-time.After(time.Second)
		first.confirmAll()
		require.NoError(t, <-results)
		second := takeSubmission("us.b")
		s.queue.setAdmission(2, 200*time.Millisecond)
		third := takeSubmission("us.c")

		rejection := status.Convert(<-results)
		require.Equal(t, DefaultTimeout*3/4, time.Since(startTime))
		require.Equal(t, codes.ResourceExhausted, rejection.Code())
		require.Equal(t, 200*time.Millisecond, rejection.Details()[0].(*errdetails.RetryInfo).RetryDelay.AsDuration())
		for _, remaining := range []submission{second, third} {
			remaining.confirmAll()
			require.NoError(t, <-results)
		}
		require.Zero(t, s.queue.activeCount)
	})
}

func acquireSlot(ctx context.Context, queue *callQueue, endTime time.Time) bool {
	result := make(slotChannel, 1)
	hasSlot, waiter := queue.requestSlot(result, endTime)
	return hasSlot || waiter != nil && queue.waitForSlot(ctx, waiter, result)
}

// A call that expires in the queue has been decoded and held in vain.
func TestCallsAtTwiceTheCapacityAreRefusedOnArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime, slotCount, callCount = 100 * time.Millisecond, 100, 20_000
		var queue callQueue
		queue.setAdmission(slotCount, serviceTime)
		var calls sync.WaitGroup
		var servedCount, expiredCount atomic.Int64
		for range callCount {
			calls.Go(func() {
				if startTime := time.Now(); acquireSlot(t.Context(), &queue, startTime.Add(getMaxWait(DefaultTimeout))) {
					servedCount.Add(1)
					time.Sleep(serviceTime)
					queue.releaseSlot()
				} else if time.Since(startTime) > 0 {
					expiredCount.Add(1)
				}
			})
			time.Sleep(serviceTime / slotCount / 2)
		}
		calls.Wait()
		require.Zero(t, expiredCount.Load())
		require.GreaterOrEqual(t, servedCount.Load(), int64(callCount/2))
	})
}

func TestCallQueueIsBoundedAndDropsCanceledCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := callQueue{activeCount: maxAcceptedCalls - 1}
		queue.setAdmission(maxConnections, time.Millisecond)
		ctx, cancel := context.WithCancel(t.Context())
		results, startTime := make(chan bool), time.Now()
		go func() { results <- acquireSlot(ctx, &queue, startTime.Add(time.Minute)) }()
		<-time.After(time.Second)
		require.False(t, acquireSlot(ctx, &queue, startTime.Add(time.Minute)))
		require.Equal(t, time.Second+time.Millisecond, queue.getRetryDelay())
		cancel()
		require.False(t, <-results)
		require.Equal(t, time.Second, time.Since(startTime))
		require.Zero(t, queue.waiters.Len())
	})
}

func TestRetryAfterIsRoundedUpToSeconds(t *testing.T) {
	for retryDelay, expected := range map[time.Duration]string{0: "1", time.Second: "1", 1100 * time.Millisecond: "2"} {
		recorder := httptest.NewRecorder()
		writeError(recorder, addRetryInfo(ConvertError(callLimitFailure), retryDelay))
		require.Equal(t, expected, recorder.Header().Get("Retry-After"))
	}
}

func TestStreamRejectionHasTheRetryDelay(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: callLimitFailure}, nil)
	f.server.SetAdmission(1, 150*time.Millisecond)
	stream, err := f.client.Execute(withAuthorization(t.Context(), f.writeHeader))
	require.NoError(t, err)
	read := &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}
	require.NoError(t, stream.Send(&pb.OperationBatch{Operations: []*pb.Operation{{Request: read}}}))
	batch, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 150, batch.Results[0].GetError().GetRetryAfterMs())
}

func TestRetryDelayIsPositiveWithoutCompletedWrites(t *testing.T) {
	for activeCount, expected := range map[int64]time.Duration{0: minRetryDelay, maxUnaryCalls: DefaultTimeout / 2} {
		queue := callQueue{activeCount: activeCount}
		queue.setAdmission(maxConnections, 0)
		require.Equal(t, expected, queue.getRetryDelay())
	}
}

func TestRejectionHasTheRetryDelayOfItsShard(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: &wire.Response{Code: wire.Code_OVERLOADED, RetryDelayMs: 1200}}, nil)
	ctx, read := withAuthorization(t.Context(), f.writeHeader), &pb.GetAccountRequest{Id: "us.a"}
	_, err := f.client.GetAccount(ctx, read)
	require.Equal(t, 1200*time.Millisecond, status.Convert(err).Details()[0].(*errdetails.RetryInfo).RetryDelay.AsDuration())
	stream, err := f.client.Execute(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.OperationBatch{Operations: []*pb.Operation{{Request: &pb.Operation_GetAccount{GetAccount: read}}}}))
	batch, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 1200, batch.Results[0].GetError().GetRetryAfterMs())
}
