package ledger

import (
	"errors"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// PeerFinder passes another region's answer to FindPostings, or an error, to done in a later turn.
type PeerFinder func(query *wire.KeyQuery, done func(postings []*wire.FoundPosting, err error))

// peerLookups replaces the reads of a segment that fail with another region's copy of its postings. A segment has exactly the
// keyed postings of this region between the clocks of two seals, so the answer does not depend on the order of arrival. The period
// of another origin also has postings of other segments, so its answers serve only reads.
type peerLookups struct {
	// findAtPeer is nil unless the replica leads, and there is another region.
	findAtPeer PeerFinder
	pending    map[peerLookupID]*archive.Miss
	// The answers are kept for two generations of maxPeerAnswers.
	answers, olderAnswers map[peerLookupID][]evidenceItem
	// itemCount numbers the answers' items, whose links are unknown, above all real links.
	itemCount uint64
}

type peerLookupID struct {
	hash          uint64
	segmentNumber int
}

const maxPeerAnswers = 8192

// SetPeerFinder is called with nil when a leader's term ends.
func (l *Ledger) SetPeerFinder(finder PeerFinder) {
	l.peerLookups = peerLookups{findAtPeer: finder, pending: map[peerLookupID]*archive.Miss{}}
}

// loadItemsOrAskPeer is loadSegmentItems, but asks another region if the store fails.
func (l *Ledger) loadItemsOrAskPeer(number int, key historyKey) ([]evidenceItem, error) {
	lookups, id, isOwn := &l.peerLookups, peerLookupID{key.Hash, number}, key.origin == l.options.Region
	if lookups.findAtPeer == nil || key.origin == noOrigin || (!isOwn && (l.evidence.isCollecting || len(l.candidates) > 0)) {
		return l.loadSegmentItems(number, key.Hash)
	}
	for _, answers := range [...]map[peerLookupID][]evidenceItem{lookups.answers, lookups.olderAnswers} {
		if items, found := answers[id]; found {
			return items, nil
		}
	}
	items, err := l.loadSegmentItems(number, key.Hash)
	miss := archive.FindMiss(err)
	if miss == nil {
		return items, err
	}
	searched, err := l.archive.readSegment(number)
	if err != nil {
		return nil, err
	}
	query := &wire.KeyQuery{Origin: uint32(key.origin), Hash: key.Hash, Order: key.Order, Start: searched.start.GetClock(), End: searched.end.Clock}
	if !isOwn && searched.start != nil {
		query.Start = searched.start.Floors[key.origin]
	}
	switch {
	case l.GetSummaryTimestamp(key.origin) > query.Start || (!isOwn && !l.CanFindPostings(query)):
		return nil, miss // Regions may differ in what a restore has summarized, and in what has arrived.
	case !miss.IsFailing:
		return nil, miss.IgnoreFailure()
	case lookups.pending[id] == nil:
		l.askPeer(id, query)
	}
	return nil, lookups.pending[id]
}

func (l *Ledger) askPeer(id peerLookupID, query *wire.KeyQuery) {
	lookups := &l.peerLookups
	miss, finishMiss := archive.NewPendingMiss(l.options.Shard)
	lookups.pending[id] = miss
	lookups.findAtPeer(query, func(postingList []*wire.FoundPosting, err error) {
		var items []evidenceItem
		for _, posting := range postingList {
			var record postings.Record
			if err = errors.Join(err, record.DecodeWholeRecord(posting.Record)); err == nil && record.Kind == postings.KindHold && !record.IsRefused() {
				posting.Offset = record.GetProgress().Hold.Offset // The peer may have it from a net change.
			}
			lookups.itemCount++
			entry := segmentEntry{id.hash, storage.MaxIndexValue + lookups.itemCount}
			items = append(items, evidenceItem{entry, postings.Arrival{Origin: int(query.Origin), Offset: posting.Offset}, posting.Record})
		}
		if lookups.answers == nil || len(lookups.answers) >= maxPeerAnswers {
			lookups.answers, lookups.olderAnswers = map[peerLookupID][]evidenceItem{}, lookups.answers
		}
		if delete(lookups.pending, id); err == nil {
			lookups.answers[id] = items
		}
		finishMiss(err)
	})
}

// getHistoryFloor returns a timestamp below those of all postings of origin that the history lacks.
func (l *Ledger) getHistoryFloor(origin int) cut.Timestamp {
	if missing := l.GetMissingHistory(origin); missing.Size > 0 {
		return min(l.cut.Vector[origin], missing.Timestamp)
	}
	return l.cut.Vector[origin]
}

// CanFindPostings reports whether the history has all postings that query selects.
func (l *Ledger) CanFindPostings(query *wire.KeyQuery) bool {
	origin := int(query.GetOrigin())
	return query != nil && origin < len(l.origins) && l.getHistoryFloor(origin) >= query.End && l.GetSummaryTimestamp(origin) <= query.Start
}

// FindPostings answers another region's query, which CanFindPostings must accept. The error may be an archive.Miss.
func (l *Ledger) FindPostings(query *wire.KeyQuery) (postingList []*wire.FoundPosting, err error) {
	first, firstErr := l.archive.findSegmentNumber(func(record *wire.Segment) bool { return record.Clock > query.Start })
	last, lastErr := l.archive.findSegmentNumber(func(record *wire.Segment) bool { return record.Floors[query.Origin] >= query.End })
	if l.candidates, err = l.index.Find(storage.IndexKey{Hash: query.Hash, Order: query.Order}, l.candidates[:0]); err != nil {
		return nil, err
	}
	l.dropCandidates(l.archive.deletedCount)
	items, err := l.loadItems(query.Hash, l.candidates)
	errs := []error{firstErr, lastErr, err}
	for number := first; number < min(last+1, l.archive.deletedCount); number++ {
		found, err := l.loadSegmentItems(number, query.Hash)
		items, errs = append(items, found...), append(errs, err)
	}
	for _, item := range items {
		payload, _ := stream.SplitRecord(item.record)
		if timestamp := postings.GetTimestamp(payload); item.Origin == int(query.Origin) && timestamp > query.Start && timestamp <= query.End {
			postingList = append(postingList, &wire.FoundPosting{Offset: item.Offset, Record: item.record})
		}
	}
	return postingList, archive.SelectError(errs...)
}
