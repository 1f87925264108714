package borrow

import (
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rights"
	"woodhaven.example/escrowdb/internal/core/shard/call"
)

// A reservation borrows before its transaction is decided. After a refusal, the rights go back to the regions that had them.

// observeShares updates the peakShares of a reservation.
func (d *waitingDebit) observeShares(view *rights.View, localRegion int) {
	if d.operation.Terms.GetReservation() == nil {
		return
	}
	if d.peakShares == nil {
		d.peakShares = new(view.Shares)
	}
	for region, share := range view.Shares {
		if region != localRegion {
			d.peakShares[region] = max(d.peakShares[region], share)
		}
	}
}

// ListBorrowedAmounts returns, by region, what a reservation of amount has taken from the others' shares, or nil. It must precede DequeueDebit.
func (b *Borrower) ListBorrowedAmounts(operation *call.Operation, amount int64) (borrowed []int64) {
	if !operation.IsQueued {
		return nil
	}
	debit := b.debitsByID[debitID{operation.Account, operation.PaymentId}]
	if debit.peakShares == nil {
		return nil
	}
	remaining := amount - debit.peakShares[b.turn.Region]
	for region := range b.turn.RegionCount {
		if fall := min(remaining, debit.peakShares[region]-b.ledger.Accounts.GetShare(debit.queue.key, region)); fall > 0 && region != b.turn.Region {
			borrowed = append(append(borrowed, make([]int64, region-len(borrowed))...), fall)
			remaining -= fall
		}
	}
	return borrowed
}

// ReturnRights grants a result of ListBorrowedAmounts to those of its regions that are reachable, as far as no waiting debit needs it.
func (p *Placer) ReturnRights(key postings.AccountKey, borrowed []int64) {
	var amounts rights.Amounts
	view := p.GetView(key)
	for region, amount := range borrowed[:min(len(borrowed), p.turn.RegionCount)] {
		if view.Reachable[region] && region != p.turn.Region {
			amounts[region] = max(0, amount)
		}
	}
	var reserve int64
	if queue := p.borrower.queuesByKey.getItem(key); queue != nil {
		reserve = queue.reserve
	}
	if amounts != (rights.Amounts{}) {
		p.Grant(key, &amounts, reserve)
	}
}
