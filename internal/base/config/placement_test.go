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

func measureImbalance(groups [][]config.NodeID, nodeCount, elementCount int) int {
	counts := make([]int, nodeCount)
	for _, group := range groups {
		for _, id := range group[:elementCount] {
			counts[id.Index()]++
		}
	}
	return slices.Max(counts) - slices.Min(counts)
}

func TestPlacementIsEven(t *testing.T) {
	for nodeCount := 3; nodeCount <= 24; nodeCount++ {
		for _, zoneCount := range []int{3, 4, nodeCount} {
			if nodeCount%zoneCount != 0 {
				continue
			}
			for shardCount := 1; shardCount <= 50; shardCount++ {
				all := configtest.NewCluster(shardCount, nodeCount, zoneCount, "us").PlaceGroups(0)
				for _, groups := range [][][]config.NodeID{all, all[:shardCount]} {
					label := fmt.Sprintf("%d nodes, %d zones, %d shards, %d groups", nodeCount, zoneCount, shardCount, len(groups))
					require.LessOrEqual(t, measureImbalance(groups, nodeCount, config.ReplicaCount), 1, "replicas: "+label)
					require.LessOrEqual(t, measureImbalance(groups, nodeCount, 1), 1, "leaders: "+label)
				}
			}
		}
	}
}

func TestPlacementSeparatesZonesAndSkipsWitnesses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := configtest.NewCluster(rapid.IntRange(1, 100).Draw(t, "shards"), rapid.IntRange(3, 40).Draw(t, "nodes"), 3, "us", "eu")
		nodes := cluster.Regions[1].Nodes
		for index := 3; index < len(nodes); index++ {
			nodes[index].Zone = fmt.Sprintf("zone-%d", rapid.IntRange(1, 5).Draw(t, "zone"))
			nodes[index].Witness = rapid.Bool().Draw(t, "witness")
		}
		groups := cluster.PlaceGroups(1)
		require.Len(t, groups, cluster.ShardCount+1)
		require.Equal(t, groups, cluster.PlaceGroups(1))
		for _, group := range groups {
			zones := map[string]bool{}
			for _, id := range group {
				require.Equal(t, 1, id.Region())
				require.False(t, cluster.GetNode(id).Witness)
				zones[cluster.GetNode(id).Zone] = true
			}
			require.Len(t, group, config.ReplicaCount)
			require.Len(t, zones, config.ReplicaCount)
		}
	})
}
