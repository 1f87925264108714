package borrow

import (
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// debitExpiries keeps a debit from being refused for the funds of holds that were overdue at its arrival, in any reachable region.
type debitExpiries struct {
	// cutoff is the shard's clock at the debit's arrival.
	cutoff cut.Timestamp
	// answeredMask has the peers that have no such hold left.
	answeredMask uint32
	// isWaiting is the last result of expireOverdueHolds.
	isWaiting bool
}

type queueExpiries struct {
	// isExpiring means that a batch of this region's expiries is in flight.
	isExpiring bool
	// queries is indexed by peer.
	queries []sentExpiryQuery
}

type sentExpiryQuery struct {
	cutoff cut.Timestamp
	amount int64
	time   time.Duration
}

// expireOverdueHolds reports whether the account of debit may have holds that were overdue at its arrival, and requests their expiry.
// Once they are gone, the debit needs a new barrier, which brings the expiries of the peers, and a new bound.
func (b *Borrower) expireOverdueHolds(debit *waitingDebit) (isWaiting bool) {
	if debit.operation.Replay != nil {
		return false
	}
	queue, state := debit.queue, &debit.expiries
	if !queue.expiries.isExpiring && b.ledger.GetOverdueDeadline() != 0 {
		queue.expiries.isExpiring = b.expireHolds(queue.key, state.cutoff, func() {
			queue.expiries.isExpiring = false
			b.markDue(queue)
		})
	}
	isWaiting = queue.expiries.isExpiring && len(b.ledger.Holds.ListDueHolds(queue.key, min(state.cutoff, b.ledger.GetExpiryTime()), 1)) > 0
	for peer := range b.turn.RegionCount {
		if state.answeredMask&(1<<peer) == 0 && b.barrier.HasOverdueHolds(peer, state.cutoff) &&
			b.ledger.Accounts.HasHeldAmount(queue.key, peer) && !b.links.IsUnreachable(peer, debit.ticket.GetTime()) {
			isWaiting = true
			b.sendExpiryQuery(debit, peer)
		}
	}
	if state.isWaiting && !isWaiting {
		b.renewTicket(debit)
		debit.firstTicket, debit.bound, debit.number = debit.ticket, balanceBound{amount: math.MaxInt64}, b.debitCount
		b.debitCount++
	}
	state.isWaiting = isWaiting
	return isWaiting
}

// sendExpiryQuery sends none if a recent one serves debit too.
func (b *Borrower) sendExpiryQuery(debit *waitingDebit, peer int) {
	queue := debit.queue
	if queue.expiries.queries == nil {
		queue.expiries.queries = make([]sentExpiryQuery, b.turn.RegionCount)
	}
	last, next := &queue.expiries.queries[peer], sentExpiryQuery{b.ledger.GetClock(), money.AddSaturating(queue.reserve, debit.amount), b.turn.Now}
	interval := timing.RemoteResendInterval
	if debit.expiries.cutoff > last.cutoff || next.amount > last.amount {
		interval = reviewInterval
	}
	if next.time-last.time >= interval {
		*last = next
		message := b.links.GetMessage(peer)
		message.ExpiryQueries = append(message.ExpiryQueries, &wire.ExpiryQuery{Account: uint32(queue.key), Cutoff: next.cutoff, Amount: next.amount})
	}
}

// ReceiveExpiryAnswer takes a query for which peer has no hold left.
func (b *Borrower) ReceiveExpiryAnswer(peer int, answer *wire.ExpiryQuery) {
	queue := b.queuesByKey.getItem(postings.AccountKey(answer.Account))
	if queue == nil {
		return
	}
	for _, debit := range queue.debits {
		if state := &debit.expiries; state.cutoff <= answer.Cutoff && state.answeredMask&(1<<peer) == 0 {
			// A partial review may have skipped the debit, whose barrier can be older than the expiries all the same.
			state.answeredMask, state.isWaiting = state.answeredMask|1<<peer, true
		}
	}
	b.markDue(queue)
}
