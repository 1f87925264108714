package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/httpio"
	"woodhaven.example/escrowdb/internal/wire"
)

func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	return message
}

// executeBatch returns the results of batch by their tags.
func (f *fixture) executeBatch(ctx context.Context, t *testing.T, batch *pb.OperationBatch) map[uint64]*pb.Result {
	stream, err := f.client.Execute(withAuthorization(ctx, f.writeHeader))
	require.NoError(t, err)
	require.NoError(t, stream.Send(batch))
	results := map[uint64]*pb.Result{}
	for len(results) < len(batch.Operations) {
		message, err := stream.Recv()
		require.NoError(t, err)
		for _, result := range message.Results {
			results[result.Tag] = result
		}
	}
	return results
}

func TestRequestWithAnUnknownFieldIsNotExecuted(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Timestamp: 1}}
	f := startFixture(t, backend, nil)
	batch := newTransferBatch(1, 4)
	addUnknownField(batch.Operations[0])
	addUnknownField(batch.Operations[1].GetTransfer())
	nested := batch.Operations[2].GetTransfer()
	nested.Payees, nested.To, nested.Amount = []*pb.Payee{addUnknownField(&pb.Payee{To: nested.To, Amount: 1})}, "", 0
	for _, operation := range batch.Operations[1:3] {
		_, err := f.client.Transfer(withAuthorization(t.Context(), f.writeHeader), operation.GetTransfer())
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "field 99")
	}
	for _, result := range f.executeBatch(t.Context(), t, addUnknownField(newTransferBatch(1, 2))) {
		require.EqualValues(t, codes.Unavailable, result.GetError().GetCode())
	}
	require.Nil(t, backend.getLastRequest())
	for tag, result := range f.executeBatch(t.Context(), t, batch) {
		require.Equal(t, tag < 4, result.GetError().GetCode() == int32(codes.Unavailable), "operation %d: %v", tag, result)
	}
}

func measureAllocatedSize(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestLongListIsRejectedBeforeItIsDecoded(t *testing.T) {
	f := startFixture(t, make(manualBackend), nil)
	request := new(pb.CreateTransactionRequest)
	request.ProtoReflect().SetUnknown(bytes.Repeat([]byte{2<<3 | byte(protowire.BytesType), 0}, 1<<20)) // These are empty legs.
	allocatedSize := measureAllocatedSize(func() {
		_, err := f.client.CreateTransaction(withAuthorization(t.Context(), f.readHeader), request)
		require.ErrorContains(t, err, "invalid legs length 1048576: the limit is 32")
		batch := &pb.OperationBatch{Operations: []*pb.Operation{{Tag: 7, Request: &pb.Operation_CreateTransaction{CreateTransaction: request}}}}
		require.Contains(t, f.executeBatch(t.Context(), t, batch)[7].GetError().GetMessage(), "invalid legs length 1048576")
	})
	require.Less(t, allocatedSize, uint64(64<<20), "decoding both would take over 200 MiB")

	replay := &pb.ReplayWritesRequest{Writes: []*pb.AnsweredWrite{{HoldSettlement: &pb.HoldSettlement{FollowUpIds: make([]string, maxElementCount)}}}}
	_, err := f.client.ReplayWrites(withAuthorization(t.Context(), f.readHeader), replay)
	require.ErrorContains(t, err, "nested messages and list elements")
}

func TestPublicMethodTakesOnlyASmallMessage(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: &wire.Response{Status: new(pb.NodeStatus)}}, nil)
	stream, err := healthpb.NewHealthClient(f.connection).Watch(t.Context(), &healthpb.HealthCheckRequest{Service: strings.Repeat("a", maxPublicMessageSize)})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestSeparatorsOfATokenReachNoOperation(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Timestamp: 1}}
	f := startFixture(t, backend, nil)
	issued := f.executeBatch(t.Context(), t, newTransferBatch(1, 1))[1].GetWrite().GetConsistencyToken()
	batch := newTransferBatch(1, 1)
	batch.ConsistencyToken = issued + strings.Repeat("~", 200_000)
	require.NotNil(t, f.executeBatch(t.Context(), t, batch)[1].GetWrite())
	require.Equal(t, issued, backend.getLastRequest().ConsistencyToken)
	batch.Operations[0].ConsistencyToken, batch.ConsistencyToken = batch.ConsistencyToken, ""
	require.NotNil(t, f.executeBatch(t.Context(), t, batch)[1].GetWrite())
	require.Equal(t, issued, backend.getLastRequest().ConsistencyToken)
}

func measureLiveSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestIdleStreamKeepsNoMemoryOfItsBatch(t *testing.T) {
	const streamCount = 20
	f := startFixture(t, &fixedBackend{response: &wire.Response{Timestamp: 1}}, nil)
	batch := newTransferBatch(0, MaxBatchOperations)
	f.executeBatch(t.Context(), t, batch)
	initialSize := measureLiveSize()
	for range streamCount {
		f.executeBatch(t.Context(), t, batch)
	}
	// The last stream may still be sending, and the backend has its last request.
	require.Less(t, measureLiveSize()-initialSize, streamCount<<20)
}

func TestLateBodyIsRetryable(t *testing.T) {
	require.Equal(t, http.StatusServiceUnavailable, convertErrorToResponse(convertBodyError(httpio.ErrBodyTimeout)).Status)
	require.Equal(t, http.StatusBadRequest, convertErrorToResponse(convertBodyError(io.ErrNoProgress)).Status)
}

func TestReadThatWaitsBeyondARevocationGetsNoResult(t *testing.T) {
	read := &pb.GetAccountRequest{Id: "us.a"}
	for name, test := range map[string]struct {
		call     func(*fixture) codes.Code
		expected codes.Code
	}{
		"unary read": {func(f *fixture) codes.Code {
			_, err := f.client.GetAccount(withAuthorization(t.Context(), f.writeHeader), read)
			return status.Code(err)
		}, codes.Unauthenticated},
		"read of a stream": {func(f *fixture) codes.Code {
			batch := &pb.OperationBatch{Operations: []*pb.Operation{{Request: &pb.Operation_GetAccount{GetAccount: read}}}}
			return codes.Code(f.executeBatch(t.Context(), t, batch)[0].GetError().GetCode())
		}, codes.Unauthenticated},
		"write of a stream": {func(f *fixture) codes.Code {
			return codes.Code(f.executeBatch(t.Context(), t, newTransferBatch(0, 1))[0].GetError().GetCode())
		}, codes.OK},
	} {
		backend := make(manualBackend)
		f := startFixture(t, backend, nil)
		go func() {
			submitted := <-backend
			f.server.SetCluster(newTestCluster())
			submitted.done(0, newBenchmarkResponse(2))
		}()
		require.Equal(t, test.expected, test.call(f), name)
	}
}

func TestUnknownRegionIsInvalidOnlyIfALeaderKnowsNoOther(t *testing.T) {
	unknown := &pb.TransferRequest{AccountId: "us.a", Id: "us.1", Payees: []*pb.Payee{{To: "me.b", Amount: 1}}}
	for name, send := range map[string]func(*fixture) codes.Code{
		"unary": func(f *fixture) codes.Code {
			_, err := f.client.Transfer(withAuthorization(t.Context(), f.writeHeader), unknown)
			return status.Code(err)
		},
		"snapshot": func(f *fixture) codes.Code {
			_, err := f.client.BatchGetAccounts(withAuthorization(t.Context(), f.writeHeader), &pb.BatchGetAccountsRequest{Ids: []string{"me.b"}})
			return status.Code(err)
		},
		"stream": func(f *fixture) codes.Code {
			batch := &pb.OperationBatch{Operations: []*pb.Operation{{Request: &pb.Operation_Transfer{Transfer: unknown}}}}
			return codes.Code(f.executeBatch(t.Context(), t, batch)[0].GetError().GetCode())
		},
	} {
		backend := make(manualBackend)
		f := startFixture(t, backend, nil)
		go func() {
			(<-backend).done(0, &wire.Response{Code: wire.Code_NOT_FOUND})
			(<-backend).done(0, &wire.Response{Code: wire.Code_TIMEOUT})
			probe := <-backend
			grown := f.server.service.cluster.Load().Clone()
			grown.Regions = append(grown.Regions, config.Region{Name: "me"})
			f.server.SetCluster(grown)
			probe.done(0, &wire.Response{Code: wire.Code_NOT_FOUND})
		}()
		require.Equal(t, []codes.Code{codes.InvalidArgument, codes.Unavailable, codes.Unavailable}, []codes.Code{send(f), send(f), send(f)}, name)
	}
}

type emptyVolumeBackend struct {
	fixedBackend
	isCurrent atomic.Bool
}

func (b *emptyVolumeBackend) HasCurrentConfiguration() bool { return b.isCurrent.Load() }

func TestNodeWithoutStoredStateTrustsNoTokenOfItsFile(t *testing.T) {
	backend := &emptyVolumeBackend{fixedBackend: fixedBackend{response: &wire.Response{Timestamp: 1, Status: &pb.NodeStatus{Serving: true}}}}
	f := startFixture(t, backend, nil)
	const deposit, body = "POST /v1/accounts/us.a/deposits", `{"id": "us.1", "amount": "1"}`
	for route, expected := range map[string]int{
		deposit: 503, "GET /v1/configuration": 503, "GET /v1/accounts/us.a/statement.csv": 503, "GET /readyz": 503, "GET /v1/status": 200,
	} {
		httpStatus, _ := f.sendHTTP(t, route, body)
		require.Equal(t, expected, httpStatus, route)
	}
	httpStatus, _ := f.sendHTTP(t, "GET /v1/status", "", authorizationHeader, "Bearer created-later")
	require.Equal(t, http.StatusServiceUnavailable, httpStatus)
	backend.isCurrent.Store(true)
	httpStatus, _ = f.sendHTTP(t, deposit, body)
	require.Equal(t, http.StatusOK, httpStatus)
}

func TestTwoRegionsIsInvalidInAClusterOfOneRegion(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Code: wire.Code_NOT_FOUND}}
	f := startFixture(t, backend, nil)
	single := f.server.service.cluster.Load().Clone()
	single.Regions = single.Regions[:1]
	f.server.SetCluster(single)
	deposit := &pb.DepositRequest{AccountId: "us.a", Id: "us.1", Amount: 1, Durability: pb.Durability_two_regions}
	_, err := f.client.Deposit(withAuthorization(t.Context(), f.writeHeader), deposit)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.Equal(t, "durability", pb.FindErrorDetails(err).GetField())
	require.False(t, backend.getLastRequest().IsWrite())
}
