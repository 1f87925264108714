package proposal

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/turn"
)

// roundSchedule decides when the next partial entry or ReadIndex round may start.
//
// Rounds are at least one interval apart on average. A client's batch has already waited in the client, so it may start
// its round half an interval early. While batches come about once per interval, other commands wait for the next one.
// The rounds thereby take on the client's phase (journal/client-pace.md). While the node has a grid for its gateways, they follow that.
type roundSchedule struct {
	interval time.Duration
	// nominalTime advances by at least interval per round.
	nominalTime time.Duration
	// startTime is that of the last round.
	startTime    time.Duration
	hasLateBatch bool
	// hasRequest means that a client's request has arrived since the last round started.
	hasRequest bool
	// requestTime is when hasRequest was last set. The next batch is expected before batchDeadline.
	requestTime, batchDeadline time.Duration
}

func (s *roundSchedule) observeRequest(now time.Duration) {
	if s.hasRequest {
		return
	}
	if maxGap := s.interval * 3 / 2; now-s.requestTime <= maxGap {
		s.batchDeadline = now + maxGap
	}
	s.hasRequest, s.requestTime = true, now
}

func (s *roundSchedule) getStartTime(grid turn.Grid) time.Duration {
	if s.hasLateBatch && grid.IsActive() {
		return grid.GetPrevious(s.startTime) + grid.Interval/2
	}
	if grid.IsActive() {
		return grid.GetNext(s.startTime)
	}
	if s.hasRequest {
		return s.nominalTime - s.interval/2
	}
	return max(s.nominalTime, s.batchDeadline)
}

// getInFlightLimit returns the number of entries in flight at which no round starts. A client's batch does not wait for one
// slow commit.
func (s *roundSchedule) getInFlightLimit(grid turn.Grid) int {
	if s.hasRequest || grid.IsActive() {
		return 2
	}
	return 1
}

func (s *roundSchedule) recordStart(now, interval time.Duration) {
	s.interval, s.nominalTime, s.hasRequest = interval, min(max(s.nominalTime, now), now+interval)+interval, false
	s.startTime, s.hasLateBatch = now, false
}
