package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func TestLeadersAreRefreshedFromTheNodeThatReportsAnElection(t *testing.T) {
	const nodeCount, electionCount = 16, 4
	var leaderIndex, uninformedCount atomic.Int64
	nodes := newNamedNodes(nodeCount, func(int, string) {})
	for index, node := range nodes {
		// Only the previous leader knows of an election.
		node.HandleUnary = func(context.Context, any) (any, error) {
			leader := leaderIndex.Load()
			if leader > 0 && int64(index) != leader-1 {
				uninformedCount.Add(1)
				return &pb.NodeStatus{}, nil
			}
			return &pb.NodeStatus{ShardLeaders: []string{fmt.Sprintf("us-%d", leader+1)}}, nil
		}
	}
	ledger := openClient(t, client.Options{}, nodes...)
	for index := range electionCount {
		// Without a route, an operation reaches the leader by rotation, but consecutive ones do not.
		matchCount := 0
		waitUntil(t, func() bool {
			response, _ := ledger.Deposit(t.Context(), "us.a", 1)
			if matchCount++; response.GetId() != fmt.Sprint(index) {
				matchCount = 0
			}
			return matchCount == 3
		})
		leaderIndex.Add(1)
		nodes[index].LeaderVersion.Add(1)
	}
	waitUntilNodeIsUsed(t, ledger, electionCount)
	require.LessOrEqual(t, uninformedCount.Load(), int64(electionCount))
}
