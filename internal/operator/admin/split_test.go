package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestMoveDelaysOnlyTheChildrenOfItsRegion(t *testing.T) {
	cluster := configtest.NewCluster(1, 6, 3, "us", "eu").NewRegionSuccessor(0)
	group := &cluster.Regions[0].Groups[0]
	group.Departing = group.Replicas[:1]
	next, region, err := PlanChildGroups(cluster, 2)
	require.NoError(t, err)
	require.Equal(t, 1, region)
	_, _, err = PlanChildGroups(next, 2)
	require.ErrorIs(t, err, config.ErrGroupMoving)
}

func TestRepeatedSplitDoesNotTakeSpareNodesForAnotherSplit(t *testing.T) {
	// Each region has 6 nodes with replicas of shards, 6 for their children, and 3 spares.
	cluster := configtest.NewCluster(2, 15, 3, "us", "eu")
	targetCount, err := SelectSplitTarget(cluster)
	require.NoError(t, err)
	require.Equal(t, 4, targetCount)
	for region := range cluster.Regions {
		cluster = cluster.NewRegionSuccessor(region)
		require.NoError(t, cluster.PlaceChildGroups(region))
		cluster.FinishSplit(region)
		// The coordinator shares the nodes of a shard.
		cluster.Regions[region].Groups[4] = cluster.Regions[region].Groups[0]
	}
	_, err = SelectSplitTarget(cluster)
	require.ErrorContains(t, err, "pass --shards 8")
}
