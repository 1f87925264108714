package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/version"
)

// startNodeOfVersion5 returns a client of a node that confirms every write, and the number of operations with match_any_region that it got.
func startNodeOfVersion5(t *testing.T) (*client.Client, *clienttest.Node, *atomic.Int32) {
	matchingCount := new(atomic.Int32)
	node := &clienttest.Node{Name: "us-1", HandleOperation: func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
		if operation.GetMatchAnyRegion() {
			matchingCount.Add(1)
		}
		return clienttest.Confirm(batch, operation)
	}}
	node.ClusterVersion.Store(version.V5)
	ledger, err := client.New(clienttest.StartNodes(t, "us", node), client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledger.Close()) })
	return ledger, node, matchingCount
}

func submitMatchingDeposit(ctx context.Context, ledger *client.Client) <-chan error {
	completion := make(chan error, 1)
	deposit := &pb.DepositRequest{AccountId: "us.a", Amount: 1, MatchAnyRegion: true}
	ledger.Submit(ctx, []*pb.Operation{{Request: &pb.Operation_Deposit{Deposit: deposit}}}, client.SubmitOptions{Timeout: time.Minute},
		func(_ int, _ *pb.Result, err error) { completion <- err })
	return completion
}

func TestMatchAnyRegionWaitsForVersion6(t *testing.T) {
	ledger, node, matchingCount := startNodeOfVersion5(t)
	completion := submitMatchingDeposit(t.Context(), ledger)
	_, err := ledger.Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err, "a write without match_any_region must not wait")

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = ledger.GetPayment(ctx, "us.a", "us.message", client.WithMatchAnyRegion())
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "node us-1: Unavailable: the cluster version is 5, but match_any_region needs 6")
	require.Zero(t, matchingCount.Load())

	node.ClusterVersion.Store(version.V6)
	require.NoError(t, <-completion)
	require.EqualValues(t, 1, matchingCount.Load())
}

func TestCloseCompletesAnOperationThatWaitsForVersion6(t *testing.T) {
	ledger, _, matchingCount := startNodeOfVersion5(t)
	_, err := ledger.Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err)
	completion := submitMatchingDeposit(t.Context(), ledger)
	require.NoError(t, ledger.Close())
	require.Len(t, completion, 1)
	require.ErrorIs(t, <-completion, client.ErrClosed)
	require.Zero(t, matchingCount.Load())
}
