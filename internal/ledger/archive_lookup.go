package ledger

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"woodhaven.example/escrowdb/internal/storage"
)

// findCandidates sets l.candidates to the links that may have key, newest first.
//
// The state machine finds only the links above the horizon and those of its evidence, so every replica finds the same. Any other
// reader finds all, but may fail with an archive.Miss.
func (l *Ledger) findCandidates(key storage.IndexKey) (err error) {
	if l.candidates, err = l.index.Find(key, l.candidates[:0]); err != nil || (l.archive.horizon == 0 && !l.evidence.isCollecting) {
		return err
	}
	if l.evidence.isApplying {
		l.dropCandidates(l.archive.horizon)
		l.candidates = l.evidence.appendLinks(l.candidates, key)
		return nil
	}
	if l.dropCandidates(l.archive.deletedCount); l.archive.deletedCount > 0 {
		err = l.addDeletedCandidates(key)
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

func (l *Ledger) addDeletedCandidates(key storage.IndexKey) (err error) {
	table := &l.archive.segmentTable
	if table.cache == nil {
		return errNoArchive
	}
	if !l.HasCompleteFilter() {
		return table.cache.NewMiss(l.options.Shard)
	}
	key.Hash &= storedHashMask
	var links []uint64
	if links, err = l.filter.index.Find(key, nil); key.Order != 0 && key.Order <= table.getOrder(table.deletedCount) {
		// A segment indexes the IDs of its own period and of the one before.
		first := sort.Search(table.deletedCount, func(number int) bool { return table.segments[number].Order >= key.Order })
		for number := first; number < min(first+2, table.deletedCount); number++ {
			var searchErr error
			links, searchErr = l.searchSegment(number, key.Hash, links)
			err = cmp.Or(err, searchErr) // Both segments are fetched at once.
		}
	}
	slices.Sort(links)
	for _, found := range slices.Backward(links) {
		if found <= l.countArchivedArrivals(table.deletedCount) {
			l.candidates = append(l.candidates, found)
		}
	}
	return err
}

// searchWindowEntries is the number of index entries per read of searchSegment.
const searchWindowEntries = 512

// searchSegment appends the links that a segment's index has under hash. Hashes are uniform, so it starts at the proportional
// position, and widens its range until that encloses hash.
func (l *Ledger) searchSegment(number int, hash uint64, links []uint64) ([]uint64, error) {
	objects := l.archive.segments[number].Objects
	indexStart := l.archive.getSectionStart(number, l.countLogs()) + objects.FilterKeyCount*filterKeySize
	position, _ := bits.Mul64(hash, objects.IndexEntryCount)
	for radius := uint64(searchWindowEntries / 2); ; radius *= 2 {
		start, end := position-min(position, radius), min(position+radius, objects.IndexEntryCount)
		entries, err := l.archive.readSegment(number, indexStart+start*segmentEntrySize, int(end-start)*segmentEntrySize)
		if err != nil {
			return links, err
		}
		if (start > 0 && decodeSegmentEntry(entries).hash >= hash) ||
			(end < objects.IndexEntryCount && decodeSegmentEntry(entries[len(entries)-segmentEntrySize:]).hash <= hash) {
			continue
		}
		for encoded := range slices.Chunk(entries, segmentEntrySize) {
			if entry := decodeSegmentEntry(encoded); entry.hash == hash {
				links = append(links, entry.link)
			}
		}
		return links, nil
	}
}
