package borrow

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
)

// lowerAmount takes a debit whose refusal has been proved. If that is a reservation which may be smaller, it reports true, and makes
// the debit wait for the rights that the proof has left. It keeps its place in the queue, and its barrier.
func (b *Borrower) lowerAmount(debit *waitingDebit, refusal pb.Reason) (isLowered bool) {
	operation := debit.operation
	reservation := operation.Terms.GetReservation()
	if reservation == nil || reservation.MinimumAmount == operation.Amount {
		return false
	}
	if isLowered = debit.amount > reservation.MinimumAmount; isLowered {
		obtainable := debit.bound.amount
		if b.findBoundedRefusal(debit) == pb.Reason_none {
			_, shortfall := b.findRefusal(debit)
			obtainable = debit.amount - shortfall
		}
		debit.amount = max(reservation.MinimumAmount, obtainable)
	}
	shortfall := &ledger.Shortfall{TargetAmount: debit.amount, RightsUnreachable: refusal == pb.Reason_rights_unavailable}
	for region := range b.turn.RegionCount {
		if region == b.turn.Region || !b.links.IsUnreachable(region, debit.ticket.GetTime()) {
			shortfall.RegionMask |= 1 << region
		}
	}
	operation.Shortfall = shortfall
	return isLowered
}
