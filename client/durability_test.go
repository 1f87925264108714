package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

func depositInTwoRegions(t *testing.T, handle func(*pb.OperationBatch, *pb.Operation) *pb.Result) (*pb.WriteResponse, error) {
	ledger, err := client.New(clienttest.StartNodes(t, "us", &clienttest.Node{HandleOperation: handle}), client.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	return ledger.Deposit(t.Context(), "us.a", 1, client.WithDurability(client.TwoRegions))
}

func TestAnswerWithoutReplicatedRegionsIsAnUnknownOutcome(t *testing.T) {
	for _, answer := range []*pb.WriteResponse{
		{Status: client.Confirmed}, {Status: client.Confirmed, ReplicatedRegions: []string{"us"}}, {Status: client.Refused, Reason: pb.Reason_account_not_found},
	} {
		_, err := depositInTwoRegions(t, func(*pb.OperationBatch, *pb.Operation) *pb.Result { return clienttest.NewWriteResult(answer) })
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		require.ErrorContains(t, err, "ignored durability two_regions")
	}
}

func TestWriteThatIsNotReplicatedIsRetriedWithItsDurability(t *testing.T) {
	var durableAttemptCount atomic.Int32
	response, err := depositInTwoRegions(t, func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
		result := clienttest.Confirm(batch, operation)
		if operation.GetDeposit().GetDurability() == client.TwoRegions && durableAttemptCount.Add(1) == 3 {
			result.GetWrite().ReplicatedRegions = []string{"us", "eu"}
		} else {
			result = clienttest.NewErrorResult(codes.Unavailable, "no second region")
			result.GetError().Details = &pb.ErrorDetails{Cause: pb.ErrorCause_not_replicated}
		}
		return result
	})
	require.NoError(t, err)
	require.Equal(t, []string{"us", "eu"}, response.GetReplicatedRegions())
}
