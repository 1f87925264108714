package config_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func addNode(cluster *config.Cluster, zone int) {
	region := &cluster.Regions[0]
	number := len(region.Nodes) + 1
	region.Nodes = append(region.Nodes, config.Node{
		Name: fmt.Sprintf("added-%d", number), Zone: fmt.Sprintf("zone-%d", zone), PeerAddress: fmt.Sprintf("127.0.0.2:%d", number),
		HTTPAddress: fmt.Sprintf("127.0.0.3:%d", number), GRPCAddress: fmt.Sprintf("127.0.0.4:%d", number),
	})
}

// rebalance applies edit, and runs moves until none is left. It checks every step, and returns the number of moves.
func rebalance(t require.TestingT, cluster *config.Cluster, edit func(next *config.Cluster)) (result *config.Cluster, moveCount int) {
	next := cluster.NewRegionSuccessor(0)
	edit(next)
	for {
		next.Regions[0].FinishMoves()
		moves := next.PlanMoves(0, 2)
		if moveCount += len(moves); len(moves) == 0 {
			next.BalanceLeaders(0)
		}
		parsed, err := config.Parse(next.Encode())
		require.NoError(t, err)
		require.NoError(t, cluster.CheckSuccessor(parsed))
		if cluster, next = parsed, parsed.NewRegionSuccessor(0); len(moves) == 0 {
			return cluster, moveCount
		}
	}
}

func TestDoublingMovesHalfOfTheReplicas(t *testing.T) {
	cluster, moveCount := rebalance(t, configtest.NewCluster(12, 3, 3, "us"), func(next *config.Cluster) {
		for zone := 1; zone <= 3; zone++ {
			addNode(next, zone)
		}
	})
	require.Equal(t, 18, moveCount)
	require.Zero(t, measureImbalance(cluster.PlaceGroups(0)[:12], 6, config.ReplicaCount))
	require.Zero(t, measureImbalance(cluster.PlaceGroups(0)[:12], 6, 1))
	require.False(t, cluster.NewRegionSuccessor(0).BalanceLeaders(0))
}

func TestBalancingMovesTheCoordinatorLeaderOffAShardLeader(t *testing.T) {
	next := configtest.NewCluster(1, 3, 3, "us").NewRegionSuccessor(0)
	copy(next.Regions[0].Groups[1].Replicas, next.Regions[0].Groups[0].Replicas)
	require.True(t, next.BalanceLeaders(0))
	placement := next.PlaceGroups(0)
	require.NotEqual(t, placement[0][0], placement[1][0])
	require.False(t, next.BalanceLeaders(0))
}

func TestDrainedNodesEndEmpty(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := configtest.NewCluster(rapid.IntRange(1, 12).Draw(t, "shards"), rapid.IntRange(3, 6).Draw(t, "nodes"), 3, "us")
		for range 4 {
			drained := rapid.IntRange(0, len(cluster.Regions[0].Nodes)-1).Draw(t, "drained")
			zone := rapid.IntRange(1, 4).Draw(t, "zone")
			edit := func(next *config.Cluster) {
				addNode(next, zone)
				next.Regions[0].Nodes[drained].State = config.NodeDraining
				if next.Validate() != nil {
					next.Regions[0].Nodes[drained].State = ""
				}
			}
			cluster, _ = rebalance(t, cluster, edit)
			for _, id := range slices.Concat(cluster.PlaceGroups(0)...) {
				require.Empty(t, cluster.GetNode(id).State)
			}
		}
	})
}

func TestRedirectedMoveKeepsTheDepartingReplica(t *testing.T) {
	first := configtest.NewCluster(2, 3, 3, "us")
	moving := first.NewRegionSuccessor(0)
	addNode(moving, 1)
	move := moving.PlanMoves(0, 1)[0]
	redirected := moving.NewRegionSuccessor(0)
	redirected.Regions[0].Nodes[3].State = config.NodeDraining
	require.Equal(t, []config.Move{{Group: move.Group, From: move.To, To: move.From}}, redirected.PlanMoves(0, 1))
	require.Equal(t, first.GetGroups(0)[move.Group].Replicas, redirected.GetGroups(0)[move.Group].Replicas)
}

func TestUnsafeSuccessorsAreRejected(t *testing.T) {
	first := configtest.NewCluster(4, 3, 3, "us")
	edited := first.Clone()
	edited.Version++
	addNode(edited, 1)
	require.ErrorContains(t, first.CheckSuccessor(edited), "would move to added-4")

	skipped := first.NewRegionSuccessor(0)
	addNode(skipped, 1)
	skipped.PlanMoves(0, 1)
	skipped.Regions[0].FinishMoves()
	require.ErrorContains(t, first.CheckSuccessor(skipped), "would lose its replica")

	reverted := skipped.NewRegionSuccessor(0)
	reverted.Regions[0].Groups = first.GetGroups(0)
	require.ErrorContains(t, skipped.CheckSuccessor(reverted), "would move to us-1")
	reverted.Regions[0].Nodes = reverted.Regions[0].Nodes[:3]
	require.ErrorContains(t, skipped.CheckSuccessor(reverted), "nodes has 3 entries")
}
