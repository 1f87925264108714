package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// startHubRun runs peak in one region of three shards, and returns the hub, which gets no requests of clients.
func startHubRun(t *testing.T) (*scriptedRun, *node) {
	spec, err := workload.Load("peak")
	require.NoError(t, err)
	run := startScriptedRun(t, Options{
		Seed: 1, Workload: spec, AccountCount: 2000, Rate: 1000, RegionCount: 1, NodeCount: 9, ShardCount: 3, IsSingleCore: true, RouteToLeaders: true,
	}, func(*scenario) {})
	run.network.observe = nil
	run.runFor(3 * time.Second) // The preferred leaders take over.
	run.loadStart = run.now
	run.runLoad(500 * time.Millisecond)
	home := run.regions[regionUS]
	hub := home.nodes[home.placement[run.cluster.GetGroupTable(regionUS).GetCoordinatorGroup()][0].Index()]
	home.servers = slices.DeleteFunc(slices.Clone(home.servers), func(server *node) bool { return server == hub })
	run.samples, run.client.readLatencies = nil, nil
	return run, hub
}

// An election takes at least 170 ms.
func TestReadsResumeSoonerAfterTheHubsFailureThanAfterALeaders(t *testing.T) {
	t.Parallel()
	run, hub := startHubRun(t)
	require.Positive(t, hub.process.host.GetCounter("pulses"))
	hub.killProcess()
	run.runLoad(time.Second)
	hub.startProcess()
	run.client.waitForCalls()
	t.Logf("longest read: %v", slices.Max(run.client.readLatencies))
	require.Less(t, slices.Max(run.client.readLatencies), 130*time.Millisecond)
	require.Zero(t, run.sumCounter("stream_gaps"))
	run.resolveOutcomes()
	run.finishRun()
	slowest := slices.MaxFunc(run.samples, func(a, b paymentSample) int { return cmp.Compare(a.latency, b.latency) })
	t.Logf("longest payment: %v", slowest.latency)
	require.Less(t, slowest.latency, 100*time.Millisecond)
}

// TestIdleLeadersSendTheHubOneAnswerPerCut also shows that the cuts go on without repeated reports.
func TestIdleLeadersSendTheHubOneAnswerPerCut(t *testing.T) {
	t.Parallel()
	run, _ := startHubRun(t)
	run.client.waitForCalls()
	run.runFor(time.Second)
	cutCount, messageCount := run.sumCounter("cuts"), 0
	run.network.observe = func(sent message) {
		envelope := new(wire.Envelope)
		require.NoError(t, envelope.UnmarshalVTUnsafe(sent.payload))
		messageCount += len(envelope.Pulses) + len(envelope.PulseAnswers)
	}
	run.runFor(5 * time.Second)
	cutCount = run.sumCounter("cuts") - cutCount
	require.InDelta(t, 5, cutCount, 1)
	require.InDelta(t, 2*run.cluster.ShardCount*int(cutCount), messageCount, float64(2*run.cluster.ShardCount))
}
