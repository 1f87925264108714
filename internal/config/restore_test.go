package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/config/configtest"
	"woodhaven.example/escrowdb/internal/version"
)

func newRestoredCluster(base *config.Cluster) *config.Cluster {
	next := base.NewSuccessor()
	next.MarkRestored(0)
	return next
}

func TestOpeningAppliesToOneRestoreAndSurvivesMembershipChanges(t *testing.T) {
	first := configtest.NewCluster(1, 3, 3, "us", "eu")
	closed := newRestoredCluster(first)
	opened, moved := closed.NewOpenSuccessor(0), closed.NewRegionSuccessor(0)
	require.True(t, first.Merge(closed).IsClosed(0))
	require.False(t, closed.IsClosed(1))
	require.True(t, closed.Merge(moved).IsClosed(0))
	require.False(t, opened.Merge(moved).IsClosed(0))
	require.False(t, moved.MergeSettings(opened).IsClosed(0))
	require.True(t, newRestoredCluster(closed).Merge(opened).IsClosed(0))
	require.True(t, newRestoredCluster(opened).IsClosed(0))
	needsCommit, err := closed.CheckRequest(opened, 0)
	require.NoError(t, err)
	require.False(t, needsCommit)
}

func TestEditThatDropsTheRestoreStateOpensNothing(t *testing.T) {
	closed := newRestoredCluster(configtest.NewCluster(1, 3, 3, "us", "eu"))
	require.True(t, closed.Merge(editFile(t, closed, func(map[string]any) {}, `"state": "closed"`, `"state": ""`)).IsClosed(0))
	closed.Regions[0].Restore.State = "shut"
	require.ErrorContains(t, closed.Validate(), `restore.state is "shut"`)
}

func TestRestoreBelowVersion4HasNoState(t *testing.T) {
	first := configtest.NewCluster(1, 3, 3, "us", "eu")
	first.ClusterVersion = version.Negotiated
	restored := newRestoredCluster(first)
	require.False(t, restored.IsClosed(0))
	require.NotContains(t, string(restored.Encode()), `"state"`)
}
