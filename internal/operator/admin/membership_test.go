package admin

import (
	"bytes"
	"context"
	"io"
	"log"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

// describePlacedNode returns the status of a node whose groups have all reached their placement in cluster.
func describePlacedNode(cluster *config.Cluster, name string) *pb.NodeStatus {
	described := &pb.NodeStatus{Name: name, Ready: true, MembershipVersion: cluster.Regions[0].Version}
	for index, group := range cluster.GetGroups(0) {
		if group.HasTargetOn([]string{name}) {
			described.Replicas = append(described.Replicas, &pb.ReplicaStatus{Group: cluster.GetGroupTable(0).GetGroupName(index), Role: "leader", Placed: true})
		}
	}
	return described
}

// connectToRegion starts a region of nine nodes that share one configuration, and of which deadNames return errors.
func connectToRegion(t *testing.T, deadNames ...string) *Operator {
	var running atomic.Pointer[config.Cluster]
	running.Store(configtest.NewCluster(6, 9, 3, "us"))
	var nodes []*clienttest.Node
	for _, node := range running.Load().Regions[0].Nodes {
		nodes = append(nodes, &clienttest.Node{Name: node.Name, HandleUnary: func(_ context.Context, request any) (any, error) {
			if slices.Contains(deadNames, node.Name) {
				return nil, status.Error(codes.Internal, "dead")
			}
			switch request := request.(type) {
			case *pb.GetStatusRequest:
				return describePlacedNode(running.Load(), node.Name), nil
			case *pb.Configuration:
				next, err := config.Parse([]byte(request.GetContent()))
				running.Store(next)
				return &pb.ApplyConfigurationResponse{}, err
			}
			return &pb.Configuration{Content: string(running.Load().Encode())}, nil
		}})
	}
	operator, err := Connect(t.Context(), clienttest.StartNodes(t, "us", nodes...), log.New(io.Discard, "", 0))
	require.NoError(t, err)
	return operator
}

func TestDrainMovesReplicasWhileASecondNodeIsDead(t *testing.T) {
	t.Parallel()
	operator := connectToRegion(t, "us-1", "us-4")
	first, second := config.NewNodeID(0, 0), config.NewNodeID(0, 3)
	secondReplicas := describePlacedNode(operator.Cluster, "us-4").GetReplicas()
	require.NotEmpty(t, secondReplicas)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	operator.logger = log.New(waitingWriter{cancel}, "", 0)
	require.ErrorContains(t, operator.DrainNode(ctx, first, 2), "us-4 does not answer")
	require.Empty(t, describePlacedNode(operator.Cluster, "us-1").GetReplicas())
	require.Len(t, describePlacedNode(operator.Cluster, "us-4").GetReplicas(), len(secondReplicas))
	require.NoError(t, operator.DrainNode(t.Context(), second, 2))
}

// waitingWriter cancels a context at the first progress message of a wait.
type waitingWriter struct{ cancel context.CancelFunc }

func (w waitingWriter) Write(data []byte) (int, error) {
	if bytes.HasPrefix(data, []byte("Waiting")) {
		w.cancel()
	}
	return len(data), nil
}

func TestRemovalCanBeRepeated(t *testing.T) {
	t.Parallel()
	operator, id := connectToRegion(t), config.NewNodeID(0, 3)
	require.NoError(t, operator.RemoveNode(t.Context(), id, 2))
	version := operator.Cluster.Version
	require.NoError(t, operator.RemoveNode(t.Context(), id, 2))
	require.Equal(t, version, operator.Cluster.Version)
}

func TestWaitForNodeWaitsUntilWitnessIsConnected(t *testing.T) {
	t.Parallel()
	cluster := configtest.NewCluster(1, 4, 3, "us")
	witness := &cluster.Regions[0].Nodes[3]
	witness.Witness, witness.HTTPAddress, witness.GRPCAddress = true, "", ""
	var isConnected atomic.Bool
	var nodes []*clienttest.Node
	for _, node := range cluster.Regions[0].Nodes[:3] {
		nodes = append(nodes, &clienttest.Node{Name: node.Name, HandleUnary: func(_ context.Context, request any) (any, error) {
			if _, isStatus := request.(*pb.GetStatusRequest); !isStatus {
				return &pb.Configuration{Content: string(cluster.Encode())}, nil
			}
			described := describePlacedNode(cluster, node.Name)
			if isConnected.Load() {
				described.Version = &pb.NodeVersion{WitnessWireVersions: map[string]uint32{witness.Name: 5}}
			}
			return described, nil
		}})
	}
	operator, err := Connect(t.Context(), clienttest.StartNodes(t, "us", nodes...), log.New(io.Discard, "", 0))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	operator.logger = log.New(waitingWriter{cancel}, "", 0)
	require.ErrorContains(t, operator.WaitForNode(ctx, 0, witness.Name), "no node is connected to the witness us-4")
	isConnected.Store(true)
	require.NoError(t, operator.WaitForNode(t.Context(), 0, witness.Name))
}
