package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// measureBackfillRate isolates ap from the deposits of four regions, and returns the most bytes of backfill that its
// one-core leader proposes in one period, per second.
func measureBackfillRate(t *testing.T, diskDelay time.Duration, isSaturated bool) (bytesPerSecond float64) {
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

	r.scenario.diskDelay, r.client.isLoading = diskDelay, isSaturated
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

// The rates are in simulated time. Ten minutes at peak need 1.9 MB/s to be filled in five, and the budget of one core covers 3.1 MB/s.
func TestBackfillRunsAtThePaceOfItsBudgetAndInIdleTime(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for name, test := range map[string]struct {
		diskDelay        time.Duration
		isSaturated      bool
		minRate, maxRate float64
	}{
		"saturated with a slow disk": {40 * time.Millisecond, true, 2.6e6, 3.1e6},
		"idle with a slow disk":      {40 * time.Millisecond, false, 4e6, 25e6},
		"idle":                       {time.Millisecond, false, 4e6, 25e6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bytesPerSecond := measureBackfillRate(t, test.diskDelay, test.isSaturated)
			require.Greater(t, bytesPerSecond, test.minRate)
			require.Less(t, bytesPerSecond, test.maxRate)
		})
	}
}
