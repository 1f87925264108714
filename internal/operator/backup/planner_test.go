package backup

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
)

// newPlannerWithDownRegion restores us, which survives until 100, and fences sa, whose last marker has downVector.
func newPlannerWithDownRegion(downVector cut.Vector) *Planner {
	var streams []history.StreamSummary
	for _, vector := range []cut.Vector{{100}, {100, 300}, downVector} {
		streams = append(streams, history.StreamSummary{Marker: cut.Cut{Number: 1, Vector: vector}})
	}
	planner := &Planner{Builder: new(LocalBuilder), Regions: []int{0}, PeerRegions: []int{1}, DownRegions: []int{2}}
	planner.storeGatheredShards([]GatheredShard{{Streams: streams, Committed: streams}})
	return planner
}

func TestDownRegionMustNotDependOnLostPostings(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu", "sa")
	require.NoError(t, newPlannerWithDownRegion(cut.Vector{100, 400, 200}).checkDownRegions(cluster))
	_, err := newPlannerWithDownRegion(cut.Vector{101, 0, 200}).Rebuild(cluster, 0, time.Now())
	require.ErrorContains(t, err, "region sa had applied the postings of us")
}

func TestFenceLimitsEarlierRestorePoints(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu", "sa")
	for _, step := range []struct {
		downTimestamp, expectedLimit uint64
		hasReplacement               bool
	}{{200, 100, false}, {90, 90, false}, {200, 90, false}, {200, 0, true}} {
		planner := newPlannerWithDownRegion(cut.Vector{2: step.downTimestamp})
		planner.hasReplacement = step.hasReplacement
		var err error
		cluster, err = planner.NewFence(cluster, time.Now())
		require.NoError(t, err)
		restore := cluster.Regions[2].Restore
		require.Equal(t, step.expectedLimit, restore.GetRestorePointLimit(0))
		require.Equal(t, uint64(math.MaxUint64), restore.GetRestorePointLimit(restore.GetID()))
		require.Zero(t, restore.GetRestorePointLimit(12345), "the limit after a restore that the configuration lacks")
	}
}
