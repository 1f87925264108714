package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

var hardCaseSeed = flag.Uint64("hard-case.seed", 0, "seed of TestMeasureMerchant, TestMeasureDryPayer and TestMeasurePayroll, which 0 skips")

// hardCaseWarmUp lets the routes and the pace of the clients settle.
const hardCaseWarmUp = 3 * time.Second

func skipWithoutHardCaseSeed(t *testing.T) {
	if *hardCaseSeed == 0 {
		t.Skip("needs -hard-case.seed")
	}
}

// runChargedLoad runs options.Workload on one-core machines with CPU costs, for hardCaseWarmUp and then for duration.
func runChargedLoad(t *testing.T, options Options, duration time.Duration) *scriptedRun {
	options.IsSingleCore, options.RouteToLeaders, options.WarmUp = true, options.GatewayCount == 0, hardCaseWarmUp
	options.NodeCount = 3 * options.ShardCount
	run := startScriptedRun(t, options, func(*scenario) {})
	run.network.observe = nil
	run.runFor(3 * time.Second)
	run.loadStart = run.now
	run.setProcessors(true)
	run.runLoad(hardCaseWarmUp + duration)
	run.client.waitForCalls()
	run.resolveOutcomes()
	run.finishRun()
	return run
}

// getClassShares returns on_time_share after hardCaseWarmUp, of the workload's class className and of all its other classes.
func (r *scriptedRun) getClassShares(className string) (classShare, otherShare float64) {
	class := slices.Index(r.traffic.workload.ListClassNames(), className)
	getShare := func(isInClass bool) float64 {
		return r.getOnTimeShare(func(sample *paymentSample) bool {
			return sample.sentAt >= hardCaseWarmUp && (sample.workloadClass == class) == isInClass
		})
	}
	return getShare(true), getShare(false)
}

// Each gateway has 2,100 requests per second, as in the busiest region at the peak.
func TestSessionReadsDoNotSaturateGateways(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	run := runChargedLoad(t, Options{
		Seed: 1, Workload: spec, AccountCount: 10_000, Rate: 4200, RegionCount: 1, ShardCount: 1, GatewayCount: 4, ClientCount: 200, ReadsInSession: true,
	}, 3*time.Second)
	require.Greater(t, run.client.computeMetrics().OnTimeShare, 0.97)
}

// TestMeasureMerchant reports the merchant's figures of journal/session-reads.md. The one region has the load of the busiest of five.
func TestMeasureMerchant(t *testing.T) {
	skipWithoutHardCaseSeed(t)
	for _, gatewayCount := range []int{0, 17} {
		for _, readsInSession := range []bool{false, true} {
			t.Run(fmt.Sprintf("gateways=%d/session=%t", gatewayCount, readsInSession), func(t *testing.T) {
				t.Parallel()
				spec, err := workload.Load("merchant")
				require.NoError(t, err)
				const rate, merchantRate = 18_000.0, 600.0
				spec.HotAccounts[1].RateShare = merchantRate / rate
				run := runChargedLoad(t, Options{
					Seed: *hardCaseSeed, Workload: spec, AccountCount: 40_000, Rate: rate, RegionCount: 1, ShardCount: 4,
					GatewayCount: gatewayCount, ClientCount: max(1, 200*min(gatewayCount, 1)), ReadsInSession: readsInSession,
				}, 4*time.Second)
				merchantShare, otherShare := run.getClassShares("merchant/credit")
				metrics := run.client.computeMetrics()
				t.Logf("merchant=%.4f others=%.4f read_p50_ms=%.1f read_p99_ms=%.1f", merchantShare, otherShare, metrics.ReadP50Millis, metrics.ReadP99Millis)
			})
		}
	}
}

// TestMeasureDryPayer reports the figures of journal/long-debit-queues.md for the payments beside a hot payer.
func TestMeasureDryPayer(t *testing.T) {
	skipWithoutHardCaseSeed(t)
	for _, rate := range []float64{20_000, 40_000} {
		for name, openingDemand := range map[string]time.Duration{"funded": time.Hour, "dry": 4 * time.Second} {
			t.Run(fmt.Sprintf("rate=%.0f/%s", rate, name), func(t *testing.T) {
				spec, err := workload.Load("dry-payer")
				require.NoError(t, err)
				spec.HotAccounts[0].OpeningDemand = openingDemand
				run := runChargedLoad(t, Options{
					Seed: *hardCaseSeed, Workload: spec, AccountCount: 50_000, Rate: rate, RegionCount: 3, ShardCount: 4, ClientCount: 1,
				}, 4*time.Second)
				_, otherShare := run.getClassShares("hot")
				metrics := run.client.computeMetrics()
				t.Logf("others=%.4f refusal_p50_ms=%.0f p99_ms=%.0f timeouts=%d debits_queued=%d entry_bytes=%d", otherShare, metrics.RefusalP50Millis,
					metrics.P99Millis, run.sumCounter("timeouts"), run.sumCounter("debits_queued"), run.sumCounter("entry_bytes_applied"))
			})
		}
	}
}
