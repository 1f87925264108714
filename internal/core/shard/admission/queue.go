// Package admission shares a shard's capacity for writes among its clients, so that one with a backlog delays only itself.
package admission

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/fairqueue"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
)

const (
	// maxQueuedWrites bounds the queue, apart from the clients that have less than an equal part of it, which may double it.
	// A rejection slows an SDK for seconds, so this holds the writes of a large batch on one shard.
	maxQueuedWrites = 1 << 16
	// maxQueueDelay is the wait of a client's oldest write at which its new ones are rejected. It is below router.ResendInterval.
	maxQueueDelay = 500 * time.Millisecond
	// A client without a backlog may exceed the window while it has less than half of it, until all have maxWindowFactor windows.
	maxWindowFactor = 4
	clientSlotBits  = 10
)

// Decision is what a leader does with a client's write.
type Decision uint8

// The values of Decision.
const (
	Serve Decision = iota
	Queued
	Reject
)

// Queue holds the writes that exceed a leader's window, in one queue per client, and releases them in turn as commits make room.
//
// Everything behind it is first in, first out: the entries, the log, the followers, the credit streams and the other regions. The
// window keeps those queues short. A write counts only while it is proposed, so one that waits for another region takes no room.
// The leader sees the clients of all nodes and gateways, so the shares do not depend on the route (journal/fair-admission.md).
type Queue struct {
	clock   *turn.Clock
	window  window
	clients classifier
	waiting fairqueue.Queue[client, waitingWrite]
	// proposedCounts is indexed by getClientSlot. A client that shares its slot with a backlog waits for one commit.
	proposedCounts [1 << clientSlotBits]int32
	proposedCount  int
	// bypassCount is the number of writes that have bypassed the queue since the last commit. Those can keep the window full by themselves, so
	// the next commit releases as many in any case, at most one per waiting client. That is owedCount.
	bypassCount, owedCount int
}

type client struct {
	caller call.Caller
	number uint32
	// isFreeze gives a client's freezes and unfreezes a queue of their own, since they must take effect during its overload too.
	isFreeze bool
}

type waitingWrite struct {
	operation   *call.Operation
	arrivalTime time.Duration
}

// NewQueue returns the Queue of one term.
func NewQueue(clock *turn.Clock) *Queue {
	return &Queue{clock: clock, window: window{size: initialWindowSize}}
}

func getClientSlot(operation *call.Operation) uint32 {
	const multiplier = 0x9e3779b1 // Fibonacci hashing.
	return (operation.Client + (uint32(operation.Caller.Node)+uint32(operation.Caller.Region))<<16) * multiplier >> (32 - clientSlotBits)
}

// AdmitWrite decides on a write that has just arrived. ReleaseWrites later returns one that is Queued.
func (q *Queue) AdmitWrite(operation *call.Operation) Decision {
	slot := getClientSlot(operation)
	ownCount := int(q.proposedCounts[slot])
	if q.proposedCount < q.window.size && q.waiting.CountItems() == 0 {
		q.clients.observeWrite(q.clock.Now, slot, ownCount)
		return Serve
	}
	sender := client{operation.Caller, operation.Client, operation.IsFreezeChange()}
	backlog := q.waiting.ListItems(sender)
	q.clients.observeWrite(q.clock.Now, slot, ownCount+len(backlog))
	if len(backlog) == 0 && ownCount < q.window.size/2 && q.proposedCount < maxWindowFactor*q.window.size {
		q.bypassCount++
		return Serve
	}
	if isBacklogFull(&q.waiting, backlog, q.clock.Now) {
		operation.BacklogTime = maxQueueDelay
		q.ObserveOtherCall()
		return Reject
	}
	q.window.wasFull = true
	q.waiting.AddItem(sender, waitingWrite{operation, q.clock.Now})
	return Queued
}

// isBacklogFull reports whether the client that has backlog in waiting may add no more.
func isBacklogFull(waiting *fairqueue.Queue[client, waitingWrite], backlog []waitingWrite, now time.Duration) bool {
	count := waiting.CountItems()
	isFull := count >= 2*maxQueuedWrites || count >= maxQueuedWrites && len(backlog)*waiting.CountClients() >= maxQueuedWrites
	return isFull || len(backlog) > 0 && now-backlog[0].arrivalTime >= maxQueueDelay
}

// ReleaseWrites returns as many waiting writes as the window has room for, and drops those that have expired.
func (q *Queue) ReleaseWrites() []*call.Operation {
	limit := min(max(q.window.size, q.proposedCount+q.owedCount), maxWindowFactor*q.window.size)
	count := min(limit-q.proposedCount, q.waiting.CountItems())
	if q.owedCount = 0; count <= 0 {
		return nil
	}
	q.window.wasFull = true
	released := make([]*call.Operation, 0, count)
	for len(released) < count && q.waiting.CountItems() > 0 {
		if next := q.waiting.TakeItem(); !next.operation.IsExpired(q.clock.Now) {
			next.operation.BacklogTime, released = q.clock.Now-next.arrivalTime, append(released, next.operation)
		}
	}
	return released
}

// ObserveOtherCall counts a call that takes the leader's time, but no room in the window.
func (q *Queue) ObserveOtherCall() { q.window.otherCount++ }

// CountWaiting returns the number of writes that ReleaseWrites has yet to take.
func (q *Queue) CountWaiting() int { return q.waiting.CountItems() }

// ObserveProposed must be called for every proposal of a write, admitted here or not.
func (q *Queue) ObserveProposed(operation *call.Operation) {
	q.proposedCounts[getClientSlot(operation)]++
	q.proposedCount++
	q.window.peakCount = max(q.window.peakCount, q.proposedCount)
}

// ObserveWithdrawn undoes ObserveProposed for a write that is in no entry.
func (q *Queue) ObserveWithdrawn(operation *call.Operation) {
	q.proposedCounts[getClientSlot(operation)]--
	q.proposedCount--
}

// ObserveApplied takes the writes of an entry, and the time since its first command.
func (q *Queue) ObserveApplied(operations []*call.Operation, latency time.Duration) {
	for _, operation := range operations {
		q.proposedCounts[getClientSlot(operation)]--
	}
	if q.proposedCount -= len(operations); len(operations) > 0 {
		q.window.writeCount += len(operations)
		q.window.observeCommit(q.clock.Now, latency, q.clients.getState(q.clock.Now))
		q.owedCount, q.bypassCount = min(q.owedCount+q.bypassCount, q.waiting.CountClients()), 0
	}
}
