package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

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
