package cut

import (
	"testing"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestNoCutSplitsASummarizedPeriod(t *testing.T) {
	planner := newTestPlanner()
	summaryTimestamp := 3 * planner.backlogStep
	inside, after := newMarker(1, 0, 10, 0), newMarker(2, 0, 2*summaryTimestamp, 0)
	observeMarkers(planner, inside, nil)
	planner.Observe(&wire.ShardReport{Markers: []*wire.Cut{nil, after}, SummaryTimestamps: []Timestamp{0, summaryTimestamp}})
	requirePlan(t, planner, Cut{}, 0, 0, 0)

	planner.PacesBacklog = true
	planner.Observe(&wire.ShardReport{Shard: 1, Markers: []*wire.Cut{nil, after}, Latest: after.Components})
	requirePlan(t, planner, Cut{}, 0, summaryTimestamp, 0)
}
