package rights

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	followSampleBits = 6
	// followLifetime is how soon a debit must follow an event to count as announced by it.
	followLifetime = 5 * time.Second
)

// followModel measures how often one kind of event on an account, away from its home, is followed by a debit in the same region.
type followModel struct {
	followRate average
	// samples holds events that no debit has followed yet. An expiryTime of 0 marks a free slot.
	samples [1 << followSampleBits]visit
}

func newFollowModel() followModel { return followModel{followRate: average{0, weakPriorWeight}} }

func (m *followModel) observeEvent(account postings.AccountKey, now time.Duration) {
	if slot := &m.samples[hashAccount(account, followSampleBits)]; now >= slot.expiryTime {
		if slot.expiryTime != 0 {
			m.followRate.addEvent(false)
		}
		*slot = visit{account: account, expiryTime: now + followLifetime}
	}
}

func (m *followModel) observeDebit(account postings.AccountKey, now time.Duration) {
	if slot := &m.samples[hashAccount(account, followSampleBits)]; slot.account == account && now < slot.expiryTime {
		m.followRate.addEvent(true)
		slot.expiryTime = 0
	}
}
