package admin

import (
	"context"
	"io"
	"log"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

// connectToPreparedSplit returns an operator of two regions that could commit a split, and a function that lists their states. All nodes
// share one configuration. checkLock precedes each lock, and may reject it.
func connectToPreparedSplit(t *testing.T, checkLock func(region int) error) (*Operator, func() []config.SplitState) {
	cluster := configtest.NewCluster(1, 6, 3, "us", "eu")
	for region := range cluster.Regions {
		cluster = cluster.NewRegionSuccessor(region)
		require.NoError(t, cluster.PlaceChildGroups(region))
	}
	var mutex sync.Mutex
	var nodes []*clienttest.Node
	for id, member := range cluster.IterateNodes() {
		nodes = append(nodes, &clienttest.Node{Name: member.Name, HandleUnary: func(_ context.Context, request any) (any, error) {
			mutex.Lock()
			defer mutex.Unlock()
			switch request := request.(type) {
			case *pb.GetConfigurationRequest:
				return &pb.Configuration{Content: string(cluster.Encode())}, nil
			case *pb.Configuration:
				next, err := config.Parse([]byte(request.Content))
				if region := id.Region(); err == nil && next.Regions[region].IsSplitLocked && !cluster.Regions[region].IsSplitLocked {
					err = checkLock(region)
				}
				if err == nil {
					cluster = cluster.Merge(next)
				}
				return new(pb.ApplyConfigurationResponse), err
			}
			return &pb.NodeStatus{Name: member.Name, MembershipVersion: cluster.Regions[id.Region()].Version, Replicas: []*pb.ReplicaStatus{
				{Group: cluster.GetGroupTable(id.Region()).GetGroupName(0), Role: "leader", CurrentChildReplicaCount: config.ReplicaCount},
			}}, nil
		}})
	}
	operator, err := Connect(t.Context(), clienttest.StartNodes(t, "us", nodes...), log.New(io.Discard, "", 0))
	require.NoError(t, err)
	return operator, func() []config.SplitState {
		mutex.Lock()
		defer mutex.Unlock()
		return []config.SplitState{cluster.GetSplitState(0), cluster.GetSplitState(1)}
	}
}

func TestInterruptedSplitLeavesNoRegionLocked(t *testing.T) {
	for interruptedRegion := range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		operator, listStates := connectToPreparedSplit(t, func(region int) error {
			if region == interruptedRegion {
				cancel()
			}
			return nil
		})
		require.ErrorIs(t, operator.SplitShards(ctx, 2, false), context.Canceled)
		require.Equal(t, []config.SplitState{config.SplitPreparing, config.SplitPreparing}, listStates())
		cancel()
	}
}

func TestRegionWithoutAQuorumKeepsNoOtherLocked(t *testing.T) {
	operator, listStates := connectToPreparedSplit(t, func(region int) error {
		if region == 1 {
			return status.Error(codes.Unavailable, "the coordinator has no leader")
		}
		return nil
	})
	operator.splitLockTimeout = callTimeout
	condition, err := operator.prepareCommit(t.Context(), 2, false)
	require.NoError(t, err)
	require.Contains(t, condition, "lock region eu")
	require.Equal(t, []config.SplitState{config.SplitPreparing, config.SplitPreparing}, listStates())
}
