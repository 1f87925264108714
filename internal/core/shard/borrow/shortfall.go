package borrow

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
)

// lowerAmount takes a debit whose refusal has been proved. If that is a reservation which may be smaller, it reports true, and makes
// the debit wait for the rights that the proof has left. It keeps its place in the queue, and its barrier.
func (b *Borrower) lowerAmount(debit *waitingDebit, refusal pb.Reason) (isLowered bool) {
	operation := debit.operation
	reservation := operation.Terms.GetReservation()
	if reservation == nil || reservation.MinimumAmount == operation.Amount || refusal == pb.Reason_rights_unavailable && b.hasUnreachableShare(debit) {
		return false
	}
	if isLowered = debit.amount > reservation.MinimumAmount; isLowered {
		obtainable := debit.bound.amount
		if b.findBoundedRefusal(debit) == pb.Reason_none {
			_, shortfall := b.findRefusal(debit)
			// The live shares alone may have a debit without an earlier credit. The drawdown is below the shortfall.
			obtainable = debit.amount - shortfall + max(0, b.getDrawdown(debit))
		}
		debit.amount = max(reservation.MinimumAmount, obtainable)
	}
	operation.Shortfall = &ledger.Shortfall{TargetAmount: debit.amount, RegionMask: 1 << b.turn.Region, RightsUnreachable: refusal == pb.Reason_rights_unavailable}
	return isLowered
}

// hasUnreachableShare reports whether an unreachable region is known to have rights of the debit's account. A smaller reservation would then
// leave money behind, so it is refused. Below version.V7, its decider might record that refusal for a sweep.
func (b *Borrower) hasUnreachableShare(debit *waitingDebit) bool {
	for region := range b.turn.RegionCount {
		if region != b.turn.Region && b.links.IsUnreachable(region, debit.ticket.GetTime()) && b.ledger.Accounts.GetShare(debit.queue.key, region) > 0 {
			return b.turn.ClusterVersion >= version.V7
		}
	}
	return false
}

// claimRights returns how much of the rights a waiting debit reserves, given that available is what the older debits leave.
//
// A lowered reservation exceeds the live shares by the debits during its last barrier. It needs a barrier without any, which a stream of
// them would never allow. So it claims what there is, and the account's later debits wait for it.
func (d *waitingDebit) claimRights(available int64) int64 {
	if d.operation.Shortfall == nil || d.amount <= available || available <= 0 {
		return d.amount
	}
	d.isExclusive, d.queue.exclusiveDebit = true, d
	return available
}
