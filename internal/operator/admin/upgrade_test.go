package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

func TestClusterVersionRequiresEveryNode(t *testing.T) {
	cluster := &config.Cluster{Regions: []config.Region{{Nodes: []config.Node{
		{Name: "us-1"}, {Name: "us-2"}, {Name: "us-3", State: config.NodeRemoved}, {Name: "us-witness", Witness: true},
	}}}}
	statuses := map[string]*pb.NodeStatus{"us-1": {Version: &pb.NodeVersion{MaxVersion: 4}}}
	require.ErrorContains(t, checkVersionSupport(cluster, statuses, 4), "unreachable ones [us-2 us-witness]")

	statuses["us-2"] = &pb.NodeStatus{Version: &pb.NodeVersion{MaxVersion: 3, WitnessWireVersions: map[string]uint32{"us-witness": 3}}}
	require.NoError(t, checkVersionSupport(cluster, statuses, 3))
	require.ErrorContains(t, checkVersionSupport(cluster, statuses, 4), "outdated nodes [us-2 us-witness]")

	statuses["us-2"].Version.MaxVersion = 4
	require.ErrorContains(t, checkVersionSupport(cluster, statuses, 4), "outdated nodes [us-witness]")
	statuses["us-2"].Version.WitnessWireVersions["us-witness"] = 4
	require.NoError(t, checkVersionSupport(cluster, statuses, 4))
}

func TestClusterVersionCountsTheNodesOfAJoiningRegion(t *testing.T) {
	c := startPartitionedCluster(t, func(next *config.Cluster) {
		added := newTestRegions("us", "eu", "me").Regions[2]
		added.Lifecycle = config.Lifecycle{State: config.RegionJoining, Version: 1}
		next.InitialRegionCount, next.Regions = 2, append(next.Regions, added)
	})
	require.NoError(t, c.connectOperator().RaiseClusterVersion(t.Context(), version.Latest))
}
