package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func TestKilledProxyLosesNoMessage(t *testing.T) {
	t.Parallel()
	spec, err := workload.Load("peak")
	require.NoError(t, err)
	run := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 2000, Rate: 2000, NodeCount: 6, ShardCount: 2, IsSingleCore: true},
		func(s *scenario) { s.tuning.UsesProxies = true })
	run.network.observe = nil
	run.runFor(3 * time.Second) // The preferred leaders take over.
	run.loadStart = run.now
	run.runLoad(time.Second)
	gapCount, home := run.sumCounter("stream_gaps"), run.regions[regionUS]
	run.samples = nil
	for _, id := range home.placement[1][1:] {
		proxy := home.nodes[id.Index()]
		require.Positive(t, proxy.process.host.GetCounter("envelopes_forwarded"))
		// A client of the killed node would retry with a backoff.
		home.servers = slices.DeleteFunc(slices.Clone(home.nodes), func(server *node) bool { return server == proxy })
		run.runLoad(500 * time.Millisecond)
		proxy.killProcess()
		run.runLoad(500 * time.Millisecond)
		proxy.startProcess()
		run.runLoad(500 * time.Millisecond)
	}
	run.client.waitForCalls()
	run.resolveOutcomes()
	run.finishRun()

	var longestLatency time.Duration
	for _, sample := range run.samples {
		if !sample.isCrossRegion {
			longestLatency = max(longestLatency, sample.latency)
		}
	}
	t.Logf("longest local latency: %v", longestLatency)
	require.Less(t, longestLatency, 100*time.Millisecond)
	require.Equal(t, gapCount, run.sumCounter("stream_gaps"))
}
