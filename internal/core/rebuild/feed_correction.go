package rebuild

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// CorrectionKey selects the credits of an account from the start of a result of mergePeriods to that of the next. They differ from what the feed
// lists only within that period, so a correction at its end is exact for every time outside the periods.
type CorrectionKey struct {
	AccountID string
	PeriodEnd cut.Timestamp
}

// UnlistedCredit is what one shard adds to a feed correction.
type UnlistedCredit struct {
	CorrectionKey
	Sum money.Sum
}

// mergePeriods returns the union of the summarized periods of all shards, in ascending order.
func mergePeriods(inbox []Message) (merged []history.SummarizedPeriod) {
	var periods []history.SummarizedPeriod
	for _, message := range inbox {
		periods = append(periods, message.OwnPeriods...)
	}
	slices.SortFunc(periods, func(a, b history.SummarizedPeriod) int { return cmp.Compare(a.After, b.After) })
	for _, period := range periods {
		if last := len(merged) - 1; last >= 0 && period.After < merged[last].Until {
			merged[last].Until = max(merged[last].Until, period.Until)
		} else {
			merged = append(merged, period)
		}
	}
	return merged
}

// findPeriodEnd returns the CorrectionKey.PeriodEnd of a posting at timestamp. Those before all periods count with the first, and sum to 0.
func findPeriodEnd(periods []history.SummarizedPeriod, timestamp cut.Timestamp) (end cut.Timestamp) {
	for index, period := range periods {
		if index == 0 || period.After < timestamp {
			end = period.Until
		}
	}
	return end
}

func (r *Rebuilder) sendUnlistedCredits(periods []history.SummarizedPeriod, output outbox) error {
	unlisted := map[CorrectionKey]money.Sum{}
	err := r.addUnlistedCredits(periods, unlisted)
	for key, sum := range unlisted {
		message := output.getMessage(key.AccountID)
		message.UnlistedCredits = append(message.UnlistedCredits, UnlistedCredit{key, sum})
	}
	return err
}

// postFeedCorrections makes the payees and corrections in the region's streams add up to their credits.
func (r *Rebuilder) postFeedCorrections(inbox []Message, _ outbox) error {
	l, unlisted := r.Ledger, map[CorrectionKey]money.Sum{}
	for _, message := range inbox {
		for _, credit := range message.UnlistedCredits {
			unlisted[credit.CorrectionKey] = unlisted[credit.CorrectionKey].Add(credit.Sum)
		}
	}
	compareKeys := func(a, b CorrectionKey) int {
		return cmp.Or(cmp.Compare(a.PeriodEnd, b.PeriodEnd), cmp.Compare(a.AccountID, b.AccountID))
	}
	for _, key := range slices.SortedFunc(maps.Keys(unlisted), compareKeys) {
		account, found := l.Accounts.FindAccount([]byte(key.AccountID))
		if !found {
			return fmt.Errorf("%w: the payee %q of a debit is unknown", postings.ErrInvariant, key.AccountID)
		}
		for _, amount := range postings.SplitSum(unlisted[key]) {
			l.RaiseClock(l.GetClock() + 1)
			// A period without summaries has no end.
			correction := postings.NewFeedCorrection(account, amount, cmp.Or(key.PeriodEnd, l.GetClock()))
			correction.Timestamp = l.GetClock()
			if err := l.AppendPosting(correction); err != nil {
				return err
			}
		}
	}
	return nil
}

// addUnlistedCredits adds this shard's own credits to unlisted, and subtracts what the feed lists for them.
func (r *Rebuilder) addUnlistedCredits(periods []history.SummarizedPeriod, unlisted map[CorrectionKey]money.Sum) error {
	l := r.Ledger
	return r.VisitOwnRecords(0, func(records []byte) error {
		return postings.VisitStreamPostings(records, func(posting *postings.Posting) {
			addAmount := func(accountID []byte, amount int64) {
				key := CorrectionKey{string(accountID), findPeriodEnd(periods, posting.GetFeedTimestamp())}
				unlisted[key] = unlisted[key].AddAmount(amount)
			}
			switch {
			case posting.IsRefused() || posting.Kind == postings.KindHold || l.Accounts.IsForeign(posting.Account):
			case posting.Kind == postings.KindCredit:
				addAmount(l.Accounts.GetAccountID(posting.Account), posting.Amount)
			case posting.Kind == postings.KindGrant:
				addAmount(l.Accounts.GetAccountID(posting.Account), -posting.GetFeedCorrection())
			default:
				posting.VisitPayees(func(payeeID []byte, amount int64) { addAmount(payeeID, -amount) })
			}
		})
	})
}
