package admission

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/fairqueue"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
)

const (
	// transactionWindowSize is the largest that kept the other clients on time (journal/fair-admission.md).
	transactionWindowSize = 1 << 7
	// A transaction older than maxSlotAge most likely waits for another region or an election, so it no longer counts toward the window.
	maxSlotAge = 100 * time.Millisecond
)

// TransactionQueue is Queue for transactions, which propose nothing when they are served. Queue would release all of a batch at once, and
// their decisions would then bypass its window. So a transaction holds a slot of this window from its start until its answer.
type TransactionQueue struct {
	clock   *turn.Clock
	waiting fairqueue.Queue[client, waitingWrite]
	// slots is in order of endTime. activeCount of its operations have HoldsSlot.
	slots       []slot
	activeCount int
}

type slot struct {
	operation *call.Operation
	endTime   time.Duration
}

// NewTransactionQueue returns the TransactionQueue of one term.
func NewTransactionQueue(clock *turn.Clock) *TransactionQueue { return &TransactionQueue{clock: clock} }

// AdmitTransaction decides on one that has just arrived. ReleaseTransactions later returns one that is Queued.
func (q *TransactionQueue) AdmitTransaction(operation *call.Operation) Decision {
	sender := client{caller: operation.Caller, number: operation.Client}
	backlog, count := q.waiting.ListItems(sender), q.waiting.CountItems()
	switch {
	case count == 0 && q.activeCount < transactionWindowSize, count > 0 && len(backlog) == 0 && q.activeCount < 2*transactionWindowSize:
		q.acquireSlot(operation)
		return Serve
	case isBacklogFull(&q.waiting, backlog, q.clock.Now):
		return Reject
	default:
		q.waiting.AddItem(sender, waitingWrite{operation, q.clock.Now})
		return Queued
	}
}

func (q *TransactionQueue) acquireSlot(operation *call.Operation) {
	operation.HoldsSlot, q.slots = true, append(q.slots, slot{operation, q.clock.Now + maxSlotAge})
	q.activeCount++
}

// ReleaseSlot may be called with any operation that has its outcome.
func (q *TransactionQueue) ReleaseSlot(operation *call.Operation) {
	if operation.HoldsSlot {
		operation.HoldsSlot = false
		q.activeCount--
	}
}

// ReleaseTransactions returns as many waiting transactions as the window has room for, and drops those that have expired.
func (q *TransactionQueue) ReleaseTransactions() (released []*call.Operation) {
	for len(q.slots) > 0 && q.slots[0].endTime <= q.clock.Now {
		q.ReleaseSlot(q.slots[0].operation)
		q.slots[0], q.slots = slot{}, q.slots[1:]
	}
	for q.activeCount < transactionWindowSize && q.waiting.CountItems() > 0 {
		if next := q.waiting.TakeItem(); !next.operation.IsExpired(q.clock.Now) {
			q.acquireSlot(next.operation)
			next.operation.BacklogTime, released = q.clock.Now-next.arrivalTime, append(released, next.operation)
		}
	}
	return released
}

// CountWaiting returns the number of transactions that ReleaseTransactions has yet to take.
func (q *TransactionQueue) CountWaiting() int { return q.waiting.CountItems() }
