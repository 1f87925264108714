package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fileCheckTimeout is much shorter than a pass of the scrub.
const fileCheckTimeout = 3 * time.Second

// Two running nodes lose files, and restart while the third is down.
func TestFilesLostWhileOpenAreRepaired(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"wal.0*", "wal.manifest", "shard-*.stream-0", "shard-*.arrivals", "shard-*.index*", "shard-*.image-*", "*"} {
		for _, loss := range fileLosses {
			t.Run(loss.name+" "+pattern, func(t *testing.T) {
				r := startRepairRun(t)
				r.runFor(10 * time.Second) // The scrub is now between two passes.
				for server := range 2 {
					for _, name := range r.listFiles(server, pattern) {
						require.NoError(t, loss.apply(r.servers[server].disk, name))
					}
				}
				r.runFor(fileCheckTimeout)
				require.GreaterOrEqual(t, r.sumCounter("disk_damages"), uint64(2))
				r.restartServers(func() { r.servers[2].stopCount++ })
				r.regions[regionUS].servers = r.servers[:2]
				r.requireIntactLedger()
			})
		}
	}
}

// Each node has the only copy of its history in its open file.
func TestAppendsReachHistoryFileThatWasDeletedOnAllReplicas(t *testing.T) {
	r := startRepairRun(t)
	const name = "shard-0.stream-0"
	original := slices.Clone(r.servers[0].disk.GetContent(name))
	for _, target := range r.servers {
		require.NoError(t, target.disk.Remove(name))
	}
	r.runFor(70 * time.Second)
	for _, write := range r.writes[repairAccountCount:] {
		write.GetDeposit().Id += "-again"
	}
	r.sendWrites()
	r.waitForConvergence()
	for _, target := range r.servers {
		content := target.disk.GetContent(name)
		require.True(t, bytes.HasPrefix(content, original), target.name)
		require.Greater(t, len(content), len(original), target.name)
	}
	require.Equal(t, uint64(3), r.sumCounter("history_repairs"))
}
