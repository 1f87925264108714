package history

import (
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// ReadCursor returns the cursor of the stream of origin at offset, which GetSpan must reach.
func (s *Store) ReadCursor(origin int, offset uint64) (stream.Cursor, error) {
	span := s.GetSpan(origin, offset)
	return stream.ReadCursor(&span, offset)
}

// GetNetChangeLimit returns the offset up to which a net change of origin may reach. For another origin that excludes the
// staged postings, because the receiver must be able to stop at the timestamp that this region's cuts depend on.
func (s *Store) GetNetChangeLimit(origin int) uint64 {
	if origin == s.region {
		return s.origins[origin].end.Offset
	}
	return s.origins[origin].stagedOffset
}

// AppendScans appends scans of the records of origin from start to end. Where history is missing it takes the stored net change,
// less the backfilled records that precede start.
func (s *Store) AppendScans(scans []netchange.Scan, origin int, start, end uint64, sign int64) []netchange.Scan {
	log := &s.origins[origin]
	for start < end {
		span := log.getSpan(start)
		next := netchange.Scan{Source: &span, Offset: start, End: end, Sign: sign, Extends: sign > 0, ExtendsFrom: start}
		if end <= span.end.Offset {
			return append(scans, next)
		}
		index, _ := log.findRange(span.end.Offset)
		netted := &log.ranges[index]
		if next.End = netted.Start.Offset; start > next.End {
			next = netchange.Scan{Source: &span, Offset: netted.Start.Offset, End: start, Sign: -sign}
		}
		scans = append(scans, next, netchange.Scan{
			Source: &log.netChanges, Offset: netted.netChangeOffset, End: netted.netChangeOffset + netted.netChangeSize, IsNetChange: true,
			Sign: sign, Extends: sign > 0, ExtendsFrom: start,
		})
		start = netted.End.Offset
	}
	return scans
}
