package replaystate

import (
	"encoding/binary"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// addReconstructedDebit is called with each RolePartial posting that takes its amount from a share, below version.V5 only of this region.
func (s *State) addReconstructedDebit(debit *postings.Posting) {
	s.replay.Debits = append(s.replay.Debits, &wire.ReconstructedDebit{Account: uint32(debit.Account), Timestamp: debit.Timestamp, Amount: debit.Amount})
}

// isReconstructedGrant reports whether a restore has posted record. Its Derived then has a feed correction of 0, and the timestamp of the
// surviving posting of another region that has spent the amount.
func isReconstructedGrant(record *postings.Record) bool {
	return record.Kind == postings.KindGrant && record.Amount > 0 && len(record.Derived) == 1+8
}

func (s *State) addReconstructedGrant(grant *postings.Record) {
	s.addReconstructedDebit(&postings.Posting{Account: grant.Account, Timestamp: binary.LittleEndian.Uint64(grant.Derived[1:]), Amount: grant.Amount})
}

// SumReconstructedDebits returns what restores have taken from an account for writes that follow timestamp.
func (s *State) SumReconstructedDebits(key postings.AccountKey, timestamp cut.Timestamp) (sum int64) {
	for _, debit := range s.replay.GetDebits() {
		if postings.AccountKey(debit.Account) == key && debit.Timestamp > timestamp {
			sum = money.AddSaturating(sum, debit.Amount)
		}
	}
	return sum
}

// GetDebt returns what an account owes for advances.
func (s *State) GetDebt(key postings.AccountKey) int64 { return s.advances.debts[key] }

// RemoveDebt forgets the debt of an account that belongs to another shard since a split.
func (s *State) RemoveDebt(key postings.AccountKey) { delete(s.advances.debts, key) }

// CountDebtors returns the number of accounts that owe for advances.
func (s *State) CountDebtors() int { return len(s.advances.debts) }

// ListDebtors returns their keys in ascending order.
func (s *State) ListDebtors() []postings.AccountKey {
	return slices.Sorted(maps.Keys(s.advances.debts))
}

// ObserveRelease treats an account as changed whose reservation has ended without a posting.
func (s *State) ObserveRelease(key postings.AccountKey) { s.advances.addDebt(key, 0) }

// HasChangedDebtor reports whether an account with a debt has a new posting.
func (s *State) HasChangedDebtor() bool { return len(s.advances.changed) > 0 }

// TakeChangedDebtor removes and returns the first such account.
func (s *State) TakeChangedDebtor() (key postings.AccountKey) {
	key, s.advances.changed = s.advances.changed[0], s.advances.changed[1:]
	return key
}

// advanceTable holds what accounts owe for the advances of this region's restores.
//
// A restore deposits an advance where a surviving payment's funding is lost. The account repays it as soon as it has a
// local share again, so that repeating the lost funding does not leave it with that money twice.
type advanceTable struct {
	debts map[postings.AccountKey]int64
	// changed lists the debtors with new postings. It is empty between commands.
	changed []postings.AccountKey
}

func (t *advanceTable) observePosting(posting *postings.Posting, isOwn bool) {
	if isOwn && posting.Role == postings.RoleAdvance {
		t.addDebt(posting.Account, posting.GetBalanceChange())
	} else if t.debts[posting.Account] > 0 {
		t.changed = append(t.changed, posting.Account)
	}
}

func (t *advanceTable) addDebt(key postings.AccountKey, change int64) {
	if t.setDebt(key, money.NewSum(t.debts[key]).AddAmount(change).Clamp()); t.debts[key] > 0 {
		t.changed = append(t.changed, key)
	}
}

func (t *advanceTable) setDebt(key postings.AccountKey, debt int64) {
	if t.debts == nil {
		t.debts = map[postings.AccountKey]int64{}
	}
	if t.debts[key] = debt; debt <= 0 {
		delete(t.debts, key)
	}
}

func (t *advanceTable) encodeDebts() (debts []*wire.Debt) {
	for _, key := range slices.Sorted(maps.Keys(t.debts)) {
		debts = append(debts, &wire.Debt{Account: uint32(key), Amount: t.debts[key]})
	}
	return debts
}

func (t *advanceTable) decodeDebts(debts []*wire.Debt) {
	*t = advanceTable{}
	for _, debt := range debts {
		t.setDebt(postings.AccountKey(debt.Account), debt.Amount)
	}
}
