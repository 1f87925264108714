package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/wire"
)

var longValue = strings.Repeat("x", 250)

// Two running nodes lose files, and restart while the third is down.
func TestFilesLostWhileOpenAreRepaired(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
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

// deleteFilesOnAllReplicas first lengthens the history of shard 0 beyond one step of a copy.
func (r *repairRun) deleteFilesOnAllReplicas(pattern string) {
	var deposits []*pb.Operation
	for index := range 2400 {
		deposits = append(deposits, &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{
			AccountId: getRepairAccountID(depositAccountCount + index%8), Id: fmt.Sprint("us.long-", index), Amount: 1,
			Metadata: map[string]string{"a": longValue, "b": longValue, "c": longValue, "d": longValue},
		}}})
	}
	original := r.writes
	r.writes = deposits
	r.sendWrites()
	r.writes = original
	r.waitForConvergence()
	require.Greater(r.t, len(r.servers[0].disk.GetContent("shard-0.stream-0")), 1<<20)
	for server, target := range r.servers {
		for _, name := range r.listFiles(server, pattern) {
			require.NoError(r.t, target.disk.Remove(name))
		}
	}
}

// The missing index suspends the replica while it copies its logs.
func TestAllFilesDeletedOnAllReplicasAreRestored(t *testing.T) {
	r := startRepairRun(t)
	r.deleteFilesOnAllReplicas("*")
	r.runFor(fileCheckTimeout)
	require.Positive(t, r.sumCounter("replica_suspensions"))
	r.restartServers(func() {})
	r.requireIntactLedger()
}

func TestReopeningRestoresDeletedHistory(t *testing.T) {
	r := startRepairRun(t)
	r.deleteFilesOnAllReplicas("shard-*")
	for _, target := range r.servers {
		target.process.handleError(memfs.ErrInjected)
	}
	r.runFor(fileCheckTimeout)
	r.requireIntactLedger()
}

func (r *repairRun) getThirdServerCounter(name string) uint64 {
	return r.callNode(r.servers[2], &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetCounters()[name]
}

func TestEveryUnfinishedRepairIsPending(t *testing.T) {
	t.Parallel()
	for pattern, lane := range map[string]storage.Lane{"wal.0*": storage.LaneWAL, "shard-0.stream-0": storage.LaneHistory} {
		t.Run(pattern, func(t *testing.T) {
			r := startRepairRun(t)
			target := r.servers[2]
			for _, name := range r.listFiles(2, pattern) {
				require.NoError(t, target.disk.Remove(name))
			}
			r.runUntil(fileCheckTimeout, func() bool { return target.process.host.GetCounters()["disk_damages"] > 0 })
			target.laneStalls[lane].count++
			require.Positive(t, r.getThirdServerCounter("pending_repairs"))
			target.laneStalls[lane].count--
			if completeTask := target.laneStalls[lane].completeTask; completeTask != nil {
				completeTask()
			}
			r.runFor(fileCheckTimeout)
			require.Zero(t, r.getThirdServerCounter("pending_repairs"))
		})
	}
}

func TestFollowersWithoutALinkReportEachOther(t *testing.T) {
	r := startRepairRun(t)
	require.Zero(t, r.getThirdServerCounter("silent_peers"))
	r.network.links[r.servers[1].index][r.servers[2].index].blocked++
	r.runFor(2 * time.Second)
	require.EqualValues(t, 1, r.getThirdServerCounter("silent_peers"))
}

func TestTruncationIsRepairedDuringAppends(t *testing.T) {
	r := startRepairRun(t)
	r.runFor(10 * time.Second) // The scrub is now between two passes.
	const name = "shard-0.stream-0"
	disk, original := r.servers[2].disk, slices.Clone(r.servers[2].disk.GetContent(name))
	r.servers[2].laneStalls[storage.LaneBulk].count++ // The check of the file's size comes after the next append.
	require.NoError(t, editFile(disk.Open, name, func(file storage.File) error { return file.Truncate(0) }))
	for _, write := range r.writes[repairAccountCount:] {
		write.GetDeposit().Id += "-again"
	}
	r.sendWrites()
	r.servers[2].laneStalls[storage.LaneBulk].count--
	r.servers[2].laneStalls[storage.LaneBulk].completeTask()
	r.runFor(fileCheckTimeout)
	require.True(t, bytes.HasPrefix(disk.GetContent(name), original))
}

// Every second block is damaged. Without an image, the start replays them all. Each of the two images may cost a suspension too.
func TestDamagedBlocksAreRepairedInOneSuspension(t *testing.T) {
	r := startRepairRun(t)
	const name = "shard-0.stream-0"
	target := r.servers[2]
	target.killProcess()
	original := slices.Clone(target.disk.GetContent(name))
	require.Greater(t, len(original), 10<<12)
	for offset := 0; offset < len(original); offset += 2 << 12 {
		clear(target.disk.GetContent(name)[offset:][:100])
	}
	for _, image := range r.listFiles(2, "shard-0.image-*") {
		require.NoError(t, target.disk.Remove(image))
	}
	target.startProcess()
	r.waitUntilRecovered()
	require.LessOrEqual(t, r.getThirdServerCounter("replica_suspensions"), uint64(3))
	r.requireIntactLedger()
}
