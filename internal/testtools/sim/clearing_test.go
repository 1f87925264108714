package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// Half of the payments are credits, which are always on time.
func TestMostDebitsOfAnOverdrawnClearingAccountAreOnTime(t *testing.T) {
	t.Parallel()
	spec, err := workload.Load("clearing")
	require.NoError(t, err)
	spec.HotAccounts[0].RateShare = 0.99
	result := Run(Options{
		Seed: 2, Workload: spec, AccountCount: 500, Rate: 2000, RegionCount: 3, ShardCount: 1,
		Duration: 2 * time.Second, WarmUp: time.Second, SkipsVerification: true,
	})
	require.NoError(t, result.Err)
	require.Greater(t, result.Metrics.OnTimeShare, 0.85)
}
