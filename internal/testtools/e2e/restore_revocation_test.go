package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

// The commands are those of docs/backup.md. With --data-dir, restore would read every node's configuration itself.
func TestRestoreKeepsARevocationThatOnlyTheLostRegionHad(t *testing.T) {
	directory, cluster := newReleaseCluster(t)
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "1")
	applyToRegion := func(action, region string) {
		for _, suffix := range []string{"-1", "-2", "-3", "-witness"} {
			cluster.applyFault(t, action+" "+region+suffix)
		}
	}
	hasToken := func(configPath string) bool {
		stored, err := config.Load(configPath)
		require.NoError(t, err)
		for _, token := range stored.Tokens {
			if token.Name == "write" {
				return true
			}
		}
		return false
	}
	cluster.requireSuccess(t, "account", "create", "us.alice", "--currency", "USD")
	applyToRegion("stop", "eu")
	require.Contains(t, cluster.requireFailure(t, "token", "revoke", "write"), "is unconfirmed on [eu-1 eu-2 eu-3]")
	applyToRegion("stop", "us")
	applyToRegion("start", "eu")
	peerConfigPath := devcluster.GetNodeConfigPath(cluster.directory, "eu-1")
	require.True(t, hasToken(peerConfigPath))

	archivePath, outputPath := filepath.Join(directory, "salvaged"), filepath.Join(directory, "restored")
	for _, arguments := range [][]string{
		{"salvage", "--config", devcluster.GetNodeConfigPath(cluster.directory, "us-3"), filepath.Join(cluster.directory, "us-3"), archivePath},
		{
			"restore", "us", "--endpoints", devcluster.GetEndpointsPath(cluster.directory), "--from", archivePath, "--output", outputPath,
			"--accept-data-loss",
		},
	} {
		output, err := newCommand(t, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	require.False(t, hasToken(filepath.Join(outputPath, "cluster.json")))
	waitUntil(t, "eu has the revocation", func() bool { return !hasToken(peerConfigPath) })
}
