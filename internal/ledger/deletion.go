package ledger

import (
	"slices"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// idFilter maps the keys below the horizon whose time does not name their segment to its number. Every replica fills it from the
// archive.
type idFilter struct {
	index *storage.Index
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
func (x *LookupIndex) HasCompleteFilter() bool { return x.isFiltered(x.history.archive.deletedCount) }

// isFiltered reports whether the filter's runs have the keys of the first segmentCount segments.
func (x *LookupIndex) isFiltered(segmentCount int) bool {
	return x.filter.index.GetCoveredLimit() >= uint64(segmentCount)
}

// HasFilterStep reports whether RunFilterStep has work.
func (x *LookupIndex) HasFilterStep() bool {
	return !x.isFiltered(x.history.archive.horizon) && !x.filter.index.IsBusy()
}

// RunFilterStep adds the next keys below the horizon to the filter. The error may be an archive.Miss.
func (x *LookupIndex) RunFilterStep() error {
	filter := &x.filter
	if coveredCount := int(filter.index.GetCoveredLimit()); filter.segmentCount < coveredCount {
		filter.segmentCount, filter.keyCount = coveredCount, 0
	}
	if filter.segmentCount == x.history.archive.horizon {
		filter.index.FlushBelow(uint64(x.history.archive.horizon))
		return nil
	}
	source, err := x.history.archive.readSegment(filter.segmentCount)
	if err != nil {
		return err
	}
	count := min(filterKeysPerStep, source.end.Objects.FilterKeyCount-filter.keyCount)
	keys, err := source.readSection(archive.SectionFilterKeys, filter.keyCount*filterKeySize, int(count)*filterKeySize)
	if archive.FindMiss(err) != nil {
		return archive.SelectError(err, x.prefetchFilterKeys())
	} else if err != nil {
		return err
	}
	for encoded := range slices.Chunk(keys, filterKeySize) {
		filter.index.Insert(decodeFilterKey(encoded), uint64(filter.segmentCount))
	}
	if filter.keyCount += count; filter.keyCount == source.end.Objects.FilterKeyCount {
		filter.segmentCount, filter.keyCount = filter.segmentCount+1, 0
	}
	return nil
}

func (x *LookupIndex) prefetchFilterKeys() error {
	offset, remainingSize := x.filter.keyCount*filterKeySize, uint64(filterPrefetchSize)
	for number := x.filter.segmentCount; number < min(x.history.archive.horizon, x.filter.segmentCount+filterPrefetchCount); number++ {
		source, err := x.history.archive.readSegment(number)
		if err != nil {
			return err
		}
		size := min(remainingSize, source.end.Objects.FilterKeyCount*filterKeySize-offset)
		x.history.archive.cache.Prefetch(source.getLocation().SelectSection(archive.SectionFilterKeys), offset, size)
		offset, remainingSize = 0, remainingSize-size
	}
	return nil
}

// countImagedArrivals returns the number of arrivals that an image includes which can be sent to a new replica.
func (f *Files) countImagedArrivals() uint64 {
	if f.images.current.GetChecksum() == 0 {
		return 0
	}
	return f.images.current.Start
}

// imageBytesPerAccount approximates the size of an image.
const imageBytesPerAccount = 32

// isImaged reports whether the image includes the postings and the net changes of the first segmentCount segments.
func (f *Files) isImaged(segmentCount int) bool {
	for origin := range f.history.countOrigins() {
		var imagedCount uint64
		if f.countImagedArrivals() > 0 {
			imagedCount = f.images.current.NetCounts[origin]
		}
		if f.history.hasArchivedNet(origin, imagedCount, segmentCount) {
			return false
		}
	}
	return f.history.countArchivedArrivals(segmentCount) <= f.countImagedArrivals()
}

// isImageNeededForDeletion reports whether a new image would free more history than it writes.
func (f *Files) isImageNeededForDeletion() bool {
	return f.history.archive.horizon > 0 && !f.isImaged(f.history.archive.horizon) && f.replayed > f.images.current.GetStart() && (!f.isImaged(f.history.archive.deletedCount) ||
		f.history.GetSizeAfter(f.history.archive.deletedCount)-f.history.GetSizeAfter(f.history.archive.horizon) >= imageBytesPerAccount*uint64(f.accounts.CountAccounts()+f.holds.openHolds.Len()))
}

// DeleteSegments deletes the segments below the horizon that the image and the filter cover, and returns their number. The next
// checkpoint frees their disk space.
func (f *Files) DeleteSegments() int {
	count := f.history.archive.deletedCount
	for !f.isBasePinned && count < f.history.archive.horizon && f.index.isFiltered(count+1) && f.isImaged(count+1) && f.history.countArchivedArrivals(count+1) <= f.replayed {
		count++
	}
	addedCount := count - f.history.archive.deletedCount
	if addedCount > 0 {
		f.setDeletedCount(count)
	}
	return addedCount
}

func (f *Files) setDeletedCount(count int) {
	f.history.deletePrefixes(count)
	f.index.keys.DropRunsBelow(f.history.countArchivedArrivals(count) + 1)
}

// deletePrefixes makes the logs read their parts in the first count segments from the archive.
func (s *Store) deletePrefixes(count int) {
	s.archive.deletedCount = count
	s.archive.dropRecords(count)
	for index := range s.countLogs() {
		log := s.getLog(index)
		log.deletedLength = getLogEnd(s.archive.getEnd(count), index)
		log.file.DeletePrefix(log.deletedLength)
	}
}

// NeedsCheckpoint reports whether deleted history, or a merged run of the filter, still takes disk space.
func (f *Files) NeedsCheckpoint() bool {
	return f.history.archive.freedCount < f.history.archive.deletedCount || f.index.filter.index.HasObsoleteRuns()
}

// freeDeletedHistory is called once a checkpoint with files is durable.
func (s *Store) freeDeletedHistory(files *wire.LedgerFiles) {
	if int(files.DeletedSegmentCount) > s.archive.freedCount {
		s.archive.freedCount = int(files.DeletedSegmentCount)
		for index, file := range files.Logs {
			s.getLog(index).file.FreePrefix(file.Start)
		}
	}
}
