package lookup

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// idFilter maps the keys below the horizon whose time does not name their segment to its number. Every replica fills it from the
// archive.
type idFilter struct {
	Index *storage.Index
	// The first keyCount keys of the segment segmentCount are inserted, and all of the earlier segments.
	segmentCount int
	keyCount     uint64
}

const (
	filterKeysPerStep = 4096
	// After a miss, the next filterPrefetchSize bytes of keys, of at most filterPrefetchCount segments, are fetched at once.
	filterPrefetchSize  = 4 << 20
	filterPrefetchCount = 32
)

// HasCompleteFilter reports whether the IDs of all deleted segments can be found. Until then the replica must not lead.
func (x *Index) HasCompleteFilter() bool { return x.IsFiltered(x.history.Archive.DeletedCount) }

// IsFiltered reports whether the filter's runs have the keys of the first segmentCount segments.
func (x *Index) IsFiltered(segmentCount int) bool {
	return x.Filter.Index.GetCoveredLimit() >= uint64(segmentCount)
}

// HasFilterStep reports whether RunFilterStep has work.
func (x *Index) HasFilterStep() bool {
	return !x.IsFiltered(x.history.Archive.Horizon) && !x.Filter.Index.IsBusy()
}

// RunFilterStep adds the next keys below the horizon to the filter. The error may be an archive.Miss.
func (x *Index) RunFilterStep() error {
	filter := &x.Filter
	if coveredCount := int(filter.Index.GetCoveredLimit()); filter.segmentCount < coveredCount {
		filter.segmentCount, filter.keyCount = coveredCount, 0
	}
	if filter.segmentCount == x.history.Archive.Horizon {
		filter.Index.FlushBelow(uint64(x.history.Archive.Horizon))
		return nil
	}
	source, err := x.history.Archive.ReadSegment(filter.segmentCount)
	if err != nil {
		return err
	}
	count := min(filterKeysPerStep, source.End.Objects.FilterKeyCount-filter.keyCount)
	keys, err := source.ReadSection(archive.SectionFilterKeys, filter.keyCount*history.FilterKeySize, int(count)*history.FilterKeySize)
	if archive.FindMiss(err) != nil {
		return archive.SelectError(err, x.prefetchFilterKeys())
	} else if err != nil {
		return err
	}
	for encoded := range slices.Chunk(keys, history.FilterKeySize) {
		filter.Index.Insert(decodeFilterKey(encoded), uint64(filter.segmentCount))
	}
	if filter.keyCount += count; filter.keyCount == source.End.Objects.FilterKeyCount {
		filter.segmentCount, filter.keyCount = filter.segmentCount+1, 0
	}
	return nil
}

// TryAdoptFilter is storage.IndexCopy.TryFinish for a copy of another replica's filter.
func (x *Index) TryAdoptFilter(copied *storage.IndexCopy) bool {
	if !copied.TryFinish() {
		return false
	}
	x.Filter.segmentCount, x.Filter.keyCount = int(copied.GetCoveredLimit()), 0
	return true
}

func (x *Index) prefetchFilterKeys() error {
	offset, remainingSize := x.Filter.keyCount*history.FilterKeySize, uint64(filterPrefetchSize)
	for number := x.Filter.segmentCount; number < min(x.history.Archive.Horizon, x.Filter.segmentCount+filterPrefetchCount); number++ {
		source, err := x.history.Archive.ReadSegment(number)
		if err != nil {
			return err
		}
		size := min(remainingSize, source.End.Objects.FilterKeyCount*history.FilterKeySize-offset)
		x.history.Archive.Cache.Prefetch(source.GetLocation().SelectSection(archive.SectionFilterKeys), offset, size)
		offset, remainingSize = 0, remainingSize-size
	}
	return nil
}
