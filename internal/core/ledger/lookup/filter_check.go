package lookup

import (
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// FilterCheck finds out whether the filter keys of the uploaded segments cover the payments of other regions, which the releases up to
// cluster version 4 omitted. A region that misses one must not decide the IDs of its origin.
//
// Each index entry of a complete segment is either a filter key or found by its time, so the check counts the latter. The zero value
// starts at the first segment, in a cluster of version 6 or later.
type FilterCheck struct {
	// HasOmittedKeys means that the check has ended at an incomplete segment.
	HasOmittedKeys bool
	isComplete     bool
	segmentNumber  int
	// timedKeyCount is the number of keys that their time finds, in the first arrivalCount arrivals of the segment.
	arrivalCount, timedKeyCount uint64
	// indexesExpiries is valid once hasProbedExpiry is set. Only the segments after a restore have a NewExpiryKey.
	hasProbedExpiry, indexesExpiries bool
}

// CountUncheckedSegments returns an upper bound on the segments that check has yet to read.
func (x *Index) CountUncheckedSegments(check *FilterCheck) int {
	if check.isComplete || check.HasOmittedKeys {
		return 0
	}
	return x.history.Archive.CountUploaded() - check.segmentNumber
}

// RunFilterCheckStep advances check, which must have unchecked segments. After an error, which may be an archive.Miss, check is unchanged.
func (x *Index) RunFilterCheckStep(check *FilterCheck) error {
	segment, err := x.history.Archive.ReadSegment(check.segmentNumber)
	if err != nil {
		return err
	}
	objects, first := segment.End.Objects, x.history.CountArrivalsUntil(segment.Start)+check.arrivalCount
	switch remainingCount := x.history.CountArrivalsUntil(segment.End) - first; {
	case objects.HasCompleteFilter: // So has every later segment.
		check.isComplete = true
	case objects.FilterKeyCount+check.timedKeyCount >= objects.IndexEntryCount:
		*check = FilterCheck{segmentNumber: check.segmentNumber + 1, isComplete: check.segmentNumber+1 == x.history.Archive.CountUploaded()}
	case remainingCount == 0:
		check.HasOmittedKeys = true
	default:
		advanced := *check
		if err = x.countTimedKeys(&advanced, segment, first, min(remainingCount, segmentPostingsPerStep)); err == nil {
			*check = advanced
		}
	}
	return err
}

// countTimedKeys adds count arrivals of segment to check, from the index first.
func (x *Index) countTimedKeys(check *FilterCheck, segment history.Segment, first, count uint64) error {
	period, err := x.readTimedPeriod(check.segmentNumber, segment)
	if err != nil {
		return err
	}
	var expiryCount, expiryHash uint64
	err = x.history.ScanArrivals(first, count, func(record *postings.Record) error {
		var buffer [maxKeysPerRecord]Key
		for _, key := range x.appendSegmentKeys(buffer[:0], record) {
			switch {
			case !period.contains(key):
			case key.origin == noOrigin:
				expiryCount, expiryHash = expiryCount+1, key.Hash
			default:
				check.timedKeyCount++
			}
		}
		return nil
	})
	if err == nil && expiryCount > 0 && !check.hasProbedExpiry {
		var links []uint64
		links, err = x.searchSegment(check.segmentNumber, expiryHash, x.history.CountArrivalsUntil)
		check.hasProbedExpiry, check.indexesExpiries = true, len(links) > 0
	}
	if check.arrivalCount += count; check.indexesExpiries {
		check.timedKeyCount += expiryCount
	}
	return err
}
