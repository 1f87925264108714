package rights

import (
	"math/bits"
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	// maxQueuedAccounts bounds a delayQueue. An account that does not fit is reviewed after a later payment.
	maxQueuedAccounts = 1 << 16
	minQueueCapacity  = 1 << 6
	// maxReviewsPerTick bounds the time for which one queue blocks the event loop.
	maxReviewsPerTick = 256
)

// delayQueue holds each account once, for a fixed delay, together with the region of its latest activity.
//
// It is a ring buffer whose entries are chained by hash, newest first. A chain ends at the first entry that has left
// the ring, so a removal touches no chain.
type delayQueue struct {
	delay time.Duration
	// now is the time of the last visitDue, or 0 before the first.
	now time.Duration
	// The queue holds the entries with a sequence number in (removedCount, addedCount].
	removedCount, addedCount int
	// ring is indexed by sequence number, and chains by hash. Their length is the same power of two.
	ring   []delayedAccount
	chains []int
}

type delayedAccount struct {
	account postings.AccountKey
	region  int32
	dueTime time.Duration
	// previous is the sequence number of the next entry in the chain.
	previous int
}

func newDelayQueue(delay time.Duration) delayQueue {
	return delayQueue{delay: delay, ring: make([]delayedAccount, minQueueCapacity), chains: make([]int, minQueueCapacity)}
}

func (q *delayQueue) countEntries() int { return q.addedCount - q.removedCount }

func (q *delayQueue) getEntry(sequence int) *delayedAccount { return &q.ring[sequence&(len(q.ring)-1)] }

func (q *delayQueue) getChain(account postings.AccountKey) *int {
	return &q.chains[hashAccount(account, bits.TrailingZeros(uint(len(q.chains))))]
}

func (q *delayQueue) findEntry(account postings.AccountKey) *delayedAccount {
	for sequence := *q.getChain(account); sequence > q.removedCount; sequence = q.getEntry(sequence).previous {
		if entry := q.getEntry(sequence); entry.account == account {
			return entry
		}
	}
	return nil
}

// add returns false if the queue is full.
func (q *delayQueue) add(account postings.AccountKey, region int) bool {
	if entry := q.findEntry(account); entry != nil {
		entry.region = int32(region)
		return true
	}
	if q.countEntries() == maxQueuedAccounts {
		return false
	}
	if q.countEntries() == len(q.ring) {
		q.doubleCapacity()
	}
	q.appendEntry(delayedAccount{account: account, region: int32(region), dueTime: q.now + q.delay})
	return true
}

func (q *delayQueue) appendEntry(entry delayedAccount) {
	chain := q.getChain(entry.account)
	q.addedCount++
	entry.previous, *chain = *chain, q.addedCount
	*q.getEntry(q.addedCount) = entry
}

func (q *delayQueue) doubleCapacity() {
	old := *q
	q.ring, q.chains, q.addedCount = make([]delayedAccount, 2*len(old.ring)), make([]int, 2*len(old.ring)), q.removedCount
	for q.addedCount < old.addedCount {
		q.appendEntry(*old.getEntry(q.addedCount + 1))
	}
}

func (q *delayQueue) listAccounts() []postings.AccountKey {
	accounts := make([]postings.AccountKey, q.countEntries())
	for index := range accounts {
		accounts[index] = q.getEntry(q.removedCount + 1 + index).account
	}
	return accounts
}

// appendDue appends the accounts that visitDue would visit at now.
func (q *delayQueue) appendDue(accounts []postings.AccountKey, now time.Duration) []postings.AccountKey {
	for index := range min(q.countEntries(), maxReviewsPerTick) {
		entry := q.getEntry(q.removedCount + 1 + index)
		if entry.dueTime > now {
			break
		}
		accounts = append(accounts, entry.account)
	}
	return accounts
}

func (q *delayQueue) visitDue(now time.Duration, visit func(account postings.AccountKey, region int)) {
	q.now = now
	for range min(q.countEntries(), maxReviewsPerTick) {
		entry := *q.getEntry(q.removedCount + 1)
		if entry.dueTime > now {
			return
		}
		q.removedCount++
		visit(entry.account, int(entry.region))
	}
}
