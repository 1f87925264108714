package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// startUnsupervisedNode runs a stopped node outside the dev cluster's supervisor, until it exits or ctx ends.
func (c *devCluster) startUnsupervisedNode(ctx context.Context, t *testing.T, name string, flags ...string) *exec.Cmd {
	node := newCommand(t, append([]string{
		"node", "--config", devcluster.GetNodeConfigPath(c.directory, name), "--data-dir", filepath.Join(c.directory, name), "--name", name,
	}, flags...)...)
	require.NoError(t, node.Start())
	context.AfterFunc(ctx, func() { _ = node.Process.Kill() })
	return node
}

func TestFencedNodeStoresItsFenceBeforeItExits(t *testing.T) {
	directory, c := newReleaseCluster(t)
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, os.Mkdir(c.directory, 0o700))
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"regions": ["us", "eu", "sa"], "links": [{"between": ["us", "eu"], "round_trip_ms": 10},
		{"between": ["us", "sa"], "round_trip_ms": 10}, {"between": ["eu", "sa"], "round_trip_ms": 10}]}`), 0o600))
	c.startProcesses(t, "--topology", topologyPath, "--shards", "1")
	accountID := c.openAccount(t, "sa", 100)
	c.waitForConvergence(t)
	unfencedFiles := map[string][]byte{}
	for _, name := range listNodes("sa") {
		c.applyFault(t, "kill "+name)
		content, err := os.ReadFile(devcluster.GetNodeConfigPath(c.directory, name))
		require.NoError(t, err)
		unfencedFiles[name] = content
	}
	c.applyRegionFault(t, "kill", "us")
	c.requireSuccess(t, "restore", "us", "--fence", "sa", "--accept-data-loss")

	// Only a peer can tell each node of the fence.
	for name, content := range unfencedFiles {
		path := devcluster.GetNodeConfigPath(c.directory, name)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.EqualError(t, c.startUnsupervisedNode(newContext(t), t, name).Wait(), "exit status 3", name)
		stored, err := config.Load(path)
		require.NoError(t, err)
		require.True(t, stored.Regions[2].Restore.IsFenced(), name)
	}

	waitForWorkers := c.startRestoreWorkers(t, listNodes("sa")...)
	output, err := c.restoreOnNodes(t, "sa")
	require.NoError(t, err, output)
	waitForWorkers()
	c.requireBalances(t, map[string]int64{accountID: 100})
}

func TestRestoreWithoutTheThirdHost(t *testing.T) {
	c := startRecordingCluster(t)
	accountID := c.openAccount(t, "us", 100)
	c.waitForConvergence(t)
	c.applyFault(t, "kill us-3")
	c.applyFault(t, "kill us-witness")
	waitForWorkers := c.startRestoreWorkers(t, "us-1", "us-2")
	output, err := c.restoreOnNodes(t, "us", "--skip-node", "us-3,us-witness")
	require.NoError(t, err, output)
	waitForWorkers()
	const startTimeout = 10 * time.Second
	opening, err := newCommand(t, "open", "us", "--accept-data-loss", "--data-dir", c.directory, "--timeout", startTimeout.String()).CombinedOutput()
	knownbugs.ExpectFailure(t, "restore-without-third-host-never-serves", func(t require.TestingT) { require.NoError(t, err, "%s", opening) })

	for _, name := range []string{"us-1", "us-2"} {
		c.applyFault(t, "kill "+name)
		node := c.startUnsupervisedNode(t.Context(), t, name, "--skip-witness-check")
		t.Cleanup(func() { _ = node.Wait() })
	}
	c.requireSuccess(t, "open", "us", "--accept-data-loss")
	c.requireBalances(t, map[string]int64{accountID: 100})
}
