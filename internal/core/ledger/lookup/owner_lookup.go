package lookup

import (
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// decidesIDsOf reports whether this region is origin or its successor. Its filter then has all payments of origin.
func (x *Index) decidesIDsOf(origin int) bool {
	return x.history.GetLifecycles().GetDecider(origin) == x.region
}

// CollectOmittedCopies follows a FindMatch that has found nothing, during AppendEvidence. While the filter may omit the payments of other
// regions, it adds those with the account and the name of write that their owners find. It needs version.V7. The error may be an archive.Miss.
func (x *Index) CollectOmittedCopies(write *postings.Posting) (missErr error) {
	if len(write.Transaction) > 0 || !(&postings.Record{Posting: *write}).IsFoundByOwnerOnly() {
		return nil
	}
	if mayOmit, err := x.mayOmitForeignPayments(); !mayOmit {
		return err
	}
	_, text := postings.SplitStoredName(0, write.PaymentName.String())
	name := postings.NewName([]byte(text))
	for origin := range x.history.GetLogTable().InitialRegionCount { // An added region is younger than those segments.
		if !x.decidesIDsOf(origin) {
			items, err := x.askOwner(NewPaymentKey(write.AccountID, origin, &name))
			x.evidence.items, missErr = append(x.evidence.items, items...), archive.SelectError(missErr, err)
		}
	}
	return missErr
}

// askOwner returns what the region that decides the IDs of key's origin has under key, up to the end of the deleted segments.
func (x *Index) askOwner(key Key) ([]evidenceItem, error) {
	lookups, table := &x.peerLookups, &x.history.Archive.SegmentTable
	id := peerLookupID{key.Hash, table.DeletedCount, string(key.accountID)}
	switch items, found := lookups.findAnswer(id); {
	case found:
		return items, nil
	case lookups.findAtPeer == nil:
		return nil, table.Cache.NewMiss(x.shard)
	case lookups.pending[id] == nil:
		x.askPeer(id, &wire.KeyQuery{
			Origin: uint32(key.origin), Hash: key.Hash, Order: key.Order, AccountId: id.accountID, Time: key.time, End: table.GetEnd(table.DeletedCount).Clock,
		})
	}
	return nil, lookups.pending[id]
}

// findOwnedPostings is FindPostings for a query of askOwner.
func (x *Index) findOwnedPostings(query *wire.KeyQuery) (postingList []*wire.FoundPosting, _ error) {
	key := Key{IndexKey: storage.IndexKey{Hash: query.Hash, Order: query.Order}, time: query.Time, origin: int(query.Origin), accountID: []byte(query.AccountId)}
	if err := x.RunWithoutPeers(func() error { return x.FindCandidates(key) }); err != nil {
		return nil, err
	}
	items, err := x.loadItems(key.Hash, x.candidates[:len(x.candidates)-len(x.archivedItems)])
	for _, item := range append(items, x.archivedItems...) {
		var record postings.Record
		if err := decodeItem(&record, &item); err != nil {
			return nil, err
		}
		if record.Origin == key.origin && record.Timestamp <= query.End && record.IsFoundByOwnerOnly() {
			postingList = append(postingList, &wire.FoundPosting{Offset: item.GetStoredOffset(), Record: item.record})
		}
	}
	return postingList, err
}
