package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// The seed deletes files on all replicas of eu, waits for the repairs, and cuts the power.
func TestDiskSurvivesAPowerLossAfterTheRepairOfDeletedFiles(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	result := Run(Options{Seed: 90287, Faults: ListFaults()})
	if result.Err != nil {
		require.ErrorContains(t, result.Err, "discarded an undamaged disk: open write-ahead log")
	}
	knownbugs.ExpectFailure(t, "deleted-log-segment-costs-disk", func(t require.TestingT) { require.NoError(t, result.Err) })
}
