package borrow

import (
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
)

// suspension exempts a queue from the periodic reviews while they could only repeat the last one (journal/long-debit-queues.md).
//
// A review depends on the account, on the barriers, on the time, and on the state of the shard and its links. So a queue resumes at the
// account's next posting, when its first pending barrier has passed, at its next timeout, and when that state is no longer healthy.
// A peer that stays stalled counts as healthy, since it changes nothing until a debit has waited for link.UnreachableTimeout.
// A queue that resumes too late delays its debits, but never changes their proofs.
type suspension struct {
	// queues may have entries that are outdated by their generation.
	queues waitqueue.Queue[suspendedQueue]
	// The other fields are as of the last resumeQueues.
	passedTicket             barrier.Ticket
	netChangeCount           int
	isHealthy, hasRecentCuts bool
	stalledMask              uint32
}

type suspensionState struct {
	// isUnchanged means that the last review was complete, and that no event has concerned the queue since its start.
	isUnchanged, isSuspended bool
	// generation counts the queue's suspensions.
	generation uint32
}

type suspendedQueue struct {
	queue      *debitQueue
	generation uint32
	// ticket is the first pending one, if hasTicket.
	ticket                  barrier.Ticket
	hasTicket, hasBorrowers bool
}

// markChanged includes queue in the next periodic review.
func (b *Borrower) markChanged(queue *debitQueue) {
	if queue.isUnchanged = false; queue.isSuspended {
		queue.isSuspended, b.queues = false, append(b.queues, queue)
	}
}

func (b *Borrower) resumeQueue(suspended suspendedQueue) {
	if suspended.queue.isSuspended && suspended.generation == suspended.queue.generation {
		b.markChanged(suspended.queue)
	}
}

// resumeQueues resumes the queues for which a barrier, the time or the state of the shard has changed something.
func (b *Borrower) resumeQueues(isCatchingUp bool) {
	state, last := &b.suspension, b.suspension
	state.passedTicket, state.netChangeCount = b.barrier.GetLastPassedTicket(), b.ledger.History.CountAppliedNetChanges()
	state.isHealthy = !isCatchingUp && state.netChangeCount == last.netChangeCount && b.ledger.GetOverdueDeadline() == 0
	state.hasRecentCuts, state.stalledMask = true, 0
	for region := range b.turn.RegionCount {
		if !b.links.IsMember(region) {
			continue
		}
		if region != b.turn.Region && b.links.IsStalled(region, 0) {
			state.stalledMask |= 1 << region
		}
		state.isHealthy = state.isHealthy && !b.turn.Cluster.IsClosed(region) && (region == b.turn.Region || b.isPeerHealthy(region))
		state.hasRecentCuts = state.hasRecentCuts && (region == b.turn.Region || b.hasRecentCut(region))
	}
	if state.isHealthy = state.isHealthy && state.stalledMask == last.stalledMask; !last.isHealthy {
		for _, queue := range b.queues {
			queue.isUnchanged = false
		}
	}
	if state.isHealthy && state.passedTicket == last.passedTicket && state.hasRecentCuts == last.hasRecentCuts {
		state.queues.ExpireItems(b.turn.Now)
		return
	}
	state.queues.Poll(b.turn.Now, func(suspended suspendedQueue) bool {
		mustResume := !state.allows(&suspended)
		if mustResume {
			b.resumeQueue(suspended)
		}
		return mustResume
	})
}

func (b *Borrower) isPeerHealthy(peer int) bool {
	isLending := b.links.GetState(peer) != link.Unreachable && b.canLend(peer)
	return (isLending || link.HasRegion(b.suspension.stalledMask, peer)) && !b.barrier.HasOverdueHolds(peer, math.MaxInt64)
}

// allows reports whether a queue may be suspended, as far as the barriers and the state of the shard are concerned.
func (s *suspension) allows(suspended *suspendedQueue) bool {
	return s.isHealthy && (s.hasRecentCuts || !suspended.hasBorrowers) && (!suspended.hasTicket || s.passedTicket.Precedes(suspended.ticket))
}

// trySuspend reports whether it has suspended queue, which the caller must then remove from b.queues.
func (b *Borrower) trySuspend(queue *debitQueue) bool {
	if !queue.isUnchanged || len(queue.peerRequests) > 0 || b.getExpectedCredits(queue.key) > 0 {
		return false
	}
	suspended := suspendedQueue{queue: queue, generation: queue.generation + 1, hasBorrowers: queue.reserve > 0}
	resumeTime := queue.completeReviewTime + timing.RemoteResendInterval
	addTimeout := func(timeout time.Duration) {
		if timeout > queue.completeReviewTime {
			resumeTime = min(resumeTime, timeout)
		}
	}
	for _, debit := range queue.debits {
		if !b.canSuspend(debit) {
			return false
		}
		if addTimeout(debit.operation.Deadline); debit.state == debitBorrowing {
			addTimeout(debit.ticket.GetTime() + contentionDelay)
		}
		if b.suspension.stalledMask != 0 {
			addTimeout(debit.ticket.GetTime() + link.UnreachableTimeout)
		}
		if debit.isBarrierPending && (!suspended.hasTicket || debit.ticket.Precedes(suspended.ticket)) {
			suspended.ticket, suspended.hasTicket = debit.ticket, true
			addTimeout(b.barrier.GetResendTime(debit.ticket))
		}
	}
	if suspended.hasBorrowers {
		addTimeout(queue.requestTime + requestInterval)
		for _, request := range queue.requests {
			addTimeout(request.time + timing.RemoteResendInterval)
		}
	}
	if resumeTime <= b.turn.Now || !b.suspension.allows(&suspended) {
		return false
	}
	queue.isSuspended, queue.generation = true, suspended.generation
	b.suspension.queues.AddItem(suspended, resumeTime)
	return true
}

// canSuspend is false for a debit that is proposed, or that may need more than a barrier or a grant for its decision.
func (b *Borrower) canSuspend(debit *waitingDebit) bool {
	return debit.state < debitExecuting && !debit.expiries.isWaiting && debit.queue.peerDebits == debit.earlierPeerDebits &&
		debit.bound.amount == math.MaxInt64 && (debit.drawdown == nil || debit.drawdown.netChangeCount == b.suspension.netChangeCount)
}
