package history

import (
	"errors"

	"woodhaven.example/escrowdb/internal/storage"
)

const (
	// MaxArrivalCount is the number of postings that an arrival's link and the index can number.
	MaxArrivalCount = storage.MaxIndexValue
	// maxOffset is the limit on an offset in a stream or in a net change log, which an arrival stores below netChangeLogFlag.
	maxOffset = netChangeLogFlag
	// maxAppliedFraction leaves room for a billion postings in the last entry.
	maxAppliedFraction = 1 - 1.0/1024
)

// ErrHistoryFull means that a further entry could exceed the range of an arrival's fields.
var ErrHistoryFull = errors.New("the history has reached its limit of 2^40 postings, or of 2^43 bytes per origin")

// GetUsedFraction returns the highest fraction that the history has used of arrivalLimit, or of the range of its offsets.
func (s *Store) GetUsedFraction(arrivalLimit uint64) float64 {
	var offset uint64
	for origin := range s.origins {
		offset = max(offset, s.GetReceiveCursor(origin).Offset, s.origins[origin].netChanges.Length)
	}
	return max(float64(s.GetArrivalCount())/float64(arrivalLimit), float64(offset)/maxOffset)
}

// CheckCapacity returns ErrHistoryFull unless the history has room for any entry.
func (s *Store) CheckCapacity() error {
	if s.GetUsedFraction(MaxArrivalCount) >= maxAppliedFraction {
		return ErrHistoryFull
	}
	return nil
}
