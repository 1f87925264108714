package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/operator/admin"
)

func TestReplaySkipsRegionsThatMayBeDown(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu", "sa").NewSuccessor()
	cluster.MarkRestored(1)
	cluster = cluster.NewOpenSuccessor(1).NewSuccessor()
	cluster.MarkRestored(0)
	cluster.MarkRestored(2)
	cluster.Regions[2].Restore.DownVersion = cluster.Version
	operator := &admin.Operator{Cluster: cluster}
	requireSelection := func(name string, expected ...int) {
		regions, err := selectReplayRegions(operator, name)
		require.NoError(t, err)
		require.Equal(t, expected, regions)
	}
	requireSelection("", 0)
	requireSelection("eu", 1)
	_, err := selectReplayRegions(operator, "sa")
	require.ErrorContains(t, err, "region sa is fenced")
	operator.Cluster = cluster.NewOpenSuccessor(0)
	requireSelection("", 0, 1)
}

func TestReplayOfOneOfSeveralClosedRegionsIsRefused(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu", "sa").NewSuccessor()
	cluster.MarkRestored(0)
	cluster.MarkRestored(1)
	operator := &admin.Operator{Cluster: cluster}
	_, err := selectReplayRegions(operator, "us")
	require.ErrorContains(t, err, "region eu is closed too")
	regions, err := selectReplayRegions(operator, "")
	require.NoError(t, err)
	require.Equal(t, []int{0, 1}, regions)
}

func TestReplayOfOneOfSeveralOpenRegionsThatWereLostTogetherIsRefused(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu", "sa").NewSuccessor()
	for region, period := range []config.LostPeriod{{After: 30, Until: 50}, {After: 35, Until: 50}, {After: 10, Until: 20}} {
		cluster.MarkRestored(region)
		cluster.Regions[region].Restore.LostPeriods = []config.LostPeriod{period}
	}
	cluster = cluster.NewOpenSuccessor(0).NewOpenSuccessor(2)
	operator := &admin.Operator{Cluster: cluster}
	requireSelection := func(name string, expected ...int) {
		regions, err := selectReplayRegions(operator, name)
		require.NoError(t, err)
		require.Equal(t, expected, regions)
	}
	requireSelection("us", 0) // No run can have both an open and a closed region.
	requireSelection("", 1)
	operator.Cluster = cluster.NewOpenSuccessor(1)
	for name, other := range map[string]string{"us": "eu", "eu": "us"} {
		_, err := selectReplayRegions(operator, name)
		require.ErrorContains(t, err, "region "+other+" was lost at the same time")
	}
	requireSelection("sa", 2)
	requireSelection("", 0, 1, 2)

	operator.Cluster = operator.Cluster.NewSuccessor()
	operator.Cluster.MarkRestored(2)
	requireSelection("", 2)
	requireSelection("us", 0)
}
