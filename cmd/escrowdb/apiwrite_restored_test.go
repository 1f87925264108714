package main

import (
	"errors"
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

func TestAdviceForAnUnknownOutcomeDependsOnItsCause(t *testing.T) {
	getMessage := func(cause error) string {
		command := new(cobra.Command)
		command.SetOut(io.Discard)
		err := new(apiFlags).reportWrite(command, nil, cause, "repeat it")
		require.Error(t, err)
		return err.Error()
	}
	require.Equal(t, "outcome unknown: timeout\nTo retry, repeat it", getMessage(&client.UnknownOutcomeError{ID: "us.a", Cause: errors.New("timeout")}))

	node := &clienttest.Node{Name: "us-1", HandleOperation: func(*pb.OperationBatch, *pb.Operation) *pb.Result {
		result := clienttest.NewErrorResult(codes.Unavailable, "summarized")
		result.GetError().Details = &pb.ErrorDetails{Cause: pb.ErrorCause_awaiting_replay}
		return result
	}}
	ledger, err := client.New(clienttest.StartNodes(t, "us", node), client.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	_, err = ledger.Deposit(t.Context(), "us.a", 1)
	message := getMessage(err)
	require.Contains(t, message, "To retry, complete the replay first, and then repeat it")
	require.Contains(t, message, "may use another ID")
}
