package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

func TestClusterVersionRisesUnderLoad(t *testing.T) {
	t.Parallel()
	for index, faults := range [][]string{nil, {"partition", "power_loss"}} {
		t.Run(fmt.Sprint(faults), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(Options{Seed: uint64(index+1) * upgradeSeedInterval, Faults: faults})
			require.NoError(t, s.catchFailure(s.runPhases))
			require.Empty(t, s.checker.Check().Violations)
			require.Equal(t, []version.Number{version.V6, version.V5}[index], s.scenario.cluster.GetClusterVersion())
			for _, target := range s.nodes {
				require.Equal(t, version.Latest, target.process.host.ClusterVersion, target.name)
			}
		})
	}
}

func TestClusterStoresDataLikeAGrownOne(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	s := newSimulation(Options{Seed: grownSeedInterval, Faults: []string{"partition", "power_loss", "empty_disk", "archive"}})
	require.NoError(t, s.catchFailure(s.runPhases))
	require.Empty(t, s.checker.Check().Violations)
	require.Less(t, s.cluster.InitialShardCount, s.cluster.ShardCount)
	require.Less(t, s.cluster.InitialRegionCount, len(s.cluster.Regions))
}
