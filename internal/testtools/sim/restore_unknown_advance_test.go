package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// A restore raises the cluster version, so the earlier one is only added to the configuration.
func TestRestoreStopsIfASummaryMayHideAnAdvance(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clusterVersion version.Number
		// restoreLag is the start of the earlier restore's lost period, relative to the summarized deposit.
		restoreLag   time.Duration
		expectsError bool
	}{
		"without a digest":           {version.V4, -time.Second, true},
		"with a digest":              {version.V5, -time.Second, false},
		"before the earlier restore": {version.V4, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startReplayFixtureAt(t, test.clusterVersion)
			restoreTimestamp := f.confirmWrite(paddingDeposit).answer.Timestamp + uint64(test.restoreLag)
			f.runFor(5 * time.Second)
			f.loss.changeIsolation(-1)
			f.waitForCounterIncrease("nets_applied")
			for _, lost := range f.regions[regionUS].nodes {
				lost.cutPower()
			}
			merged, remove := f.openArchive()
			defer remove()
			planner := f.newRestorePlanner(merged, nil, []int{regionUS})
			f.gatherAndFence(planner)
			fence := f.cluster.Clone()
			restore := &fence.Regions[regionUS].Restore
			restore.LostPeriods = slices.Insert(slices.Clone(restore.LostPeriods), 0, config.LostPeriod{After: restoreTimestamp, Until: restoreTimestamp + 1})

			report, err := planner.Rebuild(fence, regionUS, epoch.Add(f.now))
			if test.expectsError {
				require.ErrorIs(t, err, backup.ErrUnknownAdvances)
				planner.AcceptsFailedChecks = true
				report, err = planner.Rebuild(fence, regionUS, epoch.Add(f.now))
			}
			require.NoError(t, err)
			require.NotEmpty(t, report.SummarizedPeriods)
			require.Equal(t, test.expectsError, len(report.FailedChecks) > 0, "%v", report.FailedChecks)
		})
	}
}
