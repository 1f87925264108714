// Package rights decides where an account's rights should be. It is policy only: the ledger checks every grant and
// every debit, so a wrong decision here costs latency and never money. docs/rights.md describes the policies.
package rights

import (
	"cmp"
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Amounts is indexed by region.
type Amounts [config.MaxRegions]int64

// View is an account as one region sees it.
type View struct {
	// Shares are capped at the largest amount. A region whose link is down has 0.
	Shares Amounts
	// Reachable is true for this region and for those whose link is up.
	Reachable [config.MaxRegions]bool
	// IsBorrowing means that a local debit waits for rights, so that none may be granted unasked.
	IsBorrowing bool
}

// Shard is what a Policy may read and do. It is the leader of one shard in one region.
type Shard interface {
	GetView(account postings.AccountKey) View
	// IsFolding reports whether GetView must first fold a net change into the account, which takes a hundred times as long.
	IsFolding() bool
	// PreloadViews overlaps the cache misses of the GetView calls that follow.
	PreloadViews(accounts []postings.AccountKey)
	GetCurrency(account postings.AccountKey) money.Currency
	GetPlacement(account postings.AccountKey) accounts.Placement
	// ScanPlacements continues a accounts.PlacementScan.
	ScanPlacements(rowCount int, visit func(account postings.AccountKey)) (hasMore bool)
	// GetProgress returns the timestamp up to which the postings of origin have been observed.
	GetProgress(origin int) cut.Timestamp
	// Grant proposes to move amounts to other regions, as far as the local share exceeds reserve.
	Grant(account postings.AccountKey, amounts *Amounts, reserve int64)
	// Prefetch asks donor for rights that no debit waits for yet.
	Prefetch(account postings.AccountKey, donor int, amount int64)
}

// Policy places the rights of one shard's accounts. It lives on the shard's leader for one term, and none of its
// state has to survive. Each region runs its own instance, which can give away only that region's share.
type Policy interface {
	ledger.Observer
	// ObserveRead is called for each read of one account in this region.
	ObserveRead(account postings.AccountKey)
	// SplitOpening returns the initial shares of an account that this region opens.
	SplitOpening(currency money.Currency, balance int64, regions postings.RegionList) Amounts
	// PlanBorrow returns the amount to ask of each region to make up shortfall.
	PlanBorrow(account postings.AccountKey, view *View, shortfall int64) Amounts
	// GetCreditRate returns the volume per second of a busy account's recent credits in this region, or 0.
	GetCreditRate(account postings.AccountKey) float64
	// GetMeanDebit returns the mean amount of a busy account's recent debits, or 0.
	GetMeanDebit(account postings.AccountKey) float64
	// Rebalance moves the rights of the accounts that are due. It is called at every tick.
	Rebalance(now time.Duration)
}

// Options configures a Policy.
type Options struct {
	Shard               Shard
	Region, RegionCount int
	// FailoverRegions is config.Cluster.ListFailoverRegions, or nil.
	FailoverRegions []int
	// HomeOffsets has, for each region that is retiring, the index of its successor less its own. It may be nil, and may change between calls.
	HomeOffsets *[config.MaxRegions]int
}

// New returns the policy with the given name. The empty name selects the default, config.RightsDemand.
//
// The other four are published policies, kept as baselines. journal/rights-placement.md has their measurements.
func New(name config.RightsPolicy, options Options) Policy {
	options.HomeOffsets = cmp.Or(options.HomeOffsets, new([config.MaxRegions]int))
	switch name {
	case config.RightsEven:
		// Gains: no state, and no grant before a borrow. Off because a fifth of the balance often does not cover a payment
		// at home. Turn it on if payments arrive evenly in all regions and are tiny against the balances.
		return &staticPolicy{Options: options, splitsEvenly: true, surplusDivisor: 4}
	case config.RightsHome:
		// Gains: a payment of the whole balance is local at home, also in a partition. Off because every payment
		// elsewhere borrows. Turn it on if accounts are debited only in their owner region.
		return &homePolicy{staticPolicy: staticPolicy{Options: options}, returns: newDelayQueue(homeReturnDelay)}
	case config.RightsShortfall:
		// Gains: the least rights moved. Off because every payment away from home borrows, as does every payment of a hot
		// account there. Turn it on if each account is credited and debited in one region.
		return &staticPolicy{Options: options}
	case config.RightsThreshold:
		// Gains: refills before a share is empty, without a demand estimate. Off because no fixed threshold suits both
		// small and hot accounts. Turn it on if all payments are far below refillThreshold and all balances far above.
		return &thresholdPolicy{
			staticPolicy: staticPolicy{Options: options, splitsEvenly: true, surplusDivisor: 2},
			refills:      newDelayQueue(refillDelay),
		}
	default:
		return newDemandPolicy(options)
	}
}

// findPeerWithLargestShare returns the other region with the largest positive share and no request yet, or -1.
func (o *Options) findPeerWithLargestShare(view *View, requests *Amounts) int {
	richest := -1
	for region, share := range view.Shares[:o.RegionCount] {
		if region != o.Region && share > 0 && requests[region] == 0 && (richest < 0 || share > view.Shares[richest]) {
			richest = region
		}
	}
	return richest
}

// borrowFromLargestShare asks the richest regions first. If surplusDivisor is positive, it also asks for that fraction of
// what the last donor would have left.
func (o *Options) borrowFromLargestShare(view *View, shortfall, surplusDivisor int64) (requests Amounts) {
	for shortfall > 0 {
		donor := o.findPeerWithLargestShare(view, &requests)
		if donor < 0 {
			break
		}
		requests[donor] = min(shortfall, view.Shares[donor])
		shortfall -= requests[donor]
		if surplusDivisor > 0 {
			requests[donor] += (view.Shares[donor] - requests[donor]) / surplusDivisor
		}
	}
	return requests
}

// splitWithReserve gives reserve to each rights region of an opening but its home, and the rest of balance to that.
func (o *Options) splitWithReserve(balance, reserve int64, regions *postings.RegionList) (shares Amounts) {
	home := regions.GetHome(o.Region)
	for region := range o.RegionCount {
		if region != home && regions.Allows(region) {
			shares[region], balance = reserve, balance-reserve
		}
	}
	shares[home] = balance
	return shares
}

// convertToAmount rounds value down, and clamps it to the range of an amount.
func convertToAmount(value float64) int64 {
	switch {
	case value >= math.MaxInt64:
		return math.MaxInt64
	case value > 0:
		return int64(value)
	default:
		return 0
	}
}
