package accounts

import (
	"cmp"
	"fmt"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// EncodeSeedAccounts returns the live state of count consecutive accounts of one owner, which must exist, for a shard of an added region.
func (t *Table) EncodeSeedAccounts(first postings.AccountKey, count, regionCount int) (block []byte) {
	t.FoldAccounts(first, count)
	for index := range count {
		block = t.AppendImageAccount(block, postings.NewAccountKey(first.GetOwner(), first.GetCounter()+index), regionCount)
	}
	return block
}

// LoadSeedAccounts adds the accounts of EncodeSeedAccounts, with empty chains.
func (t *Table) LoadSeedAccounts(block []byte, first postings.AccountKey, count, regionCount int) error {
	reader, owner := codec.NewReader(block), first.GetOwner()
	if t.GetNextKey(owner) != first {
		return fmt.Errorf("%w: a page of the seed starts at account %d, expected %d", postings.ErrInvariant, first, t.GetNextKey(owner))
	}
	for range count {
		key := t.GetNextKey(owner)
		if err := cmp.Or(t.LoadImageAccount(&reader, int(reader.ReadUint8()), regionCount, math.MaxUint64), reader.Err()); err != nil || !t.HasAccount(key) {
			return fmt.Errorf("account %d of the seed: %w", key, cmp.Or(err, codec.ErrMalformed))
		}
		if t.SetNewest(key, t.GetRow(key), 0, 0); t.findStub(key) == nil {
			t.keys.insert(hashAccountID(t.getID(key)), key)
		}
	}
	return nil
}

// HasFreezeRegister reports whether the account has had a time-ordered freeze or unfreeze.
func (r Row) HasFreezeRegister() bool { return r[2]&rowHasFreezeRegister != 0 }
