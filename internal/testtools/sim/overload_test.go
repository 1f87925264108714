package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// loadSecond counts the payments that were confirmed in one second, and has the sorted latencies of the local ones
// that were sent in it.
type loadSecond struct {
	confirmedCount int
	latencies      []time.Duration
}

// runRates applies each rate for one second to nodes that sustain about 4,500 payments/s. It requires that no promise
// is broken, and that no funded payment is refused.
func runRates(t *testing.T, rates []int) []loadSecond {
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	run := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 10_000, Rate: 1, RouteToLeaders: true}, func(*scenario) {})
	run.network.observe, run.scenario.byteCost = nil, 2*time.Microsecond
	for _, rate := range rates {
		for end := run.now + time.Second; run.now < end; run.runFor(time.Second / time.Duration(rate)) {
			for count := len(run.client.payments); len(run.client.payments) == count; {
				run.traffic.sendOperation(run.generator.GenerateOperation())
			}
			run.addSample(run.client.payments[len(run.client.payments)-1], 0)
		}
	}
	run.client.isLoading = false
	run.client.waitForCalls()
	run.scenario.byteCost = 0
	run.checker.RecordHealthyPeriod(0, run.now)
	run.resolveOutcomes()
	run.finishRun()

	seconds := make([]loadSecond, len(rates))
	for _, sample := range run.samples {
		if second := int((sample.sentAt + sample.latency) / time.Second); second < len(seconds) && sample.class == checker.ClassConfirmed {
			seconds[second].confirmedCount++
		}
		if second := int(sample.sentAt / time.Second); second < len(seconds) && !sample.isCrossRegion {
			seconds[second].latencies = append(seconds[second].latencies, sample.latency)
		}
	}
	for index, second := range seconds {
		slices.Sort(second.latencies)
		t.Logf("offered %d, confirmed %d, local p50 %v ms, p99 %v ms", rates[index], second.confirmedCount,
			getQuantileMillis(second.latencies, 0.5), getQuantileMillis(second.latencies, 0.99))
	}
	return seconds
}

func TestOverloadKeepsThroughputAndEnds(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	const overloadSeconds, sustainableRate = 6, 4500
	seconds := runRates(t, slices.Concat(slices.Repeat([]int{2 * sustainableRate}, overloadSeconds), slices.Repeat([]int{2000}, 3)))
	confirmedCount := 0
	for _, second := range seconds[overloadSeconds/2 : overloadSeconds] {
		confirmedCount += second.confirmedCount
	}
	require.Greater(t, confirmedCount/(overloadSeconds/2), sustainableRate*9/10)
	require.Less(t, getQuantileMillis(seconds[overloadSeconds+2].latencies, 0.5), 20.0)
	require.Less(t, getQuantileMillis(seconds[overloadSeconds+2].latencies, 0.99), 100.0)
}
