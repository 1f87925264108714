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

func TestClientFollowsMembership(t *testing.T) {
	var status atomic.Pointer[pb.NodeStatus]
	var nodes []*clienttest.Node
	for _, name := range []string{"us-1", "us-2", "us-3"} {
		nodes = append(nodes, &clienttest.Node{
			Name: name, HandleOperation: clienttest.Confirm,
			HandleUnary: func(context.Context, any) (any, error) { return status.Load(), nil },
		})
	}
	endpoints := clienttest.StartNodes(t, "us", nodes...)
	all := endpoints.Regions["us"].Nodes
	var addresses []*pb.NodeAddress
	for _, node := range all {
		addresses = append(addresses, &pb.NodeAddress{Name: node.Name, GrpcAddress: node.GRPC})
	}
	status.Store(&pb.NodeStatus{ConfigurationVersion: 1, Nodes: addresses})
	endpoints.Regions["us"] = client.RegionEndpoints{Nodes: all[:2]}
	ledger, err := client.New(endpoints, client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, ledger.Close()) }()
	waitForNodeCount := func(expected int) {
		require.Eventually(t, func() bool { return len(ledger.GetStatus(t.Context())) == expected }, time.Minute, 10*time.Millisecond)
	}
	waitForNodeCount(3)

	status.Store(&pb.NodeStatus{ConfigurationVersion: 2, Nodes: addresses[2:]})
	nodes[0].Stop()
	nodes[1].Stop()
	waitForNodeCount(1)
	response, err := ledger.Deposit(t.Context(), "us.alice", 1)
	require.NoError(t, err)
	require.Equal(t, client.Confirmed, response.GetStatus())
}

func TestLeaderRefreshLeavesASilentNode(t *testing.T) {
	var callCount atomic.Int32
	nodes := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}}
	for _, node := range nodes {
		node.HandleUnary = func(context.Context, any) (any, error) {
			if callCount.Add(1) == 1 {
				node.Pause()
			}
			return new(pb.NodeStatus), nil
		}
	}
	ledger, err := client.New(clienttest.StartNodes(t, "us", nodes...), client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, ledger.Close()) }()
	require.Eventually(t, func() bool { return callCount.Load() > 1 }, time.Minute, 10*time.Millisecond)
}
