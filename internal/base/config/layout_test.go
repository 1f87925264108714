package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

func TestGroupNumbersSurviveMoreShards(t *testing.T) {
	for _, test := range []struct {
		table    config.GroupTable
		expected []uint32
	}{
		{config.GroupTable{ShardGroupCount: 2, InitialShardCount: 2}, []uint32{0, 1, 2}},
		{config.GroupTable{ShardGroupCount: 4, InitialShardCount: 2}, []uint32{0, 1, 3, 4, 2}},
	} {
		require.Len(t, test.expected, test.table.CountGroups())
		for group, number := range test.expected {
			require.Equal(t, number, test.table.GetGroupNumber(group))
			require.Equal(t, group, test.table.GetGroupIndex(number))
			require.Equal(t, number != 2, test.table.IsShardGroup(group))
		}
		require.Equal(t, len(test.expected), test.table.GetGroupIndex(1<<32-1))
	}
}

func TestInitialCountsAreChecked(t *testing.T) {
	cluster := configtest.NewCluster(2, 3, 3, "us", "eu")
	edited := cluster.Clone()
	edited.InitialShardCount = 3
	require.ErrorContains(t, edited.Validate(), "initial_shard_count is 3")
	edited.InitialShardCount, edited.InitialRegionCount = 1, 3
	require.ErrorContains(t, edited.Validate(), "initial_region_count is 3")
	edited.InitialRegionCount = 1
	require.NoError(t, edited.Validate())
	require.ErrorContains(t, cluster.CheckSameCluster(edited), "initial_shard_count 1")
	edited.ClusterVersion = version.V5
	require.ErrorContains(t, edited.Validate(), "needs 6")
}
