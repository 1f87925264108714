package sim

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// repairRun has two shards whose files of every kind span several blocks, on the three servers of us.
type repairRun struct {
	*storedRun
	servers []*node
	// writes open accounts, and then deposit 1 on each of the first depositAccountCount in turn.
	writes []*pb.Operation
}

const repairAccountCount, depositAccountCount, depositCount = 1200, 6, 1800

func getRepairAccountID(index int) string { return fmt.Sprintf("us.account-%d", index) }

func startRepairRun(t *testing.T) *repairRun {
	t.Parallel()
	r := &repairRun{storedRun: newStoredRun(t, newCluster([]string{"us", "eu"}, 2, func() int { return config.ReplicaCount }))}
	r.servers = r.regions[regionUS].servers
	for index := range repairAccountCount {
		r.writes = append(r.writes, &pb.Operation{Request: &pb.Operation_CreateAccount{
			CreateAccount: &pb.CreateAccountRequest{Id: getRepairAccountID(index), Currency: "USD"},
		}})
	}
	for index := range depositCount {
		r.writes = append(r.writes, &pb.Operation{Request: &pb.Operation_Deposit{
			Deposit: &pb.DepositRequest{AccountId: getRepairAccountID(index % depositAccountCount), Id: fmt.Sprint("us.d-", index), Amount: 1},
		}})
	}
	r.waitUntilRecovered()
	r.sendWrites()
	r.waitForConvergence()
	return r
}

func (r *repairRun) sendWrites() {
	for batch := range slices.Chunk(r.writes, 200) {
		for _, result := range (blockingCluster{r.simulation}).Execute(regionUS, batch) {
			require.Nil(r.t, result.GetError())
			require.Zero(r.t, result.GetWrite().GetReason())
		}
	}
}

// restartServers calls whileStopped in between. Afterwards no history is cached.
func (r *repairRun) restartServers(whileStopped func()) {
	for _, target := range r.servers {
		target.killProcess()
	}
	whileStopped()
	for _, target := range r.servers {
		target.startProcess()
	}
}

func (r *repairRun) listFiles(server int, pattern string) []string {
	names, err := r.servers[server].disk.List()
	require.NoError(r.t, err)
	names = slices.DeleteFunc(names, func(name string) bool {
		matched, _ := filepath.Match(pattern, name)
		return !matched
	})
	require.NotEmpty(r.t, names, pattern)
	return names
}

// flipBit damages every file of a server that matches pattern.
func (r *repairRun) flipBit(server int, pattern string, offset int) {
	for _, name := range r.listFiles(server, pattern) {
		r.servers[server].disk.GetContent(name)[offset] ^= 4
	}
}

func (r *repairRun) requireEntries() {
	for index := range depositAccountCount {
		var entries []*pb.Entry
		request := &pb.ListEntriesRequest{AccountId: getRepairAccountID(index), PageSize: 100}
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			page, err := blockingCluster{r.simulation}.ListEntries(regionUS, request)
			require.NoError(r.t, err)
			entries, request.PageToken = append(entries, page.GetEntries()...), page.GetNextPageToken()
		}
		require.Len(r.t, entries, 1+depositCount/depositAccountCount)
	}
}

// requireIntactLedger reads the whole history and index, by repeating every write.
func (r *repairRun) requireIntactLedger() {
	r.requireEntries()
	r.sendWrites()
	r.requireEntries()
	require.Zero(r.t, r.counters["sim_discarded_disks"])
}

func (r *repairRun) hasEqualHistory() bool {
	for _, name := range r.listFiles(2, "shard-*") {
		expected := r.servers[2].disk.GetContent(name)
		for _, target := range r.servers[:2] {
			actual, isDerived := target.disk.GetContent(name), strings.Contains(name, ".index") || strings.Contains(name, ".image")
			if !isDerived && !bytes.Equal(expected, actual) {
				return false
			}
		}
	}
	return true
}

func TestFlippedBitsInTwoShardsOnTwoNodes(t *testing.T) {
	r := startRepairRun(t)
	r.restartServers(func() {
		r.flipBit(0, "shard-0.stream-0", 100)
		r.flipBit(1, "shard-1.stream-0", 100)
	})
	r.requireIntactLedger()
	r.waitUntilRecovered()
	require.True(t, r.hasEqualHistory())
	require.Equal(t, uint64(2), r.sumCounter("history_repairs"))
}

// The third replica is down, so each damaged one depends on the other, also if neither can open.
func TestBothReplicasOfMajorityAreDamaged(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pattern, counter string
		offsets          [2]int
	}{
		{"shard-*.stream-0", "history_repairs", [2]int{100, 5000}},
		{"shard-*.arrivals", "history_repairs", [2]int{5000, 100}},
		{"shard-*.index*", "index_rebuilds", [2]int{10, 1000}},
		{"shard-*.image-*", "image_rebuilds", [2]int{100, 100}},
		{"shard-*.[ai]*", "history_repairs", [2]int{100, -1}},
		{"wal.0*", "wal_repairs", [2]int{100, 5000}},
		{"wal.manifest", "wal_repairs", [2]int{1, 20}},
	} {
		t.Run(test.pattern, func(t *testing.T) {
			r := startRepairRun(t)
			r.restartServers(func() {
				r.servers[2].stopCount++
				for server, offset := range test.offsets {
					if offset >= 0 {
						r.flipBit(server, test.pattern, offset)
					}
				}
			})
			r.regions[regionUS].servers = r.servers[:2]
			r.runUntil(time.Minute, func() bool { return r.sumCounter(test.counter) >= 2 })
			r.requireIntactLedger()
			require.GreaterOrEqual(t, r.sumCounter(test.counter), uint64(2))
		})
	}
}

func TestMissingShardFilesAreRestored(t *testing.T) {
	r := startRepairRun(t)
	r.restartServers(func() {
		for server := range 2 {
			for _, name := range r.listFiles(server, "shard-*") {
				require.NoError(t, r.servers[server].disk.Remove(name))
			}
		}
	})
	r.waitUntilRecovered()
	r.servers[2].killProcess()
	r.regions[regionUS].servers = r.servers[:2]
	r.requireIntactLedger()
}

func TestSnapshotIsCopiedFromDamagedReplicas(t *testing.T) {
	r := startRepairRun(t)
	intact := r.servers[2].disk.Clone()
	r.restartServers(func() {
		r.flipBit(0, "shard-*.stream-0", 100)
		r.flipBit(1, "shard-*.stream-0", 5000)
		for _, name := range r.listFiles(2, "*") {
			require.NoError(t, r.servers[2].disk.Remove(name))
		}
	})
	r.waitUntilRecovered()
	for _, name := range r.listFiles(2, "shard-*.stream-0") {
		require.True(t, bytes.HasPrefix(r.servers[2].disk.GetContent(name), intact.GetContent(name)), name)
	}
	// The copy reads only the leader's blocks. The follower's damage is left to the scrub.
	r.runUntil(time.Minute, r.hasEqualHistory)
	require.True(t, r.hasEqualHistory())
	r.requireIntactLedger()
}

func TestScrubRepairsUnreadDamageWithoutElection(t *testing.T) {
	r := startRepairRun(t)
	r.runFor(5 * time.Second)
	electionCount := r.sumCounter("elections")
	for server := range 2 {
		r.flipBit(server, "shard-*.stream-0", 100+server*5000)
		r.flipBit(server, "shard-*.image-*", 100)
		// Recovery cannot correct this.
		for _, name := range r.listFiles(server, "wal.*") {
			clear(r.servers[server].disk.GetContent(name))
		}
	}
	r.runFor(70 * time.Second)
	require.True(t, r.hasEqualHistory())
	require.Equal(t, electionCount, r.sumCounter("elections"))
	r.restartServers(func() {})
	r.requireIntactLedger()
	require.Zero(t, r.sumCounter("replica_suspensions"))
}

func TestBlockDamagedOnAllReplicasDiscardsNothing(t *testing.T) {
	r := startRepairRun(t)
	r.restartServers(func() {
		for server := range r.servers {
			r.flipBit(server, "shard-*.stream-0", 100)
		}
	})
	_, err := blockingCluster{r.simulation}.ListEntries(regionUS, &pb.ListEntriesRequest{AccountId: getRepairAccountID(0), PageSize: 1})
	require.Error(t, err)
	r.runFor(10 * time.Second)
	_, err = blockingCluster{r.simulation}.ListEntries(regionUS, &pb.ListEntriesRequest{AccountId: getRepairAccountID(0), PageSize: 1})
	knownbugs.ExpectFailure(t, "k16-block-damaged-on-all-replicas", func(t require.TestingT) { require.NoError(t, err) })
	status := r.callNode(r.servers[0], &wire.Request{Operation: wire.Operation_STATUS}).GetStatus()
	require.Contains(t, status.GetAlarms(), "file shard-0.stream-0 is damaged, and its repair from another replica has not finished")

	r.flipBit(2, "shard-*.stream-0", 100)
	r.runFor(time.Second)
	require.True(t, r.hasEqualHistory())
	r.requireIntactLedger()
}
