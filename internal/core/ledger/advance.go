package ledger

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// advanceReplay deposits what the local share lacks for amount, if reconstructed debits after timestamp have taken that much.
// Their own funding may in turn depend on the replayed debit, so no order of replays could fund it.
//
// A debit borrows only if the shares cover all of it. So from version.V5, one that isRefusing needs those debits to explain only what the
// whole balance lacks. The rest of its advance is then repaid from the other regions' shares.
func (l *Ledger) advanceReplay(key postings.AccountKey, amount int64, timestamp cut.Timestamp, isRefusing bool) (isAdvanced bool, _ error) {
	shortfall := amount - l.Accounts.GetShare(key, l.options.Region)
	unfunded := shortfall
	if isRefusing && l.version >= version.V5 {
		unfunded = max(1, amount-new(l.Accounts.GetAccount(key)).GetAvailable().Clamp())
	}
	if shortfall <= 0 || unfunded > l.Restores.SumReconstructedDebits(key, timestamp)-l.Restores.GetDebt(key) {
		return false, nil
	}
	l.clock++
	return true, l.AppendPosting(&postings.Posting{
		Kind: postings.KindDeposit, Role: postings.RoleAdvance, Timestamp: l.clock, Account: key, Amount: shortfall,
		PaymentName: postings.NewName(fmt.Appendf(nil, "restore-advance-%d", l.clock)),
	})
}

// RepayAdvances withdraws the debts of the changed accounts, as far as their local shares reach.
func (l *Ledger) RepayAdvances() error {
	for l.Restores.HasChangedDebtor() {
		key := l.Restores.TakeChangedDebtor()
		amount := min(l.Restores.GetDebt(key), l.Accounts.GetShare(key, l.options.Region))
		if amount <= 0 {
			continue
		}
		l.clock++
		err := l.AppendPosting(&postings.Posting{
			Kind: postings.KindWithdrawal, Role: postings.RoleAdvance, Timestamp: l.clock, Account: key, Amount: amount,
			PaymentName: postings.NewName(fmt.Appendf(nil, "restore-repayment-%d", l.clock)),
		})
		if err != nil {
			return err
		}
	}
	return nil
}
