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

func TestAdditionReplacesAnAbortedRegionThatHasPeerAddresses(t *testing.T) {
	aborted := appendRegion(t, configtest.NewCluster(2, 3, 3, "us", "eu"), "me")
	for _, node := range aborted.IterateNodes() {
		node.PeerAddressFrom = map[string]string{"me": "127.0.0.2:1"}
	}
	aborted.AbortAddition()
	aborted = aborted.Clone()
	next := appendRegion(t, aborted, "ap")
	next.Regions[1].Nodes[0].PeerAddressFrom["ap"] = "127.0.0.3:1"
	decided := aborted.NewDecisionSuccessor(next, 1)
	adopted, err := aborted.ReplaceRegion(0, decided.Regions[0].Encode(), decided.Version)
	require.NoError(t, err)
	_, err = config.Parse(adopted.Encode())
	require.NoError(t, err)
	require.Equal(t, map[string]string{"ap": "127.0.0.3:1"}, adopted.Merge(decided).Regions[1].Nodes[0].PeerAddressFrom)
}

func TestNodeProposesNoDecisionThatItCouldNotAdopt(t *testing.T) {
	upgraded := configtest.NewCluster(2, 3, 3, "us", "eu")
	outdated := upgraded.Clone()
	outdated.ClusterVersion = version.V6
	_, err := outdated.CheckRequest(upgraded.NewDecisionSuccessor(upgraded.NewSuccessor(), 1), 0)
	require.ErrorContains(t, err, "a region's decision")
}
