package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/wire"
)

// sourceFixture has two shards, of which no node of us has both. ledgertest.Payer is on shard 0, and ledgertest.FarPayee on shard 1.
type sourceFixture struct {
	apiFixture
	loss *regionLoss
}

func startSourceFixture(t *testing.T) sourceFixture {
	f := startAPIFixture(t, "us", "eu", func(s *scenario) { s.cluster = newCluster([]string{"us", "eu"}, 2, func() int { return 6 }) })
	f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD" opening_balance: 1000}`, ledgertest.Payer),
		fmt.Sprintf(`create_account {id: %q currency: "USD"}`, ledgertest.FarPayee))
	f.runFor(time.Second)
	return sourceFixture{f, &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}}
}

// findReplicas returns the leader and the followers of a shard of us.
func (f sourceFixture) findReplicas(shard int) (leader *node, followers []*node) {
	home := f.regions[regionUS]
	name := f.callNode(home.servers[0], &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetShardLeaders()[shard]
	for _, id := range home.placement[shard][:config.ReplicaCount] {
		if member := home.nodes[id.Index()]; member.name == name {
			leader = member
		} else {
			followers = append(followers, member)
		}
	}
	require.NotNil(f.t, leader)
	return leader, followers
}

// loseDisks stops us, and returns the salvaged disks of its nodes other than lost.
func (f sourceFixture) loseDisks(lost ...*node) (sources []*backup.Archive) {
	for _, target := range f.regions[regionUS].nodes {
		if target.cutPower(); !slices.Contains(lost, target) {
			sources = append(sources, restoreRun{f.simulation, f.t}.newArchive())
			require.NoError(f.t, sources[len(sources)-1].Salvage(target.disk, f.cluster, target.name, nil, false))
		}
	}
	return sources
}

func (f sourceFixture) requireBalances(payerBalance, payeeBalance string) {
	f.loss.waitForEqualAudits()
	for region := range f.regions {
		require.Equal(f.t, payerBalance, f.loss.requireAccount(region, ledgertest.Payer).Balance, "region %d", region)
		require.Equal(f.t, payeeBalance, f.loss.requireAccount(region, ledgertest.FarPayee).Balance, "region %d", region)
	}
}

func newBillRequest() *wire.Request {
	return &wire.Request{
		Operation: wire.Operation_TRANSFER, Account: ledgertest.Payer, PaymentId: "us.bill", Amount: 300,
		Payees: []*pb.Payee{{To: ledgertest.FarPayee, Amount: 300}},
	}
}

// deposeLeader cuts the leader of shard 0 off from its followers, sends it request, and stops it after duration.
func (f sourceFixture) deposeLeader(request *wire.Request, duration time.Duration) (followers []*node) {
	leader, followers := f.findReplicas(0)
	changeLinks := func(change int) {
		for _, follower := range followers {
			f.network.links[leader.index][follower.index].blocked += change
			f.network.links[follower.index][leader.index].blocked += change
		}
	}
	changeLinks(1)
	f.sendRequest(leader, request, duration, func(checker.Attempt, *wire.Response) {})
	f.runFor(duration)
	leader.cutPower()
	changeLinks(-1)
	f.runFor(time.Second)
	return followers
}

func TestRestoreFromADeposedLeaderDropsItsOverwrittenAttempt(t *testing.T) {
	t.Parallel()
	for _, isRetried := range []bool{true, false} {
		t.Run(fmt.Sprintf("retry=%t", isRetried), func(t *testing.T) {
			t.Parallel()
			f := startSourceFixture(t)
			f.confirmWrites(regionUS, fmt.Sprintf(`transfer {account_id: %q id: "us.first" to: %q amount: 1}`, ledgertest.Payer, ledgertest.FarPayee))
			f.runFor(time.Second)
			f.loss.changeIsolation(1)
			followers := f.deposeLeader(newBillRequest(), 100*time.Millisecond)
			if isRetried {
				require.Equal(t, wire.Code_OK, f.callNode(followers[0], newBillRequest()).GetCode())
			}
			f.runFor(2 * time.Second)
			sources := f.loseDisks(followers...)
			f.loss.changeIsolation(-1)
			_, warnings := f.restoreRegion(regionUS, sources)
			f.waitUntilRecovered()
			f.openRegion(regionUS)
			require.Equal(t, wire.Code_OK, restoreRun{f.simulation, t}.callUntilAnswered(regionUS, newBillRequest()).GetCode())
			f.requireBalances("699", "301")
			require.Len(t, warnings, 1)
		})
	}
}

func TestRepeatedRestoreKeepsItsRestorePoints(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	forEachArchivingSeed(t, func(r restoreRun) {
		loss := &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation}}
		loss.changeIsolation(1)
		// Each shard then has a restore point with records that no peer has.
		r.runFor(time.Second)
		objects := r.regions[0].store.objects
		earlier, deadline := maps.Clone(objects), r.now+30*time.Second
		for shard := range r.cluster.ShardCount {
			for changedCount := 0; changedCount == 0; r.runFor(100 * time.Millisecond) {
				require.Less(r.t, r.now, deadline, "shard %d has no new restore point", shard)
				changedCount = 0
				for name, object := range objects {
					if strings.HasPrefix(name, fmt.Sprintf("shard-%d/", shard)) && isRestorePointObject(name, 0) && !bytes.Equal(object, earlier[name]) {
						changedCount++
					}
				}
			}
		}
		r.loseRegion()
		loss.changeIsolation(-1)
		var attempts [2][]uint64
		for index := range attempts {
			planner := r.newRestorePlanner(r.newArchive(), nil, []int{0})
			r.gatherAndFence(planner)
			for _, shard := range planner.Gathered.Shards {
				attempts[index] = append(attempts[index], shard.Streams[0].End.Offset)
			}
		}
		require.Equal(r.t, attempts[0], attempts[1])
		r.restoreRegion(nil)
		require.EqualValues(r.t, 3*r.cluster.ShardCount, r.counters["sim_restore_points_used"])
		r.requireConsistency()
	})
}

func TestFencedDiskWithoutAWriteAheadLogIsRefused(t *testing.T) {
	r := startSalvageRun(t)
	disk := r.servers[0].disk.Clone()
	for _, name := range r.listFiles(0, "wal.*") {
		r.removeFile(disk, name)
	}
	r.cluster = r.cluster.NewSuccessor()
	r.cluster.MarkRestored(regionUS)
	r.cluster.Regions[regionUS].Restore.DownVersion = r.cluster.Version
	archive, err := r.salvageDisk(disk)
	require.ErrorContains(t, err, "fenced its region")
	require.Zero(t, archive.GetSize())
	require.ErrorIs(t, r.openArchive().Salvage(disk, r.cluster, "", nil, false), replica.ErrNodeUnknown)
}

// takeBackup returns a backup of us, with the identity of the present history.
func (f sourceFixture) takeBackup() *backup.Archive {
	archive := restoreRun{f.simulation, f.t}.newArchive()
	require.NoError(f.t, archive.ForEachStream(func(shard, origin int) error {
		_, err := restorePeers{f.simulation}.FetchStream(archive, backup.StreamCopy{Shard: shard, Origin: origin})
		return err
	}))
	archive.RecordRestores(f.cluster)
	archive.AdvanceCut(archive.GetOldestMarker(regionUS))
	return archive
}

// restoreAllRegions stops all nodes, and restores them from cluster and sources.
func (f sourceFixture) restoreAllRegions(cluster *config.Cluster, sources ...*backup.Archive) {
	for _, target := range f.nodes {
		target.cutPower()
	}
	// The new history may repeat the Raft terms of a discarded one.
	f.cluster = cluster
	clear(f.termWinners)
	var regions []int
	for index := range f.regions {
		regions = append(regions, index)
	}
	planner := f.newRestorePlanner(restoreRun{f.simulation, f.t}.newArchive(), sources, regions)
	f.gatherAndFence(planner)
	for index, home := range f.regions {
		f.rebuildRegion(planner, index)
		home.converter = server.NewConverter(f.cluster, index)
	}
	f.waitUntilRecovered()
	for index := range f.regions {
		f.openRegion(index)
	}
}

func TestReturnToABackupFromBeforeARestoreFencesItsDisksAndTokens(t *testing.T) {
	t.Parallel()
	f := startSourceFixture(t)
	archive, atBackup := f.takeBackup(), f.cluster
	f.loseDisks(f.regions[regionUS].nodes...)
	f.runFor(10 * time.Second)
	f.restoreRegion(regionUS, nil)
	f.waitUntilRecovered()
	f.openRegion(regionUS)
	lost := f.callNode(f.drawServer(regionUS), newBillRequest())
	lostToken := f.regions[regionUS].converter.RenderWrite(newBillRequest(), lost).GetConsistencyToken()
	target := f.drawServer(regionUS)
	oldDisk, feed := target.disk, &feedReader{s: f.simulation, region: regionUS}
	f.runFor(3 * time.Second)
	feed.readToEnd()

	f.restoreAllRegions(atBackup, archive)
	feed.checkRewind(regionUS)
	f.requireBalances("1000", "0")
	replacement := f.loss.readAccount(1, ledgertest.Payer, lostToken).GetDetails().GetReplacementToken()
	require.NotEmpty(t, replacement)
	read := f.newRequest(replacement)
	read.Operation, read.Account = wire.Operation_GET_ACCOUNT, ledgertest.Payer
	require.Equal(t, wire.Code_OK, restoreRun{f.simulation, t}.callUntilAnswered(1, read).GetCode())
	lookup := f.newRequest(lostToken)
	lookup.Operation, lookup.Account, lookup.PaymentId = wire.Operation_GET_PAYMENT, ledgertest.Payer, "us.bill"
	require.Equal(t, wire.Code_RESTORED, f.callNode(f.drawServer(regionUS), lookup).GetCode())

	target.killProcess()
	target.disk = oldDisk
	require.ErrorContains(t, f.catchFailure(func() { target.startProcess(); f.runFor(5 * time.Second) }), "it is fenced")
}

func TestTwoRegionsAreRestoredIfASummaryNamesAnAccountOfTheOther(t *testing.T) {
	t.Parallel()
	const regionSA = 2
	f := startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.topology.Regions = []string{"us", "eu", "sa"}
		s.topology.Links = append(s.topology.Links,
			topology.Link{Between: []string{"us", "sa"}, RoundTripMillis: 80}, topology.Link{Between: []string{"eu", "sa"}, RoundTripMillis: 80})
		useOneShard(s)
	})
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}
	f.confirmWrites(regionSA, `create_account {id: "sa.a" currency: "USD"}`)
	f.runFor(2 * time.Second)
	for _, target := range f.regions[regionSA].nodes {
		target.cutPower()
	}
	loss.changeIsolation(1)
	for index := range 20 {
		f.confirmWrites(regionUS, fmt.Sprintf(`deposit {account_id: "sa.a" id: "us.deposit-%d" amount: 5}`, index))
	}
	f.runFor(5 * time.Second)
	loss.changeIsolation(-1)
	f.waitForCounterIncrease("nets_applied")
	for _, target := range f.regions[regionUS].nodes {
		target.cutPower()
	}
	planner := f.newRestorePlanner(restoreRun{f.simulation, t}.newArchive(), nil, []int{regionUS, regionSA})
	f.gatherAndFence(planner)
	require.NotEmpty(t, f.rebuildRegion(planner, regionUS).SummarizedPeriods)
	f.rebuildRegion(planner, regionSA)
	f.waitUntilRecovered()
	loss.waitForEqualAudits()
	require.Equal(t, "100", loss.requireAccount(regionSA, "sa.a").Balance)
}
