package history

import "woodhaven.example/escrowdb/internal/core/cut"

// Coverage tells which postings of one origin a shard has applied and also stores as records.
type Coverage struct {
	// Cut is the origin's component of the applied cut.
	Cut cut.Timestamp
	// The postings after MissingAfter, up to MissingUntil, may have arrived only as a net change.
	MissingAfter, MissingUntil cut.Timestamp
}

// HasPosting reports whether the coverage includes the postings with timestamp.
func (c *Coverage) HasPosting(timestamp cut.Timestamp) bool {
	return timestamp <= c.Cut && (timestamp <= c.MissingAfter || timestamp > c.MissingUntil)
}

// GetCoverage returns the shard's coverage of origin. It has none while it lacks the start of any stream, which may have funded a posting.
func (s *Store) GetCoverage(origin int) Coverage {
	if s.LacksAnySeededHistory() {
		return Coverage{}
	}
	coverage := Coverage{Cut: s.cut.Vector[origin]}
	if log := &s.origins[origin]; log.filledCount < len(log.ranges) {
		coverage.MissingAfter, coverage.MissingUntil = log.historyTimestamp, log.ranges[len(log.ranges)-1].floor
	}
	return coverage
}
