package ledger

import (
	"encoding/binary"
	"slices"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// idFilter maps the keys that the indexes of the segments below the horizon lack to their links. Every replica fills it from the
// archive.
type idFilter struct {
	index *storage.Index
	// The first keyCount keys of the segment segmentCount are inserted, and all of the earlier segments.
	segmentCount int
	keyCount     uint64
}

const (
	filterKeysPerStep = 2048
	// filterPrefetchCount is the number of segments whose first keys are fetched at once.
	filterPrefetchCount = 32
)

// HasCompleteFilter reports whether the IDs of all deleted segments can be found. Until then the replica must not lead.
func (l *Ledger) HasCompleteFilter() bool { return l.isFiltered(l.archive.deletedCount) }

// isFiltered reports whether the filter's runs have the keys of the first segmentCount segments.
func (l *Ledger) isFiltered(segmentCount int) bool {
	return segmentCount == 0 || l.filter.index.GetCoveredLimit() > l.countArchivedArrivals(segmentCount)
}

// HasFilterStep reports whether RunFilterStep has work.
func (l *Ledger) HasFilterStep() bool {
	return !l.isFiltered(l.archive.horizon) && !l.filter.index.IsFlushing()
}

// RunFilterStep adds the next keys below the horizon to the filter. The error may be an archive.Miss.
func (l *Ledger) RunFilterStep() error {
	filter := &l.filter
	for filter.segmentCount < l.archive.horizon &&
		(l.isFiltered(filter.segmentCount+1) || filter.keyCount == l.archive.segments[filter.segmentCount].Objects.FilterKeyCount) {
		filter.segmentCount, filter.keyCount = filter.segmentCount+1, 0
	}
	if filter.segmentCount == l.archive.horizon {
		filter.index.FlushBelow(l.countArchivedArrivals(l.archive.horizon) + 1)
		return nil
	}
	keys, err := l.readFilterKeys(filter.segmentCount, filter.keyCount)
	for distance := 1; err != nil && filter.keyCount == 0 && distance < min(filterPrefetchCount, l.archive.horizon-filter.segmentCount); distance++ {
		_, _ = l.readFilterKeys(filter.segmentCount+distance, 0)
	}
	for encoded := range slices.Chunk(keys, filterKeySize) {
		if entry := decodeSegmentEntry(encoded); entry.link >= filter.index.GetCoveredLimit() {
			filter.index.Insert(storage.IndexKey{Hash: entry.hash, Order: binary.BigEndian.Uint64(encoded[segmentEntrySize:])}, entry.link)
		}
		filter.keyCount++
	}
	return err
}

func (l *Ledger) readFilterKeys(number int, first uint64) ([]byte, error) {
	count := min(filterKeysPerStep, l.archive.segments[number].Objects.FilterKeyCount-first)
	return l.archive.readSegment(number, l.archive.getSectionStart(number, l.countLogs())+first*filterKeySize, int(count)*filterKeySize)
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

// isImageNeededForDeletion reports whether a new image would free more history than it writes.
func (l *Ledger) isImageNeededForDeletion() bool {
	return l.countArchivedArrivals(l.archive.horizon) > l.countImagedArrivals() && l.replayed > l.images.current.GetStart() &&
		(l.countArchivedArrivals(l.archive.deletedCount) > l.countImagedArrivals() ||
			l.GetSizeAfter(l.archive.deletedCount)-l.GetSizeAfter(l.archive.horizon) >= imageBytesPerAccount*uint64(l.CountAccounts()+l.openHolds.Len()))
}

// DeleteSegments deletes the segments below the horizon that the image and the filter cover, and returns their number. The next
// checkpoint frees their disk space.
func (l *Ledger) DeleteSegments() int {
	count := l.archive.deletedCount
	for !l.isBasePinned && count < l.archive.horizon && l.isFiltered(count+1) && l.countArchivedArrivals(count+1) <= min(l.countImagedArrivals(), l.replayed) {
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
	for index := range l.countLogs() {
		log := l.getLog(index)
		log.deletedLength = l.archive.getLogEnd(count, index)
		log.file.DeletePrefix(log.deletedLength)
	}
	l.index.DropRunsBelow(l.countArchivedArrivals(count) + 1)
}

// NeedsCheckpoint reports whether deleted history still takes disk space.
func (l *Ledger) NeedsCheckpoint() bool { return l.archive.freedCount < l.archive.deletedCount }

// freeDeletedHistory is called once a checkpoint with files is durable.
func (l *Ledger) freeDeletedHistory(files *wire.LedgerFiles) {
	if int(files.DeletedSegmentCount) > l.archive.freedCount {
		l.archive.freedCount = int(files.DeletedSegmentCount)
		for index, file := range files.Logs {
			l.getLog(index).file.FreePrefix(file.Start)
		}
	}
}
