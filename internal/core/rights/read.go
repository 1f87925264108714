package rights

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	readSampleBits = 6
	// readLifetime is how soon a debit must follow a read to count as announced by it.
	readLifetime = 5 * time.Second
	// minFollowRate is the share of reads followed by a debit below which reads are ignored.
	minFollowRate = 0.2
)

// readModel measures whether reads away from home announce debits. That depends on the application: some check the
// balance before each payment, and others show it afterwards, when moving rights would only do harm.
type readModel struct {
	followRate average
	// samples holds reads that no debit has followed yet. An expiryTime of 0 marks a free slot.
	samples [1 << readSampleBits]visit
}

func (m *readModel) observeRead(account postings.AccountKey, now time.Duration) {
	if slot := &m.samples[hashAccount(account, readSampleBits)]; now >= slot.expiryTime {
		if slot.expiryTime != 0 {
			m.followRate.addEvent(false)
		}
		*slot = visit{account: account, expiryTime: now + readLifetime}
	}
}

func (m *readModel) observeDebit(account postings.AccountKey, now time.Duration) {
	if slot := &m.samples[hashAccount(account, readSampleBits)]; slot.account == account && now < slot.expiryTime {
		m.followRate.addEvent(true)
		slot.expiryTime = 0
	}
}

// ObserveRead asks for the rights of an ordinary account that is about to be debited here. It has to ask, because the
// other regions do not see reads.
func (p *demandPolicy) ObserveRead(account postings.AccountKey) {
	placement := p.Shard.GetPlacement(account)
	home := placement.Regions.GetHome(account.GetOwner())
	if home == p.Region || !placement.Regions.Allows(p.Region) || p.busy.find(account) != nil {
		return
	}
	p.reads.observeRead(account, p.now)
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
