package config_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

func TestMembershipCarriesTheEffectOfItsDecision(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu")
	archive := cluster.EditArchive()
	archive.URLs["us"], archive.URLs["eu"], archive.KeySHA256 = "file:///us", "file:///eu", strings.Repeat("0", 64)
	cluster = cluster.Clone()
	addRegion := func(name string) func(*config.Cluster) {
		return func(next *config.Cluster) {
			_, err := next.AppendRegion(configtest.NewCluster(1, 3, 3, "us", "eu", name).Regions[2], "file:///"+name)
			require.NoError(t, err)
		}
	}
	var earlier *config.Cluster
	for index, change := range []func(next *config.Cluster){
		addRegion("me"),
		func(next *config.Cluster) { next.AbortAddition() },
		addRegion("sa"),
		func(next *config.Cluster) { next.SetRegionState(2, config.RegionOpen) },
		func(next *config.Cluster) { require.NoError(t, next.StartRetirement(0, 1)) },
		func(next *config.Cluster) { next.AbortRetirement(0) },
		func(next *config.Cluster) { next.CommitSplit(2) },
	} {
		next := cluster.NewSuccessor()
		change(next)
		decided := cluster.NewDecisionSuccessor(next, uint64(index))
		membership := decided.Regions[0].Encode()
		require.Equal(t, version.V7, config.GetRegionVersion(membership))
		adopted, err := cluster.ReplaceRegion(0, membership, decided.Version)
		require.NoError(t, err, index)
		require.Equal(t, string(decided.Encode()), string(cluster.Merge(adopted).Encode()), index)
		if earlier != nil {
			_, err = earlier.ReplaceRegion(0, membership, decided.Version)
			require.ErrorIs(t, err, config.ErrDecisionMissing)
		}
		earlier, cluster = cluster, decided
	}
}
