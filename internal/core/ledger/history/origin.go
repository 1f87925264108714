package history

import (
	"fmt"
	"slices"
	"sort"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// OriginLog is the replication stream of one origin on this shard.
//
// Records that arrive in order are appended to the embedded log. A range that arrives as a net change is left out of
// that log, and its records are appended to the backfill log later, oldest range first. So every file is append-only,
// and a record keeps the offset that its origin gave it. The region's own stream has no netted range.
type OriginLog struct {
	Log
	streamEnd
	// stagedOffset is where the first posting that no applied cut covers starts.
	stagedOffset uint64
	summaries    summaryLog

	// ranges is in ascending order. The first filledCount of them are in the backfill log.
	ranges       []NettedRange
	filledCount  int
	backfill     Log
	backfillHash uint32
	// historyTimestamp is that of the last marker before the first missing record.
	historyTimestamp cut.Timestamp

	// netChanges holds every net change that was staged, each followed by its tail.
	netChanges netChangeLog
	staged     *stagedNetChange
	// queuedCount is the number of ranges whose net change the account table includes, or will by folding.
	queuedCount int

	// peerOffset is an offset of this region's stream that the origin has committed.
	peerOffset uint64
	// offsetBounds holds the same for the stream of each third region.
	offsetBounds [config.MaxRegions]offsetBound
	// retained has, by peer, the start of what that lacks of this stream. It is not replicated.
	retained [config.MaxRegions]retainedRange
}

// netChangeLog is a stream.Source by file offset. Its cursors have no hash, since it holds many streams.
type netChangeLog struct{ Log }

func (n *netChangeLog) GetStart() stream.Cursor { return stream.Cursor{} }
func (n *netChangeLog) GetEnd() stream.Cursor   { return stream.Cursor{Offset: n.Length} }

// streamEnd describes the records of a stream up to some point.
type streamEnd struct {
	end stream.Cursor
	// latest is the highest timestamp of any posting.
	latest cut.Timestamp
	// marker is the last cut.
	marker cut.Cut
}

// NettedRange is a part of a stream that was applied as a net change, or with a seed.
type NettedRange struct {
	Start, End stream.Cursor
	// floor is at least the timestamp of every posting before end.
	floor cut.Timestamp
	// markerTimestamp is that of the last marker before Start. It is 0 below version.V5.
	markerTimestamp cut.Timestamp
	// backfillOffset is the total size of the earlier ranges.
	backfillOffset uint64
	// netChangeOffset and netChangeSize locate the net change in the net change log.
	netChangeOffset, netChangeSize uint64
}

// isSeeded reports whether the range has no net change.
func (r *NettedRange) isSeeded() bool { return r.netChangeSize == 0 }

func (r *NettedRange) getBackfillEnd() uint64 {
	return r.backfillOffset + r.End.Offset - r.Start.Offset
}

func (o *OriginLog) appendRecords(records []byte) {
	o.append(records)
	o.end = o.end.Advance(records)
}

// AddRange appends a netted range, which must follow all others.
func (o *OriginLog) AddRange(added NettedRange) {
	added.backfillOffset = o.getNettedSize(len(o.ranges))
	o.ranges = append(o.ranges, added)
}

// getNettedSize returns the total size of the first rangeCount ranges.
func (o *OriginLog) getNettedSize(rangeCount int) uint64 {
	if rangeCount == 0 {
		return 0
	}
	return o.ranges[rangeCount-1].getBackfillEnd()
}

// findRange returns the index of the first range that ends after offset, and whether that range contains offset.
func (o *OriginLog) findRange(offset uint64) (int, bool) {
	if len(o.ranges) == 0 || offset >= o.ranges[len(o.ranges)-1].End.Offset {
		return len(o.ranges), false
	}
	index := sort.Search(len(o.ranges), func(index int) bool { return o.ranges[index].End.Offset > offset })
	return index, o.ranges[index].Start.Offset <= offset
}

// LocateOffset returns where the backfill log, if isNetted, or else the embedded one stores an offset of the stream. That log continues
// the stream up to partEnd, which is end after the last netted range.
func (o *OriginLog) LocateOffset(offset, end uint64) (isNetted bool, fileOffset, partEnd uint64) {
	index, isNetted := o.findRange(offset)
	switch {
	case isNetted:
		return true, o.ranges[index].backfillOffset + offset - o.ranges[index].Start.Offset, o.ranges[index].End.Offset
	case index < len(o.ranges):
		end = o.ranges[index].Start.Offset
	}
	return false, offset - o.getNettedSize(index), end
}

// GetLocalStart returns an offset from which this replica has deleted nothing of the stream of origin.
func (s *Store) GetLocalStart(origin int) uint64 {
	log := &s.origins[origin]
	start := log.DeletedLength
	for _, netted := range log.ranges {
		if netted.Start.Offset < start || netted.backfillOffset < log.backfill.DeletedLength {
			start = max(start+netted.End.Offset-netted.Start.Offset, netted.End.Offset)
		}
	}
	return start
}

// getMissing returns the first range of records that the history lacks. Both cursors are the end if there is none.
func (o *OriginLog) getMissing() (start, end stream.Cursor) {
	if o.filledCount == len(o.ranges) {
		return o.end, o.end
	}
	first := &o.ranges[o.filledCount]
	if filled := o.backfill.Length - first.backfillOffset; filled > 0 {
		return stream.Cursor{Offset: first.Start.Offset + filled, Hash: o.backfillHash}, first.End
	}
	return first.Start, first.End
}

// Span is a range of an origin's stream whose records are all stored. It implements stream.Source.
type Span struct {
	log        *OriginLog
	start, end stream.Cursor
}

// getSpan returns the longest span that contains offset or ends there. For an offset inside missing history, it
// returns a span that ends before offset.
func (o *OriginLog) getSpan(offset uint64) Span {
	if missing, _ := o.getMissing(); offset <= missing.Offset || o.filledCount == len(o.ranges) {
		return Span{log: o, end: missing}
	}
	span := Span{log: o, end: o.end}
	index, _ := o.findRange(offset)
	if index > 0 {
		span.start = o.ranges[index-1].End
	}
	if index < len(o.ranges) {
		span.end = o.ranges[index].Start
	}
	return span
}

// GetStart implements stream.Source.
func (s *Span) GetStart() stream.Cursor { return s.start }

// GetEnd implements stream.Source.
func (s *Span) GetEnd() stream.Cursor { return s.end }

// Truncate ends the span at limit, unless it ends earlier.
func (s *Span) Truncate(limit stream.Cursor) {
	if limit.Offset < s.end.Offset {
		s.end = limit
	}
}

// Read implements stream.Source.
func (s *Span) Read(offset uint64, length int) ([]byte, error) {
	if offset < s.start.Offset || offset+uint64(length) > s.end.Offset {
		return nil, fmt.Errorf("%w: read of %d bytes at offset %d is outside the stored records from %d to %d",
			postings.ErrInvariant, length, offset, s.start.Offset, s.end.Offset)
	}
	isNetted, fileOffset, partEnd := s.log.LocateOffset(offset, s.end.Offset)
	file := &s.log.Log
	if isNetted {
		file = &s.log.backfill
	}
	var part []byte
	var err error
	if fileOffset < file.DeletedLength {
		part = s.log.readRetained(offset, length)
	}
	if len(part) == 0 {
		part, err = file.Read(fileOffset, int(min(uint64(length), partEnd-offset)))
	}
	if err != nil || len(part) == length {
		return part, err
	}
	remainder, err := s.Read(offset+uint64(len(part)), length-len(part))
	if err != nil {
		return nil, err
	}
	return slices.Concat(part, remainder), nil
}

// GetStreamEnd returns the end of the stream of origin, without any staged net change.
func (s *Store) GetStreamEnd(origin int) stream.Cursor { return s.origins[origin].end }

// GetSpan returns the stored records of origin around offset. If the history lacks the records before offset, and no
// net change ends there, the result ends before offset.
func (s *Store) GetSpan(origin int, offset uint64) Span { return s.origins[origin].getSpan(offset) }

// GetOwnLength returns the offset of the next record of this region's stream.
func (s *Store) GetOwnLength() uint64 { return s.origins[s.region].Length }

// HasCursor reports whether the stored records of origin reach cursor, and have its running hash there.
func (s *Store) HasCursor(origin int, cursor stream.Cursor) bool {
	span := s.GetSpan(origin, cursor.Offset)
	if span.GetEnd().Offset < cursor.Offset {
		return false
	}
	stored, err := stream.ReadCursor(&span, cursor.Offset)
	return err == nil && stored == cursor
}

// CopyOwnRecord appends a whole stream record of this region verbatim, since its running hash may be a declared one. Unless it is
// padding, it is decoded into record.
func (s *Store) CopyOwnRecord(encoded []byte, record *postings.Record) (isPosting bool, _ error) {
	own := &s.origins[s.region]
	record.Arrival = postings.Arrival{Origin: s.region, Offset: own.Length}
	own.appendRecords(encoded)
	if payload, _ := stream.SplitRecord(encoded); postings.IsPadding(payload) {
		return false, nil
	}
	err := record.DecodeStreamRecord(encoded)
	own.latest = max(own.latest, record.Timestamp)
	return true, err
}

// CountOrigins returns the number of regions in the replica's configuration. It is at least CountRegions.
func (s *Store) CountOrigins() int { return len(s.origins) }
