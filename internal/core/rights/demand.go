package rights

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/prefetch"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	// busyReviewDelay is the least time between two reviews of a busy account, apart from those for large credits.
	busyReviewDelay = 50 * time.Millisecond
	// lazyReviewDelay replaces it while the postings since the last review are below slackFraction of the smallest share.
	lazyReviewDelay = 2 * time.Second
	slackFraction   = 1.0 / 256
	// ordinaryReviewDelay gives a new leader the time to notice that an account is busy.
	ordinaryReviewDelay = 200 * time.Millisecond
	// returnDelay is how long a credit away from home stays where it arrived. That of a transfer shows only where the payer is, so
	// it returns at once, unless minSpentInPlaceRate of such credits are followed by a debit here (journal/payday.md).
	returnDelay         = followLifetime
	minSpentInPlaceRate = 0.05
	// lateReturnDelay follows returnDelay. After it, a surplus returns even if typical debits do not need it.
	lateReturnDelay = time.Minute

	// minPrefetchGain is the least fall in the miss rate that is worth a request, a grant, and perhaps one to undo it.
	minPrefetchGain = 0.03
	// sweepRate is the assumed share of debits that take most of the balance at home, as a merchant's payout does. It
	// counts only after lateReturnDelay, and only for a surplus above minReturnFraction of the balance.
	sweepRate         = 0.3
	minReturnFraction = 0.1
	// sampleInterval is the number of ordinary debits per sample of the models.
	sampleInterval = 4
	// busySurplusDivisor sizes a busy account's borrow, since more debits will follow before a push arrives.
	busySurplusDivisor = 4
	// maxBufferedActivities is the postings of a tick at 400,000 per second. A larger burst is processed during Apply.
	maxBufferedActivities = 2048
)

// demandPolicy pushes rights to where they will be spent, before a debit needs them.
//
// Every region observes every posting, so all of them compute nearly the same targets for an account, without any
// message. A region above its target grants the surplus; only a read causes a request (read.go).
// The targets come from:
//
//   - hints, which claim their part of the balance first;
//   - the account's rights regions, outside of which the other targets are 0 (placement.go);
//   - for a busy account, its measured demand per region (spread.go);
//   - for any other account, the split that minimises the chance that its next debit must borrow, under a model of all
//     ordinary debits (ordinary.go). That needs no state per account.
//
// Only payments and placements cause reviews, never grants, so regions whose estimates differ cannot start a cycle.
type demandPolicy struct {
	Options
	busy    busyTable
	amounts map[money.Currency]*amountModel
	travel  travelModel
	budget  grantBudget
	// reads and transferCredits tell whether a customer who is away from home spends after them.
	reads, transferCredits followModel

	placementChanges, urgentReviews, busyReviews, lazyReviews, ordinaryReviews, promptReturns, returns, lateReturns delayQueue
	// prefetches holds the accounts whose rights a read has asked for, until they return if no debit has followed.
	prefetches delayQueue

	// activities holds the postings since the last Rebalance.
	activities  []ledger.Activity
	dueAccounts []postings.AccountKey

	now, scanTime time.Duration
	scoreEpoch    uint8
	debitCount    uint32
}

func newDemandPolicy(options Options) *demandPolicy {
	return &demandPolicy{
		Options: options,
		busy:    busyTable{expiries: newDelayQueue(busyLifetime)},
		amounts: map[money.Currency]*amountModel{},
		travel:  travelModel{awayRate: average{priorAwayRate, priorWeight}, repeatRate: average{priorRepeatRate, weakPriorWeight}},
		reads:   newFollowModel(), transferCredits: newFollowModel(), promptReturns: newDelayQueue(0),
		urgentReviews: newDelayQueue(0), busyReviews: newDelayQueue(busyReviewDelay), lazyReviews: newDelayQueue(lazyReviewDelay),
		ordinaryReviews: newDelayQueue(ordinaryReviewDelay), returns: newDelayQueue(returnDelay),
		lateReturns: newDelayQueue(lateReturnDelay), prefetches: newDelayQueue(followLifetime), placementChanges: newDelayQueue(0),
	}
}

func (p *demandPolicy) getAmountModel(currency money.Currency) *amountModel {
	model := p.amounts[currency]
	if model == nil {
		model = newAmountModel()
		p.amounts[currency] = model
	}
	return model
}

func (p *demandPolicy) SplitOpening(currency money.Currency, balance int64, regions postings.RegionList) Amounts {
	var candidates [config.MaxRegions]bool
	for region := range p.RegionCount {
		candidates[region] = regions.Allows(region)
	}
	home := regions.GetHome(p.Region)
	next := p.travel.getForecast(p.getAmountModel(currency), home, home, 0, candidates[:p.RegionCount])
	next.expectOutage(p.FailoverRegions)
	var shares Amounts
	shares[home] = balance
	for region, reserve := range next.findBestSplit(float64(balance)) {
		if region != home {
			shares[region] = min(convertToAmount(reserve), shares[home])
			shares[home] -= shares[region]
		}
	}
	return shares
}

func (p *demandPolicy) PlanBorrow(account postings.AccountKey, view *View, shortfall int64) Amounts {
	if p.busy.find(account) != nil && p.mayKeepRights(account) {
		return p.borrowFromLargestShare(view, shortfall, busySurplusDivisor)
	}
	return p.borrowFromLargestShare(view, shortfall, 0)
}

func (p *demandPolicy) GetCreditRate(account postings.AccountKey) float64 {
	if busy := p.busy.find(account); busy != nil {
		return busy.localCredits.getRate(p.now)
	}
	return 0
}

func (p *demandPolicy) GetMeanDebit(account postings.AccountKey) float64 {
	if busy := p.busy.find(account); busy != nil {
		return busy.amount.value
	}
	return 0
}

// ObserveActivity leaves its work to Rebalance, since payments wait for it.
func (p *demandPolicy) ObserveActivity(activity ledger.Activity) {
	if p.activities = append(p.activities, activity); len(p.activities) == maxBufferedActivities {
		p.processActivities()
	}
}

func (p *demandPolicy) processActivities() {
	for batch := range slices.Chunk(p.activities, accounts.PrefetchBatchSize) {
		p.preloadSlots(batch)
		p.busy.preloadEntries(batch)
		for index := range batch {
			p.processActivity(&batch[index])
		}
	}
	p.activities = p.activities[:0]
}

// preloadSlots loads the slots that debits will read, in independent reads whose cache misses overlap.
func (p *demandPolicy) preloadSlots(activities []ledger.Activity) {
	var loads prefetch.Batch
	for index := range activities {
		if account := activities[index].Account; activities[index].Change < 0 {
			prefetch.AddValue(&loads, &p.busy.sketch[hashAccount(account, sketchBits)].score)
			prefetch.AddValue(&loads, p.ordinaryReviews.getChain(account))
			prefetch.AddValue(&loads, &p.travel.visits[hashAccount(account, visitSampleBits)].expiryTime)
		}
	}
	loads.LoadValues()
}

func (p *demandPolicy) processActivity(activity *ledger.Activity) {
	account, busy, isAtHome := activity.Account, p.busy.find(activity.Account), activity.Origin == p.getHome(activity)
	if activity.Origin == p.Region {
		p.budget.recordPosting()
	}
	if activity.Change < 0 && busy == nil && p.busy.countDebit(account, isAtHome, p.scoreEpoch) {
		busy = p.busy.add(account, &p.Options)
	}
	switch {
	case activity.HasPlacement && activity.Change > 0 && activity.Origin == p.Region && !p.mayKeepRights(account):
		p.ordinaryReviews.add(account, noVisit)
	case busy != nil:
		p.observeBusy(activity, busy)
	case activity.Change < 0:
		p.observeOrdinaryDebit(activity, !isAtHome)
	case activity.Origin != p.Region || !isSignificant(activity):
	case isAtHome || (activity.HasPlacement && len(p.Shard.GetPlacement(account).Hints) > 0):
		p.ordinaryReviews.add(account, noVisit)
	default:
		p.observeAwayCredit(activity)
	}
}

func (p *demandPolicy) observeAwayCredit(activity *ledger.Activity) {
	if activity.IsTransferCredit {
		p.transferCredits.observeEvent(activity.Account, p.now)
		if p.transferCredits.followRate.value < minSpentInPlaceRate && p.promptReturns.add(activity.Account, noVisit) {
			return
		}
	}
	p.returns.add(activity.Account, noVisit)
}

func (p *demandPolicy) observeBusy(activity *ledger.Activity, busy *busyAccount) {
	if activity.Change > 0 && activity.Origin == p.Region && activity.Change > activity.Share {
		p.urgentReviews.add(activity.Account, activity.Origin)
	}
	if activity.Change > 0 && activity.Origin == p.Region {
		// One large credit, such as a top-up, predicts no other.
		busy.localCredits.addAmount(min(float64(activity.Change), busy.amount.value), p.now)
	}
	// A refused debit is demand that a top-up will meet. It counts for at most a few mean debits, since its amount is
	// not bounded by any balance.
	if amount := -float64(activity.Change); amount > 0 {
		if activity.IsRefused && busy.amount.weight > 0 {
			amount = min(amount, floorDebitCount*busy.amount.value)
		}
		busy.demand[activity.Origin].addDebit(amount)
		busy.amount.add(amount)
		busy.debitCount++
		busy.reduceRetained(amount, activity.Origin == p.Region)
	}
	if busy.slack -= math.Abs(float64(activity.Change)); busy.slack <= 0 && !busy.isQueued {
		busy.isQueued = true
		p.busyReviews.add(activity.Account, activity.Origin)
	} else if busy.slack > 0 && !busy.isQueuedLazily {
		busy.isQueuedLazily = true
		p.lazyReviews.add(activity.Account, activity.Origin)
	}
}

func (p *demandPolicy) observeOrdinaryDebit(activity *ledger.Activity, isAway bool) {
	p.travel.observeDebit(activity.Account, activity.Origin, isAway, p.now)
	if isAway && activity.Origin == p.Region {
		p.reads.observeDebit(activity.Account, p.now)
		p.transferCredits.observeDebit(activity.Account, p.now)
	}
	if p.debitCount++; p.debitCount%sampleInterval == 0 && !activity.IsRefused {
		p.travel.awayRate.addEvent(isAway)
		p.getAmountModel(activity.Currency).add(-activity.Change)
	}
	if !activity.IsRefused && (isAway || isSignificant(activity)) {
		p.ordinaryReviews.add(activity.Account, activity.Origin)
	}
}

// isSignificant reports whether activity moves its share across one of four boundaries per power of two. Large
// changes always do, and a series of small ones does in time.
func isSignificant(activity *ledger.Activity) bool {
	const ignoredMantissaBits = 50
	before := float64(activity.Share)
	return (math.Float64bits(before)^math.Float64bits(before+float64(activity.Change)))>>ignoredMantissaBits != 0
}

func (p *demandPolicy) Rebalance(now time.Duration) {
	p.processActivities()
	p.preloadDueViews(now)
	p.now, p.scoreEpoch = now, uint8(now/scoreHalfLife)
	p.busy.dropIdle(now)
	p.placementChanges.visitDue(now, p.reviewLate)
	p.urgentReviews.visitDue(now, p.reviewOwnAccount)
	p.busyReviews.visitDue(now, p.reviewOwnAccount)
	p.lazyReviews.visitDue(now, p.reviewOwnAccount)
	if p.Shard.IsFolding() {
		return // Ordinary accounts are many, and each of them can wait.
	}
	p.scanPlacements()
	p.ordinaryReviews.visitDue(now, p.reviewOwnAccount)
	p.prefetches.visitDue(now, func(account postings.AccountKey, home int) { p.returns.add(account, home) })
	p.promptReturns.visitDue(now, p.returnSurplus)
	p.returns.visitDue(now, p.returnSurplus)
	p.lateReturns.visitDue(now, p.reviewLate)
}

func (p *demandPolicy) preloadDueViews(now time.Duration) {
	p.dueAccounts = p.dueAccounts[:0]
	for _, queue := range [...]*delayQueue{&p.lazyReviews, &p.ordinaryReviews, &p.promptReturns, &p.returns, &p.lateReturns} {
		p.dueAccounts = queue.appendDue(p.dueAccounts, now)
	}
	p.Shard.PreloadViews(p.dueAccounts)
}

func (p *demandPolicy) reviewOwnAccount(account postings.AccountKey, visited int) {
	p.reviewAccount(account, visited, false)
}

func (p *demandPolicy) returnSurplus(account postings.AccountKey, home int) {
	p.lateReturns.add(account, home)
	p.reviewOwnAccount(account, home)
}

func (p *demandPolicy) reviewLate(account postings.AccountKey, visited int) {
	p.reviewAccount(account, visited, true)
}

// reviewAccount grants this region's surplus of an account whose latest debit was in the region visited. isLate means
// that the surplus has waited here for lateReturnDelay, or that the placement has changed.
func (p *demandPolicy) reviewAccount(account postings.AccountKey, visited int, isLate bool) {
	placement := p.Shard.GetPlacement(account)
	mayKeep := placement.Regions.Allows(p.Region)
	if busy := p.busy.find(account); busy != nil {
		if busy.isQueued, busy.isQueuedLazily = false, false; mayKeep {
			p.reviewBusy(account, busy, &placement)
			return
		}
	}
	view := p.Shard.GetView(account)
	candidates := view.getCandidates(&placement.Regions)
	home, hasHome := p.selectHome(account, &placement.Regions, visited, candidates[:])
	if view.Shares[p.Region] == 0 || view.IsBorrowing || !hasHome {
		return
	}
	if visited == noVisit || !candidates[visited] {
		visited = home
	}
	shares := view.getShares()
	balance := shares.getSum()
	claims, claimed := getClaims(placement.Hints, &view, balance)
	next := p.travel.getForecast(p.getAmountModel(p.Shard.GetCurrency(account)), home, visited, p.travel.repeatRate.value,
		candidates[:p.RegionCount])
	next.expectOutage(p.FailoverRegions)
	targets := next.findBestSplit(balance - claimed)
	if targets.add(&claims); !mayKeep {
		// Another region may have counted fewer debits against the hint, and would grant the rights again.
		targets[p.Region] = max(targets[p.Region], getHintedAmount(placement.Hints, p.Region))
	}
	changes := p.divideSurplus(&shares, &targets, 0)
	if changes[p.Region] == 0 {
		return
	}
	isRequired := !mayKeep || hasUnmetClaim(&shares, &claims)
	gain := next.getMissRate(&shares)
	shares.add(&changes)
	gain -= next.getMissRate(&shares)
	if fraction := -changes[p.Region] / balance; isLate && fraction > minReturnFraction {
		gain += sweepRate * fraction
	}
	if isRequired || p.budget.trySpend(gain) {
		p.proposeGrant(account, changes, &targets)
	}
}
