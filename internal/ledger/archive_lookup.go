package ledger

import (
	"bytes"
	"math/bits"
	"slices"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// findCandidates sets l.candidates to the links that may have key, newest first.
//
// The state machine finds only the links above the horizon and those of its evidence, so every replica finds the same. Any other
// reader finds all, but may fail with an archive.Miss.
func (l *Ledger) findCandidates(key historyKey) (err error) {
	l.archivedItems = nil
	if l.candidates, err = l.index.Find(key.IndexKey, l.candidates[:0]); err != nil || (l.archive.horizon == 0 && !l.evidence.isCollecting) {
		return err
	}
	if l.evidence.isApplying {
		l.dropCandidates(l.archive.horizon)
		l.candidates = l.evidence.appendLinks(l.candidates, key)
		return nil
	}
	if l.dropCandidates(l.archive.deletedCount); l.archive.deletedCount > 0 {
		l.archivedItems, err = l.findArchivedItems(key)
	}
	for _, item := range l.archivedItems {
		l.candidates = append(l.candidates, item.link)
	}
	if err == nil && l.evidence.isCollecting {
		err = l.collectCandidates(key)
	}
	return err
}

// dropCandidates removes the candidates in the first segmentCount segments.
func (l *Ledger) dropCandidates(segmentCount int) {
	for count := len(l.candidates); count > 0 && l.candidates[count-1] <= l.countArchivedArrivals(segmentCount); count-- {
		l.candidates = l.candidates[:count-1]
	}
}

// findArchivedItems returns the postings of the deleted segments that may have key, newest first.
func (l *Ledger) findArchivedItems(key historyKey) (items []evidenceItem, _ error) {
	table := &l.archive.segmentTable
	if l.retainedHolds.current != nil {
		for _, item := range slices.Backward(l.retainedHolds.current) {
			if item.link <= l.countArchivedArrivals(table.deletedCount) && item.hash == key.Hash {
				items = append(items, item)
			}
		}
		return items, nil
	}
	numbers, err := l.listFilterHits(storage.IndexKey{Hash: key.Hash, Order: key.time})
	if err == nil && key.time > l.archive.firstOrder && key.time <= getTimeOrder(table.getEnd(table.deletedCount).Clock) {
		// A segment indexes by time the IDs of its own period and of the one before.
		var first int
		first, err = table.findSegmentNumber(func(record *wire.Segment) bool { return getTimeOrder(record.Clock) >= key.time })
		numbers = append(numbers, uint64(first), uint64(min(first+1, table.deletedCount-1)))
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(numbers)
	for _, number := range slices.Backward(slices.Compact(numbers)) {
		found, loadErr := l.loadItemsOrAskPeer(int(number), key)
		for _, item := range found {
			if !slices.ContainsFunc(items, func(other evidenceItem) bool { return bytes.Equal(other.record, item.record) }) {
				items = append(items, item) // A peer's answers for two segments may overlap.
			}
		}
		err = archive.SelectError(err, loadErr)
	}
	return items, err
}

// listFilterHits returns the numbers of the deleted segments that the filter has for key.
func (l *Ledger) listFilterHits(key storage.IndexKey) ([]uint64, error) {
	if l.archive.cache == nil {
		return nil, errNoArchive
	}
	if !l.HasCompleteFilter() {
		return nil, l.archive.cache.NewMiss(l.options.Shard)
	}
	numbers, err := l.filter.index.Find(storage.IndexKey{Hash: key.Hash & storedHashMask, Order: key.Order}, nil)
	return slices.DeleteFunc(numbers, func(number uint64) bool { return number >= uint64(l.archive.deletedCount) }), err
}

// loadSegmentItems returns the postings that the index of a deleted segment has under hash, newest first.
func (l *Ledger) loadSegmentItems(number int, hash uint64) ([]evidenceItem, error) {
	links, err := l.searchSegment(number, hash)
	if err != nil {
		return nil, err
	}
	// An anchor may have the hash of a subtotal, whose value is no link.
	return l.loadItems(hash, slices.DeleteFunc(links, func(target uint64) bool { return target == 0 }))
}

// searchWindowEntries is the number of index entries per read of searchIndexPart.
const searchWindowEntries = 2048

// searchSegment returns the values that the index of a segment has under hash, in descending order.
func (l *Ledger) searchSegment(number int, hash uint64) (values []uint64, _ error) {
	searched, err := l.archive.readSegment(number)
	if err != nil {
		return nil, err
	}
	for first, count := uint64(0), searched.end.Objects.IndexEntryCount; first < count; first += indexPartEntries {
		found, searchErr := searched.searchIndexPart(first, min(indexPartEntries, count-first), hash&storedHashMask)
		values, err = append(values, found...), archive.SelectError(err, searchErr)
	}
	slices.Sort(values)
	slices.Reverse(values)
	return values, err
}

// searchIndexPart searches count entries from the entry first on. Hashes are uniform, so it starts at the proportional position,
// and widens its range until that encloses hash.
func (s *segment) searchIndexPart(first, count, hash uint64) (values []uint64, _ error) {
	position, _ := bits.Mul64(hash, count)
	for radius := uint64(searchWindowEntries / 2); ; radius *= 2 {
		start, end := position-min(position, radius), min(position+radius, count)
		entries, err := s.readSection(archive.SectionLocal, s.getIndexStart()+(first+start)*segmentEntrySize, int(end-start)*segmentEntrySize)
		if err != nil {
			return nil, err
		}
		if (start > 0 && decodeSegmentEntry(entries).hash >= hash) ||
			(end < count && decodeSegmentEntry(entries[len(entries)-segmentEntrySize:]).hash <= hash) {
			continue
		}
		for encoded := range slices.Chunk(entries, segmentEntrySize) {
			if entry := decodeSegmentEntry(encoded); entry.hash == hash {
				values = append(values, entry.link)
			}
		}
		return values, nil
	}
}
