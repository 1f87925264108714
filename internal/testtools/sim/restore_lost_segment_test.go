package sim

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func TestRestoreDoesWithoutALostSegmentThatAPeerHas(t *testing.T) {
	t.Parallel()
	const lostPrefix = "shard-0/00000001-"
	f := startArchiveFixture(t)
	r, store := restoreRun{f.simulation, t}, f.regions[regionUS].store
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation}}
	loss.changeIsolation(1)
	store.fault = storeDown
	for range 20 {
		f.growHistory()
	}
	loss.changeIsolation(-1)
	f.waitForCounterIncrease("nets_applied")
	r.cutPowerOfRegions(regionUS)
	store.fault = storeHealthy
	maps.DeleteFunc(store.objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, lostPrefix) })

	planner := r.newRestorePlanner(r.newArchive(), nil, []int{regionUS})
	_, err := planner.GatherStreams()
	if err == nil {
		r.gatherAndFence(planner)
		_, err = planner.RebuildRegions(r.cluster, []int{regionUS}, func(int) time.Time { return epoch.Add(r.now) })
	}
	if err != nil {
		require.ErrorContains(t, err, lostPrefix)
	}
	knownbugs.ExpectFailure(t, "restore-needs-lost-segment", func(t require.TestingT) { require.NoError(t, err) })
}
