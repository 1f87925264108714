package lookup

import (
	"errors"

	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// PeerFinder passes another region's answer to FindPostings, or an error, to done in a later turn.
type PeerFinder func(query *wire.KeyQuery, done func(postings []*wire.FoundPosting, err error))

// ErrPeerTimeout is the error of a PeerFinder whose call to a reachable region has timed out. That region keeps what it has fetched, so the
// readers that have time left ask again.
var ErrPeerTimeout = errors.New("the call to another region has timed out")

// peerLookups replaces the reads of a segment that fail with another region's copy of its postings. A segment's postings are between the
// floor of the previous seal and the clock of its own, so the answer does not depend on the order of arrival. That period also has postings of
// other segments, which findArchivedItems takes only once.
type peerLookups struct {
	// findAtPeer is nil unless the replica leads, and there is another region.
	findAtPeer PeerFinder
	pending    map[peerLookupID]*archive.Miss
	// unanswered has the lookups whose last call has failed. They wait for a slow store.
	unanswered map[peerLookupID]bool
	// The answers are kept for two generations of maxPeerAnswers.
	answers, olderAnswers map[peerLookupID][]evidenceItem
	// itemCount numbers the answers' items, whose links are unknown, above all real links.
	itemCount uint64
	// isDisabled is set during RunWithoutPeers.
	isDisabled  bool
	annotations seededAnnotations
}

type peerLookupID struct {
	hash          uint64
	segmentNumber int
	// accountID is set for a lookup in the owner's filter, which covers all segments before segmentNumber.
	accountID string
}

const maxPeerAnswers = 8192

// SetPeerFinder is called with nil when a leader's term ends.
func (x *Index) SetPeerFinder(finder PeerFinder) {
	x.peerLookups = peerLookups{findAtPeer: finder, pending: map[peerLookupID]*archive.Miss{}, unanswered: map[peerLookupID]bool{}}
	x.peerLookups.annotations.pending = map[string]*archive.Miss{}
}

// RunWithoutPeers calls read, whose lookups ask no other region. The postings that they find have their real Arrival.Previous.
func (x *Index) RunWithoutPeers(read func() error) error {
	x.peerLookups.isDisabled = true
	defer func() { x.peerLookups.isDisabled = false }()
	return read()
}

func (p *peerLookups) findAnswer(id peerLookupID) (items []evidenceItem, found bool) {
	if items, found = p.answers[id]; !found {
		items, found = p.olderAnswers[id]
	}
	return items, found
}

// loadItemsOrAskPeer is loadSegmentItems, but asks another region if the store fails or is slow.
func (x *Index) loadItemsOrAskPeer(number int, key Key) ([]evidenceItem, error) {
	lookups, id, isOwn := &x.peerLookups, peerLookupID{hash: key.Hash, segmentNumber: number}, key.origin == x.region
	if lookups.findAtPeer == nil || lookups.isDisabled || key.origin == noOrigin || (!isOwn && len(x.candidates) > 0) {
		return x.loadSegmentItems(number, key.Hash)
	}
	if items, found := lookups.findAnswer(id); found {
		return items, nil
	}
	items, err := x.loadSegmentItems(number, key.Hash)
	miss := archive.FindMiss(err)
	if miss == nil {
		return items, err
	}
	searched, err := x.history.Archive.ReadSegment(number)
	if err != nil {
		return nil, err
	}
	query := &wire.KeyQuery{Origin: uint32(key.origin), Hash: key.Hash, Order: key.Order, End: searched.End.Clock}
	// The clock of the last seal is no bound even for this region: a part of a transaction has the timestamp of its decision.
	query.Start = history.GetElement(searched.Start.GetFloors(), key.origin)
	switch {
	case x.history.GetSummaryTimestamp(key.origin) > query.Start || (!isOwn && !x.CanFindPostings(query)):
		return nil, miss // Regions may differ in what a restore has summarized, and in what has arrived.
	case !miss.IsFailing && (!miss.IsSlow || lookups.unanswered[id]):
		return nil, miss.IgnoreFailure()
	case lookups.pending[id] == nil:
		x.askPeer(id, query)
	}
	if !miss.IsFailing {
		return nil, miss.AddAlternative(lookups.pending[id])
	}
	return nil, lookups.pending[id]
}

func (x *Index) askPeer(id peerLookupID, query *wire.KeyQuery) {
	lookups := &x.peerLookups
	miss, finishMiss := archive.NewPendingMiss(x.shard)
	lookups.pending[id] = miss
	lookups.findAtPeer(query, func(postingList []*wire.FoundPosting, err error) {
		var items []evidenceItem
		for _, posting := range postingList {
			var record postings.Record
			offset := postings.DecodeStoredOffset(posting.Offset)
			if err = errors.Join(err, record.DecodeWholeRecord(posting.Record)); err == nil && record.Kind == postings.KindHold && !record.IsRefused() {
				offset = record.GetProgress().Hold.Offset // The peer may have it from a net change.
			}
			lookups.itemCount++
			entry := segmentEntry{id.hash, 1<<postings.LinkBits + lookups.itemCount}
			items = append(items, evidenceItem{entry, postings.Arrival{Origin: int(query.Origin), Offset: offset}, posting.Record})
		}
		if lookups.answers == nil || len(lookups.answers) >= maxPeerAnswers {
			lookups.answers, lookups.olderAnswers = map[peerLookupID][]evidenceItem{}, lookups.answers
		}
		if delete(lookups.pending, id); err == nil {
			lookups.answers[id] = items
		} else {
			if len(lookups.unanswered) >= maxPeerAnswers {
				clear(lookups.unanswered)
			}
			lookups.unanswered[id] = true
		}
		if errors.Is(err, ErrPeerTimeout) {
			err = nil
		}
		finishMiss(err)
	})
}

// CanFindPostings reports whether the history has all postings that query selects.
func (x *Index) CanFindPostings(query *wire.KeyQuery) bool {
	origin := int(query.GetOrigin())
	if query.GetAccountId() != "" {
		return origin < x.history.CountOrigins() && x.decidesIDsOf(origin)
	}
	return query != nil && origin < x.history.CountOrigins() && x.history.GetHistoryFloor(origin) >= query.End && x.history.GetSummaryTimestamp(origin) <= query.Start
}

// FindPostings answers another region's query, which CanFindPostings must accept. The error may be an archive.Miss.
func (x *Index) FindPostings(query *wire.KeyQuery) (postingList []*wire.FoundPosting, err error) {
	if query.GetAccountId() != "" {
		return x.findOwnedPostings(query)
	}
	first, firstErr := x.history.Archive.FindSegmentNumber(func(record *wire.Segment) bool { return record.Clock > query.Start })
	last, lastErr := x.history.Archive.FindSegmentNumber(func(record *wire.Segment) bool {
		return history.GetElement(record.Floors, int(query.Origin)) >= query.End
	})
	if x.candidates, err = x.Keys.Find(storage.IndexKey{Hash: query.Hash, Order: query.Order}, x.candidates[:0]); err != nil {
		return nil, err
	}
	x.dropCandidates(x.history.Archive.DeletedCount)
	items, err := x.loadItems(query.Hash, x.candidates)
	errs := []error{firstErr, lastErr, err}
	for number := first; number < min(last+1, x.history.Archive.DeletedCount); number++ {
		found, err := x.loadSegmentItems(number, query.Hash)
		items, errs = append(items, found...), append(errs, err)
	}
	for _, item := range items {
		payload, _ := stream.SplitRecord(item.record)
		if timestamp := postings.GetTimestamp(payload); item.Origin == int(query.Origin) && timestamp > query.Start && timestamp <= query.End {
			postingList = append(postingList, &wire.FoundPosting{Offset: item.GetStoredOffset(), Record: item.record})
		}
	}
	return postingList, archive.SelectError(errs...)
}
