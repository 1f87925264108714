package bench

import (
	"time"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// ShardTimeline shows when a shard stalled.
type ShardTimeline struct {
	// LongestGapMs is the longest time between two consecutive confirmations.
	LongestGapMs           int     `json:"longest_gap_ms"`
	LongestGapStartSeconds float64 `json:"longest_gap_start_seconds"`
	// WindowOnTimeShares has the on_time_share of the payments that were scheduled in each period of windowSeconds.
	WindowOnTimeShares []float64 `json:"window_on_time_shares"`
}

// timelineBuilder builds a ShardTimeline from payments in any order.
type timelineBuilder struct {
	// hasConfirmation is indexed by the milliseconds since the start of the load.
	hasConfirmation []bool
	windows         []struct{ onTimeCount, fundedCount float64 }
}

// extendToIndex returns a pointer to (*elements)[index], after it has appended zero values as necessary.
func extendToIndex[T any](elements *[]T, index int) *T {
	*elements = append(*elements, make([]T, max(0, index+1-len(*elements)))...)
	return &(*elements)[index]
}

func (b *timelineBuilder) addPayment(class checker.Class, flags uint8, start, latency time.Duration) {
	window := extendToIndex(&b.windows, int(start/(windowSeconds*time.Second)))
	if class != checker.ClassJustifiedRefusal {
		window.fundedCount++
	}
	if class != checker.ClassConfirmed {
		return
	}
	if latency <= onTimeLimit {
		window.onTimeCount++
	}
	if flags&flagAnswered != 0 {
		*extendToIndex(&b.hasConfirmation, int((start + latency).Milliseconds())) = true
	}
}

func (b *timelineBuilder) merge(other *timelineBuilder) {
	for millisecond, hasConfirmation := range other.hasConfirmation {
		if hasConfirmation {
			*extendToIndex(&b.hasConfirmation, millisecond) = true
		}
	}
	for index, counts := range other.windows {
		window := extendToIndex(&b.windows, index)
		window.onTimeCount += counts.onTimeCount
		window.fundedCount += counts.fundedCount
	}
}

// buildTimeline ignores the gaps that begin after loadDuration.
func (b *timelineBuilder) buildTimeline(loadDuration time.Duration) (timeline ShardTimeline) {
	previous := -1
	for millisecond, hasConfirmation := range b.hasConfirmation {
		if !hasConfirmation || previous >= int(loadDuration.Milliseconds()) {
			continue
		}
		if gap := millisecond - previous; previous >= 0 && gap > timeline.LongestGapMs {
			timeline.LongestGapMs, timeline.LongestGapStartSeconds = gap, float64(previous)/1000
		}
		previous = millisecond
	}
	for _, window := range b.windows {
		timeline.WindowOnTimeShares = append(timeline.WindowOnTimeShares, computeRatio(window.onTimeCount, window.fundedCount))
	}
	return timeline
}
