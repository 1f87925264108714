package ledger

import (
	"cmp"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// advanceReplay deposits what the local share lacks for amount, if reconstructed debits after write have taken that much.
// Their own funding may in turn depend on the replayed debit, so no order of replays could fund it.
//
// A debit borrows only if the shares cover all of it. So from version.V5, before the refusal of write, those debits need to explain only what
// the local share and those of the closed regions lack. The rest of its advance is repaid from the latter, which no write can spend first. In a closed
// region, Answer.ReturningAmount can stand in for those debits.
func (l *Ledger) advanceReplay(key postings.AccountKey, amount int64, write *Write, isRefusing bool) (isAdvanced bool, _ error) {
	answer, shortfall := write.Answer, amount-l.Accounts.GetShare(key, l.options.Region)
	unfunded, limit := shortfall, l.Restores.SumReconstructedDebits(key, answer.Timestamp)
	if isRefusing && l.version >= version.V5 {
		isOpen, available := answer.OpenMask&(1<<l.options.Region) != 0, l.SumShares(key, ^answer.OpenMask)
		if unfunded = max(1, amount-available); amount > available && !isOpen {
			limit = max(limit, answer.ReturningAmount)
		}
	}
	if shortfall <= 0 || unfunded > limit-l.Restores.GetDebt(key) {
		return false, nil
	}
	return true, l.postAdvance(key, shortfall)
}

// SumShares returns the sum of the local share and those of the regions in regionMask.
func (l *Ledger) SumShares(key postings.AccountKey, regionMask uint32) (sum int64) {
	for region, share := range new(l.Accounts.GetAccount(key)).Shares {
		if region == l.options.Region || regionMask&(1<<region) != 0 {
			sum = money.AddSaturating(sum, max(0, share.Clamp()))
		}
	}
	return sum
}

func (l *Ledger) postAdvance(key postings.AccountKey, amount int64) error {
	l.clock++
	return l.AppendPosting(&postings.Posting{
		Kind: postings.KindDeposit, Role: postings.RoleAdvance, Timestamp: l.clock, Account: key, Amount: amount,
		PaymentName: postings.NewName(fmt.Appendf(nil, "restore-advance-%d", l.clock)),
	})
}

// maxListedAdvances keeps a list of them within the size of a response.
const maxListedAdvances = 10_000

// ListUnpaidAdvances returns the debts to this region, starting with those that exceed the SumShares of regionMask most. With accountIDs, it
// returns those of the known accounts among them instead, also if they are 0.
func (l *Ledger) ListUnpaidAdvances(regionMask uint32, accountIDs []string) *pb.UnpaidAdvanceList {
	var keys []postings.AccountKey
	if len(accountIDs) == 0 {
		keys = l.Restores.ListDebtors()
	}
	for _, accountID := range accountIDs {
		if key, found := l.Accounts.FindAccount([]byte(accountID)); found {
			keys = append(keys, key)
		}
	}
	var advances []*pb.UnpaidAdvance
	for _, key := range keys {
		advances = append(advances, &pb.UnpaidAdvance{
			AccountId: string(l.Accounts.GetAccountID(key)), Amount: l.Restores.GetDebt(key), Available: l.SumShares(key, regionMask),
		})
	}
	slices.SortStableFunc(advances, func(a, b *pb.UnpaidAdvance) int { return cmp.Compare(b.Amount-b.Available, a.Amount-a.Available) })
	return &pb.UnpaidAdvanceList{Advances: advances[:min(len(advances), maxListedAdvances)]}
}

// RepayAdvances withdraws the debts of the changed accounts, as far as their local shares reach.
func (l *Ledger) RepayAdvances() error {
	for l.Restores.HasChangedDebtor() {
		key := l.Restores.TakeChangedDebtor()
		if l.Accounts.IsForeign(key) {
			l.Restores.RemoveDebt(key)
		}
		amount := min(l.Restores.GetDebt(key), l.getSpendableShare(key).Clamp())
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
