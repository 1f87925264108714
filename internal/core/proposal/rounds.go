package proposal

import "time"

// roundSchedule decides when the next partial entry or ReadIndex round may start.
//
// Rounds are at least one interval apart on average. A client's batch has already waited in the client, so it may start
// its round half an interval early. While batches come about once per interval, other commands wait for the next one.
// The rounds thereby take on the client's phase (journal/client-pace.md).
type roundSchedule struct {
	interval time.Duration
	// nominalTime advances by at least interval per round.
	nominalTime time.Duration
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

func (s *roundSchedule) getStartTime() time.Duration {
	if s.hasRequest {
		return s.nominalTime - s.interval/2
	}
	return max(s.nominalTime, s.batchDeadline)
}

// getInFlightLimit returns the number of entries in flight at which no round starts. A client's batch does not wait for one
// slow commit.
func (s *roundSchedule) getInFlightLimit() int {
	if s.hasRequest {
		return 2
	}
	return 1
}

func (s *roundSchedule) recordStart(now, interval time.Duration) {
	s.interval, s.nominalTime, s.hasRequest = interval, max(s.nominalTime, now)+interval, false
}
