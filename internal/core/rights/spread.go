package rights

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	// Each region keeps a floor: enough for floorSeconds of the account's whole demand, which is the time that rights
	// need to follow a shift, or for floorDebitCount debits. All floors take at most maxFloorFraction of the balance.
	floorSeconds     = 0.5
	floorDebitCount  = 16
	maxFloorFraction = 0.5
	// The floors shrink to 0 while the balance falls from fullFloorSeconds of demand to noFloorSeconds, so that all
	// regions run dry together.
	fullFloorSeconds = 4.0
	noFloorSeconds   = 1.0
	// No partition needs the balance beyond spareSeconds of demand, so the floors take at least spareFloorFraction of
	// that. It serves a region whose demand the estimates have missed.
	spareSeconds       = 3600.0
	spareFloorFraction = 0.1

	// A region gets rights when it lacks a part of its target: toleranceDeviations standard errors of its demand,
	// but within minTolerance and maxTolerance.
	toleranceDeviations = 3
	minTolerance        = 0.06
	maxTolerance        = 0.5
	// A balance of over marginSeconds of demand is split to last through a partition. Each region's demand then gets a
	// margin of marginDeviations standard errors, since that of a small region is known least well, and a tighter
	// tolerance, which would otherwise cancel the margin.
	marginSeconds             = 60.0
	marginDeviations          = 3
	marginToleranceDeviations = 1.5
	// minDonorFraction is the least part of all deficits that is worth the grant of a region without the largest surplus.
	// A surplus of largeSurplusDebitCount debits needs only minLargeDonorFraction.
	minDonorFraction       = 0.5
	minLargeDonorFraction  = 0.1
	largeSurplusDebitCount = 32
	// minSpreadDebitCount is the number of debits per region below which spreading a balance leaves useless shares.
	minSpreadDebitCount = 2
	// Estimates that rest on fewer than minEvidenceDebitCount debits are blended with a prior, which has
	// priorHomeFraction of the demand at home and spreads the rest evenly.
	minEvidenceDebitCount = 12
	priorHomeFraction     = 0.5
	// What a region retains of a grant falls by a factor of e in retentionDebitCount debits. It grants the rest once that is
	// minReleasedFraction of what it retains.
	retentionDebitCount = 64
	minReleasedFraction = 0.25
	// maxProjection bounds the time over which a remote share is extrapolated.
	maxProjection = 500 * time.Millisecond
)

// vector holds one value per region.
type vector [config.MaxRegions]float64

func (v *vector) scale(factor float64) {
	for region := range v {
		v[region] *= factor
	}
}

func (v *vector) add(other *vector) {
	for region := range v {
		v[region] += other[region]
	}
}

func (v *vector) getSum() (sum float64) {
	for _, value := range v {
		sum += value
	}
	return sum
}

func (v *View) getShares() (shares vector) {
	for region, share := range &v.Shares {
		shares[region] = float64(share)
	}
	return shares
}

// reviewBusy spreads the whole reachable balance of a busy account over its rights regions, in proportion to demand.
func (p *demandPolicy) reviewBusy(account postings.AccountKey, busy *busyAccount, placement *accounts.Placement) {
	view := p.Shard.GetView(account)
	candidates := view.getCandidates(&placement.Regions)
	shares, now := view.getShares(), p.Shard.GetProgress(p.Region)
	var rates, standardErrors vector
	var reachableCount float64
	busy.slack = slackFraction * slices.Min(shares[:p.RegionCount])
	for region := range busy.demand {
		progress := p.Shard.GetProgress(region)
		if busy.demand[region].advanceTime(progress); candidates[region] {
			reachableCount++
			rates[region], standardErrors[region] = busy.demand[region].getRate()
			lag := min(max(time.Duration(now-progress), 0), maxProjection)
			shares[region] = max(0, shares[region]-rates[region]*lag.Seconds())
		}
	}
	balance, totalRate := shares.getSum(), rates.getSum()
	claims, claimed := getClaims(placement.Hints, &view, balance)
	if view.IsBorrowing || totalRate == 0 || (claimed == 0 && balance < minSpreadDebitCount*reachableCount*busy.amount.value) {
		return
	}
	fade := min(max((balance/totalRate-noFloorSeconds)/(fullFloorSeconds-noFloorSeconds), 0), 1)
	floor := min(max(floorSeconds*totalRate, floorDebitCount*busy.amount.value), fade*maxFloorFraction*(balance-claimed)/reachableCount)
	floor = max(floor, spareFloorFraction*(balance-claimed-spareSeconds*totalRate)/reachableCount)
	weights, deviations := rates, float64(toleranceDeviations)
	isAmple := balance > marginSeconds*totalRate
	if isAmple {
		deviations = marginToleranceDeviations
		for region, rate := range &rates {
			weights[region] += min(marginDeviations*standardErrors[region], maxTolerance*rate)
		}
	}
	blendWithPrior(&weights, countEffectiveDebits(&rates, &standardErrors), placement.Regions.GetHome(p.getDefaultHome(account)), candidates[:p.RegionCount])
	targets := spreadByRate(balance-claimed, floor, &weights, candidates[:p.RegionCount])
	targets.add(&claims)
	// A balance that is about to run out must follow demand at once.
	if retained := min(busy.retained, shares[p.Region]); retained > targets[p.Region] && isAmple && !hasUnmetClaim(&shares, &claims) {
		if shares[p.Region]-retained < minReleasedFraction*retained {
			return
		}
		targets[p.Region] = retained
	}
	for region := range busy.demand {
		tolerance := maxTolerance
		if rates[region] > 0 {
			tolerance = min(max(deviations*standardErrors[region]/rates[region], minTolerance), maxTolerance)
		}
		if shares[region] < max(targets[region]*(1-tolerance), min(floor*(1-maxTolerance/2), targets[region]), claims[region]) {
			minFraction := minDonorFraction
			if shares[region] < claims[region] {
				minFraction = 0
			} else if shares[p.Region]-targets[p.Region] >= largeSurplusDebitCount*busy.amount.value {
				minFraction = minLargeDonorFraction
			}
			p.proposeGrant(account, p.divideSurplus(&shares, &targets, minFraction), &targets)
			return
		}
	}
}

// ObserveGrant makes this region retain its share of a busy account for a while. Regions start their estimates at different debits,
// so the donor may have seen demand that this region has not, and would only grant the rights again.
func (p *demandPolicy) ObserveGrant(account postings.AccountKey, share int64) {
	if busy := p.busy.find(account); busy != nil {
		busy.retained = float64(share)
	}
}

// reduceRetained counts a debit. Each dilutes the differences between the regions' estimates.
func (b *busyAccount) reduceRetained(amount float64, isLocal bool) {
	if isLocal {
		b.retained -= amount
	}
	// The floor also avoids slow subnormal numbers.
	if b.retained *= 1 - 1.0/retentionDebitCount; b.retained < 1 {
		b.retained = 0
	}
}

// countEffectiveDebits returns the number of equal debits that would give rates their standardErrors.
func countEffectiveDebits(rates, standardErrors *vector) (count float64) {
	for region, standardError := range standardErrors {
		if standardError > 0 {
			count += rates[region] * rates[region] / (standardError * standardError)
		}
	}
	return count
}

// blendWithPrior keeps the first debits of a busy account from drawing its whole balance to their region, where a
// partition could strand it.
func blendWithPrior(weights *vector, debitCount float64, home int, reachable []bool) {
	priorFraction := max(0, 1-debitCount/minEvidenceDebitCount)
	priorWeight := priorFraction * weights.getSum()
	weights.scale(1 - priorFraction)
	for region, isReachable := range reachable {
		if isReachable {
			weights[region] += priorWeight * (1 - priorHomeFraction) / float64(len(reachable))
		}
	}
	if reachable[home] {
		weights[home] += priorWeight * priorHomeFraction
	}
}

// spreadByRate divides balance among the reachable regions in proportion to rates, but gives each at least floor.
func spreadByRate(balance, floor float64, rates *vector, reachable []bool) (targets vector) {
	var hasFloor [config.MaxRegions]bool
	totalRate := rates.getSum()
	for isChanged := true; isChanged; {
		isChanged = false
		for region, isReachable := range reachable {
			if !isReachable || hasFloor[region] {
				continue
			}
			if targets[region] = balance * rates[region] / totalRate; targets[region] < floor {
				targets[region], hasFloor[region], isChanged = floor, true, true
				balance, totalRate = balance-floor, totalRate-rates[region]
			}
		}
	}
	return targets
}

// divideSurplus divides this region's surplus among the regions below their targets, in proportion to their deficits.
// When every region with a surplus does so, the deficits are filled exactly once, without any coordination. It returns
// the change of each share, which is all zeros if the surplus is below minFraction of the deficits and not the largest.
func (p *demandPolicy) divideSurplus(shares, targets *vector, minFraction float64) (changes vector) {
	var largestSurplus float64
	for region := range p.RegionCount {
		changes[region], largestSurplus = max(0, targets[region]-shares[region]), max(largestSurplus, shares[region]-targets[region])
	}
	surplus, totalDeficit := shares[p.Region]-targets[p.Region], changes.getSum()
	if surplus < max(1, min(largestSurplus, minFraction*totalDeficit)) || totalDeficit == 0 {
		return vector{}
	}
	changes.scale(surplus / totalDeficit)
	changes[p.Region] = -surplus
	return changes
}

func (p *demandPolicy) proposeGrant(account postings.AccountKey, changes vector, targets *vector) {
	var amounts Amounts
	for region := range p.RegionCount {
		amounts[region] = convertToAmount(math.Ceil(changes[region]))
	}
	if changes[p.Region] < 0 {
		p.Shard.Grant(account, &amounts, convertToAmount(targets[p.Region]))
	}
}
