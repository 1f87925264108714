package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

// appendRegion returns the successor of cluster, whose regions are us and eu, with the named region.
func appendRegion(t *testing.T, cluster *config.Cluster, name string) *config.Cluster {
	next := cluster.NewSuccessor()
	index, err := next.AppendRegion(configtest.NewCluster(2, 3, 3, "us", "eu", name).Regions[2], "")
	require.NoError(t, err)
	require.Equal(t, 2, index)
	return next
}

func setLastRegionState(cluster *config.Cluster, state config.RegionState) *config.Cluster {
	next := cluster.NewSuccessor()
	next.SetRegionState(2, state)
	return next
}

func requireMergedRegion(t *testing.T, first, second *config.Cluster, expectedName string, expectedState config.RegionState) {
	t.Helper()
	merged := first.Merge(second)
	require.NoError(t, merged.Validate())
	require.Equal(t, string(merged.Encode()), string(second.Merge(first).Encode()))
	require.Len(t, merged.Regions, 3)
	require.Equal(t, []any{expectedName, expectedState}, []any{merged.Regions[2].Name, merged.Regions[2].Lifecycle.State})
}

func TestInvalidAdditionIsRejected(t *testing.T) {
	cluster := configtest.NewCluster(2, 3, 3, "us", "eu")
	require.ErrorContains(t, cluster.CheckNewRegion("eu"), "already")
	require.ErrorContains(t, cluster.CheckNewRegion("A.B"), "expected 1 to 16")
	require.ErrorContains(t, appendRegion(t, cluster, "sa").CheckNewRegion("ap"), "finish or abort")
	cluster.ClusterVersion = version.V5
	require.ErrorContains(t, cluster.CheckNewRegion("sa"), "version")
}

func TestNextAdditionReplacesAnAbortedOneUnlessThatWasCommitted(t *testing.T) {
	initial := configtest.NewCluster(2, 3, 3, "us", "eu")
	joining := setLastRegionState(appendRegion(t, initial, "sa"), config.RegionJoining)
	requireMergedRegion(t, initial, joining, "sa", config.RegionJoining)
	aborted := joining.NewSuccessor()
	require.True(t, aborted.AbortAddition())
	requireMergedRegion(t, joining, aborted, "sa", config.RegionAborted)
	replaced := appendRegion(t, aborted, "ap")
	requireMergedRegion(t, joining, replaced, "ap", config.RegionPreparing)

	committed := setLastRegionState(joining, config.RegionMember)
	require.False(t, committed.NewSuccessor().AbortAddition())
	requireMergedRegion(t, committed, aborted, "sa", config.RegionMember)
	requireMergedRegion(t, committed, replaced, "sa", config.RegionMember)
}

func TestConcurrentAdditionsMergeIntoOne(t *testing.T) {
	initial := configtest.NewCluster(2, 3, 3, "us", "eu")
	first, second := appendRegion(t, initial, "sa"), appendRegion(t, initial, "ap")
	requireMergedRegion(t, first, second, first.Merge(second).Regions[2].Name, config.RegionPreparing)
	for _, added := range []*config.Cluster{first, second} {
		committed := setLastRegionState(added, config.RegionMember)
		requireMergedRegion(t, committed, first.Merge(second), added.Regions[2].Name, config.RegionMember)
	}
}
