package admin

import (
	"log"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

func TestRestoreReportEncodesEmptyListsAsArrays(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us")
	source, err := backup.Open(t.TempDir(), cluster, true)
	require.NoError(t, err)
	defer source.Close()
	restore := Restore{
		Cluster: cluster, Regions: []int{0}, Sources: []*backup.Archive{source},
		OutputDirectory: filepath.Join(t.TempDir(), "restored"), Logger: log.New(t.Output(), "", 0),
	}
	_, err = restore.Run(t.Context())
	require.NoError(t, err)

	content, err := os.ReadFile(filepath.Join(restore.OutputDirectory, "report.json"))
	require.NoError(t, err)
	require.Contains(t, string(content), `"repairs": []`)
	require.Contains(t, string(content), `"warnings": []`)
	require.NotContains(t, string(content), "null")
}

func TestRestoreRaisesTheClusterVersion(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us")
	cluster.ClusterVersion = version.Negotiated
	source, err := backup.Open(t.TempDir(), cluster, true)
	require.NoError(t, err)
	defer source.Close()
	restore := Restore{
		Cluster: cluster, Regions: []int{0}, Sources: []*backup.Archive{source},
		OutputDirectory: filepath.Join(t.TempDir(), "restored"), Logger: log.New(t.Output(), "", 0),
	}
	_, err = restore.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, version.V7, restore.Cluster.GetClusterVersion())
	require.True(t, restore.Cluster.IsClosed(0))
}

func TestVersionCheckOfARestoreNeedsOnlyTheRunningPeers(t *testing.T) {
	cluster, statuses := configtest.NewCluster(1, 3, 3, "us", "eu", "sa"), map[string]*pb.NodeStatus{}
	restore := Restore{Cluster: cluster, Regions: []int{0}, DownRegions: []int{2}}
	for _, node := range cluster.Regions[1].Nodes[1:] {
		statuses[node.Name] = &pb.NodeStatus{Version: &pb.NodeVersion{MaxVersion: version.V7}}
	}
	require.NoError(t, restore.checkPeerVersions(statuses))
	outdated := cluster.Regions[1].Nodes[1].Name
	statuses[outdated].Version.MaxVersion = version.V6
	require.ErrorContains(t, restore.checkPeerVersions(statuses), outdated)
}
