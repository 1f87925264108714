package server

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/wire"
)

func FuzzBoundedBatchMatchesGeneratedDecoder(f *testing.F) {
	batch := newTransferBatch(0, 3)
	batch.ConsistencyToken, batch.TimeoutMs = "token", 5
	batch.Operations[1].Request = &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}
	batch.Operations[2].Request = nil
	previous, err := newTransferBatch(10, 4).MarshalVT()
	require.NoError(f, err)
	seed, err := batch.MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected pb.OperationBatch
		var actual boundedBatch
		require.NoError(t, actual.UnmarshalVT(previous))
		input := append([]byte(nil), data...)
		if actual.UnmarshalVT(input) == nil && actual.operationCount <= MaxBatchOperations {
			if actual.scanErr != nil || actual.operationErrors != nil {
				require.True(t, proto.Unmarshal(data, &expected) != nil || hasUnknownFieldOrLongList(expected.ProtoReflect(), data), "the scan has rejected a valid batch")
				return
			}
			clear(input) // gRPC reuses its buffer.
			require.NoError(t, expected.UnmarshalVT(data))
			requireProtoEqual(t, &expected, &actual.batch)
		}
	})
}

// hasUnknownFieldOrLongList may also report a message that has been merged from several occurrences, or lost a field of a map entry or a oneof.
func hasUnknownFieldOrLongList(message protoreflect.Message, data []byte) (isFound bool) {
	_ = protorange.Range(message, func(values protopath.Values) error {
		switch value := values.Index(-1).Value.Interface().(type) {
		case protoreflect.Message:
			isFound = isFound || len(value.GetUnknown()) > 0
		case interface{ Len() int }:
			isFound = isFound || len(values.Path) > 2 && value.Len() > MaxMetadataEntries
		}
		return nil
	})
	return isFound || proto.Size(message.Interface()) != len(data)
}

// singleBatchStream receives one batch, and passes on the size of each message of results.
type singleBatchStream struct {
	pb.Ledger_ExecuteServer
	ctx          context.Context
	batch        *pb.OperationBatch
	resultCounts chan int
}

func (s *singleBatchStream) Context() context.Context { return s.ctx }

func (s *singleBatchStream) RecvMsg(message any) error {
	if s.batch == nil {
		return io.EOF
	}
	message.(*boundedBatch).batch.Operations, s.batch = s.batch.Operations, nil
	return nil
}

func (s *singleBatchStream) Send(message *pb.ResultBatch) error {
	s.resultCounts <- len(message.Results)
	return nil
}

func TestResultsWaitForTheBatchIntervalUnlessAllAreComplete(t *testing.T) {
	const interval = 5 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		backend := make(manualBackend, 1)
		s := &service{
			pacer:     new(pace.Pacer),
			converter: NewConverter(newTestCluster(), 0), backend: backend, stopping: context.Background(), metrics: newRequestMetrics(),
		}
		stream := &singleBatchStream{
			ctx:   context.WithValue(t.Context(), callOptionsKey{}, &callOptions{scope: config.ScopeWrite, batchInterval: interval}),
			batch: newTransferBatch(0, 5), resultCounts: make(chan int, 5),
		}
		go func() { _ = s.Execute(stream) }()
		submitted := <-backend
		for _, step := range []struct {
			indexes       []int
			expectedDelay time.Duration
		}{{[]int{0}, 0}, {[]int{1, 2}, interval}, {[]int{3, 4}, 0}} {
			start := time.Now()
			for _, index := range step.indexes {
				submitted.done(index, &wire.Response{Timestamp: 1})
				synctest.Wait()
			}
			require.Equal(t, len(step.indexes), <-stream.resultCounts)
			require.Equal(t, step.expectedDelay, time.Since(start))
		}
	})
}

func TestBatchIntervalAboveTheLimitIsRejected(t *testing.T) {
	f := startFixture(t, make(manualBackend), nil)
	_, err := executeBatches(metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.writeHeader), "batch-interval", "1s"), t, f)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "Batch-Interval")
}
