package config_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

// countMostLeadersInZone returns the number of shards that the loss of one zone can interrupt.
func countMostLeadersInZone(cluster *config.Cluster) int {
	counts := map[string]int{}
	for _, nodes := range cluster.PlaceGroups(0)[:cluster.ShardCount] {
		counts[cluster.GetNode(nodes[0]).Zone]++
	}
	return slices.Max(slices.Collect(maps.Values(counts)))
}

func TestPreferredLeadersAreSpreadOverZones(t *testing.T) {
	for shardCount := 1; shardCount <= 32; shardCount++ {
		for nodeCount := 3; nodeCount <= 3*shardCount+3; nodeCount += 3 {
			cluster := configtest.NewCluster(shardCount, nodeCount, 3, "us")
			require.LessOrEqual(t, countMostLeadersInZone(cluster), shardCount/3+1, "%d shards on %d nodes", shardCount, nodeCount)
		}
	}
}

func TestUpgradeChangesOnlyThePreferredLeaders(t *testing.T) {
	cluster := configtest.NewCluster(4, 12, 3, "us")
	upgraded := cluster.PlaceGroups(0)
	cluster.ClusterVersion = version.V5
	require.Equal(t, 4, countMostLeadersInZone(cluster))
	for group, nodes := range cluster.PlaceGroups(0) {
		require.ElementsMatch(t, nodes, upgraded[group])
	}
}

func TestRebalanceSpreadsStoredLeadersOverZones(t *testing.T) {
	cluster := configtest.NewCluster(4, 12, 3, "us")
	cluster.ClusterVersion = version.V5
	next := cluster.NewRegionSuccessor(0)
	require.True(t, next.BalanceLeaders(0))
	require.Equal(t, 2, countMostLeadersInZone(next))
	require.False(t, next.BalanceLeaders(0))
}
