//go:build faultsuite

package faultsuite

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/recreation"
	"woodhaven.example/escrowdb/internal/testtools/bench"
)

func TestReplicasOfDeadNodeAreRecreated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, "--recreate-after", recreation.MinDelay.String())
	c.runCommand("cluster add us-4 --region us --zone us-d --no-rebalance")
	deadNode := c.waitForLeaders("us")["coordinator"]
	options := bench.Options{Interface: bench.InterfaceSDK, Rate: 500, AccountCount: 10_000, Duration: recreation.MinDelay + 10*time.Second}
	c.runLoad("peak", options, func() {
		c.applyFaults("kill " + deadNode)
		isRecreating := func() bool {
			return slices.ContainsFunc(c.getStatuses("us"), func(status *pb.NodeStatus) bool { return status.Counters["recreating_groups"] > 0 })
		}
		require.Eventually(t, isRecreating, recreation.MinDelay+waitTimeout, pollInterval)
		c.waitForVoters("us")
		c.waitUntil("the re-creation has finished", func() bool { return !isRecreating() })
		c.applyFaults("start " + deadNode)
		c.waitUntil(deadNode+" has deleted its shards", func() bool {
			paths, err := filepath.Glob(filepath.Join(c.directory, deadNode, "shard-*"))
			return err == nil && len(paths) == 0
		})
	})
	c.runCommand("cluster wait --region us")
}
