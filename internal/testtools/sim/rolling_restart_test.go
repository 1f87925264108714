package sim

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

var (
	outageSeed        = flag.Uint64("outage.seed", 0, "seed of TestMeasureOutages, which 0 skips")
	outageRegionCount = flag.Int("outage.regions", defaultRegionCount, "regions of TestMeasureOutages")
	outageShardCount  = flag.Int("outage.shards", 4, "shards of TestMeasureOutages, each on three nodes")
	outageRate        = flag.Float64("outage.rate", 3000, "mean payments per second of a shard and region in TestMeasureOutages")
	outageDowntime    = flag.Duration("outage.downtime", 6*time.Second, "time from a node's stop to its start in TestMeasureOutages")
	outageLogs        = flag.Bool("outage.log", false, "print the nodes' logs in TestMeasureOutages")
)

// onTimeWindow is the period over which a planned outage must keep on_time_share at 0.96.
const onTimeWindow = 5 * time.Second

// startPeak runs peak on one-core machines with CPU costs, until the rights of the hot account are placed.
func startPeak(t *testing.T, options Options) *scriptedRun {
	var err error
	options.Workload, err = workload.Load("peak")
	require.NoError(t, err)
	options.IsSingleCore, options.RouteToLeaders, options.WarmUp = true, options.GatewayCount == 0, time.Second
	run := startScriptedRun(t, options, func(*scenario) {})
	run.network.observe = nil
	run.runFor(3 * time.Second)
	run.loadStart = run.now
	run.setProcessors(true)
	run.runLoad(3 * time.Second)
	return run
}

// runLoadUntilHealthy waits for the condition of `cluster restart`.
func (r *scriptedRun) runLoadUntilHealthy(region int) {
	check, statuses := admin.HealthCheck{Cluster: r.cluster, Region: region}, map[string]*pb.NodeStatus{}
	for deadline := r.now + recoveryTimeout; check.FindUnmetCondition(statuses) != ""; {
		require.Less(r.t, r.now, deadline, check.FindUnmetCondition(statuses))
		r.runLoad(statusPollInterval)
		for _, target := range r.regions[region].servers {
			statuses[target.name] = target.getStatus()
		}
	}
}

// stopAfterDrain follows the phases of a node's shutdown under load: the handover, the time for clients to reroute, and its last calls.
func (r *scriptedRun) stopAfterDrain(target *node) {
	const rerouteDelay, drainTimeout = 100 * time.Millisecond, time.Second
	running := target.process
	running.enqueueInput(running.host.BeginShutdown)
	for deadline := r.now + handoverTimeout; running.host.IsLeading() && r.now < deadline; {
		r.runLoad(r.scenario.tickInterval)
	}
	r.runLoad(rerouteDelay)
	for deadline := r.now + drainTimeout; len(running.calls) > 0 && r.now < deadline; running.sweepCalls() {
		r.runLoad(r.scenario.tickInterval)
	}
	running.closeHost()
	target.killProcess()
}

// restartInTurn restarts each of targets gracefully under load, as `cluster restart` does.
func (r *scriptedRun) restartInTurn(targets []*node, downtime time.Duration) {
	for _, target := range targets {
		r.stopAfterDrain(target)
		r.runLoad(downtime)
		target.startProcess()
		r.runLoadUntilHealthy(target.id.Region())
	}
	r.runLoad(3 * time.Second)
}

// loseZone cuts the power of the first zone of every region for duration.
func (r *scriptedRun) loseZone(duration time.Duration) {
	lost := slices.DeleteFunc(slices.Clone(r.nodes), func(target *node) bool { return r.cluster.GetNode(target.id).Zone != "zone-1" })
	for _, target := range lost {
		target.cutPower()
	}
	r.runLoad(duration)
	for _, target := range lost {
		target.startProcess()
	}
	r.runLoad(onTimeWindow)
}

// findWorstWindow returns the lowest on_time_share of any onTimeWindow from startTime on, in steps of a tenth of it. region may be -1 for all.
func (r *scriptedRun) findWorstWindow(startTime time.Duration, region int) float64 {
	const step = onTimeWindow / 10
	worstShare, series := 1.0, ""
	getShare := func(start, length time.Duration) float64 {
		return r.getOnTimeShare(func(sample *paymentSample) bool {
			return (region < 0 || sample.region == region) && sample.sentAt >= start && sample.sentAt < start+length
		})
	}
	for start, end := startTime-r.loadStart, r.samples[len(r.samples)-1].sentAt; start+step/2 < end; start += step {
		if series += fmt.Sprintf(" %.3f", getShare(start, step)); start+onTimeWindow-step/2 < end {
			worstShare = min(worstShare, getShare(start, onTimeWindow))
		}
	}
	r.t.Logf("region=%d worst_window=%.4f steps:%s", region, worstShare, series)
	return worstShare
}

func TestRollingRestartMakesNoLeaderLate(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	run := startPeak(t, Options{Seed: 1, AccountCount: 20_000, Rate: 9000, RegionCount: 1, ShardCount: 1, NodeCount: 3, ClientCount: 1})
	startTime := run.now
	run.restartInTurn(run.regions[regionUS].servers[:1], 6*time.Second)
	run.finishRun()
	require.Greater(t, run.findWorstWindow(startTime, regionUS), 0.99)
	require.Positive(t, run.sumCounter("paced_appends"))
}

func TestLossOfAZoneKeepsEveryWindowOnTime(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	run := startPeak(t, Options{Seed: 1, AccountCount: 10_000, Rate: 3000, RegionCount: 1, ShardCount: 3, NodeCount: 9, ClientCount: 1})
	startTime := run.now
	run.loseZone(time.Second)
	run.finishRun()
	require.Greater(t, run.findWorstWindow(startTime-time.Second, regionUS), 0.98)
}

// TestMeasureOutages reports the figures of journal/planned-outages.md. Each case takes minutes.
func TestMeasureOutages(t *testing.T) {
	if *outageSeed == 0 {
		t.Skip("needs -outage.seed")
	}
	for name, runOutage := range map[string]func(r *scriptedRun){
		"restart": func(r *scriptedRun) {
			r.restartInTurn(r.regions[regionUS].servers[:3], *outageDowntime)
		},
		"zone": func(r *scriptedRun) { r.loseZone(*outageDowntime) },
	} {
		for path, gatewayCount := range map[string]int{"direct": 0, "gateways": 3 * *outageShardCount} {
			t.Run(name+"_"+path, func(t *testing.T) {
				t.Parallel()
				groupCount := *outageRegionCount * *outageShardCount
				options := Options{
					Seed: *outageSeed, AccountCount: 20_000 * groupCount, Rate: *outageRate * float64(groupCount), RegionCount: *outageRegionCount,
					ShardCount: *outageShardCount, NodeCount: 3 * *outageShardCount, GatewayCount: gatewayCount, ClientCount: max(1, 200*min(gatewayCount, 1)),
				}
				if *outageLogs {
					options.Log = os.Stderr
				}
				run := startPeak(t, options)
				startTime := run.now
				runOutage(run)
				run.client.waitForCalls()
				run.resolveOutcomes()
				run.finishRun()
				run.logSlowPayments()
				run.findWorstWindow(startTime-time.Second, -1)
				run.findWorstWindow(startTime-time.Second, regionUS)
			})
		}
	}
}

// logSlowPayments reports the payments that waited for another region, by the second in which they were sent.
func (r *scriptedRun) logSlowPayments() {
	latencies := make([][]time.Duration, r.samples[len(r.samples)-1].sentAt/time.Second+1)
	for _, sample := range r.samples {
		if second := sample.sentAt / time.Second; sample.isCrossRegion {
			latencies[second] = append(latencies[second], sample.latency)
		}
	}
	series := ""
	for _, sorted := range latencies {
		slices.Sort(sorted)
		series += fmt.Sprintf(" %.0f/%.0f", getQuantileMillis(sorted, 0.5), getQuantileMillis(sorted, 0.99))
	}
	r.t.Logf("timeouts=%d cross_region_p50/p99_ms:%s", r.sumCounter("timeouts"), series)
}
