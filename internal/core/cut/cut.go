// Package cut defines cuts, and the coordinator that chooses a region's sequence of them.
package cut

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// Timestamp is a reading of a hybrid logical clock: Unix nanoseconds, raised by 1 for each event that the wall
// clock does not separate.
type Timestamp = uint64

// MinWallTimestamp is above the timestamps of a new cluster that has no wall time yet, which only count its cuts.
const MinWallTimestamp Timestamp = 1 << 36

// Vector holds one timestamp per origin. It stands for all postings at or below those timestamps.
type Vector [config.MaxRegions]Timestamp

// NewVector returns the vector that starts with components.
func NewVector(components []Timestamp) Vector {
	var vector Vector
	copy(vector[:], components)
	return vector
}

// Covers reports whether no component of other exceeds that of v.
func (v *Vector) Covers(other *Vector) bool {
	for origin := range v {
		if other[origin] > v[origin] {
			return false
		}
	}
	return true
}

// Merge raises v to the component-wise maximum of v and other.
func (v *Vector) Merge(other *Vector) {
	for origin := range v {
		v[origin] = max(v[origin], other[origin])
	}
}

// Cut is one of a region's consecutively numbered, causally closed vectors.
type Cut struct {
	Number uint64
	Vector Vector
	// Clock is the highest clock that any shard had reported. Applying the cut brings slow clocks up to it.
	Clock Timestamp
	// NetChangeEpoch never decreases. A cut that raises it discards the staged net changes that it does not cover.
	NetChangeEpoch uint64
	// UnsettledTimestamp is set only in a marker, and describes its shard. It is 0, or the lowest timestamp of a freeze or closure whose
	// account still has an earlier reservation, which a transaction may debit.
	UnsettledTimestamp Timestamp `json:",omitzero"` // The checksum of a released backup covers the JSON encoding of its cuts.
}

// Decode converts from the wire format; nil is the cut before the first.
func Decode(encoded *wire.Cut) Cut {
	return Cut{
		Number: encoded.GetNumber(), Vector: NewVector(encoded.GetComponents()), Clock: encoded.GetClock(),
		NetChangeEpoch: encoded.GetNetChangeEpoch(), UnsettledTimestamp: encoded.GetUnsettledTimestamp(),
	}
}

// Encode converts to the wire format.
func (c Cut) Encode(regionCount int) *wire.Cut {
	return &wire.Cut{
		Number: c.Number, Components: c.Vector[:regionCount], Clock: c.Clock, NetChangeEpoch: c.NetChangeEpoch, UnsettledTimestamp: c.UnsettledTimestamp,
	}
}
