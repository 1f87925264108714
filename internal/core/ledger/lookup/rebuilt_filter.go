package lookup

import (
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// rebuiltFilter replaces the filter keys of the payments in the segments without HasWideFilterKeys. Those collide between accounts, and
// may omit other regions' payments. Every replica derives it from the postings of these segments, in the background.
//
// Neither a leader nor the deletion of history waits for it. For the segments that it does not cover yet, a lookup uses the narrow keys,
// and CollectOmittedCopies asks the owners.
type rebuiltFilter struct {
	Index *storage.Index
	// The keys of the first arrivalCount arrivals of the segment segmentCount are inserted, and all of the earlier segments.
	segmentCount int
	arrivalCount uint64
}

// catalogRecordsPerStep limits the segments with wide keys that one step passes.
const catalogRecordsPerStep = 64

// CountRebuiltSegments returns the number of segments, from the first, whose payments are found by their wide keys.
func (x *Index) CountRebuiltSegments() int { return int(x.RebuiltFilter.Index.GetCoveredLimit()) }

// HasRebuildStep reports whether RunRebuildStep has work.
func (x *Index) HasRebuildStep() bool {
	return x.CountRebuiltSegments() < x.history.Archive.Horizon && !x.RebuiltFilter.Index.IsBusy()
}

// RunRebuildStep adds the next keys below the horizon to the RebuiltFilter. The ledger must be current, in a cluster of version.V7 or
// later. The error may be an archive.Miss.
func (x *Index) RunRebuildStep() error {
	filter := &x.RebuiltFilter
	if coveredCount := x.CountRebuiltSegments(); filter.segmentCount < coveredCount {
		filter.segmentCount, filter.arrivalCount = coveredCount, 0
	}
	for range catalogRecordsPerStep {
		if filter.segmentCount == x.history.Archive.Horizon {
			filter.Index.FlushBelow(uint64(filter.segmentCount))
			return nil
		}
		segment, err := x.history.Archive.ReadSegment(filter.segmentCount)
		if err != nil {
			return err
		}
		first, end := x.history.CountArrivalsUntil(segment.Start)+filter.arrivalCount, x.history.CountArrivalsUntil(segment.End)
		if !segment.End.Objects.HasWideFilterKeys && first < end {
			period, err := x.readTimedPeriod(filter.segmentCount, segment)
			if err != nil {
				return err
			}
			return x.rebuildKeys(period, first, min(end-first, segmentPostingsPerStep))
		}
		filter.segmentCount, filter.arrivalCount = filter.segmentCount+1, 0
	}
	return nil
}

// rebuildKeys inserts the wide keys of count arrivals of the current segment, from the index first, that period does not contain.
func (x *Index) rebuildKeys(period timedPeriod, first, count uint64) error {
	filter := &x.RebuiltFilter
	return x.history.ScanArrivals(first, count, func(record *postings.Record) error {
		filter.arrivalCount++
		var buffer [maxKeysPerRecord]Key
		if keys := x.appendSegmentKeys(buffer[:0], record); len(keys) > 0 && hasPaymentKey(record) && !period.contains(keys[0]) {
			filter.Index.Insert(keys[0].getWideKey(record), uint64(filter.segmentCount))
		}
		return nil
	})
}

// mayOmitForeignPayments reports whether a lookup can miss another region's payment in a deleted segment; see FilterCheck.
func (x *Index) mayOmitForeignPayments() (bool, error) {
	if x.CountRebuiltSegments() >= x.history.Archive.DeletedCount {
		return false, nil
	}
	segment, err := x.history.Archive.ReadSegment(x.CountRebuiltSegments())
	return err == nil && !segment.End.Objects.HasCompleteFilter, err
}
