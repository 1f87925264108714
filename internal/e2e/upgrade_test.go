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

	"woodhaven.example/escrowdb/internal/version"
)

// buildNextRelease builds this source with version.Latest raised by one.
func buildNextRelease(t *testing.T) string {
	sourcePath, err := filepath.Abs(moduleRoot + "/internal/version/version.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	directory := t.TempDir()
	editedPath, overlayPath := filepath.Join(directory, "version.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: editedPath}})
	edited := regexp.MustCompile(`\tLatest += \w+`).ReplaceAll(source, []byte("$0 + 1"))
	require.NoError(t, errors.Join(err, os.WriteFile(editedPath, edited, 0o600), os.WriteFile(overlayPath, overlay, 0o600)))
	path := filepath.Join(directory, "escrowdb")
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", path, moduleRoot+"/cmd/escrowdb").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func TestRollingUpgrade(t *testing.T) {
	currentPath, err := buildBinary()
	require.NoError(t, err)
	nextPath := buildNextRelease(t)
	directory, cluster := newReleaseCluster(t)
	cluster.executable = filepath.Join(directory, "escrowdb")
	// dev starts a node from the path of its own executable.
	installBinary := func(path string) {
		content, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.RemoveAll(cluster.executable), os.WriteFile(cluster.executable, content, 0o700)))
	}
	installBinary(currentPath)
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "1")
	cluster.requireSuccess(t, "account", "create", "us.alice", "--currency", "USD")

	var expectedBalance int64
	restartNodes := func(binaryPath string, names ...string) {
		installBinary(binaryPath)
		for _, name := range names {
			cluster.applyFault(t, "stop "+name)
			cluster.applyFault(t, "start "+name)
			cluster.requireSuccess(t, "deposit", "us.alice", "1", "--region", name[:2])
			expectedBalance++
		}
	}
	waitForOutput := func(pattern string, arguments ...string) {
		waitUntil(t, fmt.Sprintf("%v prints %q", arguments, pattern), func() bool {
			output, _ := exec.Command(nextPath, append(arguments, "--data-dir", cluster.directory)...).CombinedOutput()
			return regexp.MustCompile(pattern).Match(output)
		})
	}
	restartNodes(nextPath, "us-1", "us-2", "us-3", "us-witness", "eu-1", "eu-2", "eu-3")
	restartNodes(currentPath, "us-1")
	waitForOutput(`outdated nodes \[us-1 eu-witness\]`, "cluster", "upgrade")
	restartNodes(nextPath, "us-1", "eu-witness")
	waitForOutput(fmt.Sprintf("The cluster version is %d", version.Latest+1), "cluster", "upgrade")
	waitForOutput(fmt.Sprintf(`(?s)(cluster version %d.*){6}`, version.Latest+1), "status")

	restartNodes(nextPath, "eu-1")
	cluster.applyFault(t, "stop eu-1")
	installBinary(currentPath)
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
	restartNodes(nextPath, "eu-1", "eu-2")
	cluster.requireBalances(t, map[string]int64{"us.alice": expectedBalance})
}
