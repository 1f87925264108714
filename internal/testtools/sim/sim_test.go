package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed > 2 {
				longtests.SkipUnlessTimeoutSuffices(t)
			}
			t.Parallel()
			result := Run(Options{Seed: seed, Faults: ListFaults()})
			require.NoError(t, result.Err, "replay with: go run ./cmd/escrowsim --seed %d --log", seed)
			require.Positive(t, result.Counters["sim_confirmed"])
			require.Positive(t, result.Counters["grants"])
		})
	}
}

func TestEachFaultAlone(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for index, name := range ListFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seed := uint64(100 + index)
			switch name {
			case archiveFault:
				seed |= 1 // Only odd seeds have an archive.
			case additionFault:
				seed = additionSeedRemainder
			case splitFault:
				seed = grownSeedInterval
			case retirementFault:
				seed = grownSeedInterval + retirementSeedRemainder
			}
			result := Run(Options{Seed: seed, Faults: []string{name}, Duration: 1100 * time.Millisecond})
			require.NoError(t, result.Err)
			require.Positive(t, result.Counters["sim_fault_"+name])
		})
	}
}

func TestSplitEnvelopesUnderAllFaults(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := Run(Options{Seed: seed, Faults: ListFaults(), EnvelopeSize: 512})
			require.NoError(t, result.Err)
			require.Positive(t, result.Counters["envelopes_split"])
			require.Positive(t, result.Counters["fragments_received"])
		})
	}
}

func TestSplitEnvelopesAfterAChangeOfTheShardsOrRegions(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for name, options := range map[string]Options{"split": {SplitsShards: true}, "addition": {AddsRegion: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.Seed, options.EnvelopeSize = 1, smallEnvelopeSize
			result := Run(options)
			require.NoError(t, result.Err)
			require.Positive(t, result.Counters["envelopes_split"])
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for seed := uint64(1); seed <= 2; seed++ {
		first := Run(Options{Seed: seed, Faults: ListFaults()})
		require.Equal(t, first, Run(Options{Seed: seed, Faults: ListFaults(), Log: io.Discard}), "seed %d", seed)
	}
}

func TestWorkloadFile(t *testing.T) {
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	result := Run(Options{Seed: 1, Workload: spec, AccountCount: 2000, Rate: 500, Duration: time.Second})
	require.NoError(t, result.Err)
	require.InDelta(t, 500, result.Metrics.PaymentCount, 100)
	require.Greater(t, result.Metrics.OnTimeShare, 0.9)
	require.Zero(t, result.Metrics.FalseRefusalShare)
}

func TestUsageOfLargerCluster(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	options := Options{Seed: 1, Workload: spec, AccountCount: 1000, Rate: 2000, Duration: 300 * time.Millisecond, NodeCount: 9, ShardCount: 2}
	random := Run(options)
	options.RouteToLeaders = true
	routed := Run(options)
	require.NoError(t, random.Err)
	require.NoError(t, routed.Err)
	usage := routed.Usage
	require.Less(t, usage.PerPayment.Messages, random.Usage.PerPayment.Messages)
	require.Greater(t, usage.MedianShardLeader.Messages, usage.MedianNode.Messages)
	require.GreaterOrEqual(t, usage.BusiestNode.Messages, usage.MedianShardLeader.Messages)
	require.Positive(t, usage.BusiestCoordinator.Syncs)
}

func TestUnknownFault(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, Run(Options{Faults: []string{"flood"}}).Err, `unknown fault "flood"`)
}

func TestEventsRunInTimeOrder(t *testing.T) {
	t.Parallel()
	var loop eventLoop
	var order []int
	for index, delay := range []time.Duration{5, 1, 5, 9, 0, 5, 3} {
		loop.scheduleAfter(delay, func() { order = append(order, index) })
	}
	loop.runFor(8)
	require.Equal(t, []int{4, 1, 6, 0, 2, 5}, order)
	require.EqualValues(t, 8, loop.now)
}
