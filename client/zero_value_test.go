package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/node/server"
)

func TestEmptyIDIsNotReplacedByAMintedOne(t *testing.T) {
	ledger := openClient(t, client.Options{}, &clienttest.Node{Name: "us-1", HandleOperation: clienttest.Confirm})
	_, err := ledger.Deposit(t.Context(), "us.a", 1, client.WithID(""))
	require.ErrorIs(t, err, client.ErrInvalid)
}

func TestZeroHoldTimeoutIsNotReplacedByTheDefault(t *testing.T) {
	requests := make(chan *pb.CreateHoldRequest, 100)
	ledger := openClient(t, client.Options{}, &clienttest.Node{
		Name: "us-1",
		HandleOperation: func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
			requests <- operation.GetCreateHold()
			return clienttest.Confirm(batch, operation)
		},
	})
	_, err := ledger.CreateHold(t.Context(), "us.a", "us.b", 1, 0)
	require.NoError(t, err)
	timeout := (<-requests).GetTimeout()
	require.NotNil(t, timeout, "the server selects 7 days for an absent timeout, and rejects 0")
	require.Zero(t, timeout.AsDuration())
	require.Equal(t, server.DefaultHoldTimeout, client.DefaultHoldTimeout)
}
