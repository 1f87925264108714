package history

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/stream"
)

// retainedBytesPerStep bounds one call of RetainBacklogStart.
const retainedBytesPerStep = 128 << 10

// retainedRange is a copy in memory of a part of a stream, from offset on.
type retainedRange struct {
	offset uint64
	data   []byte
}

func (r *retainedRange) getEnd() uint64 { return r.offset + uint64(len(r.data)) }

// readRetained returns the first bytes of a range of the stream, or none if no retained range has offset.
func (o *OriginLog) readRetained(offset uint64, length int) []byte {
	for _, retained := range o.retained {
		if retained.offset <= offset && offset < retained.getEnd() {
			return slices.Clip(retained.data[offset-retained.offset : min(offset+uint64(length), retained.getEnd())-retained.offset])
		}
	}
	return nil
}

// isBelowHorizon reports whether a segment below the horizon has the byte at offset of the stream of origin.
func (s *Store) isBelowHorizon(origin int, offset uint64) bool {
	source := &s.origins[origin]
	isNetted, fileOffset, _ := source.LocateOffset(offset, source.end.Offset)
	log := &source.Log
	if isNetted {
		log = &source.backfill
	}
	return fileOffset < GetLogEnd(s.Archive.GetEnd(s.Archive.Horizon), log.index)
}

// RetainBacklogStart does one step of copying the size bytes of the stream of origin from GetPeerOffset on, if isCutOff is set and they are
// about to be deleted. The catch-up of peer starts with those, and must not depend on the store. The copy stays until peer has passed it.
// The error may be an archive.Miss.
func (s *Store) RetainBacklogStart(peer, origin int, size uint64, isCutOff bool) error {
	source, peerOffset := &s.origins[origin], s.GetPeerOffset(peer, origin)
	retained, start := &source.retained[peer], peerOffset-min(peerOffset, stream.HashSize)
	if start < retained.offset || start >= retained.getEnd() {
		*retained = retainedRange{offset: start}
	}
	if !isCutOff || s.Archive.Horizon == 0 {
		return nil
	}
	retained.offset, retained.data = start, retained.data[start-retained.offset:]
	next, span := retained.getEnd(), source.getSpan(retained.getEnd())
	end := min(peerOffset+size, next+retainedBytesPerStep, span.end.Offset)
	if next >= end || !s.isBelowHorizon(origin, next) {
		return nil
	}
	data, err := span.Read(next, int(end-next))
	retained.data = append(retained.data, data...)
	return err
}
