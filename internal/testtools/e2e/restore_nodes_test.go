package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

func listNodes(region string) []string {
	return []string{region + "-1", region + "-2", region + "-3", region + "-witness"}
}

// startRestoreWorkers runs restore-node for each of nodes, which is a name and optional flags. waitForWorkers requires their success, and
// starts the nodes.
func (c *devCluster) startRestoreWorkers(t *testing.T, nodes ...string) (waitForWorkers func()) {
	waiters := map[string]func() error{}
	for _, node := range nodes {
		words := strings.Fields(node)
		name := words[0]
		c.applyFault(t, "stop "+name)
		worker := newCommand(t, append([]string{"restore-node", "--config", devcluster.GetNodeConfigPath(c.directory, name),
			"--data-dir", filepath.Join(c.directory, name), "--name"}, words...)...)
		output := t.Output()
		worker.Stdout, worker.Stderr = output, output
		require.NoError(t, worker.Start())
		waiters[name] = sync.OnceValue(worker.Wait)
		t.Cleanup(func() { _, _ = worker.Process.Kill(), waiters[name]() })
	}
	return func() {
		for name, waitForExit := range waiters {
			require.NoError(t, waitForExit(), name)
			require.NoDirExists(t, filepath.Join(c.directory, name+".restore"))
			c.applyFault(t, "start "+name)
		}
	}
}

func (c *devCluster) restoreOnNodes(t *testing.T, arguments ...string) (string, error) {
	output, err := newCommand(t, append([]string{
		"restore", "--on-nodes", "--accept-data-loss", "--endpoints", devcluster.GetEndpointsPath(c.directory),
		"--output", filepath.Join(t.TempDir(), "restored"), "--timeout", operationTimeout.String(),
	}, arguments...)...).CombinedOutput()
	return string(output), err
}

const readScopeField = `"scope": "read"`

// leaveRejectedEdit stops a node, and leaves its files as if it had rejected an edit that gives the read tokens the scope write.
func (c *devCluster) leaveRejectedEdit(t *testing.T, name string) {
	c.applyFault(t, "stop "+name)
	path := devcluster.GetNodeConfigPath(c.directory, name)
	accepted, err := config.Load(path)
	require.NoError(t, err)
	edited := []byte(strings.ReplaceAll(string(accepted.Encode()), readScopeField, `"scope": "write"`))
	require.NoError(t, accepted.RecordRejection(path, edited))
	require.NoError(t, config.WriteFile(path, edited))
}

func TestRestoreOnNodes(t *testing.T) {
	c := startRecordingCluster(t)
	// Each image then has several blocks, and is not rewritten by the restore.
	for range 16 {
		c.growHistory(t)
	}
	c.requireSuccess(t, "cluster", "archive", "--local-history", "16KiB")
	accountID, archived := c.loseTwoDisksAfterRestorePoints(t)
	c.leaveRejectedEdit(t, "us-1")
	// The witness keeps its configuration in its data directory, as after a start with a read-only file.
	copyPath := filepath.Join(c.directory, "us-witness", "config-copy", "cluster.json")
	require.NoError(t, os.Mkdir(filepath.Dir(copyPath), 0o700))
	require.NoError(t, os.Link(devcluster.GetNodeConfigPath(c.directory, "us-witness"), copyPath))
	waitForWorkers := c.startRestoreWorkers(t, "us-1", "us-2", "us-witness")

	// No failure needs a restart of the workers.
	requireFailure := func(expectedMessage string, arguments ...string) {
		t.Helper()
		output, err := c.restoreOnNodes(t, append(arguments, "us")...)
		require.Error(t, err, output)
		require.Contains(t, output, expectedMessage)
	}
	requireFailure("expected a majority", "--skip-node", "us-2,us-3")
	requireFailure("expected a node of a restored region", "--skip-node", "eu-1")
	store := devcluster.GetArchiveDirectory(c.directory)
	require.NoError(t, os.Rename(store, store+".unmounted"))
	requireFailure("pass --full-history", "--skip-node", "us-3")
	require.NoError(t, os.Rename(store+".unmounted", store))
	runWithEmptyMountPoint(t, store, func() { requireFailure("is not mounted", "--skip-node", "us-3") })

	output, err := c.restoreOnNodes(t, "us", "--skip-node", "us-3")
	require.NoError(t, err, output)
	require.Contains(t, output, "2 of 2 shards start from a restore point")
	require.NotContains(t, string(c.fetchAnswer(t, "status --region eu")), "incompatible peers")
	waitForWorkers()
	require.FileExists(t, copyPath)
	c.requireSuccess(t, "open", "us", "--accept-data-loss")
	c.requireConfirmed(t, archived)
	c.requireBalances(t, map[string]int64{accountID: 120})
	require.Zero(t, slices.Max(c.fetchCounter(t, "image_rebuilds")), "a node without its image replays the whole archive")

	configuration, err := os.ReadFile(devcluster.GetNodeConfigPath(c.directory, "us-1"))
	require.NoError(t, err)
	require.Contains(t, string(configuration), readScopeField, "the restore has applied a rejected edit")
	require.NoError(t, os.WriteFile(devcluster.GetNodeConfigPath(c.directory, "us-3"), configuration, 0o600))
	c.applyFault(t, "start us-3")
	c.requireSuccess(t, "cluster", "wait", "--region", "us")
}

func TestRestoreOfAllRegionsOnNodes(t *testing.T) {
	c := startRecordingCluster(t)
	accountIDs, archivePath := []string{c.openAccount(t, "us", 100), c.openAccount(t, "eu", 7)}, filepath.Join(c.parentDirectory, "archive")
	c.waitForConvergence(t)
	c.requireSuccess(t, "backup", "--region", "us", archivePath)
	c.requireConfirmed(t, newPayment("us", accountIDs[0], "deposits", 20))
	nodes := append(listNodes("us"), listNodes("eu")...)
	for _, name := range nodes {
		c.applyFault(t, "kill "+name)
	}
	c.removeDisks(t, nodes...)
	// This node builds no shard, so the builders read the backup from it.
	nodes[4] += " --from " + archivePath
	waitForWorkers := c.startRestoreWorkers(t, nodes...)
	arguments := []string{"us", "eu", "--config", filepath.Join(archivePath, "cluster.json"), "--keep-credentials"}

	writeToken, err := os.ReadFile(filepath.Join(c.directory, "credentials", "write.token"))
	require.NoError(t, err)
	endpoints, endpointsPath := *c.endpoints, filepath.Join(c.directory, "write-endpoints.json")
	endpoints.Token = strings.TrimSpace(string(writeToken))
	require.NoError(t, endpoints.Save(endpointsPath))
	output, err := c.restoreOnNodes(t, append(arguments, "--endpoints", endpointsPath)...)
	require.Error(t, err, output)
	require.Contains(t, output, "us-1: the token is no valid admin token")

	output, err = c.restoreOnNodes(t, arguments...)
	require.NoError(t, err, output)
	waitForWorkers()
	c.requireBalances(t, map[string]int64{accountIDs[0]: 100, accountIDs[1]: 7})
}

func TestRestoreFencesARegionThatIsDown(t *testing.T) {
	directory, c := newReleaseCluster(t)
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, os.Mkdir(c.directory, 0o700))
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"regions": ["us", "eu", "sa"], "links": [{"between": ["us", "eu"], "round_trip_ms": 10},
		{"between": ["us", "sa"], "round_trip_ms": 10}, {"between": ["eu", "sa"], "round_trip_ms": 10}]}`), 0o600))
	c.startProcesses(t, "--topology", topologyPath, "--shards", "1")
	recorder, accountID := &recordingCluster{devCluster: c, parentDirectory: directory}, c.openAccount(t, "us", 0)
	c.waitForConvergence(t)

	// Only sa learns of the deposit, and spends it.
	c.applyRegionFault(t, "kill", "eu")
	token, _ := recorder.sendAndRecord(t, "deposit", newPayment("us", accountID, "deposits", 100))["consistency_token"].(string)
	c.requireBalance(t, "sa", accountID, token, 100)
	depositRecordPath := recorder.writeRecord(t)
	require.Equal(t, "confirmed", recorder.sendAndRecord(t, "withdraw", newPayment("sa", accountID, "withdrawals", 70))["status"])
	c.applyRegionFault(t, "kill", "sa")
	c.applyRegionFault(t, "kill", "us")
	c.removeDisks(t, "us-1", "us-2", "us-3")
	c.applyRegionFault(t, "start", "eu")
	salvagedPath := filepath.Join(directory, "salvaged")
	require.NoError(t, newCommand(t, "salvage", "--config", devcluster.GetNodeConfigPath(c.directory, "sa-1"),
		filepath.Join(c.directory, "sa-1"), salvagedPath).Run())

	require.Contains(t, c.requireFailure(t, "restore", "us", "--fence", "us", "--accept-data-loss"), "expected distinct regions")
	c.requireSuccess(t, "restore", "us", "--fence", "sa", "--accept-data-loss")
	c.requireSuccess(t, "replay", depositRecordPath)
	require.Contains(t, c.requireFailure(t, "open", "us"), "not been replayed in region sa, which is fenced")
	c.requireSuccess(t, "open", "us", "--accept-data-loss")
	c.requireBalance(t, "eu", accountID, c.requireConfirmed(t, newPayment("us", accountID, "deposits", 5)), 105)

	require.Contains(t, c.requireFailure(t, "restore", "sa", "--from", salvagedPath, "--accept-data-loss"), "predates the fence of sa")
	waitForWorkers := c.startRestoreWorkers(t, listNodes("sa")...)
	output, err := c.restoreOnNodes(t, "sa", "--record", recorder.writeRecord(t))
	require.NoError(t, err, output)
	require.Contains(t, output, "fenced its region")
	waitForWorkers()
	c.requireBalances(t, map[string]int64{accountID: 105})
	c.requireSuccess(t, "replay", recorder.writeRecord(t))
	c.requireSuccess(t, "open", "sa")
	c.requireBalances(t, map[string]int64{accountID: 35})
}
