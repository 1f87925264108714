package borrow

import (
	"math"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/rights"
)

const (
	// drainGrantCount grants per drainStepInterval are 4,000 a second and shard. Every replica of every region applies each of them, and this
	// region cannot measure their load.
	drainGrantCount   = 80
	drainStepInterval = 20 * time.Millisecond
	// drainRowCount is the number of accounts that one step examines, in about 1 ms.
	drainRowCount = 128 << 10
	// maxDrainLag is how far the applied cut of a region may be behind this one's while it gets grants. It exceeds the second between the cuts
	// of an idle region.
	maxDrainLag = cut.Timestamp(2 * time.Second)
	// drainPassInterval is the time between two passes before the commit, while this region may still need what it has borrowed.
	drainPassInterval = time.Second
)

// drain grants the shares of a retiring region to the homes of their accounts, in repeated passes over the shard's accounts. It is volatile.
type drain struct {
	// lifecycle is that of the region's layout. Its change discards all other fields.
	lifecycle config.Lifecycle
	position  accounts.PlacementScan
	stepTime  time.Duration
	// startCut is the applied cut at the start of the running pass, and isEmpty means that this has found no share yet.
	startCut           cut.Vector
	isRunning, isEmpty bool
	scannedCount       int
	passCount          uint64
	// emptyCut is the startCut of the last pass that has found no share after the stop of the writes, or nil.
	emptyCut []cut.Timestamp
}

func (p *Placer) isRetiring() bool {
	return p.ledger.History.GetLifecycles()[p.turn.Region].State.IsRetiring()
}

// continueDrain runs at every tick.
func (p *Placer) continueDrain() {
	d, lifecycle := &p.drain, p.ledger.History.GetLifecycles()[p.turn.Region]
	if d.lifecycle != lifecycle {
		*d = drain{lifecycle: lifecycle}
	}
	// A closed region keeps its rights for replays. A net change reaches the stored shares only by folding.
	if !p.isRetiring() || p.turn.Now < d.stepTime || p.turn.Cluster.IsClosed(p.turn.Region) || p.IsFolding() || len(p.lender.proposed) > drainGrantCount {
		return
	}
	if !d.isRunning {
		d.isRunning, d.isEmpty, d.scannedCount, d.startCut = true, p.ledger.HasStoppedWrites(), 0, p.ledger.History.GetCut().Vector
	}
	d.stepTime = p.turn.Now + drainStepInterval
	grantCount := 0
	scannedCount, hasMore := p.ledger.Accounts.ScanLocalShares(&d.position, drainRowCount, func(key postings.AccountKey) bool {
		d.isEmpty, grantCount = false, grantCount+1
		return grantCount <= drainGrantCount && p.grantWholeShare(key)
	})
	if d.scannedCount += scannedCount; !hasMore {
		p.finishDrainPass()
	}
}

func (p *Placer) finishDrainPass() {
	d := &p.drain
	if d.isRunning, d.passCount = false, d.passCount+1; d.isEmpty {
		d.emptyCut = slices.Clone(d.startCut[:p.turn.RegionCount])
	}
	if d.lifecycle.State != config.RegionStopping {
		d.stepTime += drainPassInterval
	}
}

// grantWholeShare returns false if the pass must wait for the account's home. So a region that is cut off keeps its rights.
func (p *Placer) grantWholeShare(key postings.AccountKey) bool {
	placement, history := p.GetPlacement(key), &p.ledger.History
	home := p.getHome(placement.Regions.GetHome(key.GetOwner()))
	if home == p.turn.Region || p.borrower.links.GetState(home) == link.Unreachable ||
		history.GetMarker(home).Vector[p.turn.Region]+maxDrainLag < history.GetCut().Vector[p.turn.Region] {
		return false
	}
	if !p.borrower.isBorrowing(key) {
		var amounts rights.Amounts
		amounts[home] = math.MaxInt64
		p.turn.Counters["drain_grants"]++
		p.lender.proposeGrant(key, &amounts, 0)
	}
	return true
}

// getHome is config.Lifecycles.GetHome. It consults the layout too, since this node may have an outdated configuration.
func (p *Placer) getHome(region int) int {
	return p.turn.Lifecycles.GetHome(p.ledger.History.GetLifecycles().GetHome(region))
}

// replaceRetiringRegions gives the place of each retiring region in the rights regions of placement to its successor, and drops its hints.
func (p *Placer) replaceRetiringRegions(placement accounts.Placement) accounts.Placement {
	var regions postings.RegionList
	for _, region := range placement.Regions.GetRegions() {
		regions.AddRegion(p.getHome(int(region)))
	}
	return accounts.Placement{Regions: regions, Hints: slices.DeleteFunc(placement.Hints, func(hint accounts.Hint) bool { return p.getHome(hint.Region) != hint.Region })}
}

// FillDrainStatus sets the fields of status that describe the passes.
func (p *Placer) FillDrainStatus(status *pb.RetirementStatus) {
	if d := &p.drain; d.lifecycle == p.ledger.History.GetLifecycles()[p.turn.Region] {
		status.PassCount, status.ScannedAccountCount, status.EmptyCut = d.passCount, uint64(d.scannedCount), d.emptyCut
	}
}
