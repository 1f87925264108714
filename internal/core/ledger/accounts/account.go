package accounts

import (
	"fmt"
	"math"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Account is a copy of an account's state.
type Account struct {
	Currency money.Currency
	// Shares is indexed by region.
	Shares [config.MaxRegions]money.Sum
	// Held is the sum of all regions' held amounts.
	Held money.Sum
	// Frozen and IsClosed are the live values, also in a snapshot.
	Frozen, IsClosed bool
	// IsAnnotated means that the account's opening has an annotation.
	IsAnnotated bool
	// HasPlacement is false if GetPlacement would return the zero value.
	HasPlacement bool
}

// GetAvailable returns the sum of the shares.
func (a *Account) GetAvailable() money.Sum {
	var available money.Sum
	for _, share := range &a.Shares {
		available = available.Add(share)
	}
	return available
}

// GetBalance returns the sum of the shares and the held amounts.
func (a *Account) GetBalance() money.Sum { return a.GetAvailable().Add(a.Held) }

// GetAccount returns the live state of an account.
func (t *Table) GetAccount(key postings.AccountKey) Account {
	t.foldAccount(key)
	stored := t.GetRow(key)
	account := Account{Currency: stored.GetCurrency(), Frozen: stored.IsFrozen(), IsAnnotated: stored[2]&rowAnnotated != 0}
	account.HasPlacement, account.IsClosed = stored.HasPlacement(), stored.IsClosed()
	for region := range t.regionCount {
		account.Shares[region] = t.GetStoredShare(key, stored, region)
		account.Held = account.Held.Add(t.getHeld(key, stored, region))
	}
	return account
}

// GetCurrency returns the currency of an account. That of a foreign account may be 0.
func (t *Table) GetCurrency(key postings.AccountKey) money.Currency {
	return t.GetRow(key).GetCurrency()
}

// GetAccountID returns the ID of an account, which the caller must not modify. That of a foreign account may be nil.
func (t *Table) GetAccountID(key postings.AccountKey) []byte {
	return t.getID(key)
}

// GetPostingCount returns the number of postings that the shard has applied to an account.
func (t *Table) GetPostingCount(key postings.AccountKey) uint64 {
	return t.GetRow(key).GetPostingCount()
}

// GetShare returns one region's live share of an account, capped at the largest amount.
func (t *Table) GetShare(key postings.AccountKey, region int) int64 {
	t.foldAccount(key)
	return t.GetStoredShare(key, t.GetRow(key), region).Clamp()
}

// HasHeldAmount reports whether an account has an open hold of region.
func (t *Table) HasHeldAmount(key postings.AccountKey, region int) bool {
	t.foldAccount(key)
	return t.GetRow(key).getHeldMask()&(1<<region) != 0
}

// GetLocalShare returns this region's share of an account.
func (t *Table) GetLocalShare(key postings.AccountKey, account Row) money.Sum {
	t.foldAccount(key)
	return t.GetStoredShare(key, account, t.region)
}

// GetBalance is GetAccount(key).GetBalance() without the copy.
func (t *Table) GetBalance(key postings.AccountKey, account Row) (balance money.Sum) {
	t.foldAccount(key)
	if sum, union := account.sumShares(); union <= math.MaxInt64/config.MaxRegions && account.getHeldMask() == 0 {
		return money.Sum{Low: sum}
	}
	for region := range t.regionCount {
		balance = balance.Add(t.GetStoredShare(key, account, region)).Add(t.getHeld(key, account, region))
	}
	return balance
}

// CountAccountsFrom returns the number of accounts that have the owner of start, and a key of at least start.
func (t *Table) CountAccountsFrom(start postings.AccountKey) int {
	return max(0, t.counts[start.GetOwner()]-start.GetCounter())
}

// FindNegativeShare returns an account that has one. No net change may be folding.
func (t *Table) FindNegativeShare() (key postings.AccountKey, found bool) {
	for owner := range t.regionCount {
		for counter := range t.counts[owner] {
			key = postings.NewAccountKey(owner, counter)
			for region, account := 0, t.GetRow(key); region < t.regionCount; region++ {
				if t.GetStoredShare(key, account, region).Clamp() < 0 && !t.IsForeign(key) {
					return key, true
				}
			}
		}
	}
	return 0, false
}

// An account takes its row, its ID, and at most indexMemorySize bytes of the key index. The estimate is at least minAccountMemorySize,
// which five regions and IDs of 20 bytes need.
const indexMemorySize, minAccountMemorySize = 16, 100

// EstimateMemorySize returns the number of bytes of memory that the accounts of a replica of the shard need.
func (t *Table) EstimateMemorySize() uint64 {
	return uint64(t.CountAccounts()) * uint64(max(minAccountMemorySize, 8*t.rowWords+t.addedIDSize/max(1, t.addedRowCount)+indexMemorySize))
}

// ResolveAccount returns the row that record changes, creating it for an opening, or nil for a refusal.
func (t *Table) ResolveAccount(record *postings.Record) (Row, error) {
	if record.IsRefused() {
		return nil, nil
	}
	if record.Kind == postings.KindOpening && record.Account == t.GetNextKey(record.Origin) {
		t.Add(record.Origin, record.AccountID, record.GetCurrency())
		t.setOpeningRegions(record.Account, t.newValidRegionList(record.GetRightsRegions()))
		if len(record.Annotation) > 0 || record.IsPartial() {
			t.GetRow(record.Account)[2] |= rowAnnotated
		}
	}
	if !t.HasAccount(record.Account) {
		return nil, fmt.Errorf("%w: posting at offset %d of origin %d is for unknown account %d",
			postings.ErrInvariant, record.Offset, record.Origin, record.Account)
	}
	return t.GetRow(record.Account), nil
}

// ApplyChanges adds record to the shares and held amounts of account. mayPrecedeFunding is called only if one of them is then negative.
func (t *Table) ApplyChanges(record *postings.Record, account Row, mayPrecedeFunding func(timestamp cut.Timestamp) bool) error {
	valid := true
	record.VisitChanges(record.Origin, func(region int, share, held int64) {
		valid = valid && region < t.regionCount &&
			(t.addChange(record.Account, account, region, share, held) || len(t.folds) > 0 || mayPrecedeFunding(record.Timestamp))
	})
	if account.IsClosed() {
		t.updateForwardable(record.Account, account)
	}
	if !valid {
		return fmt.Errorf("%w: posting at offset %d of origin %d makes a share or held amount of account %q negative",
			postings.ErrInvariant, record.Offset, record.Origin, t.getID(record.Account))
	}
	return nil
}
