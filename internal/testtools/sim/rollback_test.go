package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/witness"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/wire"
)

// rollbackRun has the regions us and eu, and accounts with a balance of 1000 whose rights are all in us.
type rollbackRun struct {
	*storedRun
	us, eu []*node
}

// rollbackAccountCount is enough for an account on every shard.
const rollbackAccountCount = 8

func startRollbackRun(t *testing.T, nodeCount, shardCount int) *rollbackRun {
	return startRollbackRunAt(t, nodeCount, shardCount, version.Latest)
}

func startRollbackRunAt(t *testing.T, nodeCount, shardCount int, clusterVersion version.Number) *rollbackRun {
	cluster := newCluster([]string{"us", "eu"}, shardCount, func() int { return nodeCount })
	cluster.ClusterVersion = clusterVersion
	r := &rollbackRun{storedRun: newStoredRun(t, cluster)}
	r.us, r.eu = r.regions[regionUS].nodes, r.regions[regionEU].nodes
	r.waitUntilRecovered()
	for index := range rollbackAccountCount {
		r.executeOperation(regionUS, fmt.Sprintf(
			`{"create_account": {"id": "us.account-%d", "currency": "USD", "opening_balance": 1000, "rights_regions": ["us"]}}`, index))
	}
	r.runFor(time.Second)
	return r
}

// countConfirmedWithdrawals withdraws the whole balance of every account through gateway, under the payment ID id.
func (r *rollbackRun) countConfirmedWithdrawals(gateway *node, id string) (count int) {
	home := r.regions[regionUS]
	for index := range rollbackAccountCount {
		request := new(wire.Request)
		require.NoError(r.t, home.converter.ConvertWithdraw(&pb.WithdrawRequest{AccountId: fmt.Sprint("us.account-", index), Id: id, Amount: 1000}, request))
		if response := r.callNode(gateway, request); response.GetCode() == wire.Code_OK && response.GetReason() == 0 {
			count++
		}
	}
	return count
}

// withdrawAndRollBack confirms the withdrawals, and then stops nodes on copies of their disks from before those.
func (r *rollbackRun) withdrawAndRollBack(gateway *node, nodes ...*node) {
	var copies []*memfs.FS
	for _, target := range nodes {
		copies = append(copies, target.disk.Clone())
	}
	require.Equal(r.t, rollbackAccountCount, r.countConfirmedWithdrawals(gateway, "us.first"))
	r.runFor(witnessContactPeriod)
	killProcesses(nodes...)
	for index, target := range nodes {
		target.disk, target.isRolledBack = copies[index], true
	}
	r.runFor(time.Second)
}

func killProcesses(nodes ...*node) {
	for _, target := range nodes {
		target.killProcess()
	}
}

func startProcesses(nodes ...*node) {
	for _, target := range nodes {
		target.startProcess()
	}
}

func (r *rollbackRun) changeNodeBlocks(change int, first, second []*node) {
	for _, from := range first {
		for _, to := range second {
			r.network.links[from.index][to.index].blocked += change
			r.network.links[to.index][from.index].blocked += change
		}
	}
}

// The waiting node stores its records of other nodes, which must not count as the frames that the rollback removed.
func TestRolledBackDiskIsExposedAtItsSecondStart(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 7, 1)
	killProcesses(slices.Concat(r.eu, r.us[2:3])...)
	r.withdrawAndRollBack(r.us[6], r.us[0])
	killProcesses(r.us[1], r.us[3])
	r.us[0].startProcess()
	r.runFor(2 * time.Minute)
	r.us[0].killProcess()
	startProcesses(r.us[3], r.us[2], r.us[0])
	r.runFor(3 * time.Second)
	require.Zero(t, r.countConfirmedWithdrawals(r.us[6], "us.second"))
	require.EqualValues(t, 1, r.counters["sim_discarded_disks"])

	r.us[1].startProcess()
	r.runFor(3 * time.Second)
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[6], "us.first"))
}

// The witness on the same host was rolled back too, and vouches.
func TestRolledBackHostIgnoresRaftUntilItsPeersAnswer(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 2)
	killProcesses(r.eu...)
	host, peers := r.us[2:], r.us[:2]
	r.withdrawAndRollBack(r.us[0], host...)
	r.changeNodeBlocks(1, host, peers)
	startProcesses(host...)
	r.runFor(3100 * time.Millisecond)
	r.changeNodeBlocks(-1, host, peers)
	startProcesses(r.eu...)
	r.runFor(time.Second)
	r.waitUntilRecovered()
	require.EqualValues(t, 2, r.counters["sim_discarded_disks"])
	require.EqualValues(t, 2, r.counters["stale_disks_detected"], "a witness must expose each disk before a heartbeat does")
	require.Zero(t, r.countConfirmedWithdrawals(r.us[2], "us.second"))
}

func TestRolledBackRegionStaysDownWithOneWitnessInReach(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for _, layout := range []struct{ nodeCount, shardCount int }{{3, 1}, {6, 2}, {9, 3}} {
		for witnessIndex := range layout.nodeCount {
			for _, hasOneLink := range []bool{false, true} {
				t.Run(fmt.Sprintf("nodes=%d,witness=%d,one_link=%t", layout.nodeCount, witnessIndex, hasOneLink), func(t *testing.T) {
					t.Parallel()
					r := startRollbackRun(t, layout.nodeCount, layout.shardCount)
					r.withdrawAndRollBack(r.us[0], r.us...)
					silentWitnesses := slices.Delete(slices.Clone(r.eu), witnessIndex, witnessIndex+1)
					killProcesses(silentWitnesses...)
					exposed, others := r.us[witnessIndex], slices.Delete(slices.Clone(r.us), witnessIndex, witnessIndex+1)
					if hasOneLink {
						r.changeNodeBlocks(1, others, r.eu)
					}
					startProcesses(r.us...)
					r.runFor(3 * time.Second)
					require.Zero(t, r.countConfirmedWithdrawals(others[0], "us.second"))

					killProcesses(r.us...)
					startProcesses(others...)
					r.runFor(3 * time.Second)
					require.Zero(t, r.countConfirmedWithdrawals(others[0], "us.second"), "the exposure must outlast a restart")

					for _, target := range append(silentWitnesses, exposed) {
						target.startProcess()
						r.runFor(time.Second)
					}
					require.Zero(t, r.countConfirmedWithdrawals(others[0], "us.second"))
				})
			}
		}
	}
}

func TestLateExposureStopsRolledBackRegion(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 6, 2)
	copiedWinners := maps.Clone(r.termWinners)
	r.withdrawAndRollBack(r.us[0], r.us...)
	r.termWinners = copiedWinners // No disk has the terms that were won after the copy, so the region may win them again before it is exposed.
	r.changeNodeBlocks(1, r.us, r.eu)
	startProcesses(r.us...)
	r.runFor(3 * time.Second)
	r.changeNodeBlocks(-1, r.us[:1], r.eu[:1])
	r.runFor(time.Second)
	require.Zero(t, r.countConfirmedWithdrawals(r.us[5], "us.second"))
}

// Only the group of the rolled-back disk has a remote witness in reach. Its peers refute the notice.
func TestRegionResumesAfterRollbackOfOneDisk(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 6, 2)
	r.withdrawAndRollBack(r.us[0], r.us[0])
	killProcesses(slices.Concat(r.us, r.eu[1:])...)
	r.changeNodeBlocks(1, r.us[3:], r.eu)
	r.us[0].startProcess()
	r.runFor(time.Second)
	startProcesses(r.us[3:]...)
	r.runFor(2 * time.Second)
	require.EqualValues(t, 3, r.sumCounter("rollback_notices"))
	startProcesses(r.us[1:3]...)
	r.runFor(5 * time.Second)
	require.Empty(t, r.findDefect(r.regions[regionUS]))
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[5], "us.first"))
}

func TestCutOffRegionSurvivesRollbackOfOneDisk(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 1)
	killProcesses(r.eu...)
	r.withdrawAndRollBack(r.us[0], r.us[0])
	killProcesses(r.us...)
	startProcesses(r.us...)
	r.runFor(6 * time.Second)
	require.Empty(t, r.findDefect(r.regions[regionUS]))
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[0], "us.first"))
}

// us-1 and its witness us-4 were rolled back together, and us-3 missed the withdrawals. No witness of us-4 is in its reach.
func TestUnprovenWitnessDoesNotVouch(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 7, 1)
	r.us[2].killProcess()
	r.changeNodeBlocks(1, r.us, r.eu)
	r.withdrawAndRollBack(r.us[6], r.us[0], r.us[3])
	r.us[1].killProcess()
	r.changeNodeBlocks(1, r.us[3:4], r.us[4:])
	startProcesses(r.us[0], r.us[2], r.us[3])
	r.runFor(3 * time.Second)
	require.Zero(t, r.countConfirmedWithdrawals(r.us[6], "us.second"))
}

func TestStartOnEmptyDirectoriesKeepsIntactDisksUsable(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 1)
	killProcesses(r.us...)
	disks := []*memfs.FS{r.us[0].disk, r.us[1].disk}
	r.us[0].disk, r.us[1].disk = memfs.New(), memfs.New()
	startProcesses(r.us...)
	r.runFor(10 * time.Second)
	require.Contains(t, r.callNode(r.us[0], &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetAlarms(),
		"the disk is empty, and the node waits until its groups have leaders")
	killProcesses(r.us[:2]...)
	r.us[0].disk, r.us[1].disk = disks[0], disks[1]
	startProcesses(r.us[:2]...)
	r.waitUntilRecovered()
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[0], "us.first"))
}

func TestWitnessVouchesAfterManyStartsThatItMissed(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 1)
	witness := r.us[3]
	witness.killProcess()
	for range 70 {
		r.us[0].killProcess()
		r.us[0].startProcess()
		r.runFor(1100 * time.Millisecond)
	}
	killProcesses(slices.Concat(r.us[:2], r.eu)...)
	startProcesses(witness, r.us[0])
	r.runFor(3 * time.Second)
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[0], "us.first"))
}

// loseThirdHost empties the disks of us-3 and its witness, and restarts the region.
func (r *rollbackRun) loseThirdHost() {
	killProcesses(r.us...)
	r.us[2].disk, r.us[3].disk = memfs.New(), memfs.New()
	startProcesses(r.us...)
	r.runFor(10 * time.Second)
}

// The disks and messages of the next two tests are equal, so no rule serves in the first and waits in the second.
func TestPowerLossThatEmptiesThirdHost(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 1)
	killProcesses(r.eu...)
	r.loseThirdHost()
	count := r.countConfirmedWithdrawals(r.us[0], "us.first")
	knownbugs.ExpectFailure(t, "third-host-disk-loss-stops-restart", func(t require.TestingT) { require.Equal(t, rollbackAccountCount, count) })

	r.options.SkipWitnessCheck = true
	killProcesses(r.us[:2]...)
	startProcesses(r.us[:2]...)
	r.runFor(5 * time.Second)
	require.Empty(t, r.findDefect(r.regions[regionUS]))
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[0], "us.first"))
}

func TestRolledBackDiskDoesNotVoteAfterThirdHostIsEmptied(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 1)
	killProcesses(slices.Concat(r.eu, r.us[1:2])...)
	r.withdrawAndRollBack(r.us[0], r.us[0])
	r.loseThirdHost()
	require.Zero(t, r.countConfirmedWithdrawals(r.us[0], "us.second"))
}

// The disks and messages equal those of a power loss at the time of the copies, after which the region must serve.
func TestRolledBackCutOffRegionDoesNotSpendTwice(t *testing.T) {
	t.Parallel()
	for _, isCopiedInPartition := range []bool{false, true} {
		r := startRollbackRun(t, 3, 1)
		if isCopiedInPartition {
			r.changeNodeBlocks(1, r.us, r.eu)
		}
		copiedWinners := maps.Clone(r.termWinners)
		r.withdrawAndRollBack(r.us[0], r.us...)
		// No disk of us has the terms that it won after the copies, so only those can be won again. That is part of the known bug.
		maps.DeleteFunc(r.termWinners, func(term groupTerm, _ termWinner) bool {
			_, isCopied := copiedWinners[term]
			return term.region == regionUS && !isCopied
		})
		r.changeNodeBlocks(1, r.us, r.eu)
		startProcesses(r.us...)
		r.runFor(3 * time.Second)
		count := r.countConfirmedWithdrawals(r.us[0], "us.second")
		knownbugs.ExpectFailure(t, "k03-rolled-back-region-spends-twice", func(t require.TestingT) { require.Zero(t, count) })
	}
}

func TestDiskPhasesFollowTheVerification(t *testing.T) {
	t.Parallel()
	result := Run(Options{Seed: 1, Faults: []string{"rollback"}, Duration: time.Second})
	require.NoError(t, result.Err)
	require.Positive(t, result.Counters["sim_unvouched_restarts"])
	require.Positive(t, result.Counters["sim_region_rollbacks"])
}

func TestNodeRejoinsAfterItsExposureFileIsDeleted(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 1)
	target := r.us[0]
	r.withdrawAndRollBack(r.us[1], target)
	target.startProcess()
	r.runUntil(time.Second, func() bool { return r.counters["sim_discarded_disks"] == 1 && target.process != nil })
	require.NoError(t, target.disk.Remove("exposed-by-local-witness"))
	r.waitUntilRecovered()
}

func TestRemoteWitnessesVouchAfterThirdHostIsEmptied(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 1)
	r.loseThirdHost()
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[0], "us.first"))
}

func TestRestartOnEmptyDirectoriesIgnoresLeaderWithoutQuorum(t *testing.T) {
	t.Parallel()
	startRollbackRunAt(t, 3, 1, version.V5).restartFollowersOnEmptyDirectories()
}

func (r *rollbackRun) restartFollowersOnEmptyDirectories() {
	t := r.t
	for _, target := range r.us[1:3] {
		target.process.enqueueInput(target.process.host.BeginShutdown)
	}
	r.runFor(time.Second)
	require.False(t, r.us[1].process.host.IsLeading() || r.us[2].process.host.IsLeading())
	followers, disks := r.us[1:3], []*memfs.FS{r.us[1].disk, r.us[2].disk}
	killProcesses(followers...)
	followers[0].disk, followers[1].disk = memfs.New(), memfs.New()
	startProcesses(followers...)
	r.runFor(3 * time.Second)
	killProcesses(followers...)
	followers[0].disk, followers[1].disk = disks[0], disks[1]
	startProcesses(followers...)
	r.waitUntilRecovered()
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[0], "us.first"))
}

// eu-4 was down since before the copies, so it exposes none of us-4 to us-6.
func TestOutdatedWitnessDoesNotOverruleExposedGroup(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 6, 2)
	r.eu[3].killProcess()
	r.runFor(time.Second)
	r.withdrawAndRollBack(r.us[0], r.us...)
	killProcesses(r.eu[4:]...)
	startProcesses(append([]*node{r.eu[3]}, r.us...)...)
	r.runFor(3 * time.Second)
	require.Zero(t, r.countConfirmedWithdrawals(r.us[3], "us.second"))

	killProcesses(r.us...)
	startProcesses(r.us[3:]...)
	r.runFor(3 * time.Second)
	require.Zero(t, r.countConfirmedWithdrawals(r.us[3], "us.second"), "the exposure must outlast a restart")
}

// us-2 and us-3 stay down, so only us-1 is exposed.
func TestOutdatedWitnessDoesNotOverruleOneExposedNode(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 6, 2)
	r.eu[3].killProcess()
	r.runFor(time.Second)
	r.withdrawAndRollBack(r.us[0], r.us...)
	killProcesses(r.eu[4:]...)
	startProcesses(append([]*node{r.eu[3], r.us[0]}, r.us[3:]...)...)
	r.runFor(3 * time.Second)
	require.Zero(t, r.countConfirmedWithdrawals(r.us[3], "us.second"))

	killProcesses(r.us...)
	startProcesses(r.us[3:]...)
	r.runFor(3 * time.Second)
	require.Zero(t, r.countConfirmedWithdrawals(r.us[3], "us.second"), "the exposure must outlast a restart")
}

func TestRestartedRegionResumesAfterRollbackOfOneDiskPerGroup(t *testing.T) {
	t.Parallel()
	for _, indexes := range [][]int{{0}, {0, 3, 6}, {9}} { // The last node is a spare.
		r := startRollbackRun(t, 10, 2)
		var exposed []*node
		for _, index := range indexes {
			exposed = append(exposed, r.us[index])
		}
		r.withdrawAndRollBack(r.us[5], exposed...)
		killProcesses(r.us...)
		startProcesses(exposed...)
		r.runFor(2 * time.Second)
		startProcesses(r.us...)
		r.waitUntilRecovered()
		require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[5], "us.first"))
	}
}

func TestRunningNodesOverruleNoticeOfLeaderlessGroup(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 6, 2)
	r.withdrawAndRollBack(r.us[5], r.us[0])
	killProcesses(r.us[1:3]...)
	r.us[0].startProcess()
	r.runFor(3 * time.Second)
	require.EqualValues(t, 1, r.counters["sim_discarded_disks"])
	require.Zero(t, r.sumCounter("rollback_notices"))
}

func TestRegionResumesOnceExposedNodesHaveTheirCurrentDisks(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 6, 2)
	exposed, currentDisks := r.us[:2], []*memfs.FS{r.us[0].disk, r.us[1].disk}
	r.withdrawAndRollBack(r.us[5], exposed...)
	killProcesses(r.us...)
	startProcesses(exposed...)
	r.runFor(2 * time.Second)
	startProcesses(r.us[2:]...)
	r.runFor(2 * time.Second)
	require.Positive(t, getCounter(r.us[5], "rollback_notices"))
	killProcesses(r.us...)
	exposed[0].disk, exposed[1].disk = currentDisks[0], currentDisks[1]
	startProcesses(r.us...)
	r.waitUntilRecovered()
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(r.us[5], "us.first"))
}

// Only the counterpart of the spare us-10 has run since before the copies.
func TestOutdatedWitnessesDoNotOverruleExposedSpare(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 10, 2)
	killProcesses(r.eu[:9]...)
	r.runFor(time.Second)
	r.withdrawAndRollBack(r.us[0], r.us...)
	startProcesses(slices.Concat(r.eu, r.us)...)
	r.runFor(3 * time.Second)
	require.Positive(t, r.counters["sim_discarded_disks"])
	require.Zero(t, r.countConfirmedWithdrawals(r.us[3], "us.second"))
}

// listOtherNodes returns the elements of nodes that are not in excluded.
func listOtherNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(target *node) bool { return slices.Contains(excluded, target) })
}

// rollBackWithOneInformedWitness rolls back us while informed is the only running node of eu.
func (r *rollbackRun) rollBackWithOneInformedWitness(informed *node) {
	killProcesses(listOtherNodes(r.eu, informed)...)
	r.runFor(time.Second)
	r.withdrawAndRollBack(r.us[0], r.us...)
	startProcesses(r.eu...)
}

// eu-1 stops once it has answered us-1, so only the notice of us-1 can take its records to the other nodes.
func TestNoticeExposesPeersThatTheWitnessDoesNotReach(t *testing.T) {
	t.Parallel()
	for _, isExposedLocallyFirst := range []bool{false, true} {
		r := startRollbackRun(t, 6, 2)
		olderCopy := r.us[0].disk.Clone()
		r.rollBackWithOneInformedWitness(r.eu[0])
		if isExposedLocallyFirst {
			r.us[0].disk = olderCopy
			r.changeNodeBlocks(1, r.us, r.eu)
			startProcesses(r.us[:2]...)
			r.runFor(500 * time.Millisecond)
			require.EqualValues(t, 1, r.counters["sim_discarded_disks"])
			r.us[1].killProcess()
			r.changeNodeBlocks(-1, r.us, r.eu)
		}
		r.us[0].startProcess()
		r.runFor(time.Second)
		require.EqualValues(t, 1, r.counters["sim_discarded_disks"])
		killProcesses(r.eu[0], r.us[0])
		startProcesses(r.us...)
		r.runFor(3 * time.Second)
		require.Zero(t, r.countConfirmedWithdrawals(r.us[3], "us.second"), "isExposedLocallyFirst=%t", isExposedLocallyFirst)
	}
}

// findWitnessOfOneGroup returns a node of us with several groups, and a node of eu that witnesses it and followed, but none of its
// peers in a shard.
func (r *rollbackRun) findWitnessOfOneGroup() (exposed, informed *node, followed []*node) {
	placement := r.cluster.PlaceAllGroups()
	assignment := witness.NewAssignment(r.cluster, placement)
	for _, informed = range r.eu {
		followed = slices.DeleteFunc(slices.Clone(r.us), func(target *node) bool { return !slices.Contains(assignment.ListWitnesses(target.id), informed.id) })
		for _, group := range placement[regionUS][:r.cluster.ShardCount] {
			members := slices.DeleteFunc(slices.Clone(followed), func(target *node) bool { return !slices.Contains(group, target.id) })
			if len(members) == 1 {
				return members[0], informed, listOtherNodes(followed, members[0])
			}
		}
	}
	require.FailNow(r.t, "every witness follows all groups of its nodes")
	return nil, nil, nil
}

func TestPeersThatTheWitnessDoesNotFollowWaitForThoseThatItDoes(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 10, 4)
	_, informed, followed := r.findWitnessOfOneGroup()
	r.rollBackWithOneInformedWitness(informed)
	running := listOtherNodes(r.us, followed...)
	startProcesses(running...)
	r.runFor(3 * time.Second)
	require.Zero(t, r.countConfirmedWithdrawals(running[0], "us.second"))
}

func TestRegionResumesOnceThePeersThatTheWitnessFollowsRun(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 10, 4)
	exposed, informed, followed := r.findWitnessOfOneGroup()
	r.withdrawAndRollBack(followed[0], exposed)
	killProcesses(slices.Concat(r.us, listOtherNodes(r.eu, informed))...)
	exposed.startProcess()
	r.runFor(time.Second)
	informed.killProcess()
	startProcesses(slices.Concat(listOtherNodes(r.us, followed...), listOtherNodes(r.eu, informed))...)
	r.runFor(2 * time.Second)
	require.Positive(t, r.sumCounter("rollback_notices"))
	startProcesses(followed...)
	r.runFor(5 * time.Second)
	require.Empty(t, r.findDefect(r.regions[regionUS]))
	require.EqualValues(t, 1, r.counters["sim_discarded_disks"])
	require.Equal(t, rollbackAccountCount, r.countConfirmedWithdrawals(exposed, "us.first"))
}
