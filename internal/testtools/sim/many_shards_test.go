package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const manyShardCount = 24

func newManyShardsOptions(t *testing.T) Options {
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	return Options{
		Seed: 1, Workload: spec, AccountCount: 10_000, Rate: 6000, RegionCount: 1, NodeCount: manyShardCount * config.ReplicaCount,
		ShardCount: manyShardCount, IsSingleCore: true, RouteToLeaders: true,
	}
}

func TestLeadersOfManyShardsKeepTheirProxiesDuringACPUSteal(t *testing.T) {
	t.Parallel()
	options := newManyShardsOptions(t)
	options.ChargesCPU, options.StealsCPU, options.ClientCount = true, true, 4
	options.WarmUp, options.Duration = 2*time.Second, 3*time.Second
	result := Run(options)
	require.NoError(t, result.Err)
	require.Less(t, result.Usage.MedianShardLeader.Messages, 1000.0)
	require.Greater(t, result.Metrics.OnTimeShare, 0.97)
}

func TestRoutesOfAKilledProxyMoveToTheOtherProxy(t *testing.T) {
	t.Parallel()
	run := startScriptedRun(t, newManyShardsOptions(t), func(*scenario) {})
	run.network.observe = nil
	run.runFor(time.Second)
	run.loadStart = run.now
	run.runLoad(3 * time.Second)
	require.Zero(t, run.sumCounter("payee_lookups"), "the payee tables are full 1 s after the openings")

	home := run.regions[regionUS]
	leader := home.nodes[home.placement[1][0].Index()].process.host
	fallbackCount := leader.GetCounter("proxy_fallbacks")
	home.nodes[home.placement[1][1].Index()].killProcess()
	run.runLoad(time.Second)
	require.GreaterOrEqual(t, leader.GetCounter("proxy_switches"), uint64(manyShardCount/3))
	require.Equal(t, fallbackCount, leader.GetCounter("proxy_fallbacks"))
	home.nodes[home.placement[1][1].Index()].startProcess()
	run.client.waitForCalls()
	run.resolveOutcomes()
	run.finishRun()
}
