package history

import (
	"fmt"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// ReceivePostings stages the new records in a batch of another region's stream.
func (s *Store) ReceivePostings(origin int, batch stream.Batch) error {
	log := &s.origins[origin]
	records := AcceptBatch(s.GetReceiveCursor(origin), batch)
	if len(records) == 0 || origin == s.region {
		return nil
	}
	file, tail := &log.Log, &log.streamEnd
	if log.hasCompleteNetChange() {
		file, tail = &log.netChanges.Log, &log.staged.tail
	} else {
		log.staged = nil
	}
	err := stream.VisitRecords(records, func(payload []byte) (err error) {
		switch {
		case len(payload) < postings.HeaderSize:
			err = codec.ErrMalformed
		case postings.IsMarker(payload):
			tail.marker, err = postings.DecodeMarker(payload, s.regionCount)
		default:
			if tail.latest = max(tail.latest, postings.GetTimestamp(payload)); postings.IsEncodedSummary(payload) {
				log.summaries.addSummary(tail.marker.Vector[origin], postings.GetTimestamp(payload))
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

// RecordCut makes next the applied cut, and appends it to this region's stream. No applied posting is later than clock.
func (s *Store) RecordCut(next *cut.Cut, clock cut.Timestamp) {
	s.advanceOffsetBounds()
	s.cut, s.origins[s.region].marker = *next, *next
	s.timeMarks.addMark(timeMark{s.GetArrivalCount(), clock, s.getFinalTimestamp()})
	s.markerBuffer = postings.AppendMarker(s.markerBuffer[:0], next, s.region, s.GetLogTable().InitialRegionCount)
	s.appendOwnRecord(s.markerBuffer)
}

// CollectCut selects for ApplyCovered the remote postings that next newly covers. It returns the net changes that it adopts.
// number is the version of the ledger.
func (s *Store) CollectCut(next *cut.Cut, number version.Number) (netChanges []*netchange.NetChange, _ error) {
	s.covered = s.covered[:0]
	for origin := range s.origins {
		log, limit := &s.origins[origin], next.Vector[origin]
		if origin != s.region && limit > s.cut.Vector[origin] {
			netChange, err := s.adoptNetChange(origin, limit, number)
			if err == nil {
				err = s.collectCovered(origin, limit, netChange)
			}
			if err != nil {
				return nil, err
			}
			if netChange != nil {
				netChanges = append(netChanges, &netChange.NetChange)
			}
		}
		if log.hasCompleteNetChange() && next.NetChangeEpoch != s.cut.NetChangeEpoch {
			log.staged = nil
		}
		s.coveredEnds[origin] = len(s.covered)
	}
	return netChanges, nil
}

// ApplyCovered calls apply with each posting that CollectCut has selected.
//
// It keeps each stream's order, and takes the earliest of the streams' next postings. That is a causal order: a
// posting depends on another origin's only through an opening or a grant, and everything before one of those in its
// stream has a lower timestamp.
func (s *Store) ApplyCovered(apply func(record *postings.Record) error) error {
	ends := s.coveredEnds[:len(s.origins)]
	var heads [config.MaxRegions]int
	copy(heads[1:], ends)
	for remaining := len(s.covered); remaining > 0; remaining -= ApplyBatchSize {
		batch := s.recordBatch[:min(remaining, ApplyBatchSize)]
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
		if err := s.accounts.VisitPrefetched(batch, apply); err != nil {
			return err
		}
	}
	clear(s.stagedChunks)
	s.stagedChunks = s.stagedChunks[:0]
	return nil
}

// collectCovered adds to s.covered the postings of origin that are above the applied cut and at or below limit. They
// all precede the origin's first marker at or past limit, but may be mixed with later postings. net is the net
// change that this cut adopts, or nil.
func (s *Store) collectCovered(origin int, limit cut.Timestamp, netChange *stagedNetChange) error {
	log := &s.origins[origin]
	for offset := log.stagedOffset; offset < log.end.Offset; {
		if netChange != nil && offset == netChange.RangeStart.Offset {
			s.collectNetChangePostings(netChange)
			offset, log.stagedOffset = netChange.RangeEnd.Offset, netChange.RangeEnd.Offset
		}
		if next := s.skipStagedBlocks(origin, offset, limit); next > offset {
			offset = next
			continue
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
	return fmt.Errorf("%w: a cut covers timestamp %d of origin %d, whose marker has not arrived", postings.ErrInvariant, limit, origin)
}

// AcceptBatch returns the records of batch that follow cursor. A batch that does not fit changes nothing: its
// sender resends from the cursor, and the leader that received it reports a fork.
func AcceptBatch(cursor stream.Cursor, batch stream.Batch) []byte {
	records, _ := cursor.Accept(batch)
	return records
}

// stagedPosting locates a remote posting that a cut covers.
type stagedPosting struct {
	timestamp cut.Timestamp
	offset    uint64
	// The record starts at Store.stagedChunks[chunk][start].
	chunk, start int32
}

// ApplyBatchSize is the number of postings that are decoded before the first of them is applied.
const ApplyBatchSize = accounts.PrefetchBatchSize

// stagedChunkSize is small, because a cut often needs only the start of its last chunk.
const stagedChunkSize = 8 << 10

// FindMarkerAfterOpening searches the staged records of origin.
func (s *Store) FindMarkerAfterOpening(origin int, accountID string) (marker cut.Cut, found bool, err error) {
	return s.findStagedMarker(origin, math.MaxUint64, accountID)
}

// FindMarkerFrom returns the first staged marker of origin that covers timestamp.
func (s *Store) FindMarkerFrom(origin int, timestamp cut.Timestamp) (marker cut.Cut, found bool, err error) {
	return s.findStagedMarker(origin, timestamp, "")
}

// findStagedMarker returns the first marker that covers timestamp, or the opening of accountID.
func (s *Store) findStagedMarker(origin int, timestamp cut.Timestamp, accountID string) (marker cut.Cut, found bool, err error) {
	log := &s.origins[origin]
	for offset := log.stagedOffset; origin != s.region && offset < log.end.Offset; {
		records, err := stream.ReadRecords(new(log.getSpan(offset)), offset, stagedChunkSize)
		if err != nil {
			return marker, false, err
		}
		for offset += uint64(len(records)); len(records) > 0; {
			payload, size := stream.SplitRecord(records)
			if postings.IsMarker(payload) && postings.GetTimestamp(payload) >= timestamp {
				marker, err = postings.DecodeMarker(payload, len(s.origins))
				return marker, true, err
			}
			var posting postings.Posting
			if posting.Decode(payload) == nil && posting.Kind == postings.KindOpening && string(posting.AccountID) == accountID {
				timestamp = posting.Timestamp
			}
			records = records[size:]
		}
	}
	return marker, false, nil
}
