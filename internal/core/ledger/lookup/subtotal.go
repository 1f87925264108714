package lookup

import (
	"cmp"
	"sort"

	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// findArchivedSubtotal returns the zero value unless a deleted segment has the subtotal.
func (x *Index) findArchivedSubtotal(account postings.AccountKey, ordinal uint64) (history.Subtotal, error) {
	deletedCount, _ := x.history.GetLocalSubtotals()
	if deletedCount == 0 {
		return history.Subtotal{}, nil
	}
	key := newSubtotalKey(account, ordinal)
	segments, err := x.listFilterHits(key)
	if err != nil {
		return history.Subtotal{}, err
	}
	for _, number := range segments {
		indexes, err := x.searchSegment(int(number), key.Hash, x.history.CountSubtotalsUntil)
		if err != nil {
			return history.Subtotal{}, err
		}
		for _, index := range indexes {
			if index >= deletedCount {
				continue // It is the link of an anchor with the same hash.
			}
			if found, err := x.history.ReadSubtotal(index); err != nil || (found.Account == account && found.Ordinal == ordinal) {
				return found, err
			}
		}
	}
	return history.Subtotal{}, nil
}

// FindSubtotal is findArchivedSubtotal, but also finds the local subtotal of an anchor.
func (x *Index) FindSubtotal(account postings.AccountKey, ordinal uint64) (found history.Subtotal, err error) {
	first, end := x.history.GetLocalSubtotals()
	var links []uint64
	if ordinal%AnchorInterval == 0 && end > 0 {
		links, err = x.Keys.Find(newAnchorKey(account, ordinal).IndexKey, nil)
	}
	for _, target := range links {
		// The last probe that is not below target is the result of the search.
		sort.Search(int(end-first), func(distance int) bool {
			probed, readErr := x.history.ReadSubtotal(first + uint64(distance))
			if err = cmp.Or(err, readErr); probed.Account == account && probed.Ordinal == ordinal {
				found = probed
			}
			return uint64(probed.Link) >= target
		})
	}
	if err != nil || found.Link != 0 {
		return found, err
	}
	return x.findArchivedSubtotal(account, ordinal)
}

func newSubtotalKey(account postings.AccountKey, ordinal uint64) storage.IndexKey {
	return storage.IndexKey{Hash: postings.MixHash(uint64(account), ordinal)&storedHashMask | anchorBit}
}
