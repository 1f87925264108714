package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

const testGatewayPace = 5 * time.Millisecond

// sendTimeRecorder is a stream that gets no results.
type sendTimeRecorder struct {
	grpc.ClientStream
	sendTimes chan time.Time
}

func (r sendTimeRecorder) SendMsg(any) error {
	r.sendTimes <- time.Now()
	return nil
}

// startPacedSender returns a function that enqueues an operation for a gateway, and one that returns the time until the next message.
func startPacedSender(t *testing.T) (enqueue func(*pb.Operation), awaitMessage func() time.Duration) {
	owner := &Client{options: Options{BatchInterval: DefaultBatchInterval, AttemptTimeout: time.Minute}, acceptsPace: true, token: new(tokenStore)}
	gateway, stream := newNode(owner, 0, "gateway", nil), sendTimeRecorder{sendTimes: make(chan time.Time, 16)}
	gateway.isGateway = true
	gateway.failure.Store(nil)
	gateway.paceMicroseconds.Store(uint32(testGatewayPace.Microseconds()))
	go gateway.runSender(t.Context(), stream)
	enqueue = func(request *pb.Operation) {
		pending := &operation{call: &call{ctx: t.Context(), startTime: time.Now()}, readKind: getReadKind(request)}
		require.True(t, gateway.enqueueOperations([]*operation{pending}, time.Now()))
		synctest.Wait()
	}
	return enqueue, func() time.Duration {
		startTime := time.Now()
		return (<-stream.sendTimes).Sub(startTime)
	}
}

func TestGatewayPaceDelaysWritesOnlyAfterABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		enqueue, awaitMessage := startPacedSender(t)
		for range 2 {
			for _, expected := range []time.Duration{0, 0, 0, 0, testGatewayPace, testGatewayPace} {
				enqueue(&pb.Operation{Request: new(pb.Operation_Transfer)})
				require.Equal(t, expected, awaitMessage())
			}
			time.Sleep(time.Second)
		}
	})
}

func TestOnlyAccountReadsOfConcurrentCallersWaitForAWrite(t *testing.T) {
	newRead := func(read *pb.GetAccountRequest) *pb.Operation {
		return &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: read}}
	}
	synctest.Test(t, func(t *testing.T) {
		enqueue, awaitMessage := startPacedSender(t)
		defaultRead := newRead(new(pb.GetAccountRequest))
		enqueue(defaultRead)
		require.Zero(t, awaitMessage(), "no other operation is pending")
		enqueue(defaultRead)
		require.Equal(t, 6*testGatewayPace, awaitMessage())

		const lowLatencyDelay = 6 * time.Millisecond
		for next, expected := range map[*pb.Operation]time.Duration{
			{Request: new(pb.Operation_Transfer)}:                               0,
			{Request: new(pb.Operation_GetPayment)}:                             0,
			newRead(&pb.GetAccountRequest{Consistency: pb.Consistency_session}): lowLatencyDelay,
			newRead(&pb.GetAccountRequest{AllowPendingCredits: true}):           lowLatencyDelay,
		} {
			enqueue(defaultRead)
			time.Sleep(2 * testGatewayPace)
			enqueue(next)
			require.Equal(t, expected, awaitMessage(), "operation %v", next)
		}
		for range timing.FullReadBatchSize {
			time.Sleep(time.Millisecond)
			enqueue(defaultRead)
		}
		require.Zero(t, awaitMessage(), "the batch is full")
	})
}
