package borrow

import (
	"slices"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
)

// debtPriority is that of a request for the repayment of an advance, which precedes every waiting debit.
const debtPriority cut.Timestamp = 1

// debtCollection borrows the rights for the advances of this region's restores, which the ledger repays only from the local share. If an
// advance stands for a lost grant, the replay leaves its funding in the share of another region.
type debtCollection struct {
	timer timing.Timer
	// repayingMask has one bit for each peer that was repaying when ticket was issued. That barrier covers their replays.
	repayingMask uint32
	ticket       barrier.Ticket
}

func (p *Placer) getRepayingMask() (mask uint32) {
	for region := range p.turn.RegionCount {
		if region != p.turn.Region && p.turn.Cluster.IsRepaying(region) {
			mask |= 1 << region
		}
	}
	return mask
}

// canCollectFrom is false during a replay, which may still need the rights of donor, or bring back this region's own funding. A donor that
// is about to open cannot wait for that.
func (p *Placer) canCollectFrom(donor int) bool {
	cluster := p.turn.Cluster
	isReplaying := cluster.IsClosed(p.turn.Region) && !cluster.IsRepaying(p.turn.Region)
	return donor != p.turn.Region && (cluster.IsRepaying(donor) || !cluster.IsClosed(donor) && !isReplaying) &&
		p.borrower.links.GetState(donor) != link.Unreachable
}

func (p *Placer) collectDebts() {
	debts := &p.debts
	if p.ledger.Restores.CountDebtors() == 0 || p.IsFolding() || !debts.timer.TryFire(p.turn.Now, timing.RemoteResendInterval) {
		return
	}
	if mask := p.getRepayingMask(); mask != debts.repayingMask {
		debts.repayingMask, debts.ticket = mask, p.borrower.barrier.IssueTicket()
	}
	if !p.hasSeenReplays() {
		p.borrower.barrier.RequestBarrier(debts.ticket)
	}
	for _, key := range p.ledger.Restores.ListDebtors() {
		remaining := p.ledger.Restores.GetDebt(key)
		for donor := range p.turn.RegionCount {
			if amount := min(remaining, p.ledger.Accounts.GetShare(key, donor)); amount > 0 && p.canCollectFrom(donor) {
				remaining -= amount
				p.borrower.sendRequest(key, donor, amount, debtPriority, false)
			}
		}
	}
}

func (p *Placer) hasSeenReplays() bool {
	mask := p.getRepayingMask()
	for region := range p.turn.RegionCount {
		if link.HasRegion(mask, region) && (mask != p.debts.repayingMask || !p.borrower.barrier.IsCovered(p.debts.ticket, region)) {
			return false
		}
	}
	return true
}

// IsCollectingDebts reports whether a repaying peer may still have a share of an account that owes this region an advance.
func (p *Placer) IsCollectingDebts() bool {
	debtors, mask := p.ledger.Restores.ListDebtors(), p.getRepayingMask()
	for region := range p.turn.RegionCount {
		hasShare := func(key postings.AccountKey) bool { return p.ledger.Accounts.GetShare(key, region) > 0 }
		if link.HasRegion(mask, region) && slices.ContainsFunc(debtors, hasShare) {
			return true
		}
	}
	return len(debtors) > 0 && !p.hasSeenReplays()
}
