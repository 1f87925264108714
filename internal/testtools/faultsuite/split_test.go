//go:build faultsuite

package faultsuite

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/bench"
)

// addSplitNodes adds three nodes without replicas to each region.
func (c *testCluster) addSplitNodes(regions ...string) {
	for _, region := range regions {
		for index, zone := range []string{"a", "b", "c"} {
			c.runCommand(fmt.Sprintf("cluster add %s-%d --region %[1]s --zone %[1]s-%[3]s --no-rebalance", region, 4+index, zone))
		}
	}
}

func (c *testCluster) requireShardCount(expected int, regions ...string) {
	for _, region := range regions {
		c.waitUntil(fmt.Sprintf("region %s has %d shards", region, expected), func() bool {
			return !slices.ContainsFunc(c.getStatuses(region), func(status *pb.NodeStatus) bool {
				return int(status.GetShardCount()) != expected || status.GetSplitState() != "" || !status.GetReady()
			})
		})
	}
}

func TestSplitShardsUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	shardCount := int(c.getStatuses("us")[0].GetShardCount())
	c.runLoad("card", bench.Options{Interface: bench.InterfaceSDK, Rate: 500, AccountCount: 10_000, Duration: 45 * time.Second}, func() {
		c.addSplitNodes("us", "eu")
		require.Contains(t, c.runCommand("cluster split-shards --prepare-only"), "is prepared")
		require.Contains(t, c.runCommand("status"), "split preparing")
		for _, line := range []string{"cluster add us-7 --region us --zone us-a", "cluster replace us-4 us-7"} {
			output, err := exec.CommandContext(t.Context(), executable, append(strings.Fields(line), "--data-dir", c.directory)...).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "can move during a split")
			require.NotContains(t, c.runCommand("status"), "us-7")
		}
		require.Contains(t, c.runCommand("cluster split-shards --abort"), "is aborted")
		c.waitUntil("us-4 has deleted its shards", func() bool {
			paths, err := filepath.Glob(filepath.Join(c.directory, "us-4", "shard-*"))
			return err == nil && len(paths) == 0
		})
		c.applyFaults("kill us-5")
		c.applyFaults("start us-5")
		require.Contains(t, c.runCommand("cluster split-shards"), fmt.Sprintf("Every region has %d shards", 2*shardCount))
		c.requireShardCount(2*shardCount, "us", "eu")
		c.applyFaults("kill us-4", "kill eu-1")
		c.requireConfirmation("us")
		c.applyFaults("start us-4", "start eu-1")
		c.runCommand(fmt.Sprint("cluster split-shards --shards ", 4*shardCount))
		c.requireShardCount(4*shardCount, "us", "eu")
	})
}
