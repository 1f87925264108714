package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// confirmUnreplicatedDeposit returns an account with a balance of 50 that eu, which stays stopped, has at 0.
func (c *devCluster) confirmUnreplicatedDeposit(t *testing.T, beforeDeposit func()) (accountID string) {
	accountID = c.openAccount(t, "us", 0)
	c.waitForConvergence(t)
	for _, name := range listNodes("eu") {
		c.applyFault(t, "kill "+name)
	}
	beforeDeposit()
	c.requireSuccess(t, "deposit", accountID, "50", "--region", "us")
	return accountID
}

func (c *devCluster) startRegion(t *testing.T, region string) {
	for _, name := range listNodes(region) {
		c.applyFault(t, "start "+name)
	}
}

func TestRestoreSalvagesQuarantinedDisks(t *testing.T) {
	c := startRecordingCluster(t)
	accountID := c.confirmUnreplicatedDeposit(t, func() {})
	c.applyRegionFault(t, "kill", "us")
	for _, name := range listNodes("us")[:3] {
		path := filepath.Join(c.directory, name)
		require.NoError(t, os.Rename(path, path+".moved"))
		require.NoError(t, os.Mkdir(path, 0o700))
		require.NoError(t, os.Rename(path+".moved", filepath.Join(path, "quarantine-20270101T000000.000000Z")))
	}
	c.startRegion(t, "eu")
	c.requireSuccess(t, "restore", "us", "--accept-data-loss")
	c.requireBalances(t, map[string]int64{accountID: 50})
}

func TestSalvageReadsAReadOnlyDisk(t *testing.T) {
	const mountReadOnly = `mount --bind "$0" "$0" && mount -o remount,ro,bind "$0" && exec "$@"`
	if err := exec.CommandContext(t.Context(), "unshare", "-rm", "sh", "-c", mountReadOnly, t.TempDir(), "true").Run(); err != nil {
		t.Skipf("a read-only mount in a private namespace is not available: %v", err)
	}
	c := startRecordingCluster(t)
	c.openAccount(t, "us", 50)
	c.waitForConvergence(t)
	c.applyFault(t, "stop us-1")
	disk := filepath.Join(c.directory, "us-1")
	newSalvage := func() *exec.Cmd {
		return newCommand(t, "salvage", "--config", devcluster.GetNodeConfigPath(c.directory, "us-1"), disk, filepath.Join(t.TempDir(), "salvaged"))
	}
	readOnly := exec.CommandContext(t.Context(), "unshare", append([]string{"-rm", "sh", "-c", mountReadOnly, disk}, newSalvage().Args...)...)
	readOnly.Env = newSalvage().Env
	actual, err := readOnly.CombinedOutput()
	require.NoError(t, err, "%s", actual)
	expected, err := newSalvage().CombinedOutput()
	require.NoError(t, err, "%s", expected)
	require.Equal(t, strings.Fields(string(expected))[:2], strings.Fields(string(actual))[:2], "the number of copied bytes")
}

func TestRestoreOnNodesUsesANodeThatOnlyItsRegionKnows(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	c := startRecordingCluster(t)
	accountID := c.confirmUnreplicatedDeposit(t, func() { c.requireSuccess(t, "cluster", "replace", "us-1", "us-4") })
	c.applyFault(t, "kill us-2")
	c.requireSuccess(t, "deposit", accountID, "7", "--region", "us")
	waitForWorkers := c.startRestoreWorkers(t, "us-2", "us-3", "us-4", "us-witness")
	c.removeDisks(t, "us-2", "us-3")
	c.startRegion(t, "eu")
	output, err := c.restoreOnNodes(t, "us")
	require.NoError(t, err, output)
	waitForWorkers()
	waitUntil(t, "eu has both deposits", func() bool {
		account, err := c.clients["eu"].GetAccount(newContext(t), accountID)
		return err == nil && account.GetBalance() == "57"
	})
}

func TestRestoreRefusesARegionThatItsPeersHear(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	c := startRecordingCluster(t)
	c.waitForConvergence(t)
	// The listener keeps its port from being reused, and answers nothing.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	endpoints, err := client.LoadEndpoints(devcluster.GetEndpointsPath(c.directory))
	require.NoError(t, err)
	for index := range endpoints.Regions["us"].Nodes {
		endpoints.Regions["us"].Nodes[index].GRPC = listener.Addr().String()
	}
	endpointsPath := filepath.Join(c.directory, "unreachable-endpoints.json")
	require.NoError(t, endpoints.Save(endpointsPath))
	output, err := newCommand(t, "restore", "us", "--endpoints", endpointsPath, "--output", filepath.Join(t.TempDir(), "restored"), "--accept-data-loss").CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "still hears from region us")
}
