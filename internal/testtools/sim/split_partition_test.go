package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// startPreparedSplit returns three isolated regions that have placed their children, after enough writes for net changes.
func startPreparedSplit(t *testing.T) (*scriptedRun, *splitOperator) {
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{
		Seed: 1, Workload: spec, AccountCount: 300, Rate: 200, RegionCount: 3, NodeCount: 3, ShardCount: 1, SplitsShards: true,
	}, func(s *scenario) { s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 2<<10, time.Nanosecond })
	split := r.operator.split
	split.addNodes()
	split.prepareSplit()
	r.loadStart = r.now
	r.runLoad(time.Second)
	r.isolateAllRegions()
	r.runLoad(testPartitionDuration)
	return r, split
}

func (r *scriptedRun) isolateAllRegions() {
	for region := range r.regions {
		r.isolateRegion(region)
	}
}

func (r *scriptedRun) sumRegionCounter(region int, name string) (sum uint64) {
	for _, target := range r.regions[region].servers {
		sum += target.process.host.GetCounters()[name]
	}
	return sum
}

// connectUSAndEU returns once a counter of eu is positive.
func (r *scriptedRun) connectUSAndEU(counter string) {
	r.changeLinkBlocks(-2, regionUS, []int{regionEU})
	for healTime := r.now; r.sumRegionCounter(regionEU, counter) == 0; r.runFor(time.Millisecond) {
		require.Less(r.t, r.now-healTime, catchUpPollTimeout)
	}
}

// startSplitAfterNetChange is startPreparedSplit, after which eu has a period of us only as a net change.
func startSplitAfterNetChange(t *testing.T) (*scriptedRun, *splitOperator) {
	r, split := startPreparedSplit(t)
	r.connectUSAndEU("nets_applied")
	r.isolateAllRegions()
	require.True(t, r.regions[regionEU].servers[0].getStatus().GetReplicas()[0].GetLacksHistory())
	return r, split
}

// tryToCommit locks the regions, like a command whose first check has preceded the net change.
func (r *scriptedRun) tryToCommit(split *splitOperator) {
	split.setLocks(true)
	r.runFor(time.Second)
	require.Equal(r.t, len(r.regions), split.countRegions(config.SplitLocked))
	split.commitTime = r.now
	r.runFor(3 * time.Second)
	r.client.waitForCalls()
}

func (r *scriptedRun) readAllBalances(region int) (balances []string) {
	for account := range r.getLastAccount() {
		response := r.callNode(r.drawServer(region), &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.workload.GetAccountID(account)})
		require.Len(r.t, response.GetAccounts(), 1)
		balances = append(balances, response.Accounts[0].Balance)
	}
	return balances
}

// commitWithoutLocks splits the regions as if another command had removed their locks, which one can below cluster version 7.
func (r *scriptedRun) commitWithoutLocks(split *splitOperator) {
	for region := range r.regions {
		split.sendCommit(r.drawServer(region))
	}
	split.waitUntilFinished()
}

// After a split without locks, the sums that eu would relay wait for a backfill. If its
// replicas counted as warming up meanwhile, no child would be ready, and the regions that have split again would never send that backfill.
func TestRegionThatLacksInheritedHistorySplitsAgain(t *testing.T) {
	t.Parallel()
	r, split := startSplitAfterNetChange(t)
	r.commitWithoutLocks(split)
	require.ErrorContains(t, r.catchFailure(split.verifyHistories), "lacked history")
	r.runLoad(time.Second)
	split.prepareSplit()
	r.commitWithoutLocks(split)
	r.unblockLinks()
	r.client.waitForCalls()
	r.resolveOutcomes()
	r.finishRun()
	r.waitForConvergence()
}

func TestRegionIsRestoredFromANetChangeOfBeforeASplit(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	r, split := startSplitAfterNetChange(t)
	r.tryToCommit(split)
	split.isSuspended = true
	for _, lost := range r.regions[regionUS].nodes {
		lost.cutPower()
	}
	r.unblockLinks()
	report, _ := r.restoreRegion(regionUS, nil)
	require.NotEmpty(t, report.SummarizedPeriods)
}

func TestNetChangeOfBeforeASplitIsRelayed(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	r, split := startSplitAfterNetChange(t)
	r.tryToCommit(split)
	r.unblockLinks()
	r.isolateRegion(regionUS)
	r.runFor(convergenceLimit)
	require.Equal(t, r.readAllBalances(regionEU), r.readAllBalances(regionSA))
	r.unblockLinks()
	split.waitUntilFinished()
	split.verifyHistories()
	r.requireTimelyConvergence()
}

// The net change of us is on its way when eu is locked.
func TestLockedRegionCatchesUpWithoutANetChange(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	r, split := startPreparedSplit(t)
	r.connectUSAndEU("net_bytes_received")
	r.proposeMembership(r.drawServer(regionEU), admin.PlanSplitLock(r.cluster, regionEU, true))
	r.runFor(convergenceLimit)
	r.client.waitForCalls()
	require.Positive(t, r.sumRegionCounter(regionEU, "nets_discarded"))
	require.Zero(t, r.sumRegionCounter(regionEU, "nets_applied"))
	require.Equal(t, r.readAllBalances(regionUS), r.readAllBalances(regionEU))
	require.Equal(t, 1, split.countRegions(config.SplitLocked))
}

// One operator commits the split in the last region while another, who has not seen that, aborts it in the first. Repeating the command then finishes it.
func TestAbortThatOverlapsWithTheCommitOnlyDelaysTheSplit(t *testing.T) {
	skipUnlessLongTestsFit(t)
	runSplitSeeds(t, 0, func(r restoreRun, split *splitOperator) {
		split.prepareSplit()
		split.isSuspended = true
		aborted := r.cluster.NewRegionSuccessor(0)
		aborted.RemoveChildGroups(0)
		split.sendCommit(r.drawServer(len(r.regions) - 1))
		r.runFor(r.random.drawUniform(10 * time.Millisecond))
		r.proposeMembership(r.drawServer(0), aborted)
		r.runFor(2 * time.Second)
		require.False(t, r.cluster.HasChildGroups(0))
		r.finishSplit(split)
		r.client.isLoading = false
		r.verifyCluster()
		require.Empty(r.t, r.checker.Check().Violations)
	})
}
