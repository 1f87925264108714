package rights

import (
	"cmp"
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	homeReturnDelay = time.Second
	// refillThreshold is the local share below which thresholdPolicy asks for more.
	refillThreshold = 20000
	refillDelay     = 50 * time.Millisecond
)

// staticPolicy moves rights only for a debit that waits. It ignores hints, and rights regions after the opening.
type staticPolicy struct {
	Options
	// splitsEvenly is false if an opening balance stays at home.
	splitsEvenly   bool
	surplusDivisor int64
}

func (p *staticPolicy) ObserveActivity(ledger.Activity)            {}
func (p *staticPolicy) ObserveGrant(postings.AccountKey, int64)    {}
func (p *staticPolicy) ObserveRead(postings.AccountKey)            {}
func (p *staticPolicy) ObservePlacementChange(postings.AccountKey) {}
func (p *staticPolicy) Rebalance(time.Duration)                    {}

func (p *staticPolicy) SplitOpening(_ money.Currency, balance int64, regions postings.RegionList) Amounts {
	if p.splitsEvenly {
		return p.splitWithReserve(balance, balance/int64(cmp.Or(len(regions.GetRegions()), p.RegionCount)), &regions)
	}
	return p.splitWithReserve(balance, 0, &regions)
}

func (p *staticPolicy) GetCreditRate(postings.AccountKey) float64 { return 0 }
func (p *staticPolicy) GetMeanDebit(postings.AccountKey) float64  { return 0 }

func (p *staticPolicy) PlanBorrow(_ postings.AccountKey, view *View, shortfall int64) Amounts {
	return p.borrowFromLargestShare(view, shortfall, p.surplusDivisor)
}

// homePolicy returns every credit that arrives elsewhere to the account's home.
type homePolicy struct {
	staticPolicy
	returns delayQueue
}

func (p *homePolicy) ObserveActivity(activity ledger.Activity) {
	if activity.Change > 0 && activity.Origin == p.Region && p.getHome(&activity) != p.Region {
		p.returns.add(activity.Account, activity.Origin)
	}
}

func (p *homePolicy) Rebalance(now time.Duration) {
	p.returns.visitDue(now, func(account postings.AccountKey, _ int) {
		placement := p.Shard.GetPlacement(account)
		home := placement.Regions.GetHome(p.getDefaultHome(account))
		if view := p.Shard.GetView(account); !view.IsBorrowing && view.Reachable[home] && view.Shares[p.Region] > 0 {
			var amounts Amounts
			amounts[home] = math.MaxInt64
			p.Shard.Grant(account, &amounts, 0)
		}
	})
}

// thresholdPolicy asks the richest peer for half of its share when a debit leaves the local one below a threshold.
type thresholdPolicy struct {
	staticPolicy
	refills delayQueue
}

func (p *thresholdPolicy) ObserveActivity(activity ledger.Activity) {
	if activity.Change < 0 && activity.Origin == p.Region && activity.Share+activity.Change < refillThreshold {
		p.refills.add(activity.Account, activity.Origin)
	}
}

func (p *thresholdPolicy) Rebalance(now time.Duration) {
	p.refills.visitDue(now, func(account postings.AccountKey, _ int) {
		view := p.Shard.GetView(account)
		if donor := p.findPeerWithLargestShare(&view, new(Amounts)); donor >= 0 && view.Shares[donor] > view.Shares[p.Region] {
			p.Shard.Prefetch(account, donor, view.Shares[donor]/2)
		}
	})
}
