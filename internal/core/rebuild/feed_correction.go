package rebuild

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func (r *Rebuilder) sendUnlistedCredits(output outbox) error {
	unlisted := map[string]money.Sum{}
	for shard := range output.messages {
		output.messages[shard].UnlistedCredits = map[string]money.Sum{}
	}
	err := r.addUnlistedCredits(unlisted)
	for accountID, sum := range unlisted {
		output.getMessage(accountID).UnlistedCredits[accountID] = sum
	}
	return err
}

// postFeedCorrections makes the payees and corrections in the region's streams add up to their credits.
func (r *Rebuilder) postFeedCorrections(inbox []Message, _ outbox) error {
	l, unlisted := r.Ledger, map[string]money.Sum{}
	for _, message := range inbox {
		for accountID, sum := range message.UnlistedCredits {
			unlisted[accountID] = unlisted[accountID].Add(sum)
		}
	}
	for _, accountID := range slices.Sorted(maps.Keys(unlisted)) {
		key, found := l.Accounts.FindAccount([]byte(accountID))
		if !found {
			return fmt.Errorf("%w: the payee %q of a debit is unknown", postings.ErrInvariant, accountID)
		}
		for _, amount := range postings.SplitSum(unlisted[accountID]) {
			l.RaiseClock(l.GetClock() + 1)
			if err := l.AppendPosting(&postings.Posting{Kind: postings.KindGrant, Timestamp: l.GetClock(), Account: key,
				Derived: binary.AppendVarint(nil, amount)}); err != nil {
				return err
			}
		}
	}
	return nil
}

// addUnlistedCredits adds this shard's own credits to unlisted, by account ID, and subtracts what the feed lists for them.
func (r *Rebuilder) addUnlistedCredits(unlisted map[string]money.Sum) error {
	l := r.Ledger
	addAmount := func(accountID []byte, amount int64) {
		unlisted[string(accountID)] = unlisted[string(accountID)].AddAmount(amount)
	}
	return r.VisitOwnRecords(0, func(records []byte) error {
		return postings.VisitStreamPostings(records, func(posting *postings.Posting) {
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
