package shard

import (
	"cmp"
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// deferUntilExpiry reports whether it has taken over an operation whose answer may depend on a hold that is due, but whose expiry waits
// for the archive. Only that has the hold's account, so this applies to every account with a held amount in this region. The operation
// does not wait for the holds that come due after it.
func (l *Leader) deferUntilExpiry(operation *call.Operation) bool {
	if !l.barrier.IsExpiryDelayed {
		return false
	}
	operation.ExpiryWaitTime = cmp.Or(operation.ExpiryWaitTime, l.turn.Now)
	mayHaveOverdueHold := func(accountID string) bool {
		key, found := l.ledger.Accounts.FindAccount([]byte(accountID))
		return found && l.barrier.MayHaveOverdueHold(key)
	}
	if !l.barrier.IsExpiryDelayedAt(operation.ExpiryWaitTime) || !mayHaveOverdueHold(operation.Account) && !slices.ContainsFunc(operation.Accounts, mayHaveOverdueHold) {
		return false
	}
	l.expiryWaiters = append(l.expiryWaiters, operation)
	return true
}

// updateExpiryDelay follows each tick of the expiry, and resumes or fails the operations of deferUntilExpiry.
func (l *Leader) updateExpiryDelay() {
	l.barrier.IsExpiryDelayed = l.expiry.missTime != 0
	if !l.barrier.IsExpiryDelayed {
		l.barrier.EndExpiryDelay()
	} else if now := l.ledger.PredictExpiryTime(l.proposer.ReadClock(false)); !l.ledger.HasDueHold(min(l.expiry.checkpoint, now)) {
		l.expiry.checkpoint = now
		l.barrier.AdvanceExpiryCheckpoint()
	}
	waiters := l.expiryWaiters
	l.expiryWaiters = nil
	for _, operation := range waiters {
		switch {
		case operation.IsExpired(l.turn.Now):
		case !l.barrier.IsExpiryDelayedAt(operation.ExpiryWaitTime):
			l.serveOperation(operation)
		case l.expiry.isFailing:
			l.replyExpiryFailure(operation, l.turn.Region)
		default:
			l.expiryWaiters = append(l.expiryWaiters, operation)
		}
	}
}

func (l *Leader) replyExpiryFailure(operation *call.Operation, region int) {
	l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "the account may have a hold that is past its expire_time, and the expiry needs "+
		"archived history of shard %d in region %s, which cannot be read now", l.shard, l.turn.Cluster.Regions[region].Name)
}

func (l *Leader) fillStatus(peer int, status *wire.LinkStatus) {
	l.replication.FillStatus(peer, status)
	status.IsExpiryFailing = l.barrier.IsExpiryDelayed && l.expiry.isFailing && l.turn.ClusterVersion >= version.V5
	for region := range l.turn.RegionCount {
		if l.links.IsReceiving(region) && l.links.GetStatus(region).GetIsExpiryFailing() && l.turn.ClusterVersion >= version.V5 {
			status.ExpiryFailingMask |= 1 << region
		}
		if l.reportsExpiryDelay(region) && l.turn.ClusterVersion >= version.V5 {
			status.ExpiryDelayedMask |= 1 << region
		}
	}
}

// isPeerExpiryFailing reports whether the expiry of peer fails, by its status or, if none arrives, by that of a third region.
func (l *Leader) isPeerExpiryFailing(peer int) bool {
	if l.links.IsReceiving(peer) {
		return l.links.GetStatus(peer).GetIsExpiryFailing()
	}
	for relay := range l.turn.RegionCount {
		if link.HasRegion(l.links.GetStatus(relay).GetExpiryFailingMask(), peer) && l.links.IsReceiving(relay) {
			return true
		}
	}
	return false
}

// rejectIfPeerExpiryFails reports whether it has failed a read of holds or held amounts, which may include a hold that another region cannot expire.
func (l *Leader) rejectIfPeerExpiryFails(operation *call.Operation) bool {
	if !showsHeldAmounts(operation.Operation) {
		return false
	}
	for peer := range l.turn.RegionCount {
		if peer != l.turn.Region && l.isPeerExpiryFailing(peer) && l.readsHeldAmount(operation, peer) {
			l.replyExpiryFailure(operation, peer)
			return true
		}
	}
	return false
}

// readsHeldAmount reports whether an account of operation has a held amount in region.
func (l *Leader) readsHeldAmount(operation *call.Operation, region int) bool {
	hasHeldAmount := func(accountID string) bool {
		key, found := l.ledger.Accounts.FindAccount([]byte(accountID))
		return found && l.ledger.Accounts.HasHeldAmount(key, region)
	}
	return hasHeldAmount(operation.Account) || slices.ContainsFunc(operation.Accounts, hasHeldAmount)
}

// showsHeldAmounts reports whether the answer to operation has the state of a hold, or an account's held amount.
func showsHeldAmounts(operation wire.Operation) bool {
	return operation == wire.Operation_GET_ACCOUNT || operation == wire.Operation_READ_AT_CUT ||
		operation == wire.Operation_GET_HOLD || operation == wire.Operation_LIST_HOLDS
}
