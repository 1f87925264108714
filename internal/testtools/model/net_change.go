package model

import "slices"

// netChange is the sum of the postings from offset start to offset end of one origin's stream on one shard.
type netChange struct {
	start, end int
	// floor is at least the timestamp of every posting before end.
	floor   int
	changes shares
}

// stagedNetChange is a net change that no cut covers yet, with the records that follow it.
type stagedNetChange struct {
	netChange
	source int
	tail   []*record
}

func (l *originLog) isNetted(offset int) bool {
	return slices.ContainsFunc(l.applied, func(change netChange) bool { return change.start <= offset && offset < change.end })
}

// getHistoryEnd returns the offset before which the log has every record.
func (l *originLog) getHistoryEnd() int {
	if missing := slices.Index(l.records, nil); missing >= 0 {
		return missing
	}
	return len(l.records)
}

// canSumFrom reports whether sumRange can start at offset.
func (l *originLog) canSumFrom(offset int) bool {
	return offset <= l.getHistoryEnd() ||
		!slices.ContainsFunc(l.applied, func(change netChange) bool { return change.start < offset && offset < change.end })
}

// sumRange uses records where the log has them, and otherwise an applied net change less its records before start.
func (l *originLog) sumRange(start, end int) netChange {
	sum := netChange{start: start, end: end}
	for offset := start; offset < end; {
		index := slices.IndexFunc(l.applied, func(change netChange) bool { return change.start <= offset && offset < change.end })
		if index >= 0 && l.records[l.applied[index].end-1] == nil {
			change := &l.applied[index]
			sum.changes.add(&change.changes, 1)
			for _, posting := range l.records[change.start:offset] {
				sum.changes.add(&posting.changes, -1)
			}
			sum.floor, offset = max(sum.floor, change.floor), change.end
			continue
		}
		if posting := l.records[offset]; posting.marker == nil {
			sum.changes.add(&posting.changes, 1)
			sum.floor = max(sum.floor, posting.timestamp)
		}
		offset++
	}
	return sum
}

// getNetChangeEnd returns the offset up to which the shard offers net changes. A relay stops at its first record that no cut
// has covered, since its own cuts may never go further.
func (s *shard) getNetChangeEnd(origin int) int {
	log := &s.logs[origin]
	if origin == s.region.index || s.mutation == SumStagedPostings {
		return len(log.records)
	}
	for offset, next := range log.records {
		if next != nil && !log.isNetted(offset) &&
			(next.timestamp > s.cut.vector[origin] || (next.marker != nil && next.timestamp == s.cut.vector[origin])) {
			return offset
		}
	}
	return len(log.records)
}

// receiveNetChange stages a net change from peer.
func (s *shard) receiveNetChange(peer *shard, origin int) {
	log, source := &s.logs[origin], &peer.logs[origin]
	start, end := len(log.records), peer.getNetChangeEnd(origin)
	if !s.canReceive(peer, origin) || log.staged != nil || end <= start ||
		(s.mutation == NoNetChangeRelay && source.getHistoryEnd() < end) {
		return
	}
	from := start
	if !source.canSumFrom(start) {
		from = min(log.getHistoryEnd(), source.getHistoryEnd())
		s.counters["nets_with_overlap"]++
	}
	change := source.sumRange(from, end)
	if overlap := log.sumRange(from, start); s.mutation != NoOverlapSubtraction {
		change.changes.add(&overlap.changes, -1)
	}
	change.start, change.floor = start, max(change.floor, log.latest)
	log.staged = &stagedNetChange{netChange: change, source: peer.region.index}
}

// isStuck reports whether the shard asks to discard its staged net change, given what it knows of peer. Either the
// source is unreachable and peer has more of the stream, or peer cannot continue the tail.
func (s *shard) isStuck(peer *shard, origin int) bool {
	log, source := &s.logs[origin], peer.logs[origin].records
	return s.canReceive(peer, origin) && ((s.isBlocked[s.region.index][log.staged.source] && len(source) > len(log.records)) ||
		(log.getCursor() < len(source) && source[log.getCursor()] == nil))
}

func (s *shard) applyNetChange(origin int) {
	log := &s.logs[origin]
	staged := log.staged
	s.shares.add(&staged.changes, 1)
	s.netChangeFloors[origin] = staged.floor
	log.records = append(log.records, make([]*record, staged.end-staged.start)...)
	log.applied, log.latest, log.staged = append(log.applied, staged.netChange), staged.floor, nil
	for _, next := range staged.tail {
		log.appendRecord(next)
	}
	s.counters["nets_applied"]++
}

// receiveBackfill adds at most limit netted records to the history.
func (s *shard) receiveBackfill(peer *shard, origin, limit int) {
	log, source := &s.logs[origin], peer.logs[origin].records
	for ; s.canReceive(peer, origin) && limit > 0; limit-- {
		offset := log.getHistoryEnd()
		if offset == len(log.records) || offset >= len(source) || source[offset] == nil {
			return
		}
		posting := source[offset]
		if log.records[offset] = posting; posting.marker != nil {
			continue
		}
		if s.arrivals = append(s.arrivals, posting); s.mutation == BackfillChangesShares {
			s.shares.add(&posting.changes, 1)
		}
		s.counters["postings_backfilled"]++
	}
}
