package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// Half of the payments are credits, which are always on time.
func TestMostDebitsOfAnOverdrawnClearingAccountAreOnTime(t *testing.T) {
	t.Parallel()
	spec, err := workload.Load("clearing")
	require.NoError(t, err)
	spec.HotAccounts[0].RateShare = 0.99
	result := Run(Options{
		Seed: 2, Workload: spec, AccountCount: 500, Rate: 2000, RegionCount: 3, ShardCount: 1,
		Duration: 2 * time.Second, WarmUp: time.Second, SkipsVerification: true,
	})
	require.NoError(t, result.Err)
	require.Greater(t, result.Metrics.OnTimeShare, 0.85)
}

var clearingSeed = flag.Uint64("clearing.seed", 0, "seed of TestMeasureClearing, which 0 skips")

// runClearing sends only the postings of the clearing account. It returns on_time_share of its debits after the first 2 s, and the number of timeouts.
func runClearing(t *testing.T, options Options) (onTimeShare float64, timeoutCount uint64) {
	spec, err := workload.Load("clearing")
	require.NoError(t, err)
	spec.HotAccounts[0].RateShare, options.Workload, options.AccountCount, options.ShardCount = 0.99, spec, 500, 1
	run := startScriptedRun(t, options, func(*scenario) {})
	run.network.observe = nil
	run.runLoad(options.Duration)
	timeoutCount = run.sumCounter("timeouts")
	run.client.waitForCalls()
	run.resolveOutcomes()
	run.finishRun()
	debitCount, refusedCount := 0, 0
	onTimeShare = run.getOnTimeShare(func(sample *paymentSample) bool {
		isIncluded := sample.Kind != pb.PaymentKind_deposit && int(sample.Account) == run.getLastAccount() && sample.sentAt > 2*time.Second
		if isIncluded {
			if debitCount++; sample.class == checker.ClassJustifiedRefusal {
				refusedCount++
			}
		}
		return isIncluded
	})
	t.Logf("regions=%d debits=%d on_time=%.3f refused=%d timeouts=%d", len(run.regions), debitCount, onTimeShare, refusedCount, timeoutCount)
	return onTimeShare, timeoutCount
}

// With a strict order behind an overdue debit, this has 0.58.
func TestMostDebitsOfAnOverdrawnAccountInFiveRegionsPassAnOverdueOne(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	onTimeShare, timeoutCount := runClearing(t, Options{Seed: 4, Rate: 3000, Duration: 12 * time.Second})
	require.Greater(t, onTimeShare, 0.67)
	require.Less(t, timeoutCount, uint64(180), "of 18,000 debits")
}

// TestMeasureClearing reports the figures of journal/clearing-account.md.
func TestMeasureClearing(t *testing.T) {
	if *clearingSeed == 0 {
		t.Skip("needs -clearing.seed")
	}
	for _, regionCount := range []int{3, defaultRegionCount} {
		runClearing(t, Options{Seed: *clearingSeed, Rate: 3000, RegionCount: regionCount, Duration: 12 * time.Second})
	}
}
