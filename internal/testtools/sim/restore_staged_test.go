package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// The lost region's clocks are slightly ahead, so the net change that its peer has staged is dated after the end of the lost period.
func TestRestoreDiscardsAStagedNetChangeThatIsDatedAfterTheFence(t *testing.T) {
	t.Parallel()
	s := newSimulation(Options{Seed: 3})
	for s.scenario = drawScenario(s.random, s.options); len(s.scenario.topology.Regions) != 2 || s.scenario.cluster.ShardCount != 1; {
		s.scenario = drawScenario(s.random, s.options)
	}
	require.NoError(t, s.catchFailure(func() {
		s.startCluster()
		s.checker = checker.New(checker.Options{Regions: s.scenario.topology.Regions})
		s.waitUntilRecovered()
		s.runRegionLoss(lossWithStagedNetChange)
	}))
	require.Equal(t, uint64(1), s.counters["sim_restores"])
}
