package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func TestPayeeWorkloadReadsAndSpendsCredits(t *testing.T) {
	t.Parallel()
	spec, err := workload.Load("payee")
	require.NoError(t, err)
	result := Run(Options{Seed: 1, Workload: spec, AccountCount: 500, Rate: 500, Duration: time.Second})
	require.NoError(t, result.Err)
	require.InDelta(t, 1000, result.Metrics.PaymentCount, 200)
	require.Positive(t, result.Counters["sim_listings"])
	require.Positive(t, result.Counters["sim_snapshots"])
}
