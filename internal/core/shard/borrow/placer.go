package borrow

import (
	"cmp"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rights"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
)

// Placer connects a shard's leader to its rights.Policy. It implements rights.Shard.
type Placer struct {
	Policy rights.Policy

	turn     Environment
	ledger   *ledger.Ledger
	borrower *Borrower
	lender   *Lender
	scan     accounts.PlacementScan
	homes    homeScan
	debts    debtCollection
	drain    drain
	// homeOffsets is that of rights.Options.
	homeOffsets [config.MaxRegions]int
}

func newPlacer(borrower *Borrower, lender *Lender) *Placer {
	p := &Placer{turn: borrower.turn, ledger: borrower.ledger, borrower: borrower, lender: lender}
	name := cmp.Or(p.turn.Tuning.RightsPolicy, p.turn.Cluster.RightsPolicy)
	p.Policy = rights.New(name, rights.Options{
		Shard: p, Region: p.turn.Region, RegionCount: p.turn.RegionCount, FailoverRegions: p.turn.Cluster.ListFailoverRegions(), HomeOffsets: &p.homeOffsets,
	})
	p.Tick()
	p.ledger.SetObserver(drawdownObserver{p.Policy, borrower})
	return p
}

// SplitOpening is that of the policy, except that the successor of a retiring region gets its share, and that this region keeps the shares
// of others that are not open.
func (p *Placer) SplitOpening(currency money.Currency, balance int64, regions postings.RegionList) (shares rights.Amounts) {
	for region, share := range p.Policy.SplitOpening(currency, balance, regions) {
		if region = p.getHome(region); !p.ledger.History.GetLifecycles().IsOpen(region) {
			region = p.turn.Region
		}
		shares[region] += share
	}
	return shares
}

// GetView implements rights.Shard.
func (p *Placer) GetView(key postings.AccountKey) rights.View {
	view := p.borrower.getView(key)
	for region := range p.turn.RegionCount {
		if region != p.turn.Region && p.homeOffsets[region] != 0 { // A retiring region gets only the rights that it borrows.
			view.Reachable[region], view.Shares[region] = false, 0
		}
	}
	return view
}

// IsFolding implements rights.Shard.
func (p *Placer) IsFolding() bool { return p.ledger.Accounts.IsFolding() }

// PreloadViews implements rights.Shard.
func (p *Placer) PreloadViews(keys []postings.AccountKey) { p.ledger.Accounts.PrefetchRows(keys) }

// GetCurrency implements rights.Shard.
func (p *Placer) GetCurrency(key postings.AccountKey) money.Currency {
	return p.ledger.Accounts.GetCurrency(key)
}

// GetPlacement implements rights.Shard.
func (p *Placer) GetPlacement(key postings.AccountKey) accounts.Placement {
	return p.replaceRetiringRegions(p.ledger.Accounts.GetPlacement(key, p.ledger.GetClock()))
}

// ScanPlacements implements rights.Shard.
func (p *Placer) ScanPlacements(rowCount int, visit func(key postings.AccountKey)) bool {
	return p.ledger.Accounts.ScanPlacements(&p.scan, rowCount, visit)
}

// GetProgress implements rights.Shard.
func (p *Placer) GetProgress(origin int) cut.Timestamp {
	if origin == p.turn.Region {
		return p.ledger.GetClock()
	}
	return p.ledger.History.GetCut().Vector[origin]
}

// Grant implements rights.Shard. A closed region keeps its rights for replays, and a retiring one leaves them to its drain.
func (p *Placer) Grant(key postings.AccountKey, amounts *rights.Amounts, reserve int64) {
	if p.turn.Cluster.IsClosed(p.turn.Region) || p.isRetiring() {
		return
	}
	p.turn.Counters["pushes"]++
	p.lender.proposeGrant(key, amounts, reserve)
}

// Prefetch implements rights.Shard.
func (p *Placer) Prefetch(key postings.AccountKey, donor int, amount int64) {
	if !p.isRetiring() {
		p.borrower.sendRequest(key, donor, amount, barrier.PrefetchPriority, false)
	}
}

// Tick runs the policy.
func (p *Placer) Tick() {
	for region := range p.turn.RegionCount {
		p.homeOffsets[region] = p.getHome(region) - region
	}
	p.scanHomeChanges()
	p.collectDebts()
	p.reviewLoans()
	p.continueDrain()
	p.Policy.Rebalance(p.turn.Now)
}
