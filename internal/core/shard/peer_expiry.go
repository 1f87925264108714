package shard

import (
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// peerExpiryWaiter is a read that waits for the holds that were due in the regions of peerMask at the barrier of ticket.
type peerExpiryWaiter struct {
	operation *call.Operation
	ticket    barrier.Ticket
	peerMask  uint32
}

// reportsExpiryDelay reports whether the expiry of region waits for the archive, by its own state or its recent status.
func (l *Leader) reportsExpiryDelay(region int) bool {
	if region == l.turn.Region {
		return l.barrier.IsExpiryDelayed
	}
	return l.links.IsReceiving(region) && link.HasRegion(l.links.GetStatus(region).GetExpiryDelayedMask(), region)
}

// getDelayedPeerMask returns the other regions whose expiry waits for the archive, by their status or that of a third region.
func (l *Leader) getDelayedPeerMask() (mask uint32) {
	for region := range l.turn.RegionCount {
		if l.links.IsReceiving(region) {
			mask |= l.links.GetStatus(region).GetExpiryDelayedMask()
		}
	}
	return mask &^ (1 << l.turn.Region)
}

// deferUntilPeerExpiry is deferUntilExpiry for the holds of other regions. A READ_AT_CUT does not wait, since its GET_POSITION has.
func (l *Leader) deferUntilPeerExpiry(operation *call.Operation) bool {
	if operation.HasWaitedForPeerExpiry || operation.Operation == wire.Operation_READ_AT_CUT {
		return false
	}
	mask := l.getDelayedPeerMask()
	for peer := range l.turn.RegionCount {
		if link.HasRegion(mask, peer) && !l.readsHeldAmount(operation, peer) {
			mask &^= 1 << peer
		}
	}
	if mask == 0 {
		return false
	}
	operation.HasWaitedForPeerExpiry, operation.CrossRegion = true, true
	ticket := l.barrier.IssueTicket()
	l.barrier.RequestBarrier(ticket)
	l.peerExpiryWaiters = append(l.peerExpiryWaiters, peerExpiryWaiter{operation, ticket, mask})
	return true
}

// pollPeerExpiryWaiters resumes or fails the operations of deferUntilPeerExpiry.
func (l *Leader) pollPeerExpiryWaiters() {
	waiters := l.peerExpiryWaiters
	l.peerExpiryWaiters = nil
	for _, waiter := range waiters {
		switch peer, isPending := l.findPendingExpiryPeer(waiter); {
		case waiter.operation.IsExpired(l.turn.Now):
		case !isPending:
			l.serveOperation(waiter.operation)
		case l.isPeerExpiryFailing(peer):
			l.replyExpiryFailure(waiter.operation, peer)
		default:
			l.barrier.RequestBarrier(waiter.ticket)
			l.peerExpiryWaiters = append(l.peerExpiryWaiters, waiter)
		}
	}
}

func (l *Leader) findPendingExpiryPeer(waiter peerExpiryWaiter) (peer int, found bool) {
	for peer := range l.turn.RegionCount {
		if link.HasRegion(waiter.peerMask, peer) && l.barrier.IsPeerExpiryPending(waiter.ticket, peer) {
			return peer, true
		}
	}
	return 0, false
}
