package borrow

import (
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
)

// drawdown bounds how far an account's available balance at the start of a barrier exceeded the sum of its live shares, once
// that barrier has passed.
//
// The live shares are no state that ever existed: they may include a debit of one region without a credit that another region
// confirmed before it. But at the start of the barrier, each peer had confirmed a prefix of its stream that ends among the
// postings applied since then. So the bound is the sum of each peer's fall from its highest such prefix, and of this region's
// exact change since then.
type drawdown struct {
	ticket barrier.Ticket
	// amounts is indexed by origin. That of this region is the sum of its debits.
	amounts [config.MaxRegions]int64
	// These are the sums of this region's credits by transfers, and of its other ones.
	localTransferCredits, localOtherCredits int64
	// netChangeCount is the number of applied net changes when ticket was issued. The postings in a later one are unknown.
	netChangeCount int
	// isUsed is the mark of dropUnusedDrawdowns.
	isUsed bool
}

// drawdownObserver updates the drawdowns of waiting debits and the activity logs, and passes every event on.
type drawdownObserver struct {
	ledger.Observer
	borrower *Borrower
}

// ObserveActivity implements ledger.Observer.
func (o drawdownObserver) ObserveActivity(activity ledger.Activity) {
	o.Observer.ObserveActivity(activity)
	if activity.Origin == o.borrower.turn.Region && !activity.IsRefused {
		o.borrower.logActivity(&activity)
	}
	if queue := o.borrower.queuesByKey.getItem(activity.Account); queue != nil && !activity.IsRefused {
		o.borrower.markChanged(queue)
		if activity.Origin != o.borrower.turn.Region && activity.Change < 0 {
			queue.peerDebits -= activity.Change
		}
		for _, tracked := range queue.drawdowns {
			if o.borrower.barrier.HasStarted(tracked.ticket) {
				tracked.addActivity(&activity, activity.Origin == o.borrower.turn.Region)
			}
		}
	}
}

// ObserveGrant implements ledger.Observer.
func (o drawdownObserver) ObserveGrant(account postings.AccountKey, share int64) {
	o.Observer.ObserveGrant(account, share)
	o.borrower.logIncomingGrant(account)
	if queue := o.borrower.queuesByKey.getItem(account); queue != nil {
		queue.hasNewGrant, queue.grantDeadline = true, o.borrower.turn.Now+grantTimeout
	}
}

// ObserveAnyGrant implements ledger.ShareObserver.
func (o drawdownObserver) ObserveAnyGrant(account postings.AccountKey) {
	if queue := o.borrower.queuesByKey.getItem(account); queue != nil {
		o.borrower.markChanged(queue)
	}
}

func (d *drawdown) addActivity(activity *ledger.Activity, isLocal bool) {
	switch amount := &d.amounts[activity.Origin]; {
	case activity.Change < 0:
		*amount = money.AddSaturating(*amount, -activity.Change)
	case isLocal && activity.IsTransferCredit:
		d.localTransferCredits = money.AddSaturating(d.localTransferCredits, activity.Change)
	case isLocal:
		d.localOtherCredits = money.AddSaturating(d.localOtherCredits, activity.Change)
	case activity.IsTransferCredit: // It may have been confirmed before the debits that precede it in its stream.
	case *amount < math.MaxInt64:
		*amount = max(0, *amount-activity.Change)
	}
}

// trackDrawdown must be called when debit gets a new ticket. The debits of one barrier share a drawdown.
func (b *Borrower) trackDrawdown(debit *waitingDebit) {
	queue := debit.queue
	if count := len(queue.drawdowns); count == 0 || b.barrier.HasStarted(queue.drawdowns[count-1].ticket) {
		queue.drawdowns = append(queue.drawdowns, &drawdown{ticket: debit.ticket, netChangeCount: b.ledger.History.CountAppliedNetChanges()})
	}
	debit.drawdown, debit.isWatchedSinceTicket = queue.drawdowns[len(queue.drawdowns)-1], debit.releaseWatch != nil
}

// getDrawdown returns the bound so far, or math.MaxInt64 if it is unknown.
func (b *Borrower) getDrawdown(debit *waitingDebit) (sum int64) {
	if !b.barrier.HasStarted(debit.ticket) {
		return 0 // Such a barrier passes only if no peer is reachable, and the live shares are then this region's current state.
	}
	if debit.drawdown == nil || debit.drawdown.netChangeCount != b.ledger.History.CountAppliedNetChanges() {
		return math.MaxInt64
	}
	for _, amount := range debit.drawdown.amounts[:b.turn.RegionCount] {
		sum = money.AddSaturating(sum, amount)
	}
	if sum == math.MaxInt64 {
		return sum
	}
	// Without a watch, a transfer may have been confirmed before the barrier and credited after it.
	laterCredits := debit.drawdown.localOtherCredits
	if debit.isWatchedSinceTicket {
		laterCredits = money.AddSaturating(laterCredits, debit.drawdown.localTransferCredits)
	}
	return sum - laterCredits
}

// dropUnusedDrawdowns keeps those to which a debit of the queue refers.
func (q *debitQueue) dropUnusedDrawdowns() {
	for _, debit := range q.debits {
		if debit.drawdown != nil {
			debit.drawdown.isUsed = true
		}
	}
	q.drawdowns = slices.DeleteFunc(q.drawdowns, func(tracked *drawdown) bool {
		isUsed := tracked.isUsed
		tracked.isUsed = false
		return !isUsed
	})
}
