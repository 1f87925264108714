package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// startSplitWithInheritedGap splits three isolated regions, of which eu has a period of us only as a net change.
func startSplitWithInheritedGap(t *testing.T) *scriptedRun {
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
	isolateRegions := func() {
		for region := range r.regions {
			r.isolateRegion(region)
		}
	}
	isolateRegions()
	r.runLoad(testPartitionDuration)
	r.changeLinkBlocks(-2, regionUS, []int{regionEU})
	for healTime := r.now; r.regions[regionEU].servers[0].process.host.GetCounters()["nets_applied"] == 0; r.runFor(catchUpPollInterval) {
		require.Less(t, r.now-healTime, catchUpPollTimeout)
	}
	isolateRegions()
	split.commitSplit()
	split.waitUntilFinished()
	require.True(t, r.regions[regionEU].servers[0].getStatus().GetReplicas()[0].GetLacksHistory())
	return r
}

// The sums that eu would relay wait for a backfill. If its replicas counted as warming up meanwhile, no child would be ready, and the regions
// that have split again would never send that backfill.
func TestRegionThatLacksInheritedHistorySplitsAgain(t *testing.T) {
	t.Parallel()
	r := startSplitWithInheritedGap(t)
	r.runLoad(time.Second)
	split := r.operator.split
	split.prepareSplit()
	split.commitSplit()
	split.waitUntilFinished()
	r.unblockLinks()
	r.client.waitForCalls()
	r.resolveOutcomes()
	r.finishRun()
	r.waitForConvergence()
}

func TestRegionIsRestoredFromANetChangeOfBeforeASplit(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	r := startSplitWithInheritedGap(t)
	r.client.waitForCalls()
	for _, lost := range r.regions[regionUS].nodes {
		lost.cutPower()
	}
	r.unblockLinks()
	err := r.catchFailure(func() { r.restoreRegion(regionUS, nil) })
	if err != nil {
		require.ErrorContains(t, err, "differ from the net inflow")
	}
	knownbugs.ExpectFailure(t, "restore-counts-inherited-summary-twice", func(t require.TestingT) { require.NoError(t, err) })
}

func TestNetChangeOfBeforeASplitIsRelayed(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	r := startSplitWithInheritedGap(t)
	r.client.waitForCalls()
	readBalances := func(region int) (balances []string) {
		for account := range r.getLastAccount() {
			response := r.callNode(r.drawServer(region), &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.workload.GetAccountID(account)})
			require.Len(t, response.GetAccounts(), 1)
			balances = append(balances, response.Accounts[0].Balance)
		}
		return balances
	}
	r.unblockLinks()
	r.isolateRegion(regionUS)
	r.runFor(convergenceLimit)
	expected, relayed := readBalances(regionEU), readBalances(regionSA)
	knownbugs.ExpectFailure(t, "inherited-summary-not-relayed", func(t require.TestingT) {
		require.True(t, slices.Equal(expected, relayed), "the balances of eu and sa differ")
	})
	r.unblockLinks()
	r.runFor(convergenceLimit)
	require.Equal(t, readBalances(regionEU), readBalances(regionSA))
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
