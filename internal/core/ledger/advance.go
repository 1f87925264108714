package ledger

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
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
	return true, l.postAdvance(key, shortfall)
}

func (l *Ledger) postAdvance(key postings.AccountKey, amount int64) error {
	l.clock++
	return l.AppendPosting(&postings.Posting{
		Kind: postings.KindDeposit, Role: postings.RoleAdvance, Timestamp: l.clock, Account: key, Amount: amount,
		PaymentName: postings.NewName(fmt.Appendf(nil, "restore-advance-%d", l.clock)),
	})
}

// coversEndedHold reports whether a void or capture has ended the hold of write, and its account can pay both its debt and the captures.
func (l *Ledger) coversEndedHold(write *Write) bool {
	settlement := write.Answer.Settlement
	return settlement != nil && settlement.Closure.IsEnded() && len(write.Payees) > 0 &&
		settlement.Captured <= new(l.Accounts.GetAccount(write.Account)).GetAvailable().Clamp()-l.Restores.GetDebt(write.Account)
}

// replayEndedHold is replayWrite for a lost hold that satisfies coversEndedHold. It advances what the local share lacks, since a later debit of
// another region, replayed earlier, may have taken what the hold released. The replay of the hold's follow-ups repays that part.
func (l *Ledger) replayEndedHold(write Write) (pb.ReplayOutcome, error) {
	answer := *write.Answer
	answer.ReconcilesHold, answer.Settlement = false, nil
	write.Answer, write.Reserve = &answer, 0
	if shortfall := write.Amount - l.Accounts.GetShare(write.Account, l.options.Region); shortfall > 0 {
		if err := l.postAdvance(write.Account, shortfall); err != nil {
			return 0, err
		}
	}
	return l.replayWrite(&write)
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
