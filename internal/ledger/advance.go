package ledger

import (
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/wire"
)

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
	debt := t.debts[posting.Account]
	if isOwn && posting.Role == postings.RoleAdvance {
		debt = money.NewSum(debt).AddAmount(posting.GetBalanceChange()).Clamp()
		t.setDebt(posting.Account, debt)
	}
	if debt > 0 {
		t.changed = append(t.changed, posting.Account)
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

// addReconstructedDebit is called with each RolePartial posting of this region that takes its amount from the share.
func (s *ReplayState) addReconstructedDebit(debit *postings.Posting) {
	s.replay.Debits = append(s.replay.Debits, &wire.ReconstructedDebit{Account: uint32(debit.Account), Timestamp: debit.Timestamp, Amount: debit.Amount})
}

// sumReconstructedDebits returns what restores have taken from an account for writes that follow timestamp.
func (s *ReplayState) sumReconstructedDebits(key postings.AccountKey, timestamp cut.Timestamp) (sum int64) {
	for _, debit := range s.replay.GetDebits() {
		if postings.AccountKey(debit.Account) == key && debit.Timestamp > timestamp {
			sum = money.AddSaturating(sum, debit.Amount)
		}
	}
	return sum
}

// advanceReplay deposits what the local share lacks for amount, if reconstructed debits after timestamp have taken that much.
// Their own funding may in turn depend on the replayed debit, so no order of replays could fund it.
func (l *Ledger) advanceReplay(key postings.AccountKey, amount int64, timestamp cut.Timestamp) (isAdvanced bool, _ error) {
	shortfall := amount - l.Accounts.GetShare(key, l.options.Region)
	if shortfall <= 0 || shortfall > l.Restores.sumReconstructedDebits(key, timestamp)-l.Restores.advances.debts[key] {
		return false, nil
	}
	l.clock++
	return true, l.appendPosting(&postings.Posting{
		Kind: postings.KindDeposit, Role: postings.RoleAdvance, Timestamp: l.clock, Account: key, Amount: shortfall,
		PaymentName: postings.NewName(fmt.Appendf(nil, "restore-advance-%d", l.clock)),
	})
}

// repayAdvances withdraws the debts of the changed accounts, as far as their local shares reach.
func (l *Ledger) repayAdvances() error {
	for table := &l.Restores.advances; len(table.changed) > 0; table.changed = table.changed[1:] {
		key := table.changed[0]
		amount := min(table.debts[key], l.Accounts.GetShare(key, l.options.Region))
		if amount <= 0 {
			continue
		}
		l.clock++
		err := l.appendPosting(&postings.Posting{
			Kind: postings.KindWithdrawal, Role: postings.RoleAdvance, Timestamp: l.clock, Account: key, Amount: amount,
			PaymentName: postings.NewName(fmt.Appendf(nil, "restore-repayment-%d", l.clock)),
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// hasDebts reports whether any account owes an advance.
func (t *advanceTable) hasDebts() bool { return len(t.debts) > 0 }
