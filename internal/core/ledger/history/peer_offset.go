package history

import "woodhaven.example/escrowdb/internal/core/cut"

// offsetBound is a lower bound on a peer's offset in the stream of a third region. It follows from the peer's markers.
type offsetBound struct {
	// offset is 0 while no bound is known.
	offset uint64
	// nextOffset is a bound once the peer has applied a timestamp of that region above nextTimestamp.
	nextOffset    uint64
	nextTimestamp cut.Timestamp
}

// GetPeerOffset returns an offset of the stream of origin that peer has committed. It tells every replica, also after a
// restart, where a cut-off peer's backlog starts.
func (s *Store) GetPeerOffset(peer, origin int) uint64 {
	if origin == s.region {
		return s.origins[peer].peerOffset
	}
	return s.origins[peer].offsetBounds[origin].offset
}

// advanceOffsetBounds runs at every cut.
func (s *Store) advanceOffsetBounds() {
	for peer := range s.origins {
		log := &s.origins[peer]
		for origin := range s.origins {
			if peer == origin || peer == s.region || origin == s.region {
				continue
			}
			if bound := &log.offsetBounds[origin]; log.marker.Vector[origin] > bound.nextTimestamp {
				*bound = offsetBound{bound.nextOffset, s.GetNetChangeLimit(origin), s.origins[origin].marker.Vector[origin]}
			}
		}
	}
}

// RaisePeerOffset notes that peer has committed this region's stream up to offset.
func (s *Store) RaisePeerOffset(peer int, offset uint64) {
	s.origins[peer].peerOffset = max(s.origins[peer].peerOffset, offset)
}
