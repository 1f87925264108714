package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/wire"
)

// startComparedShard returns the nodes of the only shard of us, its leader first.
func startComparedShard(t *testing.T, seed uint64) (r *scriptedRun, replicas []*node) {
	r = startIdleAccounts(t, seed, 1, 100_000)
	r.runFor(3 * time.Second)
	for _, id := range r.regions[regionUS].placement[0] {
		replicas = append(replicas, r.regions[regionUS].nodes[id.Index()])
	}
	return r, replicas
}

// openDivergingAccount opens us.alice at leader. Each node of accountIDs applies that ID instead. The region is
// isolated first, since its peers would stop a stream whose history changes.
func (r *scriptedRun) openDivergingAccount(leader *node, accountIDs map[*node]string) {
	r.blockLinks(regionUS, regionEU, regionSA, regionAP, regionAF)
	r.network.observe = func(sent message) {
		if accountID, found := accountIDs[sent.to]; found {
			copy(sent.payload, bytes.ReplaceAll(sent.payload, []byte("us.alice"), []byte(accountID)))
		}
	}
	response := r.callNode(leader, &wire.Request{Operation: wire.Operation_OPEN, Account: "us.alice", Currency: "USD", Amount: 5})
	require.Equal(r.t, wire.Code_OK, response.Code)
	r.runFor(10 * time.Millisecond)
	r.network.observe = nil
}

func getCounter(target *node, name string) uint64 { return target.process.host.GetCounter(name) }

func (r *scriptedRun) waitForRebuild(target *node) {
	r.runUntil(5*time.Second, func() bool { return getCounter(target, "replicas_rebuilt") > 0 })
	require.EqualValues(r.t, 1, getCounter(target, "replicas_rebuilt"))
}

func (r *scriptedRun) requireEqualReplicas(replicas []*node) {
	r.runFor(8 * time.Second)
	require.Empty(r.t, r.findDefect(r.regions[regionUS]))
	for _, target := range replicas {
		counters := r.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).Status.Counters
		require.Positive(r.t, counters["replica_comparisons"], target.name)
		require.Zero(r.t, counters["replica_mismatches"], target.name)
	}
}

func TestOutvotedLeaderStopsServingAndRebuilds(t *testing.T) {
	r, replicas := startComparedShard(t, 1)
	leader, running := replicas[0], replicas[0].process
	r.openDivergingAccount(leader, map[*node]string{replicas[1]: "us.alicf", replicas[2]: "us.alicf"})
	r.waitForRebuild(leader)
	read := r.callNode(leader, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.alicf"})
	require.Equal(t, wire.Code_OK, read.Code, "the majority's state must be served")

	r.requireEqualReplicas(replicas)
	require.Same(t, running, leader.process)
	require.EqualValues(t, 1, getCounter(leader, "replicas_deleted"), "the coordinator's replica must keep running")
	require.Zero(t, getCounter(replicas[1], "replicas_rebuilt")+getCounter(replicas[2], "replicas_rebuilt"))
}

func TestRebuildSurvivesPowerLoss(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, replicas := startComparedShard(t, seed)
			diverged := replicas[2]
			file, err := diverged.disk.Create("shard-0.marker")
			require.NoError(t, err)
			require.NoError(t, file.Close())
			require.NoError(t, diverged.disk.SyncDirectory())
			r.openDivergingAccount(replicas[0], map[*node]string{diverged: "us.alicf"})
			r.waitForRebuild(diverged)
			r.runFor(time.Millisecond << seed)
			diverged.cutPower()
			diverged.startProcess()

			r.requireEqualReplicas(replicas)
			names, err := diverged.disk.List()
			require.NoError(t, err)
			require.Subset(t, names, []string{"quarantine-1.shard-0.marker", "quarantine-1.shard-0.stream-0"})
		})
	}
}

func requireNoRebuild(t *testing.T, replicas []*node) {
	for _, target := range replicas {
		require.Positive(t, getCounter(target, "replica_differences"), target.name)
		require.Zero(t, getCounter(target, "replicas_rebuilt"), target.name)
	}
}

func TestNoReplicaIsRebuiltIfAllDiffer(t *testing.T) {
	r, replicas := startComparedShard(t, 1)
	r.openDivergingAccount(replicas[0], map[*node]string{replicas[1]: "us.alicf", replicas[2]: "us.alicg"})
	r.runFor(5 * time.Second)
	requireNoRebuild(t, replicas)
}

func TestCopyOfLeaderDoesNotOutvoteFollower(t *testing.T) {
	r, replicas := startComparedShard(t, 1)
	emptied := replicas[2]
	emptied.killProcess()
	emptied.replaceDisk(memfs.New())
	r.openDivergingAccount(replicas[0], map[*node]string{replicas[1]: "us.alicf"})
	emptied.startProcess()
	r.runFor(8 * time.Second)
	requireNoRebuild(t, replicas)

	for _, restarted := range []*node{emptied, replicas[1]} {
		restarted.killProcess()
		restarted.startProcess()
		r.runFor(8 * time.Second)
		requireNoRebuild(t, replicas)
	}
}

func TestVerifiedCopyOutvotesAfterARestart(t *testing.T) {
	r, replicas := startComparedShard(t, 1)
	emptied := replicas[2]
	emptied.killProcess()
	emptied.replaceDisk(memfs.New())
	for range 2 {
		emptied.killProcess()
		emptied.startProcess()
		r.runFor(6 * time.Second)
	}
	r.openDivergingAccount(replicas[0], map[*node]string{replicas[1]: "us.alicf"})
	r.waitForRebuild(replicas[1])
}

func TestDisputedLeaderAnswersOnlyOnceAThirdReplicaConfirmsIt(t *testing.T) {
	r, replicas := startComparedShard(t, 1)
	read := &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.alice"}
	replicas[2].killProcess()
	r.openDivergingAccount(replicas[0], map[*node]string{replicas[1]: "us.alicf"})
	r.runFor(3 * time.Second)
	require.Equal(t, wire.Code_UNAVAILABLE, r.callNode(replicas[0], read).Code)

	replicas[2].startProcess()
	r.waitForRebuild(replicas[1])
	require.Equal(t, wire.Code_OK, r.callNode(replicas[0], read).Code)
}

func TestIndexThatLacksAnIDIsRebuiltBeforeTheRetry(t *testing.T) {
	r, replicas := startComparedShard(t, 1)
	opening := &wire.Request{Operation: wire.Operation_OPEN, Account: "us.alice", Currency: "USD"}
	deposit := &wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.alice", PaymentId: "us.first", Amount: 5}
	require.Equal(t, wire.Code_OK, r.callNode(replicas[0], opening).Code)
	// The leader indexes the deposit under a hash with a flipped bit.
	accounts := &replicas[0].process.host.GetLedger(0).Accounts
	key, _ := accounts.FindAccount([]byte("us.alice"))
	accounts.GetRow(key)[1] ^= 1 << 63
	first := r.callNode(replicas[0], deposit)
	accounts.GetRow(key)[1] ^= 1 << 63
	require.Equal(t, wire.Code_OK, first.Code)

	r.runFor(2 * time.Second)
	require.Equal(t, first.Timestamp, r.callNode(replicas[0], deposit).Timestamp, "the retry must not pay again")
	require.EqualValues(t, 1, getCounter(replicas[0], "index_rebuilds"))
	r.requireEqualReplicas(replicas)
}

func TestDivergedLeaderGivesNoAnswer(t *testing.T) {
	r, replicas := startComparedShard(t, 1)
	// The first cut after an idle second starts a comparison, so another write takes that cut.
	require.Equal(t, wire.Code_OK, r.callNode(replicas[0], &wire.Request{Operation: wire.Operation_OPEN, Account: "us.bob", Currency: "USD"}).Code)
	r.runFor(100 * time.Millisecond)
	r.openDivergingAccount(replicas[0], map[*node]string{replicas[1]: "us.alicf", replicas[2]: "us.alicf"})
	read := r.callNode(replicas[0], &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.alice"})
	knownbugs.ExpectFailure(t, "k08-diverged-replica-serves", func(t require.TestingT) { require.NotEqual(t, wire.Code_OK, read.Code) })
}

func TestHoldWithDamagedDeadlineInTheScheduleExpires(t *testing.T) {
	r := startRollbackRun(t, 3, 1)
	r.executeOperation(regionUS, `{"create_hold": {"account_id": "us.account-0", "id": "us.hold", "to": "us.account-1", "amount": 1000, "timeout": "5s"}}`)
	r.runFor(100 * time.Millisecond)
	// The tree is changed directly, as bad memory would. Each replica gets the same damage, since any may lead.
	for _, target := range r.us[:3] {
		tree := target.process.host.GetLedger(0).Holds.OpenHolds.Items
		hold, _ := tree.DeleteMin()
		hold.Deadline ^= 1 << 62
		tree.ReplaceOrInsert(hold)
	}
	r.runFor(8 * time.Second)
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[0], "us.first"))
	require.EqualValues(t, 3, r.sumCounter("image_rebuilds"))
}
