package borrow

import (
	"math"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// listRecentActivity returns the entries of the last creditHorizon, after the one that precedes them. It returns none unless a
// balanceQuery has recently named the account, which is then overdrawn in several regions.
func (b *Borrower) listRecentActivity(key postings.AccountKey) []activityEntry {
	account := b.bounds.accounts.getItem(key)
	if account == nil || account.releaseWatch == nil {
		return nil
	}
	first := len(account.log.entries) - 1
	for first > 0 && account.log.entries[first].applyTime >= b.turn.Now-creditHorizon {
		first--
	}
	return account.log.entries[first:]
}

// needsOnlyIdleRights reports whether this region's recent credits to an overdrawn account cover debit.
//
// Regions that exchange the credits which their own debits are about to spend pay no more debits. But the rights in flight count as
// balance, and so prevent the refusal of all the others.
func (b *Borrower) needsOnlyIdleRights(debit *waitingDebit) bool {
	entries, credits := b.listRecentActivity(debit.queue.key), int64(0)
	for index := 1; index < len(entries); index++ {
		credits = money.AddSaturating(credits, max(0, entries[index].sum-entries[index-1].sum))
	}
	return credits >= debit.amount
}

// getIdleRights bounds the part of the local share that this region's waiting debits have recently left unspent, or cannot spend.
func (b *Borrower) getIdleRights(key postings.AccountKey) int64 {
	idle, entries := int64(math.MaxInt64), b.listRecentActivity(key)
	if queue := b.queuesByKey.getItem(key); queue != nil && len(queue.debits) > 0 {
		for index := 1; index < len(entries); index++ {
			idle = min(idle, entries[index].share)
		}
		idle = max(idle, b.ledger.Accounts.GetShare(key, b.turn.Region)-b.sumPayableDebits(queue))
	}
	return idle
}

// sumPayableDebits returns the sum of the waiting debits whose amount is within the reachable shares plus the expected local credits.
func (b *Borrower) sumPayableDebits(queue *debitQueue) (sum int64) {
	funds := b.getExpectedCredits(queue.key)
	for _, share := range b.getView(queue.key).Shares {
		funds = money.AddSaturating(funds, share)
	}
	for _, debit := range queue.debits {
		if debit.amount <= funds {
			sum = money.AddSaturating(sum, debit.amount)
		}
	}
	return sum
}
