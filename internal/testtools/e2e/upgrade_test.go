package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// buildPreviousVersion builds this source with version.Latest lowered by one. It first stops the shared cluster, whose
// processes would leave the compiler almost no CPU time on two cores.
func buildPreviousVersion(t *testing.T) string {
	discardSharedCluster(t)
	sourcePath, err := filepath.Abs(moduleRoot + "/internal/base/version/version.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	directory := t.TempDir()
	editedPath, overlayPath := filepath.Join(directory, "version.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: editedPath}})
	edited := regexp.MustCompile(`\tLatest += \w+`).ReplaceAll(source, []byte("$0 - 1"))
	require.NoError(t, errors.Join(err, os.WriteFile(editedPath, edited, 0o600), os.WriteFile(overlayPath, overlay, 0o600)))
	path := filepath.Join(directory, "escrowdb")
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", path, moduleRoot+"/cmd/escrowdb").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// installBinary replaces c.executable, from which dev starts its nodes.
func (c *devCluster) installBinary(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.RemoveAll(c.executable), os.WriteFile(c.executable, content, 0o700)))
}

// waitForOutput repeats a command of the binary under test until its output matches pattern.
func (c *devCluster) waitForOutput(t *testing.T, pattern string, arguments ...string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%v prints %q", arguments, pattern), func() bool {
		output, _ := newCommand(t, append(arguments, "--data-dir", c.directory)...).CombinedOutput()
		return regexp.MustCompile(pattern).Match(output)
	})
}

func TestRollingUpgrade(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	currentPath, err := buildBinary()
	require.NoError(t, err)
	previousPath := buildPreviousVersion(t)
	directory, cluster := newReleaseCluster(t)
	cluster.executable = filepath.Join(directory, "escrowdb")
	cluster.installBinary(t, previousPath)
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "1")
	cluster.requireSuccess(t, "account", "create", "us.alice", "--currency", "USD")

	var expectedBalance int64
	restartNodes := func(binaryPath string, names ...string) {
		cluster.installBinary(t, binaryPath)
		for _, name := range names {
			cluster.applyFault(t, "stop "+name)
			cluster.applyFault(t, "start "+name)
			cluster.requireSuccess(t, "deposit", "us.alice", "1", "--region", name[:2])
			expectedBalance++
		}
	}
	restartNodes(currentPath, "us-1", "us-2", "us-3", "us-witness", "eu-1", "eu-2", "eu-3")
	restartNodes(previousPath, "us-1")
	cluster.waitForOutput(t, `outdated nodes \[us-1 eu-witness\]`, "cluster", "upgrade")
	restartNodes(currentPath, "us-1", "eu-witness")
	cluster.waitForOutput(t, fmt.Sprintf("The cluster version is %d", version.Latest), "cluster", "upgrade")
	cluster.waitForOutput(t, fmt.Sprintf(`(?s)(cluster version %d.*){6}`, version.Latest), "status")

	restartNodes(currentPath, "eu-1")
	cluster.applyFault(t, "stop eu-1")
	cluster.installBinary(t, previousPath)
	// The command fails if the node has exited by the time that it checks.
	_ = newCommand(t, "fault", "--data-dir", cluster.directory, "start", "eu-1").Run()
	waitUntil(t, "the downgraded node exits", func() bool {
		output, _ := os.ReadFile(filepath.Join(cluster.directory, "dev.log"))
		return regexp.MustCompile(`eu-1.*exit status 3`).Match(output)
	})
	output, err := os.ReadFile(filepath.Join(cluster.directory, "eu-1.log"))
	require.NoError(t, err)
	require.Contains(t, string(output), version.ErrUnsupported.Error())
	require.NotContains(t, string(output), "quarantine")
	restartNodes(currentPath, "eu-1", "eu-2")
	cluster.requireBalances(t, map[string]int64{"us.alice": expectedBalance})
}
