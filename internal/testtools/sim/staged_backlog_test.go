package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// runCutOutage stops the coordinator of stoppedRegion while us takes depositCount deposits. It returns the most postings that the
// leader in eu applies in one turn afterwards, the same for the turns that apply a cut, and the number of net changes that it applies.
func runCutOutage(t *testing.T, seed uint64, stoppedRegion, depositCount int, netChangeThreshold uint64) (maxTurnCount, maxCutTurnCount, netChangeCount uint64) {
	spec, err := workload.Parse([]byte(`{name: idle, accounts: 1, rate: 1, populations: [{name: all, weight: 1, balance: 0, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: seed, Workload: spec, RegionCount: 2, RouteToLeaders: true}, func(s *scenario) {
		s.cluster, s.tuning.NetChangeThreshold = newCluster(s.topology.Regions, 1, func() int { return 6 }), netChangeThreshold
		s.tuning.CutSize = smallCutSize
	})
	r.network.observe = nil
	r.runFor(3 * time.Second)
	home := r.regions[stoppedRegion]
	for _, id := range home.placement[1] {
		require.NotContains(t, home.placement[0], id)
		home.nodes[id.Index()].pausedUntil = r.now + 15*time.Second
	}
	for range depositCount {
		r.sendPayment(pb.PaymentKind_deposit, 0, regionUS, 1)
		r.runFor(15 * time.Second / time.Duration(depositCount))
	}

	host := r.regions[regionEU].nodes[r.regions[regionEU].placement[0][0].Index()].process.host
	previous, previousCutNumber := host.GetLedger(0).History.GetArrivalCount(), host.GetLedger(0).History.GetCut().Number
	r.runUntil(convergenceLimit, func() bool {
		count := host.GetLedger(0).History.GetArrivalCount()
		if cutNumber := host.GetLedger(0).History.GetCut().Number; cutNumber != previousCutNumber {
			maxCutTurnCount, previousCutNumber = max(maxCutTurnCount, count-previous), cutNumber
		}
		maxTurnCount, previous = max(maxTurnCount, count-previous), count
		return false
	})
	response := r.callNode(r.drawServer(regionEU), &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.getAccountID(0)})
	require.Equal(t, fmt.Sprint(depositCount), response.GetAccounts()[0].Balance)
	return maxTurnCount, maxCutTurnCount, host.GetCounters()["nets_applied"]
}

// The threshold is out of reach, as a net change is during an import.
func TestBacklogOfAnOriginWithoutCutsIsAppliedInParts(t *testing.T) {
	t.Parallel()
	maxTurnCount, _, netChangeCount := runCutOutage(t, 1, regionUS, 15_000, 1<<40)
	require.Less(t, maxTurnCount, uint64(1500))
	require.Zero(t, netChangeCount)
}

// The backfill that follows the net change adds arrivals in turns of its own.
func TestBacklogOfAnOriginWithoutCutsBecomesANetChange(t *testing.T) {
	t.Parallel()
	const depositCount, turnLimit = 15_000, uint64(1500)
	var maxCutTurnCount, netChangeCount uint64
	for seed := uint64(1); seed <= 16 && maxCutTurnCount < turnLimit; seed++ {
		_, maxCutTurnCount, netChangeCount = runCutOutage(t, seed, regionUS, depositCount, 8<<10)
		require.Positive(t, netChangeCount)
		require.Less(t, maxCutTurnCount, uint64(depositCount/6), "the cut applies more than the postings of the first 2.5 s of the outage")
	}
	knownbugs.ExpectFailure(t, "net-change-cut-applies-staged-backlog", func(t require.TestingT) { require.Less(t, maxCutTurnCount, turnLimit) })
}

func TestRegionWithoutCutsStopsStagingAndTakesANetChange(t *testing.T) {
	t.Parallel()
	const depositCount = 15_000
	maxTurnCount, _, netChangeCount := runCutOutage(t, 1, regionEU, depositCount, 8<<10)
	require.Less(t, maxTurnCount, uint64(depositCount/3))
	require.Positive(t, netChangeCount)
}

// Shard 1 of us has no quorum, while shard 0 takes transfers to the accounts of both.
func TestShardOutageLeavesOtherRegionsABoundedBacklog(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	const outage, rate, threshold = 20 * time.Second, 400, 8 << 10
	spec, err := workload.Parse([]byte(`{name: transfers, accounts: 40, rate: 1, populations: [{name: all, weight: 1, balance: 1000000, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, RegionCount: 2, RouteToLeaders: true}, func(s *scenario) {
		s.cluster, s.tuning.NetChangeThreshold = newCluster(s.topology.Regions, 2, func() int { return 6 }), threshold
	})
	r.network.observe = nil
	r.runFor(3 * time.Second)
	home, remote := r.regions[regionUS], r.regions[regionEU]
	for _, id := range home.placement[1][:2] {
		home.nodes[id.Index()].killProcess()
		r.scheduleAfter(outage, home.nodes[id.Index()].startProcess)
	}
	getHistory := func(shard int) *history.Store {
		return &remote.nodes[remote.placement[shard][0].Index()].process.host.GetLedger(shard).History
	}
	payer := 0
	for ids.GetShard(r.traffic.getAccountID(checker.AccountIndex(payer)), 2) != 0 {
		payer++
	}
	for index := range int(outage / time.Second * rate) {
		write := checker.Write{
			Kind: pb.PaymentKind_transfer, ID: r.mintOrderedID(regionUS), Account: checker.AccountIndex(payer),
			Payee: checker.AccountIndex((payer + 1 + index%39) % 40), Amount: 1,
		}
		r.client.sendPayment(r.client.recordPayment(write), regionUS, time.Second, func(checker.Outcome) {})
		if r.runFor(time.Second / rate); index == 10*rate {
			leader := home.nodes[home.placement[0][0].Index()]
			leader.stopGracefully(leader.startProcess)
		}
	}
	require.False(t, getHistory(0).IsAbsorbingNetChanges(), "the new leader of shard 0 has sent what no cut covers")
	backlogSize := home.nodes[home.placement[0][0].Index()].process.host.GetLedger(0).History.GetOwnLength()
	t.Logf("eu has staged %d of %d bytes", getHistory(0).GetStagedSize(regionUS), backlogSize)
	require.Less(t, getHistory(0).GetStagedSize(regionUS), backlogSize/7, "the 2 s until the stall is noticed")

	// The credits of minutes take a while, so the new leader has started its stream before they arrive.
	r.runUntil(convergenceLimit, func() bool {
		return slices.ContainsFunc(home.placement[1], func(id config.NodeID) bool {
			restarted := home.nodes[id.Index()].process
			return restarted != nil && restarted.wonTermCount > 0
		})
	})
	for _, id := range home.placement[0] {
		home.nodes[id.Index()].pausedUntil = r.now + 500*time.Millisecond
	}

	// Backfill adds arrivals too, so the balances' work is that of the turns which apply a cut.
	var maxCutCount uint64
	var cutNumbers, arrivalCounts [2]uint64
	r.runUntil(convergenceLimit, func() bool {
		for shard := range cutNumbers {
			number, count := getHistory(shard).GetCut().Number, getHistory(shard).GetArrivalCount()
			if cutNumbers[shard] != 0 && number != cutNumbers[shard] {
				maxCutCount = max(maxCutCount, count-arrivalCounts[shard])
			}
			cutNumbers[shard], arrivalCounts[shard] = number, count
		}
		return false
	})
	t.Logf("one cut has applied at most %d postings", maxCutCount)
	require.Less(t, maxCutCount, uint64(5*rate))
	for shard := range cutNumbers {
		require.Positive(t, getHistory(shard).CountAppliedNetChanges(), "shard %d", shard)
	}
	lag, _ := r.getWorstLag()
	require.Less(t, lag, convergenceLimit)
	r.client.isLoading = false
	r.verifyCluster()
	require.Empty(t, r.checker.Check().Violations)
}
