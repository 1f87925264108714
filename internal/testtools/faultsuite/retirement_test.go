//go:build faultsuite

package faultsuite

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/bench"
)

// The clients of sa fail over to eu, and keep minting IDs with the prefix sa.
func TestRetireRegionUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	const retire = "cluster retire-region sa --successor eu"
	options := bench.Options{Interface: bench.InterfaceSDK, Rate: 500, AccountCount: 10_000, Duration: 45 * time.Second, Successors: map[string]string{"sa": "eu"}}
	c.runLoad("peak", options, func() {
		require.Contains(t, c.runCommand(retire+" --prepare-only"), "is drained")
		require.Contains(t, c.runCommand("status"), "region draining")
		require.Contains(t, c.runCommand("cluster retire-region sa --abort"), "is aborted")

		c.applyFaults("kill sa-1", "kill eu-2")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, exec.CommandContext(ctx, executable, append(strings.Fields(retire), "--data-dir", c.directory)...).Run(), "the command is interrupted")
		c.applyFaults("start sa-1", "start eu-2")
		startTime := time.Now()
		require.Contains(t, c.runCommand(retire), "can be switched off")
		t.Logf("the retirement took %v", time.Since(startTime))

		require.Contains(t, c.runCommand(retire), "can be switched off")
		requireCleanStatus(t, func() string { return c.runCommand("status") }, `sa-\d|sa=`)
		c.addSplitNodes("us", "eu")
		require.Contains(t, c.runCommand("cluster split-shards"), "Every region has")
	})
	c.runCommand("account create sa.shop --currency USD --opening-balance 100")
	c.runCommand("withdraw sa.shop 100 --id sa.last")
}
