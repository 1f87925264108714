package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// loseRegionBeforeItsBackfill cuts the power of region 0 as soon as another region has applied its net change.
func (r restoreRun) loseRegionBeforeItsBackfill() {
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation}}
	loss.changeIsolation(1)
	r.runFor(4 * time.Second)
	loss.changeIsolation(-1)
	// The isolated region receives net changes too.
	for receiver := r.regions[0].nodes[0]; slices.Contains(r.regions[0].nodes, receiver); {
		receiver = r.waitForCounterIncrease("nets_applied")
	}
	r.cutPowerOfRegions(0)
}

func TestReportListsASummarizedPeriodFromBeforeItsRestorePoint(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	forEachArchivingSeed(t, func(r restoreRun) {
		r.loseRegionBeforeItsBackfill()
		clear(r.regions[0].store.objects)
		first := r.restoreRegion(nil)
		require.NotEmpty(r.t, first.SummarizedPeriods)
		for deadline := r.now + time.Minute; r.countRestorePoints() < 2*r.cluster.ShardCount; r.runFor(100 * time.Millisecond) {
			require.Less(r.t, r.now, deadline, "restore points are missing")
		}
		r.loseRegion()
		require.Equal(r.t, first.SummarizedPeriods, r.restoreRegion(nil).SummarizedPeriods)
		require.Positive(r.t, r.counters["sim_restore_points_used"])
	}, func(s *scenario) bool { return s.tuning.NetChangeThreshold > 0 }) // The backlog is below the default threshold.
}
