package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// runPayday returns on_time_share of the payments of payday other than salaries, which arrive at 500 per second.
func runPayday(t *testing.T, regionCount int, hasSalaries bool) float64 {
	spec, err := workload.Load("payday")
	require.NoError(t, err)
	options := Options{Seed: 1, Workload: spec, AccountCount: 7500, Rate: 1000, RegionCount: regionCount, ShardCount: 1}
	if !hasSalaries {
		spec.Classes, options.Rate = spec.Classes[:len(spec.Classes)-1], options.Rate/2
	}
	run := startScriptedRun(t, options, func(*scenario) {})
	run.runLoad(15 * time.Second)
	run.finishRun()
	firstEmployer := run.getLastAccount() + 1 - spec.Populations[len(spec.Populations)-1].Count
	share := run.getOnTimeShare(func(sample *paymentSample) bool { return int(sample.Account) < firstEmployer })
	t.Logf("regions=%d salaries=%t on_time=%.4f", regionCount, hasSalaries, share)
	return share
}

func TestSalariesMakeNoPurchaseLessLocal(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for _, regionCount := range []int{3, defaultRegionCount} {
		require.GreaterOrEqual(t, runPayday(t, regionCount, true), runPayday(t, regionCount, false))
	}
}
