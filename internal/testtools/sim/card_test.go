package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func TestCardWorkloadUnderPartitionsAndCrashes(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	spec, err := workload.Load("card")
	require.NoError(t, err)
	result := Run(Options{
		Seed: 1, Workload: spec, AccountCount: 1000, Rate: 400, Duration: 3 * time.Second,
		Faults: []string{"partition", "kill", "power_loss"},
	})
	require.NoError(t, result.Err)
	require.Greater(t, result.Counters["sim_card_confirmed"], uint64(500))
}
