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
)

func TestNodeThatServesAgainKeepsItsCalls(t *testing.T) {
	var attemptCount atomic.Int32
	node := &clienttest.Node{Name: "us-1"}
	node.Advice.Store(&pb.ResultBatch{NotServing: true})
	node.HandleUnary = func(_ context.Context, request any) (any, error) {
		if _, isReplay := request.(*pb.ReplayWritesRequest); !isReplay {
			return &pb.NodeStatus{Ready: true}, nil
		}
		attemptCount.Add(1)
		node.Advice.Store(nil)
		time.Sleep(time.Second)
		return new(pb.ReplayWritesResponse), nil
	}
	ledger := openClient(t, client.Options{SilenceTimeout: testTimeout}, node)
	waitUntil(t, func() bool { return node.GetProbeCount() > 1 })
	_, err := ledger.ReplayWrites(t.Context(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, attemptCount.Load())
}
