package history

import (
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// MissingHistory describes the postings of one origin that the balances include and the history lacks.
type MissingHistory struct {
	// Start and End delimit the first missing range.
	Start, End stream.Cursor
	// Size is the size in bytes of all missing ranges.
	Size uint64
	// Timestamp is below that of every missing posting.
	Timestamp cut.Timestamp
}

// GetMissingHistory returns what the history of origin lacks. If it is complete, Size is 0 and both cursors are the
// end of the stream.
func (s *Store) GetMissingHistory(origin int) MissingHistory {
	log := &s.origins[origin]
	missing := MissingHistory{Size: log.getNettedSize(len(log.ranges)) - log.backfill.Length, Timestamp: log.historyTimestamp}
	missing.Start, missing.End = log.getMissing()
	return missing
}

// FindIncompleteOrigin returns an origin whose history is incomplete, or false if all applied postings are in the history.
func (s *Store) FindIncompleteOrigin() (int, bool) {
	for origin := range s.origins {
		if log := &s.origins[origin]; log.filledCount < len(log.ranges) || s.seed != nil && s.cut.Vector[origin] < s.seed.ceiling[origin] {
			return origin, true
		}
	}
	return 0, false
}

// ReceiveBackfill adds the records that continue the first missing range to the history, and passes their postings to apply. Their
// net change has already changed the accounts, and has added the postings that are not summable. A seed has added none.
func (s *Store) ReceiveBackfill(origin int, batch stream.Batch, apply func(record *postings.Record) error) error {
	log := &s.origins[origin]
	start, end := log.getMissing()
	records := AcceptBatch(start, batch)
	next := start.Advance(records)
	if len(records) == 0 || (next.Offset >= end.Offset && next != end) {
		return nil
	}
	isSeeded := s.LacksSeededHistory(origin)
	log.backfill.append(records)
	if log.backfillHash = next.Hash; next == end {
		log.filledCount++
	}
	for offset := start.Offset; len(records) > 0; {
		count := 0
		for count < ApplyBatchSize && len(records) > 0 {
			payload, size := stream.SplitRecord(records)
			if record := &s.recordBatch[count]; len(payload) >= postings.HeaderSize && (postings.IsMarker(payload) || postings.IsPadding(payload)) {
				if postings.IsMarker(payload) {
					log.historyTimestamp = postings.GetTimestamp(payload)
				}
			} else if err := record.DecodeStreamRecord(records); err != nil {
				return err
			} else if record.Origin, record.Offset = origin, offset; record.IsSummable() || isSeeded {
				if count++; record.IsSummary() {
					log.summaries.addSummary(log.historyTimestamp, record.Timestamp)
				}
			}
			records, offset = records[size:], offset+uint64(size)
		}
		if err := s.accounts.VisitPrefetched(s.recordBatch[:count], apply); err != nil {
			return err
		}
	}
	if next == end && log.filledCount < len(log.ranges) {
		// The markers between two ranges are no backfill.
		log.historyTimestamp = max(log.historyTimestamp, log.ranges[log.filledCount].markerTimestamp)
	}
	return nil
}

// IsBackfilled reports whether the effects of record came with a net change, or before a seed.
func (s *Store) IsBackfilled(record *postings.Record) bool {
	_, isNetted := s.origins[record.Origin].findRange(record.Offset)
	return isNetted || s.IsBeforeSeed(record)
}
