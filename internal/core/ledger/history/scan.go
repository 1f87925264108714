package history

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// maxCreditSearch bounds the postings that MayHaveCreditSince reads.
const maxCreditSearch = 8

// MayHaveCreditSince returns false if no credit or other delivered posting of this region has arrived on an account since the shard had arrivalCount postings.
func (s *Store) MayHaveCreditSince(key postings.AccountKey, arrivalCount uint64) (bool, error) {
	var record postings.Record
	for next, count := s.accounts.GetRow(key).GetNewest(), 0; uint64(next) > arrivalCount; next, count = record.Previous, count+1 {
		if err := s.ReadRecord(next, &record); err != nil || count == maxCreditSearch || record.IsDelivered() && record.Origin == s.region {
			return true, err
		}
	}
	return false, nil
}

// ReadPostingAt reads into record the posting that the shard applied at index, which is below GetArrivalCount. The
// order of arrival is the same on all replicas of the shard in this region.
func (s *Store) ReadPostingAt(index uint64, record *postings.Record) error {
	return s.ReadRecord(postings.Link(index+1), record)
}

// scanWindowSize is how much of a stream a scan reads at a time.
const scanWindowSize = 4 << 10

// streamWindow holds records of one origin, from offset on.
type streamWindow struct {
	offset  uint64
	records []byte
}

// hasRecord reports whether w holds the whole record at offset.
func (w *streamWindow) hasRecord(offset uint64) bool {
	if offset-w.offset >= uint64(len(w.records)) {
		return false
	}
	_, size := stream.SplitRecord(w.records[offset-w.offset:])
	return size > 0
}

// ScanArrivals calls visit with count postings in order of arrival, from the index first. Their accounts' rows are
// prefetched.
func (s *Store) ScanArrivals(first, count uint64, visit func(record *postings.Record) error) error {
	return s.ScanArrivalBatches(first, count, func(batch []postings.Record) error { return s.accounts.VisitPrefetched(batch, visit) })
}

// ScanArrivalBatches is ScanArrivals for a visit that prefetches by itself. A batch is valid until visit returns.
func (s *Store) ScanArrivalBatches(first, count uint64, visit func(batch []postings.Record) error) error {
	var windows [config.MaxRegions]streamWindow
	for end := first + count; first < end; first += ApplyBatchSize {
		batch := s.recordBatch[:min(ApplyBatchSize, end-first)]
		encoded, err := s.arrivals.readRecords(first, uint64(len(batch)))
		if err != nil {
			return err
		}
		for index := range batch {
			record, start := &batch[index], s.arrivals.getOffset(first+uint64(index))-s.arrivals.getOffset(first)
			if record.Arrival, err = s.decodeArrival(postings.Link(first+uint64(index)+1), encoded[start:]); err != nil {
				return err
			}
			window := &windows[record.Origin]
			if !window.hasRecord(record.Offset) {
				window.offset = record.Offset
				if window.records, err = s.readStreamRecords(record.Arrival, scanWindowSize); err != nil {
					return err
				}
			}
			if err := record.DecodeStreamRecord(window.records[record.Offset-window.offset:]); err != nil {
				return err
			}
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
	return nil
}
