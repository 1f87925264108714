package server

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/wire"
)

const testPace = 3 * time.Millisecond

// pacedStream records the advice in the last message of results.
type pacedStream struct {
	singleBatchStream
	advice pace.Advice
}

func (s *pacedStream) Send(message *pb.ResultBatch) error {
	s.advice = pace.Advice{BatchInterval: time.Duration(message.BatchIntervalUs) * time.Microsecond, PrefersGateways: message.PrefersGateways}
	return s.singleBatchStream.Send(message)
}

// executePacedBatch sends 3 transfers and then 3 reads. It calls check after each step, which completes the operations at indexes.
func executePacedBatch(t *testing.T, pacer *pace.Pacer, acceptsPace bool, steps [][]int, check func(step int, delay time.Duration, advice pace.Advice)) {
	backend, batch := make(manualBackend, 1), newTransferBatch(0, 6)
	for _, operation := range batch.Operations[3:] {
		operation.Request = &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}
	}
	s := &service{
		converter: NewConverter(newTestCluster(), 0), backend: backend, stopping: context.Background(), metrics: newRequestMetrics(), pacer: pacer,
	}
	stream := &pacedStream{singleBatchStream: singleBatchStream{
		ctx:   context.WithValue(t.Context(), callOptionsKey{}, &callOptions{scope: config.ScopeWrite, acceptsPace: acceptsPace}),
		batch: batch, resultCounts: make(chan int, len(batch.Operations)),
	}}
	go func() { _ = s.Execute(stream) }()
	submitted := <-backend
	for step, indexes := range steps {
		start := time.Now()
		for _, index := range indexes {
			submitted.done(index, &wire.Response{Timestamp: 1, Accounts: []*wire.AccountState{{}}})
			synctest.Wait()
		}
		require.Equal(t, len(indexes), <-stream.resultCounts, "step %d", step)
		check(step, time.Since(start), stream.advice)
	}
}

func newTestPacer() *pace.Pacer {
	pacer := new(pace.Pacer)
	pacer.SetNodeState(pace.NodeState{RoundInterval: testPace, IsLeader: true})
	return pacer
}

func TestReadsOnAPacedStreamJoinTheNextAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectedDelays := []time.Duration{0, 0, 2 * testPace, 0, 0}
		executePacedBatch(t, newTestPacer(), true, [][]int{{0}, {3, 1}, {4}, {2}, {5}}, func(step int, delay time.Duration, advice pace.Advice) {
			require.Equal(t, expectedDelays[step], delay, "step %d", step)
			require.Equal(t, pace.Advice{BatchInterval: testPace}, advice)
		})
	})
}

func TestPaceAppliesOnlyToStreamsThatAcceptIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		executePacedBatch(t, newTestPacer(), false, [][]int{{0}, {3}, {1}, {4}, {2}, {5}}, func(_ int, delay time.Duration, advice pace.Advice) {
			require.Zero(t, delay)
			require.Zero(t, advice)
		})
	})
}

func TestLoadedLeaderAsksForGatewaysAlsoWithoutAcceptPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := new(pace.Pacer)
		for range 10 {
			pacer.SetNodeState(pace.NodeState{RoundInterval: testPace, IsLeader: true, Utilization: 1})
		}
		pacer.ObserveBatch(new(pace.Stream), 100, math.MaxInt64)
		executePacedBatch(t, pacer, false, [][]int{{0}, {1}, {2}, {3}, {4}, {5}}, func(_ int, _ time.Duration, advice pace.Advice) {
			require.Equal(t, pace.Advice{PrefersGateways: true}, advice)
		})
	})
}

func TestInvalidAcceptPaceIsRejected(t *testing.T) {
	f := startFixture(t, make(manualBackend), nil)
	_, err := executeBatches(metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.writeHeader), "accept-pace", "1"), t, f)
	require.ErrorContains(t, err, "Accept-Pace")
}

func TestReadResultsOnAGatewayWaitFromTheirCompletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := new(pace.Pacer)
		for range 100 {
			pacer.SetNodeState(pace.NodeState{IsGateway: true, Utilization: 1})
		}
		expectedDelays := []time.Duration{20 * time.Millisecond, 0, 0, 0, 0}
		executePacedBatch(t, pacer, true, [][]int{{3}, {0}, {4, 1}, {2}, {5}}, func(step int, delay time.Duration, _ pace.Advice) {
			require.Equal(t, expectedDelays[step], delay, "step %d", step)
		})
	})
}
