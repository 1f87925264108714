package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

func TestInvalidFailoverRegionsAreRejected(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu")
	for _, invalid := range []map[string]string{{"us": "us"}, {"us": "ap"}, {"ap": "us"}, {"us": ""}} {
		cluster.FailoverRegions = invalid
		require.ErrorContains(t, cluster.Validate(), "expected the names of two different regions")
	}
	cluster.FailoverRegions = map[string]string{"eu": "us"}
	require.NoError(t, cluster.Validate())
	cluster.ClusterVersion = version.V5
	require.ErrorContains(t, cluster.Validate(), "needs cluster version 6")
}

func TestLaterFailoverRegionsWinAMerge(t *testing.T) {
	edit := func(previous *config.Cluster, failoverRegions map[string]string) *config.Cluster {
		next := previous.Clone()
		next.Version, next.FailoverRegions = previous.Version+1, failoverRegions
		return next.Clone()
	}
	initial := configtest.NewCluster(1, 3, 3, "us", "eu", "sa").Clone()
	set := edit(initial, map[string]string{"sa": "us"})
	cleared := edit(set, nil)
	require.Equal(t, []int{0, 1, 0}, initial.Merge(set).ListFailoverRegions())
	require.Equal(t, []int{0, 1, 0}, set.Merge(initial).ListFailoverRegions())
	require.Equal(t, []int{0, 1, 2}, set.Merge(cleared).ListFailoverRegions())
}
