package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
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

func TestLeadersOfManyShardsStayOnTimeDuringACPUSteal(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	options := newManyShardsOptions(t)
	options.ChargesCPU, options.StealsCPU, options.ClientCount = true, true, 4
	options.WarmUp, options.Duration = 2*time.Second, 3*time.Second
	result := Run(options)
	require.NoError(t, result.Err)
	t.Logf("messages per second: leader %.0f, follower %.0f", result.Usage.MedianShardLeader.Messages, result.Usage.MedianFollower.Messages)
	require.Less(t, result.Usage.MedianShardLeader.Messages, 2*result.Usage.MedianFollower.Messages+300, "a leader has little more than its Raft messages")
	require.Less(t, result.Usage.MedianShardLeader.Messages, 1150.0)
	require.Less(t, result.Usage.MedianFollower.Messages, 600.0)
	require.Greater(t, result.Metrics.OnTimeShare, 0.97)
}

func TestPayeeTablesOfManyShardsFillWithinASecond(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	run := startScriptedRun(t, newManyShardsOptions(t), func(*scenario) {})
	run.network.observe = nil
	run.runFor(time.Second)
	run.loadStart = run.now
	run.runLoad(3 * time.Second)
	require.Zero(t, run.sumCounter("payee_lookups"))
	run.client.waitForCalls()
	run.resolveOutcomes()
	run.finishRun()
}

func TestConcurrentMovesSpreadWithoutTheClusterFile(t *testing.T) {
	t.Parallel()
	runOnTwoRegions(t, func(s *simulation, _ string) {
		s.network.observe = func(sent message) {
			envelope := new(wire.Envelope)
			require.NoError(t, envelope.UnmarshalVTUnsafe(sent.payload))
			require.Empty(t, envelope.Configuration, "from %s to %s", sent.from.name, sent.to.name)
		}
		expected := s.cluster
		for index, home := range s.regions {
			next, gateway := s.cluster.NewRegionSuccessor(index), home.servers[0].process
			slices.Reverse(next.Regions[index].Groups[0].Replicas)
			gateway.enqueueInput(func() { gateway.host.ProposeMembership(next) })
			expected = expected.Merge(next)
		}
		s.runFor(convergenceLimit)
		for _, target := range s.nodes {
			require.Equal(t, expected.ComputeDigest(), target.process.host.Cluster.ComputeDigest(), target.name)
		}
	})
}
