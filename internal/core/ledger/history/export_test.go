package history

func (s *Store) SetOffsetBound(peer, origin int, offset uint64) {
	s.origins[peer].offsetBounds[origin].offset = offset
}

func (s *Store) GetNetChangeLogStart(origin int) uint64 {
	return s.origins[origin].netChanges.File.GetStart()
}

func (s *Store) CountOlderRecords() int { return len(s.Archive.older) }

// GetEncodedLengths returns the lengths of the logs with so many arrivals and subtotals, of which wideCount arrivals are wide.
func GetEncodedLengths(arrivalCount, wideCount, subtotalCount uint64) (arrivalsLength, subtotalsLength uint64) {
	return (arrivalCount-wideCount)*narrowArrivalSize + wideCount*wideArrivalSize, subtotalCount * narrowSubtotalSize
}

func (s *Store) SetStreamEndOffset(origin int, offset uint64) { s.origins[origin].end.Offset = offset }
