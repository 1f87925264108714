package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

// The fixture's client has gRPC's default receive limit.
func TestResultsOfLargePaymentsFitTheDefaultReceiveLimit(t *testing.T) {
	unfreeze := &pb.Payment{LiftedFreezeIds: slices.Repeat([]string{strings.Repeat("f", 81)}, 1024)}
	f := startFixture(t, &fixedBackend{response: &wire.Response{Payment: unfreeze}}, nil)
	ctx := metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.readHeader), batchIntervalHeader, timing.MaxBatchInterval.String())
	stream, err := f.client.Execute(ctx)
	require.NoError(t, err)
	lookup := &pb.Operation{Request: &pb.Operation_GetPayment{GetPayment: &pb.GetPaymentRequest{AccountId: "us.a", PaymentId: "us.k"}}}
	const lookupCount = 200
	require.NoError(t, stream.Send(&pb.OperationBatch{Operations: slices.Repeat([]*pb.Operation{lookup}, lookupCount)}))
	for resultCount := 0; resultCount < lookupCount; {
		batch, err := stream.Recv()
		require.NoError(t, err)
		resultCount += len(batch.GetResults())
	}
}

func newAccountWithFreezes(count int) *wire.AccountState {
	return &wire.AccountState{Freezes: slices.Repeat([]*pb.Freeze{{Id: "us.f", Reference: strings.Repeat("r", 256)}}, count)}
}

func TestResultsOfLargeAccountsFitTheDefaultReceiveLimit(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: &wire.Response{Accounts: []*wire.AccountState{newAccountWithFreezes(64)}}}, nil)
	ctx := metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.readHeader), batchIntervalHeader, timing.MaxBatchInterval.String())
	stream, err := f.client.Execute(ctx)
	require.NoError(t, err)
	read := &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}}
	const readCount = 1000
	require.NoError(t, stream.Send(&pb.OperationBatch{Operations: slices.Repeat([]*pb.Operation{read}, readCount)}))
	for resultCount := 0; resultCount < readCount; {
		batch, err := stream.Recv()
		require.NoError(t, err)
		resultCount += len(batch.GetResults())
	}
}

func TestBatchGetAboveTheDefaultReceiveLimitIsRejected(t *testing.T) {
	const accountCount = 1000
	backend := new(fixedBackend)
	f := startFixture(t, backend, nil)
	for freezeCount, expectedCode := range map[int]codes.Code{14: codes.OK, 16: codes.InvalidArgument} {
		backend.setResponse(&wire.Response{Accounts: slices.Repeat([]*wire.AccountState{newAccountWithFreezes(freezeCount)}, accountCount)})
		_, err := f.client.BatchGetAccounts(withAuthorization(t.Context(), f.readHeader),
			&pb.BatchGetAccountsRequest{Ids: slices.Repeat([]string{"us.a"}, accountCount)})
		require.Equal(t, expectedCode, status.Code(err), "%v", err)
		_, err = f.client.BatchGetAccounts(metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.readHeader), acceptLargeHeader, "true"),
			&pb.BatchGetAccountsRequest{Ids: slices.Repeat([]string{"us.a"}, accountCount)}, grpc.MaxCallRecvMsgSize(2*MaxMessageSize))
		require.NoError(t, err)
	}
}
