package borrow

import (
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/link"
)

// homeScanRowsPerTick does not exceed the reviews that a policy does per tick, so that its queue stays short.
const homeScanRowsPerTick = 256

// homeScan repeats the review that follows a change of an account's rights regions, after each event that may have lost it: a change of
// leader, a net change, or the return of a region. A continuous scan would also take back the rights that have followed a traveller.
type homeScan struct {
	position accounts.PlacementScan
	// isRunning means that a pass is under way, and isComplete that none must follow it.
	isRunning, isComplete bool
	// unreachableMask, with one bit per region, and netChangeCount are those of the last tick.
	unreachableMask uint32
	netChangeCount  int
}

func (p *Placer) scanHomeChanges() {
	scan, netChangeCount, unreachableMask := &p.homes, p.ledger.History.CountAppliedNetChanges(), uint32(0)
	for region := range p.turn.RegionCount {
		if region != p.turn.Region && p.borrower.links.GetState(region) == link.Unreachable {
			unreachableMask |= 1 << region
		}
	}
	scan.isComplete = scan.isComplete && netChangeCount == scan.netChangeCount && scan.unreachableMask&^unreachableMask == 0
	scan.unreachableMask, scan.netChangeCount = unreachableMask, netChangeCount
	if !scan.isRunning && !scan.isComplete {
		scan.isRunning, scan.isComplete = true, true
	}
	if scan.isRunning && !p.IsFolding() && !p.turn.Cluster.IsClosed(p.turn.Region) && p.hasHeardFromPeers() {
		scan.isRunning = p.ledger.Accounts.ScanHomeChanges(&scan.position, homeScanRowsPerTick, p.Policy.ObservePlacementChange)
	}
}

// hasHeardFromPeers is false at the start of a term, when a peer that is cut off still counts as reachable. A grant would strand the rights.
func (p *Placer) hasHeardFromPeers() bool {
	for region := range p.turn.RegionCount {
		if links := p.borrower.links; region != p.turn.Region && links.GetStatus(region) == nil && links.GetState(region) == link.Direct {
			return false
		}
	}
	return true
}
