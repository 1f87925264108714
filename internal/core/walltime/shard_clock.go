package walltime

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
)

// firstWriteDelay is how long after its start a shard that has no time yet makes writes wait for an agreed one.
const firstWriteDelay = 1500 * time.Millisecond

// maxTimestampLead is how far timestamps may be ahead of the agreed time before they slow down.
const maxTimestampLead = 500 * time.Millisecond

// Reading is the time that a shard's leader puts into an entry.
type Reading struct {
	// Timestamp raises the shard's hybrid logical clock. It is 0 while a new cluster has no time.
	Timestamp cut.Timestamp
	// Agreed is the time of a majority of the regions, or the last such time continued by monotonic time, or 0. It is at most Timestamp.
	Agreed cut.Timestamp
	// Elapsed is a lower bound on the monotonic time since the previous entry was proposed.
	Elapsed time.Duration
	// MayLag means that Timestamp does not continue an agreed time, and so may be behind by any amount.
	MayLag bool
}

// ShardClock continues the last timestamp of a shard's replica by monotonic time.
type ShardClock struct {
	timestamp cut.Timestamp
	// entryTime is when the last entry was proposed, or on a follower applied.
	entryTime time.Duration
}

// ObserveCommitted restarts from the shard's hybrid logical clock. A replica that does not lead calls it when it starts,
// and after every entry and snapshot.
func (c *ShardClock) ObserveCommitted(clock cut.Timestamp, now time.Duration) {
	c.timestamp, c.entryTime = clock, now
}

// ObserveProposed notes that an entry with reading was proposed.
func (c *ShardClock) ObserveProposed(reading Reading, now time.Duration) {
	c.timestamp, c.entryTime = reading.Timestamp, now
}

// GetReading returns the time for an entry of a shard whose hybrid logical clock is committed.
//
// A new cluster has no timestamp to continue. It stays without one until the regions agree or an entry has writes,
// which take the earliest time that is known. An entry with writes must not be proposed with Timestamp 0.
func (c *ShardClock) GetReading(agreement *Agreement, committed cut.Timestamp, hasWrites bool, now time.Duration) Reading {
	reading := Reading{Timestamp: getTimestamp(agreement.floor, now), Elapsed: now - c.entryTime, MayLag: !agreement.isFloorCurrent}
	if agreement.isFloorCurrent {
		reading.Agreed = reading.Timestamp
	}
	if max(c.timestamp, committed) < cut.MinWallTimestamp {
		if reading.MayLag {
			reading.Timestamp = 0
		}
		if reading.MayLag && hasWrites && now >= firstWriteDelay {
			reading.Timestamp = getTimestamp(agreement.lowest, now)
		}
		return reading
	}
	continued := c.timestamp + uint64(reading.Elapsed)
	if agreement.hasMajority {
		// Timestamps that are ahead slow down and do not stop, since intervals and rates are measured in them.
		continued = max(min(continued, reading.Timestamp+uint64(maxTimestampLead)), c.timestamp+uint64(reading.Elapsed/2))
	}
	reading.Timestamp = max(reading.Timestamp, continued, committed)
	return reading
}
