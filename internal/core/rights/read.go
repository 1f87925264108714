package rights

import "woodhaven.example/escrowdb/internal/core/ledger/postings"

// minFollowRate is the share of reads followed by a debit below which reads are ignored. That depends on the application: some check
// the balance before each payment, and others show it afterwards, when moving rights would only do harm.
const minFollowRate = 0.2

// ObserveRead asks for the rights of an ordinary account that is about to be debited here. It has to ask, because the
// other regions do not see reads.
func (p *demandPolicy) ObserveRead(account postings.AccountKey) {
	placement := p.Shard.GetPlacement(account)
	home := placement.Regions.GetHome(p.getDefaultHome(account))
	if home == p.Region || !placement.Regions.Allows(p.Region) || p.busy.find(account) != nil {
		return
	}
	p.reads.observeEvent(account, p.now)
	if p.reads.followRate.value < minFollowRate || p.prefetches.findEntry(account) != nil || len(placement.Hints) > 0 {
		return
	}
	view := p.Shard.GetView(account)
	shares, candidates := view.getShares(), view.getCandidates(&placement.Regions)
	next := p.travel.getForecast(p.getAmountModel(p.Shard.GetCurrency(account)), home, p.Region, p.reads.followRate.value,
		candidates[:p.RegionCount])
	targets, missRate := next.findBestSplit(shares.getSum()), next.getMissRate(&shares)
	amount := min(targets[p.Region]-shares[p.Region], shares[home])
	shares[p.Region], shares[home] = shares[p.Region]+amount, shares[home]-amount
	if amount >= 1 && missRate-next.getMissRate(&shares) >= minPrefetchGain && p.prefetches.add(account, home) {
		p.Shard.Prefetch(account, home, convertToAmount(amount))
	}
}
