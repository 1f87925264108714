package lookup

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// The Key of a payment has only 24 bits of its account's ID, so the writes with one name, such as all openings, share few values. The filter
// of a segment with HasWideFilterKeys has a wide key instead, which also depends on the account as the posting stores it: by its
// postings.AccountKey, or in a refusal by its ID.
//
// A lookup therefore needs two wide keys. The ID alone would not do: both halves of a split shard must be able to rebuild the segments that
// they share, and each removes the IDs of the other's accounts.

const maxWideKeyCount = 2

func (k *Key) newWideKey(accountHash uint64) storage.IndexKey {
	return storage.IndexKey{Hash: postings.MixHash(k.Hash, accountHash) & storedHashMask &^ anchorBit, Order: k.time}
}

// hasPaymentKey reports whether the first result of appendIndexKeys for record is the key of its ID.
func hasPaymentKey(record *postings.Record) bool { return record.IsRefused() || record.IsRequested() }

// getWideKey returns that of record, whose ID has the key k.
func (k *Key) getWideKey(record *postings.Record) storage.IndexKey {
	if record.IsRefused() {
		return k.newWideKey(xxhash.Sum64(record.AccountID))
	}
	return k.newWideKey(uint64(record.Account))
}

// appendWideKeys appends those that a posting under key, a result of NewPaymentKey, may have.
func (x *Index) appendWideKeys(keys []storage.IndexKey, key *Key) []storage.IndexKey {
	if account, exists := x.accounts.FindAccount(key.accountID); exists {
		keys = append(keys, key.newWideKey(uint64(account)))
	}
	return append(keys, key.newWideKey(xxhash.Sum64(key.accountID)))
}

// listSegmentHits returns the numbers of the deleted segments that the filters have for key.
func (x *Index) listSegmentHits(key *Key) (numbers []uint64, err error) {
	narrowKey := storage.IndexKey{Hash: key.Hash, Order: key.time}
	if key.accountID == nil {
		return x.listFilterHits(narrowKey)
	}
	if err := x.requireFilter(); err != nil {
		return nil, err
	}
	var buffer [maxWideKeyCount]storage.IndexKey
	for _, filter := range [...]*storage.Index{x.Filter.Index, x.RebuiltFilter.Index} {
		if !filter.MayHaveOrder(key.time) { // That holds for a new time-ordered ID.
			continue
		}
		for _, wideKey := range x.appendWideKeys(buffer[:0], key) {
			if numbers, err = x.appendFilterHits(numbers, filter, wideKey); err != nil {
				return nil, err
			}
		}
	}
	if rebuiltCount := x.CountRebuiltSegments(); rebuiltCount < x.history.Archive.DeletedCount {
		narrowHits, err := x.listFilterHits(narrowKey)
		return append(numbers, slices.DeleteFunc(narrowHits, func(number uint64) bool { return number < uint64(rebuiltCount) })...), err
	}
	return numbers, nil
}
