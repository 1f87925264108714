package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// The earlier restore is only added to the configuration.
func TestRestoreStopsIfASummaryMayHideAnAdvance(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasDigest bool
		// restoreLag is the start of the earlier restore's lost period, relative to the summarized deposit.
		restoreLag   time.Duration
		expectsError bool
	}{
		"without a digest":           {false, -time.Second, true},
		"with a digest":              {true, -time.Second, false},
		"before the earlier restore": {false, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startReplayFixture(t)
			if !test.hasDigest {
				f.omitNameDigests()
			}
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
				require.ErrorIs(t, err, backup.ErrCheckFailed)
				require.ErrorContains(t, err, "may include an advance")
				planner.AcceptsFailedChecks = true
				report, err = planner.Rebuild(fence, regionUS, epoch.Add(f.now))
			}
			require.NoError(t, err)
			require.NotEmpty(t, report.SummarizedPeriods)
			require.Equal(t, test.expectsError, len(report.FailedChecks) > 0, "%v", report.FailedChecks)
		})
	}
}

// omitNameDigests makes the running replicas send net changes like those of the releases up to cluster version 4.
func (s *simulation) omitNameDigests() {
	for _, target := range s.nodes {
		for shard := range s.cluster.ShardCount {
			if target.process.host.GetAppliedVersion(shard) != 0 {
				target.process.host.GetLedger(shard).NetChanges.OmitsNames = true
			}
		}
	}
}
