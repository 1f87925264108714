package backup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
)

// One flag accepts both, so the error must list both.
func TestUnknownAdvancesHideNoFailedCheck(t *testing.T) {
	diskCount := 0
	planner, fence := newPlannerWithSurplus(t, &diskCount)
	planner.shards[0].ReplacementStarts = []ReplacementStart{{UnknownAdvanceBound: 2}}
	restore := &fence.Regions[0].Restore
	restore.LostPeriods = slices.Insert(restore.LostPeriods, 0, config.LostPeriod{After: 1, Until: 2})
	rebuildCount := 0
	_, err := planner.RebuildRegions(fence, []int{0, 0}, func(int) time.Time { rebuildCount++; return time.Now() })
	require.ErrorContains(t, err, "may include an advance")
	require.ErrorContains(t, err, "differ from the net inflow")
	require.ErrorIs(t, err, ErrCheckFailed)
	require.Equal(t, 2, rebuildCount, "the checks of a later region must run too")
	require.Zero(t, diskCount)
}
