//go:build faultsuite

package faultsuite

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/bench"
)

// runCommand runs the words of line as an escrowdb command on the cluster.
func (c *testCluster) runCommand(line string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, executable, append(strings.Fields(line), "--data-dir", c.directory)...).CombinedOutput()
	require.NoError(c.t, err, "%s:\n%s", line, output)
	return string(output)
}

// The load must outlast the commands, which take over 30 s on two cores.
func TestGrowReplaceAndRestartUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	options := bench.Options{Interface: bench.InterfaceSDK, Rate: 1000, AccountCount: 10_000, Duration: 70 * time.Second, AssumeHealthy: true}
	c.runLoad("peak", options, func() {
		c.runCommand("cluster add us-4 --region us --zone us-a --no-rebalance")
		c.runCommand("cluster add us-5 --region us --zone us-b --no-rebalance")
		require.Contains(t, c.runCommand("cluster add us-6 --region us --zone us-c"), "[6/6] Moving")
		c.runCommand("cluster replace us-2 us-7")
		c.runCommand("cluster restart --region us")
		c.requireConfirmation("us")
	})
	for _, status := range c.getStatuses("us") {
		require.NotEmpty(t, status.Replicas, status.Name)
	}
	require.Len(t, c.getStatuses("us"), 6, "the SDK must have followed the changes")
}

func TestReplaceFailedNodeAndReturnReplicas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.runLoad("peak", bench.Options{Interface: bench.InterfaceSDK, Rate: 1000, AccountCount: 10_000, Duration: 30 * time.Second}, func() {
		c.applyFaults("kill us-3")
		c.runCommand("cluster replace us-3 us-4")
		c.runCommand("cluster add us-5 --region us --zone us-a")
		c.runCommand("cluster drain us-1 --moves 2")
		c.waitUntil("us-1 has deleted its shards", func() bool {
			paths, err := filepath.Glob(filepath.Join(c.directory, "us-1", "shard-*"))
			return err == nil && len(paths) == 0
		})
		c.runCommand("cluster drain us-1 --undo")
		c.requireConfirmation("us")
	})
}
