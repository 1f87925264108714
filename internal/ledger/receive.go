package ledger

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/stream"
)

// acceptBatch returns the records of batch that follow cursor. A batch that does not fit changes nothing: its
// sender resends from the cursor, and the leader that received it reports a fork.
func acceptBatch(cursor stream.Cursor, batch stream.Batch) []byte {
	records, _ := cursor.Accept(batch)
	return records
}

// receiveCredits posts the new credits in a batch from another shard of this region.
func (l *Ledger) receiveCredits(shard int, batch stream.Batch) error {
	received := &l.credits[shard].received
	records := acceptBatch(*received, batch)
	*received = received.Advance(records)
	var payloads [applyBatchSize][]byte
	for len(records) > 0 {
		count := 0
		for ; count < applyBatchSize && len(records) > 0; count++ {
			payload, size := stream.SplitRecord(records)
			if err := l.creditBatch[count].Decode(payload); err != nil {
				return err
			}
			payloads[count], records = payload, records[size:]
		}
		l.Accounts.prefetchAccounts(l.creditBatch[:count])
		for index, payload := range payloads[:count] {
			l.clock = max(l.clock, l.creditBatch[index].Timestamp)
			if err := l.postEncoded(&l.creditBatch[index], payload); err != nil {
				return err
			}
		}
	}
	return nil
}

// receivePostings stages the new records in a batch of another region's stream.
func (s *Store) receivePostings(origin int, batch stream.Batch) error {
	log := &s.origins[origin]
	records := acceptBatch(s.GetReceiveCursor(origin), batch)
	if len(records) == 0 || origin == s.region {
		return nil
	}
	file, tail := &log.historyLog, &log.streamEnd
	if log.hasCompleteNet() {
		file, tail = &log.nets.historyLog, &log.staged.tail
	} else {
		log.staged = nil
	}
	err := stream.VisitRecords(records, func(payload []byte) (err error) {
		switch {
		case len(payload) < postings.HeaderSize:
			err = codec.ErrMalformed
		case postings.IsMarker(payload):
			tail.marker, err = postings.DecodeMarker(payload, len(s.origins))
		default:
			if tail.latest = max(tail.latest, postings.GetTimestamp(payload)); postings.IsEncodedSummary(payload) {
				log.summaryTimestamp = max(log.summaryTimestamp, postings.GetTimestamp(payload))
			}
		}
		return err
	})
	if err == nil {
		file.append(records)
		tail.end = tail.end.Advance(records)
	}
	return err
}

// stagedPosting locates a remote posting that a cut covers.
type stagedPosting struct {
	timestamp cut.Timestamp
	offset    uint64
	// The record starts at Store.stagedChunks[chunk][start].
	chunk, start int32
}

// applyCut applies the remote postings that next newly covers, and appends next to this region's stream.
func (l *Ledger) applyCut(next *cut.Cut) error {
	if next.Number != l.History.cut.Number+1 {
		return nil
	}
	if err := l.applyRemotePostings(next); err != nil {
		return err
	}
	l.clock = max(l.clock, next.Clock) + 1
	l.History.recordCut(next, l.clock)
	l.Accounts.expireHints(l.clock, l.History.getCutFloor(), l.notifyPlacementChange)
	return nil
}

// recordCut makes next the applied cut, and appends it to this region's stream. No applied posting is later than clock.
func (s *Store) recordCut(next *cut.Cut, clock cut.Timestamp) {
	s.advanceOffsetBounds()
	s.cut, s.origins[s.region].marker = *next, *next
	s.timeMarks.addMark(timeMark{s.GetArrivalCount(), clock})
	s.markerBuffer = postings.AppendMarker(s.markerBuffer[:0], next, s.region, len(s.origins))
	s.appendOwnRecord(s.markerBuffer)
}

// getCutFloor returns the lowest component of the applied cut.
func (s *Store) getCutFloor() cut.Timestamp { return slices.Min(s.cut.Vector[:len(s.origins)]) }

// applyRemotePostings applies the postings and net changes of other origins that next covers and the applied cut does not.
func (l *Ledger) applyRemotePostings(next *cut.Cut) error {
	l.clock = max(l.clock, slices.Max(next.Vector[:l.options.RegionCount]))
	nets, err := l.History.collectCut(next)
	if err != nil {
		return err
	}
	observer := l.observer
	if len(nets) > 0 {
		// The shares lack the net changes until those are folded, so they would mislead an observer.
		l.observer = nil
	}
	err = l.History.applyCovered(l.applyRecord)
	for l.observer = observer; err == nil && len(nets) > 0; nets = nets[1:] {
		err = l.Audits.addNetTotals(nets[0])
	}
	return err
}

// collectCut selects for applyCovered the remote postings that next newly covers. It returns the net changes that it adopts.
func (s *Store) collectCut(next *cut.Cut) (nets []*Net, _ error) {
	s.covered = s.covered[:0]
	for origin := range s.origins {
		log, limit := &s.origins[origin], next.Vector[origin]
		if origin != s.region && limit > s.cut.Vector[origin] {
			net, err := s.adoptNet(origin, limit)
			if err == nil {
				err = s.collectCovered(origin, limit, net)
			}
			if err != nil {
				return nil, err
			}
			if net != nil {
				nets = append(nets, &net.Net)
			}
		}
		if log.hasCompleteNet() && next.NetEpoch != s.cut.NetEpoch {
			log.staged = nil
		}
		s.coveredEnds[origin] = len(s.covered)
	}
	return nets, nil
}

// applyBatchSize is the number of postings that are decoded before the first of them is applied.
const applyBatchSize = PrefetchBatchSize

// applyCovered calls apply with each posting that collectCut has selected.
//
// It keeps each stream's order, and takes the earliest of the streams' next postings. That is a causal order: a
// posting depends on another origin's only through an opening or a grant, and everything before one of those in its
// stream has a lower timestamp.
func (s *Store) applyCovered(apply func(record *postings.Record) error) error {
	ends := s.coveredEnds[:len(s.origins)]
	var heads [config.MaxRegions]int
	copy(heads[1:], ends)
	for remaining := len(s.covered); remaining > 0; remaining -= applyBatchSize {
		batch := s.recordBatch[:min(remaining, applyBatchSize)]
		for index := range batch {
			earliest := -1
			for origin, end := range ends {
				if heads[origin] < end && (earliest < 0 || s.covered[heads[origin]].timestamp < s.covered[heads[earliest]].timestamp) {
					earliest = origin
				}
			}
			staged := &s.covered[heads[earliest]]
			heads[earliest]++
			if err := batch[index].DecodeStreamRecord(s.stagedChunks[staged.chunk][staged.start:]); err != nil {
				return err
			}
			batch[index].Origin, batch[index].Offset = earliest, staged.offset
		}
		if err := s.accounts.visitPrefetched(batch, apply); err != nil {
			return err
		}
	}
	clear(s.stagedChunks)
	s.stagedChunks = s.stagedChunks[:0]
	return nil
}

// stagedChunkSize is small, because a cut often needs only the start of its last chunk.
const stagedChunkSize = 8 << 10

// collectCovered adds to l.covered the postings of origin that are above the applied cut and at or below limit. They
// all precede the origin's first marker at or past limit, but may be mixed with later postings. net is the net
// change that this cut adopts, or nil.
func (s *Store) collectCovered(origin int, limit cut.Timestamp, net *stagedNet) error {
	log := &s.origins[origin]
	for offset := log.stagedOffset; offset < log.end.Offset; {
		if net != nil && offset == net.RangeStart.Offset {
			s.collectNetPostings(net)
			offset, log.stagedOffset = net.RangeEnd.Offset, net.RangeEnd.Offset
		}
		s.span = log.getSpan(offset)
		chunk, err := stream.ReadChunk(&s.span, offset, stagedChunkSize)
		if err != nil {
			return err
		}
		s.stagedChunks = append(s.stagedChunks, chunk)
		for start := 0; ; {
			payload, size := stream.SplitRecord(chunk[start:])
			if size == 0 {
				break
			}
			timestamp := postings.GetTimestamp(payload)
			if postings.IsMarker(payload) && timestamp >= limit {
				return nil
			}
			if !postings.IsMarker(payload) && timestamp > s.cut.Vector[origin] && timestamp <= limit {
				s.covered = append(s.covered, stagedPosting{timestamp, offset, int32(len(s.stagedChunks) - 1), int32(start)})
			}
			if timestamp <= limit && offset == log.stagedOffset {
				log.stagedOffset += uint64(size)
			}
			start, offset = start+size, offset+uint64(size)
		}
	}
	return fmt.Errorf("%w: a cut covers timestamp %d of origin %d, whose marker has not arrived", ErrInvariant, limit, origin)
}
