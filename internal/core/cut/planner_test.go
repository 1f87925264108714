package cut

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

// The tests plan the cuts of region 0 of three, which has two shards.
const testRegionCount, testShardCount = 3, 2

func newTestPlanner() *Planner {
	return NewPlanner(0, testRegionCount, testShardCount, 100*time.Millisecond)
}

func newMarker(number uint64, components ...Timestamp) *wire.Cut {
	return &wire.Cut{Number: number, Components: components}
}

// observeMarkers reports the last markers of origins 1 and 2 on every shard.
func observeMarkers(planner *Planner, first, second *wire.Cut) {
	for shard := range uint32(testShardCount) {
		planner.Observe(&wire.ShardReport{Shard: shard, Markers: []*wire.Cut{nil, first, second}})
	}
}

func requirePlan(t *testing.T, planner *Planner, previous Cut, expected ...Timestamp) Cut {
	t.Helper()
	next, isDue := planner.PlanCut(previous, true)
	require.True(t, isDue)
	require.Equal(t, expected, next.Vector[:testRegionCount])
	return next
}

func TestOwnComponentIsTheLowestClosedTimestamp(t *testing.T) {
	planner := newTestPlanner()
	planner.Observe(&wire.ShardReport{Shard: 0, Closed: 30, Clock: 35})
	_, isDue := planner.PlanCut(Cut{}, true)
	require.False(t, isDue, "shard 1 has not reported")

	planner.Observe(&wire.ShardReport{Shard: 1, Closed: 20})
	planner.Observe(&wire.ShardReport{Shard: 1, Closed: 10})
	require.EqualValues(t, 35, requirePlan(t, planner, Cut{}, 20, 0, 0).Clock)

	_, isDue = planner.PlanCut(Cut{Number: RetainedCuts}, true)
	require.False(t, isDue, "the shards are too far behind")
}

func TestCutIsDueOnlyWhileAPostingWaits(t *testing.T) {
	planner := newTestPlanner()
	observeMarkers(planner, newMarker(1, 0, 10, 0), nil)
	_, isDue := planner.PlanCut(Cut{}, false)
	require.False(t, isDue)

	planner.Observe(&wire.ShardReport{Latest: []Timestamp{0, 7, 0}})
	_, isDue = planner.PlanCut(Cut{}, false)
	require.True(t, isDue)
}

func TestAdoptionWaitsForEveryShardAndDependency(t *testing.T) {
	planner, dependent := newTestPlanner(), newMarker(1, 0, 10, 5)
	observeMarkers(planner, dependent, nil)
	requirePlan(t, planner, Cut{}, 0, 0, 0)

	planner.Observe(&wire.ShardReport{Shard: 0, Markers: []*wire.Cut{nil, nil, newMarker(1, 0, 0, 5)}})
	requirePlan(t, planner, Cut{}, 0, 0, 0)

	observeMarkers(planner, newMarker(2, 0, 20, 9), newMarker(1, 0, 0, 5))
	requirePlan(t, planner, Cut{}, 0, 10, 5)
}

func TestPacedBacklogTakesSeveralCuts(t *testing.T) {
	planner := newTestPlanner()
	step := planner.backlogStep
	planner.PacesBacklog = true
	observeMarkers(planner, newMarker(1, 0, 3*step, 0), newMarker(1, 0, 3*step, 3*step+1))
	planner.Observe(&wire.ShardReport{Latest: []Timestamp{0, 3 * step, 3 * step}})
	next := requirePlan(t, planner, Cut{Vector: Vector{0, 0, step + 1}}, 0, step, step+1)
	next = requirePlan(t, planner, next, 0, 2*step, 2*step)
	requirePlan(t, planner, next, 0, 3*step, 3*step+1)
}

// stageNetChange reports that shard 0 has a net change of origin 1 from timestamp 10 to 50, and a tail up to marker.
func stageNetChange(planner *Planner, marker *wire.Cut, requestsDiscard bool) {
	planner.Observe(&wire.ShardReport{
		Shard: 0, Markers: []*wire.Cut{nil, newMarker(1, 0, 10, 0)}, RequestsDiscard: requestsDiscard,
		StagedNetChanges: []*wire.StagedNetChangeReport{{Origin: 1, Floor: 50, Marker: marker}},
	})
}

func TestCutNeverSplitsANetChange(t *testing.T) {
	planner := newTestPlanner()
	observeMarkers(planner, newMarker(1, 0, 10, 0), newMarker(1, 0, 0, 5))
	previous := requirePlan(t, planner, Cut{}, 0, 10, 5)

	stageNetChange(planner, newMarker(6, 0, 60, 5), false)
	observeMarkers(planner, nil, newMarker(2, 0, 30, 35))
	planner.Observe(&wire.ShardReport{Shard: 1, Markers: []*wire.Cut{nil, newMarker(4, 0, 40, 5)}})
	requirePlan(t, planner, previous, 0, 10, 5)

	planner.Observe(&wire.ShardReport{Shard: 1, Markers: []*wire.Cut{nil, newMarker(5, 0, 50, 5)}})
	requirePlan(t, planner, previous, 0, 50, 35)
}

func TestLateReportOfADiscardedNetChangeIsIgnored(t *testing.T) {
	planner := newTestPlanner()
	observeMarkers(planner, newMarker(1, 0, 10, 0), nil)
	stageNetChange(planner, newMarker(6, 0, 60, 0), true)
	discarding, isDue := planner.PlanCut(Cut{}, false)
	require.True(t, isDue)
	require.EqualValues(t, 1, discarding.NetChangeEpoch)

	stageNetChange(planner, newMarker(7, 0, 70, 0), true)
	planner.Observe(&wire.ShardReport{Shard: 1, Markers: []*wire.Cut{nil, newMarker(7, 0, 70, 0)}})
	require.EqualValues(t, 1, requirePlan(t, planner, discarding, 0, 10, 0).NetChangeEpoch)
}

func TestLaggingDependencyDoesNotStarveANetChange(t *testing.T) {
	const floor, dependencyLag = 2 * maxCandidates, 10
	planner := newTestPlanner()
	planner.Observe(&wire.ShardReport{StagedNetChanges: []*wire.StagedNetChangeReport{{Origin: 1, Floor: floor, Marker: newMarker(999, 0, 999, 999)}}})
	var next Cut
	for number := uint64(dependencyLag + 1); number < floor+4*dependencyLag; number++ {
		observeMarkers(planner, nil, newMarker(number, 0, 0, number-dependencyLag))
		planner.Observe(&wire.ShardReport{Shard: 1, Markers: []*wire.Cut{nil, newMarker(number, 0, number, number)}})
		next, _ = planner.PlanCut(Cut{}, true)
	}
	require.GreaterOrEqual(t, next.Vector[1], Timestamp(floor))
}

func TestLogKeepsTheNewestConsecutiveCuts(t *testing.T) {
	var log, restored Log
	for _, number := range []uint64{1, 1, 3, 2, 3, 4, 5, 6, 7, 8, 9, 10} {
		require.NoError(t, log.Apply(wire.Marshal(Cut{Number: number, NetChangeEpoch: number}.Encode(testRegionCount))))
	}
	require.NoError(t, restored.RestoreState(log.EncodeState()))
	require.Equal(t, Cut{Number: 10, NetChangeEpoch: 10}, restored.GetLatest())
	require.Len(t, restored.GetCutsAfter(0), RetainedCuts)
	require.Len(t, restored.GetCutsAfter(8), 2)
	require.Empty(t, restored.GetCutsAfter(10))
	require.Error(t, log.Apply([]byte{0xff}))
}

func TestTailOfANetChangeIsSpreadOverSeveralCuts(t *testing.T) {
	const floor, second = 50, Timestamp(time.Second)
	planner, marker := NewPlanner(0, testRegionCount, testShardCount, tailDuration/4), newMarker(6, 0, floor+4*second, floor+2*second)
	observeMarkers(planner, newMarker(1, 0, 10, 0), newMarker(1, 0, 0, floor+2*second))
	stageNetChange(planner, marker, false)
	planner.Observe(&wire.ShardReport{Shard: 1, Markers: []*wire.Cut{nil, marker}, Latest: marker.Components})
	previous := requirePlan(t, planner, Cut{}, 0, floor, floor)
	for step := Timestamp(1); step <= 4; step++ {
		previous = requirePlan(t, planner, previous, 0, floor+step*second, floor+min(step, 2)*second)
	}
}
