package rights

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/ledger"
)

const (
	// MaxHintedAccounts is the limit on the accounts of one shard that have hints.
	MaxHintedAccounts = 1 << 16
	// unknownAmountFraction is the part of the balance that a hint without an amount claims.
	unknownAmountFraction = 0.8
	// hintSweepCount is the number of accounts that are checked for expired hints in each sweep.
	hintSweepCount = 64
)

// Hint announces debits in a region.
type Hint struct {
	Region int
	// Amount is the expected total of the debits, or 0 if that is unknown.
	Amount int64
	// ExpiryTime is on the clock of Policy.Rebalance.
	ExpiryTime time.Duration
}

// hintTable holds the hints that have neither expired nor been spent.
type hintTable struct {
	// byAccount may hold empty lists, which the sweep removes. accounts lists its keys, in the order of the sweep.
	byAccount map[ledger.AccountKey][]Hint
	accounts  []ledger.AccountKey
}

func (t *hintTable) set(account ledger.AccountKey, hint Hint) bool {
	hints, found := t.byAccount[account]
	if !found {
		if len(t.accounts) == MaxHintedAccounts {
			return false
		}
		t.accounts = append(t.accounts, account)
	}
	t.byAccount[account] = append(slices.DeleteFunc(hints, func(earlier Hint) bool { return earlier.Region == hint.Region }), hint)
	return true
}

// recordDebit counts a confirmed debit against the account's hint for region.
func (t *hintTable) recordDebit(account ledger.AccountKey, region int, amount int64) {
	hints := t.byAccount[account]
	for index := range hints {
		if hint := &hints[index]; hint.Region == region && hint.Amount > 0 {
			if hint.Amount -= amount; hint.Amount <= 0 {
				t.byAccount[account] = slices.Delete(hints, index, index+1)
			}
			return
		}
	}
}

// removeExpired drops the expired hints of the next few accounts, and calls expired for each account that had one.
func (t *hintTable) removeExpired(now time.Duration, expired func(account ledger.AccountKey)) {
	for range min(hintSweepCount, len(t.accounts)) {
		account := t.accounts[0]
		hints := t.byAccount[account]
		remaining := slices.DeleteFunc(hints, func(hint Hint) bool { return hint.ExpiryTime <= now })
		if t.accounts = t.accounts[1:]; len(remaining) > 0 {
			t.byAccount[account], t.accounts = remaining, append(t.accounts, account)
		} else {
			delete(t.byAccount, account)
		}
		if len(remaining) < len(hints) {
			expired(account)
		}
	}
}

// getClaims returns the part of balance that hints claim for each reachable region, and the sum of those parts.
func (t *hintTable) getClaims(account ledger.AccountKey, view *View, balance float64) (claims vector, total float64) {
	for _, hint := range t.byAccount[account] {
		if view.Reachable[hint.Region] {
			if claims[hint.Region] = float64(hint.Amount); hint.Amount == 0 {
				claims[hint.Region] = unknownAmountFraction * balance
			}
			total += claims[hint.Region]
		}
	}
	if total > balance {
		claims.scale(balance / total)
	}
	return claims, min(total, balance)
}
