package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// startSingleCoreLoad runs peak on two shards, with one replica per node, until the payee tables and proxies are ready.
func startSingleCoreLoad(t *testing.T) *scriptedRun {
	t.Parallel()
	spec, err := workload.Load("peak")
	require.NoError(t, err)
	run := startScriptedRun(t, Options{
		Seed: 1, Workload: spec, AccountCount: 10_000, Rate: 3000, NodeCount: 6, ShardCount: 2, IsSingleCore: true, RouteToLeaders: true,
	}, func(s *scenario) { s.tuning.RoundInterval = s.tuning.LoadedRoundInterval }) // The light traffic stands for a full load.
	run.network.observe = nil
	run.runFor(3 * time.Second) // The preferred leaders take over.
	run.loadStart = run.now
	run.runLoad(time.Second)
	run.samples = nil
	return run
}

// runRoutedLoad is runLoad with clients in us that learn of a new leader within 10 ms, as the SDK does.
func (r *scriptedRun) runRoutedLoad(duration time.Duration) {
	home := r.regions[regionUS]
	for end := r.now + duration; r.now < end; {
		r.runLoad(10 * time.Millisecond)
		for shard, leader := range home.servers[0].process.host.Leaders[:r.cluster.ShardCount] {
			replicas := home.placement[shard]
			index := slices.Index(replicas, leader.Node)
			replicas[0], replicas[index] = replicas[index], replicas[0]
		}
	}
}

// movedShard is the shard of us whose leader the tests move.
const movedShard = 1

func (r *scriptedRun) getMovedShardLeader() *node {
	return r.regions[regionUS].nodes[r.regions[regionUS].placement[movedShard][0].Index()]
}

// isLocalToMovedShard reports whether movedShard decided sample alone.
func (r *scriptedRun) isLocalToMovedShard(sample *paymentSample) bool {
	return sample.region == regionUS && !sample.isCrossRegion &&
		ids.GetShard(r.traffic.getAccountID(sample.Account), r.cluster.ShardCount) == movedShard
}

func TestPlannedHandoverDelaysFewPayments(t *testing.T) {
	run := startSingleCoreLoad(t)
	run.runRoutedLoad(time.Second)
	run.samples = nil
	previous := run.getMovedShardLeader()
	previous.process.host.BeginShutdown()
	run.runRoutedLoad(time.Second)
	require.NotSame(t, previous, run.getMovedShardLeader())
	run.finishRun()

	var longestLatency time.Duration
	for index := range run.samples {
		if sample := &run.samples[index]; run.isLocalToMovedShard(sample) {
			longestLatency = max(longestLatency, sample.latency)
		}
	}
	t.Logf("longest local latency: %v", longestLatency)
	require.Less(t, longestLatency, 50*time.Millisecond)
	require.Greater(t, run.getOnTimeShare(func(sample *paymentSample) bool { return run.isLocalToMovedShard(sample) }), 0.99)
}
