package config_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func placeChildGroups(t *testing.T, cluster *config.Cluster) *config.Cluster {
	const region = 0
	next := cluster.NewRegionSuccessor(region)
	require.NoError(t, next.PlaceChildGroups(region))
	require.NoError(t, next.Validate())
	_, err := cluster.CheckRequest(next, region)
	require.NoError(t, err)
	return next
}

func commitSplit(cluster *config.Cluster) *config.Cluster {
	next := cluster.NewSuccessor()
	next.CommitSplit(2 * cluster.ShardCount)
	return next
}

func TestChildrenTakeTheIdleNodes(t *testing.T) {
	cluster := placeChildGroups(t, configtest.NewCluster(2, 12, 3, "us"))
	require.Equal(t, config.SplitPreparing, cluster.GetSplitState(0))
	nodes := slices.Concat(cluster.PlaceGroups(0)[:4]...)
	slices.Sort(nodes)
	require.Len(t, slices.Compact(nodes), 12)
	require.Empty(t, cluster.NewRegionSuccessor(0).PlanMoves(0, 1))
}

func TestSplitNeedsNodesWithoutTheParent(t *testing.T) {
	next := configtest.NewCluster(2, 5, 3, "us").NewRegionSuccessor(0)
	require.ErrorContains(t, next.PlaceChildGroups(0), "too few nodes")
	require.False(t, next.HasChildGroups(0))
}

func TestOnlyAnUncommittedSplitIsAborted(t *testing.T) {
	prepared := placeChildGroups(t, configtest.NewCluster(2, 6, 3, "us"))
	aborted := prepared.NewRegionSuccessor(0)
	aborted.RemoveChildGroups(0)
	_, err := prepared.CheckRequest(aborted, 0)
	require.NoError(t, err)
	committed := commitSplit(prepared)
	_, err = committed.CheckRequest(aborted, 0)
	require.ErrorContains(t, err, "can no longer be aborted")

	// If the two were concurrent, the commit stays, and the region needs its children again.
	merged := aborted.Merge(committed)
	require.NoError(t, merged.Validate())
	require.Equal(t, committed.Merge(aborted).ComputeDigest(), merged.ComputeDigest())
	require.Equal(t, config.SplitCommitted, merged.GetSplitState(0))
	require.True(t, placeChildGroups(t, merged).HasChildGroups(0))
}

func lockSplit(cluster *config.Cluster) *config.Cluster {
	locked := cluster.NewRegionSuccessor(0)
	locked.Regions[0].IsSplitLocked = true
	return locked
}

func TestRegionRefusesNetChangesFromItsLockUntilItsSplit(t *testing.T) {
	initial := configtest.NewCluster(2, 6, 3, "us")
	require.ErrorContains(t, lockSplit(initial).Validate(), "no split is pending")
	prepared := placeChildGroups(t, initial)
	require.False(t, prepared.RefusesNetChanges(0, 2))
	locked := lockSplit(prepared)
	require.Equal(t, config.SplitLocked, prepared.Merge(locked).GetSplitState(0))
	for _, cluster := range []*config.Cluster{locked, commitSplit(locked), commitSplit(prepared)} {
		require.True(t, cluster.RefusesNetChanges(0, 2))
		require.False(t, cluster.RefusesNetChanges(0, 4))
	}
	aborted, finished := locked.NewRegionSuccessor(0), commitSplit(locked).NewRegionSuccessor(0)
	aborted.RemoveChildGroups(0)
	finished.FinishSplit(0)
	require.False(t, aborted.RefusesNetChanges(0, 2))
	require.False(t, finished.RefusesNetChanges(0, 4))
}

func TestEditCannotSplit(t *testing.T) {
	cluster := configtest.NewCluster(2, 6, 3, "us")
	require.ErrorContains(t, cluster.CheckEdit(commitSplit(cluster)), "split-shards")
}

func TestRestoreEndsAPendingSplit(t *testing.T) {
	initial := configtest.NewCluster(2, 6, 3, "us")
	prepared := placeChildGroups(t, initial)
	for _, cluster := range []*config.Cluster{prepared, lockSplit(prepared), commitSplit(lockSplit(prepared)), commitSplit(configtest.NewCluster(2, 3, 3, "us"))} {
		restored := cluster.NewSuccessor()
		restored.MarkRestored(0)
		require.NoError(t, restored.Validate())
		require.Empty(t, restored.GetSplitState(0))
		require.Equal(t, cluster.ShardCount, restored.GetGroupTable(0).ShardGroupCount)
	}
}

func TestHistoryNamesTheStepsOfASplit(t *testing.T) {
	initial := configtest.NewCluster(1, 6, 3, "us")
	prepared := placeChildGroups(t, initial)
	aborted := prepared.NewRegionSuccessor(0)
	aborted.RemoveChildGroups(0)
	for expected, step := range map[string][2]*config.Cluster{
		"prepare a split": {initial, prepared}, "abort the split": {prepared, aborted}, "commit the split into 2 shards": {prepared, commitSplit(prepared)},
		": lock the split": {prepared, lockSplit(prepared)},
	} {
		changes := config.ListChanges(step[0], step[1], "admin", time.Time{})
		require.Len(t, changes, 1, expected)
		require.Contains(t, changes[0].Description, expected)
	}
}
