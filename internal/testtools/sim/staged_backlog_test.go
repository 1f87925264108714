package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// runCutOutage stops the coordinator of stoppedRegion while us takes depositCount deposits. It returns the most postings that the
// leader in eu applies in one turn afterwards, and the number of net changes that it applies.
func runCutOutage(t *testing.T, stoppedRegion, depositCount int) (maxTurnCount, netChangeCount uint64) {
	t.Parallel()
	spec, err := workload.Parse([]byte(`{name: idle, accounts: 1, rate: 1, populations: [{name: all, weight: 1, balance: 0, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, RegionCount: 2, RouteToLeaders: true}, func(s *scenario) {
		s.cluster, s.tuning.NetChangeThreshold = newCluster(s.topology.Regions, 1, func() int { return 6 }), 8<<10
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
	previous := host.GetLedger(0).History.GetArrivalCount()
	r.runUntil(convergenceLimit, func() bool {
		count := host.GetLedger(0).History.GetArrivalCount()
		maxTurnCount, previous = max(maxTurnCount, count-previous), count
		return false
	})
	response := r.callNode(r.drawServer(regionEU), &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.getAccountID(0)})
	require.Equal(t, fmt.Sprint(depositCount), response.GetAccounts()[0].Balance)
	return maxTurnCount, host.GetCounters()["nets_applied"]
}

func TestBacklogOfAnOriginWithoutCutsIsAppliedInParts(t *testing.T) {
	maxTurnCount, netChangeCount := runCutOutage(t, regionUS, 15_000)
	require.Less(t, maxTurnCount, uint64(1500))
	knownbugs.ExpectFailure(t, "staged-backlog-applied-in-one-turn", func(t require.TestingT) {
		require.Positive(t, netChangeCount, "only a net change keeps the time to converge independent of the backlog's length")
	})
}

func TestRegionWithoutCutsStopsStagingAndTakesANetChange(t *testing.T) {
	const depositCount = 15_000
	maxTurnCount, netChangeCount := runCutOutage(t, regionEU, depositCount)
	require.Less(t, maxTurnCount, uint64(depositCount/3))
	require.Positive(t, netChangeCount)
}
