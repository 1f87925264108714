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
func (l *Ledger) HasCompleteFilter() bool { return l.isFiltered(l.archive.deletedCount) }

// isFiltered reports whether the filter's runs have the keys of the first segmentCount segments.
func (l *Ledger) isFiltered(segmentCount int) bool {
	return l.filter.index.GetCoveredLimit() >= uint64(segmentCount)
}

// HasFilterStep reports whether RunFilterStep has work.
func (l *Ledger) HasFilterStep() bool {
	return !l.isFiltered(l.archive.horizon) && !l.filter.index.IsBusy()
}

// RunFilterStep adds the next keys below the horizon to the filter. The error may be an archive.Miss.
func (l *Ledger) RunFilterStep() error {
	filter := &l.filter
	if coveredCount := int(filter.index.GetCoveredLimit()); filter.segmentCount < coveredCount {
		filter.segmentCount, filter.keyCount = coveredCount, 0
	}
	if filter.segmentCount == l.archive.horizon {
		filter.index.FlushBelow(uint64(l.archive.horizon))
		return nil
	}
	source, err := l.archive.readSegment(filter.segmentCount)
	if err != nil {
		return err
	}
	count := min(filterKeysPerStep, source.end.Objects.FilterKeyCount-filter.keyCount)
	keys, err := source.readSection(archive.SectionFilterKeys, filter.keyCount*filterKeySize, int(count)*filterKeySize)
	if archive.FindMiss(err) != nil {
		return archive.SelectError(err, l.prefetchFilterKeys())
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

func (l *Ledger) prefetchFilterKeys() error {
	offset, remainingSize := l.filter.keyCount*filterKeySize, uint64(filterPrefetchSize)
	for number := l.filter.segmentCount; number < min(l.archive.horizon, l.filter.segmentCount+filterPrefetchCount); number++ {
		source, err := l.archive.readSegment(number)
		if err != nil {
			return err
		}
		size := min(remainingSize, source.end.Objects.FilterKeyCount*filterKeySize-offset)
		l.archive.cache.Prefetch(source.getLocation().SelectSection(archive.SectionFilterKeys), offset, size)
		offset, remainingSize = 0, remainingSize-size
	}
	return nil
}

// countImagedArrivals returns the number of arrivals that an image includes which can be sent to a new replica.
func (l *Ledger) countImagedArrivals() uint64 {
	if l.images.current.GetChecksum() == 0 {
		return 0
	}
	return l.images.current.Start
}

// imageBytesPerAccount approximates the size of an image.
const imageBytesPerAccount = 32

// isImaged reports whether the image includes the postings and the net changes of the first segmentCount segments.
func (l *Ledger) isImaged(segmentCount int) bool {
	for origin := range l.origins {
		var imagedCount uint64
		if l.countImagedArrivals() > 0 {
			imagedCount = l.images.current.NetCounts[origin]
		}
		if ranges := l.origins[origin].ranges; imagedCount < uint64(len(ranges)) &&
			ranges[imagedCount].netOffset < getLogEnd(l.archive.getEnd(segmentCount), len(l.origins)+2+2*origin) {
			return false
		}
	}
	return l.countArchivedArrivals(segmentCount) <= l.countImagedArrivals()
}

// isImageNeededForDeletion reports whether a new image would free more history than it writes.
func (l *Ledger) isImageNeededForDeletion() bool {
	return l.archive.horizon > 0 && !l.isImaged(l.archive.horizon) && l.replayed > l.images.current.GetStart() && (!l.isImaged(l.archive.deletedCount) ||
		l.GetSizeAfter(l.archive.deletedCount)-l.GetSizeAfter(l.archive.horizon) >= imageBytesPerAccount*uint64(l.CountAccounts()+l.openHolds.Len()))
}

// DeleteSegments deletes the segments below the horizon that the image and the filter cover, and returns their number. The next
// checkpoint frees their disk space.
func (l *Ledger) DeleteSegments() int {
	count := l.archive.deletedCount
	for !l.isBasePinned && count < l.archive.horizon && l.isFiltered(count+1) && l.isImaged(count+1) && l.countArchivedArrivals(count+1) <= l.replayed {
		count++
	}
	addedCount := count - l.archive.deletedCount
	if addedCount > 0 {
		l.setDeletedCount(count)
	}
	return addedCount
}

func (l *Ledger) setDeletedCount(count int) {
	l.archive.deletedCount = count
	l.archive.dropRecords(count)
	for index := range l.countLogs() {
		log := l.getLog(index)
		log.deletedLength = getLogEnd(l.archive.getEnd(count), index)
		log.file.DeletePrefix(log.deletedLength)
	}
	l.index.DropRunsBelow(l.countArchivedArrivals(count) + 1)
}

// NeedsCheckpoint reports whether deleted history, or a merged run of the filter, still takes disk space.
func (l *Ledger) NeedsCheckpoint() bool {
	return l.archive.freedCount < l.archive.deletedCount || l.filter.index.HasObsoleteRuns()
}

// freeDeletedHistory is called once a checkpoint with files is durable.
func (l *Ledger) freeDeletedHistory(files *wire.LedgerFiles) {
	if int(files.DeletedSegmentCount) > l.archive.freedCount {
		l.archive.freedCount = int(files.DeletedSegmentCount)
		for index, file := range files.Logs {
			l.getLog(index).file.FreePrefix(file.Start)
		}
	}
}
