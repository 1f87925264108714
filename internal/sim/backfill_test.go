package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/workload"
)

// measureBackfillRate isolates ap from the deposits of four regions, and returns the most bytes of backfill that its
// one-core leader proposes in one period, per second.
func measureBackfillRate(t *testing.T, diskDelay time.Duration) (bytesPerSecond float64) {
	const period, stepCount = 500 * time.Millisecond, 10
	spec, err := workload.Parse([]byte(`{name: deposits, accounts: 200, rate: 60000,
  populations: [{name: all, weight: 1, balance: 0, homes: {us: 1, eu: 1, sa: 1, af: 1}}],
  classes: [{name: deposit, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, IsSingleCore: true, RouteToLeaders: true}, useOneShard)
	r.network.observe = nil
	r.isolateRegion(regionAP)
	r.runLoad(6 * time.Second)
	r.finishRun()

	r.scenario.diskDelay = diskDelay
	r.unblockLinks()
	var totals []uint64
	for healTime, missingSize := r.now, uint64(0); missingSize > 0 || r.now < healTime+convergenceLimit; _, missingSize = r.getWorstLag() {
		require.Less(t, r.now-healTime, time.Minute)
		r.runFor(period / stepCount)
		if totals = append(totals, r.sumCounter("backfill_bytes_proposed")); len(totals) > stepCount {
			bytesPerSecond = max(bytesPerSecond, float64(totals[len(totals)-1]-totals[len(totals)-1-stepCount])/period.Seconds())
		}
	}
	t.Logf("%d bytes in %v, at up to %.0f bytes/s", totals[len(totals)-1], time.Duration(len(totals))*period/stepCount, bytesPerSecond)
	return bytesPerSecond
}

// The rates are in simulated time. 100,000 postings of transfers have 4 MB, and the budget of one core covers 8.3 MB/s.
func TestBackfillRunsAtThePaceOfTheBackgroundBudget(t *testing.T) {
	for name, diskDelay := range map[string]time.Duration{"fast disk": time.Millisecond, "slow disk": 40 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bytesPerSecond := measureBackfillRate(t, diskDelay)
			require.Greater(t, bytesPerSecond, 4e6)
			require.Less(t, bytesPerSecond, 8.3e6)
		})
	}
}
