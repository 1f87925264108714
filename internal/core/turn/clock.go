package turn

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/walltime"
)

// Clock is the time of the current turn.
type Clock struct {
	// Now is the monotonic time of the current input.
	Now      time.Duration
	WallTime *walltime.Agreement
	// ObservedClock is the highest clock of another shard that this node's proposals must be past.
	ObservedClock cut.Timestamp
	// FlushTime is when something that this turn held back becomes due, or 0.
	FlushTime time.Duration
}

// GetRemainingMilliseconds returns the time until deadline, rounded up.
func (c *Clock) GetRemainingMilliseconds(deadline time.Duration) uint32 {
	return uint32(max(0, deadline-c.Now+time.Millisecond-1) / time.Millisecond)
}

// IsDue reports whether deadline has come. If it has not, the driver is asked for another turn then.
func (c *Clock) IsDue(deadline time.Duration) bool {
	if c.Now < deadline && (c.FlushTime == 0 || deadline < c.FlushTime) {
		c.FlushTime = deadline
	}
	return c.Now >= deadline
}
