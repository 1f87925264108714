package rights

import (
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	// unknownAmountFraction is the part of the balance that a hint without an amount claims.
	unknownAmountFraction = 0.8
	// A scan examines scannedAccountsPerTick accounts at a time, and the next one starts scanInterval after its end.
	scannedAccountsPerTick = 256
	scanInterval           = time.Second
	// noVisit stands for an account's home, where the region of its latest debit is expected.
	noVisit = -1
)

// getClaims returns the part of balance that hints claim for each reachable region, and the sum of those parts.
func getClaims(hints []accounts.Hint, view *View, balance float64) (claims vector, total float64) {
	for _, hint := range hints {
		if view.Reachable[hint.Region] {
			if claims[hint.Region] = float64(hint.Amount - hint.SpentAmount); hint.Amount == 0 {
				claims[hint.Region] = unknownAmountFraction * balance
			}
			total += claims[hint.Region]
		}
	}
	for _, hint := range hints {
		// No share could equal a fractional claim.
		claims[hint.Region] = math.Floor(claims[hint.Region] * min(1, balance/max(1, total)))
	}
	return claims, min(claims.getSum(), balance)
}

// getHintedAmount returns the whole amount of the hint for region, or 0.
func getHintedAmount(hints []accounts.Hint, region int) float64 {
	for _, hint := range hints {
		if hint.Region == region {
			return float64(hint.Amount)
		}
	}
	return 0
}

func hasUnmetClaim(shares, claims *vector) bool {
	for region, claim := range claims {
		if shares[region] < claim {
			return true
		}
	}
	return false
}

// getCandidates returns, by region, whether it is reachable and may keep rights.
func (v *View) getCandidates(regions *postings.RegionList) (candidates [config.MaxRegions]bool) {
	if len(regions.GetRegions()) == 0 {
		return v.Reachable
	}
	for _, region := range regions.GetRegions() {
		candidates[region] = v.Reachable[region]
	}
	return candidates
}

// selectHome returns the first of candidates among the account's home, visited and its other rights regions. If its home is
// unreachable, the customer is either cut off too, or where the latest debit was.
func (o *Options) selectHome(account postings.AccountKey, regions *postings.RegionList, visited int, candidates []bool) (home int, found bool) {
	if home = regions.GetHome(o.getDefaultHome(account)); candidates[home] {
		return home, true
	}
	if visited != noVisit && candidates[visited] {
		return visited, true
	}
	for _, region := range regions.GetRegions() {
		if candidates[region] {
			return int(region), true
		}
	}
	return 0, false
}

// getHome is small enough to be inlined for the accounts without a placement.
func (o *Options) getHome(activity *ledger.Activity) int {
	if activity.HasPlacement {
		return o.getPlacedHome(activity.Account)
	}
	return o.getDefaultHome(activity.Account)
}

// getDefaultHome returns the home of an account without rights regions: the region that opened it, or the successor of that.
func (o *Options) getDefaultHome(account postings.AccountKey) int {
	return account.GetOwner() + o.HomeOffsets[account.GetOwner()]
}

func (o *Options) getPlacedHome(account postings.AccountKey) int {
	placement := o.Shard.GetPlacement(account)
	return placement.Regions.GetHome(o.getDefaultHome(account))
}

// mayKeepRights reports whether the account's rights regions allow this region.
func (o *Options) mayKeepRights(account postings.AccountKey) bool {
	placement := o.Shard.GetPlacement(account)
	return placement.Regions.Allows(o.Region)
}

func (p *demandPolicy) ObservePlacementChange(account postings.AccountKey) {
	p.placementChanges.add(account, noVisit)
}

// scanPlacements finds the misplaced rights that no posting has led to: after a leader change, a partition or a full queue.
func (p *demandPolicy) scanPlacements() {
	if p.now >= p.scanTime && !p.Shard.ScanPlacements(scannedAccountsPerTick, p.reviewMisplaced) {
		p.scanTime = p.now + scanInterval
	}
}

// reviewMisplaced reviews an account only for its placement, on which all regions agree. So a scan cannot make rights circle.
func (p *demandPolicy) reviewMisplaced(account postings.AccountKey) {
	view, placement := p.Shard.GetView(account), p.Shard.GetPlacement(account)
	shares := view.getShares()
	if claims, _ := getClaims(placement.Hints, &view, shares.getSum()); hasUnmetClaim(&shares, &claims) || !placement.Regions.Allows(p.Region) {
		p.reviewOwnAccount(account, noVisit)
	}
}
