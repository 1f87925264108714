package rights

import (
	"time"

	"woodhaven.example/escrowdb/internal/ledger"
)

const (
	// maxQueuedAccounts bounds a delayQueue. An account that does not fit is reviewed after a later payment.
	maxQueuedAccounts = 1 << 16
	// maxReviewsPerTurn bounds the time for which one queue blocks the event loop.
	maxReviewsPerTurn = 256
)

// delayQueue holds each account once, for a fixed delay, together with the region of its latest activity.
type delayQueue struct {
	delay time.Duration
	// now is the time of the last visitDue, or 0 before the first.
	now     time.Duration
	entries []delayedAccount
	regions map[ledger.AccountKey]uint8
}

type delayedAccount struct {
	account ledger.AccountKey
	dueTime time.Duration
}

func newDelayQueue(delay time.Duration) delayQueue {
	return delayQueue{delay: delay, regions: map[ledger.AccountKey]uint8{}}
}

func (q *delayQueue) contains(account ledger.AccountKey) bool {
	_, found := q.regions[account]
	return found
}

// add returns false if the queue is full.
func (q *delayQueue) add(account ledger.AccountKey, region int) bool {
	if !q.contains(account) {
		if len(q.entries) == maxQueuedAccounts {
			return false
		}
		q.entries = append(q.entries, delayedAccount{account, q.now + q.delay})
	}
	q.regions[account] = uint8(region)
	return true
}

func (q *delayQueue) visitDue(now time.Duration, visit func(account ledger.AccountKey, region int)) {
	q.now = now
	for count := 0; count < maxReviewsPerTurn && len(q.entries) > 0 && q.entries[0].dueTime <= now; count++ {
		account := q.entries[0].account
		region := q.regions[account]
		q.entries = q.entries[1:]
		delete(q.regions, account)
		visit(account, int(region))
	}
}
