package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Run requires that every group ends with three voters, none of them on a destroyed node. Odd seeds copy from an image, since history is deleted.
func TestReplicasOfDestroyedNodesAreRecreated(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	totals := map[string]uint64{}
	for seed := uint64(1); seed <= 5; seed++ {
		result := Run(Options{Seed: seed, Faults: []string{nodeLossFault, archiveFault}})
		require.NoError(t, result.Err, "seed %d", seed)
		for name, count := range result.Counters {
			totals[name] += count
		}
	}
	for _, name := range []string{"sim_destroyed_nodes", "replicas_created", "paced_history_chunks"} {
		require.Positive(t, totals[name], name)
	}
}
