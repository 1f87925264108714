package lookup

import (
	"bytes"
	"math/bits"
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// FindCandidates sets x.candidates to the links that may have key, newest first.
//
// The state machine finds only the links above the horizon and those of its evidence, so every replica finds the same. Any other
// reader finds all, but may fail with an archive.Miss.
func (x *Index) FindCandidates(key Key) (err error) {
	x.archivedItems = nil
	if x.candidates, err = x.Keys.Find(key.IndexKey, x.candidates[:0]); err != nil || (x.history.Archive.Horizon == 0 && !x.evidence.isCollecting) {
		return err
	}
	if x.evidence.isApplying {
		x.dropCandidates(x.history.Archive.Horizon)
		x.candidates = x.evidence.appendLinks(x.candidates, key)
		return nil
	}
	if x.dropCandidates(x.history.Archive.DeletedCount); x.history.Archive.DeletedCount > 0 {
		x.archivedItems, err = x.findArchivedItems(key)
	}
	for _, item := range x.archivedItems {
		x.candidates = append(x.candidates, item.link)
	}
	if err == nil && x.evidence.isCollecting {
		err = x.collectCandidates(key)
	}
	return err
}

// dropCandidates removes the candidates in the first segmentCount segments.
func (x *Index) dropCandidates(segmentCount int) {
	for count := len(x.candidates); count > 0 && x.candidates[count-1] <= x.history.CountArchivedArrivals(segmentCount); count-- {
		x.candidates = x.candidates[:count-1]
	}
}

// findArchivedItems returns the postings of the deleted segments that may have key, newest first.
func (x *Index) findArchivedItems(key Key) (items []evidenceItem, _ error) {
	table := &x.history.Archive.SegmentTable
	if x.RetainedHolds.current != nil {
		for _, item := range slices.Backward(x.RetainedHolds.current) {
			if item.link <= x.history.CountArchivedArrivals(table.DeletedCount) && item.hash == key.Hash {
				items = append(items, item)
			}
		}
		return items, nil
	}
	numbers, err := x.listSegmentHits(&key)
	if err == nil && key.time > x.history.Archive.FirstOrder && key.time <= history.GetTimeOrder(table.GetEnd(table.DeletedCount).Clock) {
		// A segment indexes by time the IDs of its own period and of the one before.
		var first int
		first, err = table.FindSegmentNumber(func(record *wire.Segment) bool { return history.GetTimeOrder(record.Clock) >= key.time })
		numbers = append(numbers, uint64(first), uint64(min(first+1, table.DeletedCount-1)))
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(numbers)
	for _, number := range slices.Backward(slices.Compact(numbers)) {
		found, loadErr := x.loadItemsOrAskPeer(int(number), key)
		for _, item := range found {
			if !slices.ContainsFunc(items, func(other evidenceItem) bool { return bytes.Equal(other.record, item.record) }) {
				items = append(items, item) // A peer's answers for two segments may overlap.
			}
		}
		err = archive.SelectError(err, loadErr)
	}
	return items, err
}

// requireFilter returns an error, which may be an archive.Miss, unless the filter has the keys of all deleted segments.
func (x *Index) requireFilter() error {
	if x.history.Archive.Cache == nil {
		return history.ErrNoArchive
	}
	if !x.HasCompleteFilter() {
		return x.history.Archive.Cache.NewMiss(x.shard)
	}
	return nil
}

// listFilterHits returns the numbers of the deleted segments that the filter has for key.
func (x *Index) listFilterHits(key storage.IndexKey) ([]uint64, error) {
	if err := x.requireFilter(); err != nil {
		return nil, err
	}
	return x.appendFilterHits(nil, x.Filter.Index, key)
}

func (x *Index) appendFilterHits(numbers []uint64, filter *storage.Index, key storage.IndexKey) ([]uint64, error) {
	numbers, err := filter.Find(storage.IndexKey{Hash: key.Hash & storedHashMask, Order: key.Order}, numbers)
	return slices.DeleteFunc(numbers, func(number uint64) bool { return number >= uint64(x.history.Archive.DeletedCount) }), err
}

// loadSegmentItems returns the postings that the index of a deleted segment has under hash, newest first.
func (x *Index) loadSegmentItems(number int, hash uint64) ([]evidenceItem, error) {
	links, err := x.searchSegment(number, hash, x.history.CountArrivalsUntil)
	if err != nil {
		return nil, err
	}
	// An anchor may have the hash of a subtotal, whose value is no link.
	return x.loadItems(hash, slices.DeleteFunc(links, func(target uint64) bool { return target == 0 }))
}

// searchWindowEntries is the number of index entries per read of searchIndexPart.
const searchWindowEntries = 2048

// searchSegment returns the values that the index of a segment has under hash, in descending order. It stores only their low bits, so
// getLimit must return a bound on the values of that kind in a segment.
func (x *Index) searchSegment(number int, hash uint64, getLimit func(end *wire.Segment) uint64) (values []uint64, _ error) {
	searched, err := x.history.Archive.ReadSegment(number)
	if err != nil {
		return nil, err
	}
	if x.history.Archive.Cache == nil {
		return nil, history.ErrNoArchive
	}
	// A write repeats its lookups at each proposal. By then, other lookups may have evicted the pages of the index.
	entries, err := x.history.Archive.Cache.ComputeOnce(searched.GetLocation(), hash, func() (entries []byte, err error) {
		for first, count := uint64(0), searched.End.Objects.IndexEntryCount; first < count; first += indexPartEntries {
			found, searchErr := searchIndexPart(&searched, first, min(indexPartEntries, count-first), hash&storedHashMask)
			entries, err = append(entries, found...), archive.SelectError(err, searchErr)
		}
		return entries, err
	})
	for encoded := range slices.Chunk(entries, history.SegmentEntrySize) {
		values = append(values, storage.ExpandIndexValue(decodeSegmentEntry(encoded).link, getLimit(searched.End)))
	}
	slices.Sort(values)
	slices.Reverse(values)
	return values, err
}

// searchIndexPart returns those of count entries, from the entry first on, that have hash. Hashes are uniform, so it starts at the
// proportional position, and widens its range until that encloses hash.
func searchIndexPart(s *history.Segment, first, count, hash uint64) (matches []byte, _ error) {
	position, _ := bits.Mul64(hash, count)
	for radius := uint64(searchWindowEntries / 2); ; radius *= 2 {
		start, end := position-min(position, radius), min(position+radius, count)
		entries, err := s.ReadSection(archive.SectionLocal, s.GetIndexStart()+(first+start)*history.SegmentEntrySize, int(end-start)*history.SegmentEntrySize)
		if err != nil {
			return nil, err
		}
		if (start > 0 && decodeSegmentEntry(entries).hash >= hash) ||
			(end < count && decodeSegmentEntry(entries[len(entries)-history.SegmentEntrySize:]).hash <= hash) {
			continue
		}
		for encoded := range slices.Chunk(entries, history.SegmentEntrySize) {
			if decodeSegmentEntry(encoded).hash == hash {
				matches = append(matches, encoded...)
			}
		}
		return matches, nil
	}
}
