package borrow

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/rights"
)

const (
	// headDebitCount is the number of debits that a partial review leaves waiting before it skips to the new ones.
	headDebitCount = 16
	// A queue of up to shortQueueLength debits gets only complete reviews. A longer one must have earned a visit for each further debit:
	// visitsPerArrival for every arrival since the last complete review, and one per visitInterval.
	shortQueueLength = 64
	visitsPerArrival = 4
	visitInterval    = 16 * time.Microsecond
)

// reviewState keeps the cost of the reviews per debit independent of the length of its queue (journal/long-debit-queues.md).
//
// Rights go to the oldest debits, and barriers pass in the order of arrival. So a partial review visits the head of the queue, for as long
// as it finds debits to decide, and then the new debits, which start their barrier. The others keep their state and their part
// of the reserve until the next complete review.
type reviewState struct {
	completeReviewTime time.Duration
	// arrivalCount counts the debits since the last complete review, and newCount those since any review, which are last in the queue.
	arrivalCount, newCount int
	// isUnsorted means that a retry with an earlier priority has been appended.
	isUnsorted bool
}

// review is the state of one pass over a queue.
type review struct {
	view rights.View
	// local and obtainable are the local share and all rights that can arrive, less the proposed debits. reachable is the sum of the
	// shares of the reachable regions.
	local, obtainable, reachable int64
	oldestBorrower               *waitingDebit
	needsQuery, hasFailedBound   bool
}

func (q *debitQueue) appendDebit(debit *waitingDebit) {
	q.isUnsorted = q.isUnsorted || len(q.debits) > 0 && debit.priority < q.debits[len(q.debits)-1].priority
	q.debits = append(q.debits, debit)
	q.progress.CountRequest()
	q.arrivalCount++
	q.newCount++
}

// reviewQueue assigns the account's rights to its waiting debits, oldest first. It proposes those that the local share
// covers, refuses those that nothing covers, and asks for the rights that the rest need.
func (b *Borrower) reviewQueue(queue *debitQueue) {
	pass := b.startReview(queue.key)
	queue.isUnchanged = true
	for region, isReachable := range pass.view.Reachable[:b.turn.RegionCount] {
		queue.isUnchanged = queue.isUnchanged && (isReachable || !b.links.IsMember(region) || link.HasRegion(b.suspension.stalledMask, region))
	}
	pass.local -= b.payRecentDebits(queue, pass.local)
	if len(queue.debits) <= shortQueueLength+visitsPerArrival*queue.arrivalCount+int((b.turn.Now-queue.completeReviewTime)/visitInterval) {
		b.reviewAllDebits(queue, &pass)
	} else {
		queue.isUnchanged = false
		b.reviewHeadAndNewDebits(queue, &pass)
	}
	if pass.needsQuery {
		b.queryBalance(queue, pass.hasFailedBound)
	}
	if pass.oldestBorrower != nil && b.turn.Now-queue.requestTime >= requestInterval {
		b.sendRequests(queue, &pass.view, queue.reserve-pass.local, pass.oldestBorrower)
	}
}

func (b *Borrower) startReview(key postings.AccountKey) review {
	pass := review{view: b.getView(key)}
	pass.local = pass.view.Shares[b.turn.Region]
	for region, share := range pass.view.Shares[:b.turn.RegionCount] {
		if pass.reachable = money.AddSaturating(pass.reachable, share); region != b.turn.Region && !b.canLend(region) {
			pass.view.Shares[region], pass.view.Reachable[region] = 0, false
		}
		pass.obtainable = money.AddSaturating(pass.obtainable, pass.view.Shares[region])
	}
	return pass
}

func (b *Borrower) reviewAllDebits(queue *debitQueue, pass *review) {
	if queue.isUnsorted {
		slices.SortStableFunc(queue.debits, func(first, second *waitingDebit) int { return cmp.Compare(first.priority, second.priority) })
	}
	b.turn.Counters["debit_visits"] += uint64(len(queue.debits))
	queue.debits = slices.DeleteFunc(queue.debits, b.endIfExpired)
	queue.dropUnusedDrawdowns()
	queue.reviewState, queue.reserve, queue.largestBorrow = reviewState{completeReviewTime: b.turn.Now}, 0, 0
	for _, debit := range queue.debits {
		b.reviewDebit(debit, pass)
	}
}

func (b *Borrower) reviewHeadAndNewDebits(queue *debitQueue, pass *review) {
	skippedReserve, earlierLargestBorrow, newStart := queue.reserve, queue.largestBorrow, len(queue.debits)-queue.newCount
	queue.reserve, queue.largestBorrow, queue.newCount = 0, 0, 0
	headEnd := 0
	for waitingCount := 0; headEnd < newStart && waitingCount < headDebitCount; headEnd++ {
		debit := queue.debits[headEnd]
		if debit.state == debitBorrowing {
			skippedReserve -= min(skippedReserve, debit.amount)
		}
		if b.endIfExpired(debit) {
			continue
		}
		if b.reviewDebit(debit, pass); debit.state < debitExecuting {
			waitingCount++
		}
	}
	if skippedReserve > 0 {
		queue.reserve += min(skippedReserve, max(0, pass.obtainable-queue.reserve))
		queue.largestBorrow = max(queue.largestBorrow, earlierLargestBorrow)
	}
	for _, debit := range queue.debits[newStart:] {
		if !b.endIfExpired(debit) {
			b.reviewDebit(debit, pass)
		}
	}
	b.turn.Counters["debit_visits"] += uint64(headEnd + len(queue.debits) - newStart)

	// The head's remaining debits move up to the skipped ones, which stay where they are.
	remaining := slices.DeleteFunc(queue.debits[:headEnd], func(debit *waitingDebit) bool { return debit.state == debitEnded })
	start := headEnd - len(remaining)
	copy(queue.debits[start:], remaining)
	clear(queue.debits[:start])
	queue.debits = queue.debits[start:]
}

// endIfExpired reports whether debit has ended, now or earlier.
func (b *Borrower) endIfExpired(debit *waitingDebit) bool {
	if debit.state < debitExecuting && debit.operation.IsExpired(b.turn.Now) {
		debit.queue.expired.addDebit(debit, b.turn.Now)
		b.DequeueDebit(debit.operation)
	}
	return debit.state == debitEnded
}

// reviewDebit must be called in the order of the queue, whose reserve is that of the debits before this one.
func (b *Borrower) reviewDebit(debit *waitingDebit, pass *review) {
	queue := debit.queue
	if b.observeShares(debit.loan, &pass.view); debit.state == debitRefusing {
		return
	}
	if debit.state == debitExecuting || debit.amount <= pass.local-queue.getReserve(debit.amount) {
		if debit.state != debitExecuting {
			b.executeDebit(debit)
		}
		pass.local, pass.obtainable = max(0, pass.local-debit.amount), max(0, pass.obtainable-debit.amount)
		return
	}
	debit.operation.ArrivalPosition = b.ledger.History.GetArrivalCount() // It is held back, so it cannot take effect yet.
	hasOverdueHolds := b.expireOverdueHolds(debit)
	refusal, isPending := b.decideRefusal(debit, pass.reachable)
	debit.isBarrierPending = isPending
	if refusal != pb.Reason_none && !hasOverdueHolds && b.requireWatch(debit) {
		if b.lowerAmount(debit, refusal) {
			b.reviewDebit(debit, pass)
			return
		}
		debit.state = debitRefusing
		b.proposeWrite(debit.operation, refusal, queue.getReserve(debit.amount))
		return
	}
	debit.state = debitUncovered
	claimed := debit.claimRights(pass.obtainable - queue.reserve)
	if claimed <= pass.obtainable-queue.reserve {
		debit.state, queue.reserve = debitBorrowing, queue.reserve+claimed
		if pass.oldestBorrower = cmp.Or(pass.oldestBorrower, debit); queue.reserve <= pass.obtainable-b.sumUnresponsiveShares(debit, &pass.view) {
			if queue.largestBorrow = max(queue.largestBorrow, debit.amount); debit.isExclusive {
				queue.largestBorrow = math.MaxInt64
			}
		} else {
			queue.isUnchanged = false // Any cut may make the lenders responsive.
		}
	} else if peer, isStalled := b.barrier.FindStalledPeer(debit.ticket); isStalled {
		b.failForStalledPeer(debit, peer)
		return
	} else {
		b.requireWatch(debit) // Its round fetches the credit that may fund the debit.
	}
	if b.needsBound(debit, pass.reachable) {
		pass.needsQuery = true
		pass.hasFailedBound = pass.hasFailedBound || debit.amount <= debit.bound.amount && debit.bound.amount < math.MaxInt64
	}
	if isPending && (debit.state == debitUncovered || debit.isExclusive || b.turn.Now-debit.ticket.GetTime() >= contentionDelay) {
		b.barrier.RequestBarrier(debit.ticket)
		b.barrier.RequestCheck(debit.ticket, queue.key, &queue.progress)
	}
}
