package history

import (
	"errors"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// Capacity limits a shard's history.
type Capacity struct {
	ArrivalCount uint64
	// Offset is the limit on an offset in a stream or in a net change log.
	Offset uint64
}

var (
	// MaxCapacity lasts over 50 years at 600,000 payments/s on one shard (journal/version-6.md).
	MaxCapacity = Capacity{ArrivalCount: 1 << postings.LinkBits, Offset: postings.NetChangeLogFlag}
	// NarrowCapacity is that of the releases before version.V6.
	NarrowCapacity = Capacity{ArrivalCount: 1 << narrowBits, Offset: 1 << 43}
)

// maxAppliedFraction leaves room for a billion postings in the last entry.
const maxAppliedFraction = 1 - 1.0/1024

// ErrHistoryFull means that a further entry could exceed the range of a stored field.
var ErrHistoryFull = errors.New("the history has reached its limit of 2^52 postings, of 2^40 that are not archived, or of 2^59 bytes per origin")

// GetUsedFraction returns the highest fraction that the history has used of a limit in capacity, or of the range of the index.
func (s *Store) GetUsedFraction(capacity Capacity) float64 {
	var offset uint64
	for origin := range s.origins {
		offset = max(offset, s.GetReceiveCursor(origin).Offset, s.origins[origin].netChanges.Length)
	}
	indexedCount := s.arrivalCount - s.CountArchivedArrivals(s.Archive.Horizon)
	return max(float64(s.arrivalCount)/float64(capacity.ArrivalCount), float64(offset)/float64(capacity.Offset), float64(indexedCount)/storage.MaxIndexSpan)
}

// CheckCapacity returns ErrHistoryFull unless the history has room for any entry.
func (s *Store) CheckCapacity() error {
	if s.GetUsedFraction(MaxCapacity) >= maxAppliedFraction {
		return ErrHistoryFull
	}
	return nil
}
