package server

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

// minRetryDelay keeps the retries after a rejection from costing more than the calls that are executed.
const minRetryDelay = 100 * time.Millisecond

// callQueue counts the JSON requests and unary gRPC calls in flight, and holds those that exceed the backend's admission
// limit, in order of arrival. The zero value has no such limit.
//
// Rejecting such a call costs most of the CPU time of executing it, and its client may retry at once. A waiting call
// costs none, and keeps its client from sending (journal/retry-storms.md).
type callQueue struct {
	// limit and writeLatency are set by setAdmission.
	limit, writeLatency atomic.Int64
	// readCount is the part of activeCount that is no writes.
	readCount atomic.Int64

	mutex       sync.Mutex
	activeCount int64
	waiters     list.List
}

// slotReceiver learns the end of its wait, once. The queue's mutex is held meanwhile.
type slotReceiver interface{ receiveSlot(hasSlot bool) }

type slotChannel chan bool

func (c slotChannel) receiveSlot(hasSlot bool) { c <- hasSlot }

type callWaiter struct {
	receiver    slotReceiver
	enqueueTime time.Time
	// aheadCount is the number of calls that were in flight or waiting at enqueueTime.
	aheadCount int64
	expiry     *time.Timer
	// element is nil after the wait.
	element *list.Element
}

func (q *callQueue) setAdmission(limit int, writeLatency time.Duration) {
	q.writeLatency.Store(int64(writeLatency))
	// Without completed writes, the calls in flight may be blocked for long, so those beyond maxUnaryCalls do not wait.
	if writeLatency > 0 {
		limit = min(limit, maxUnaryCalls)
	}
	if q.limit.Swap(int64(limit)) < int64(limit) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.admitWaitersLocked()
	}
}

func (q *callQueue) hasSlotLocked() bool {
	limit := q.limit.Load()
	return limit == 0 || q.activeCount < limit
}

func (q *callQueue) admitWaitersLocked() {
	for q.waiters.Len() > 0 && q.hasSlotLocked() && q.takeSlotLocked(maxUnaryCalls) {
		q.endWaitLocked(q.waiters.Front().Value.(*callWaiter), true)
	}
}

func (q *callQueue) endWaitLocked(waiter *callWaiter, hasSlot bool) {
	q.waiters.Remove(waiter.element)
	waiter.element = nil
	waiter.expiry.Stop()
	waiter.receiver.receiveSlot(hasSlot)
}

// cancelWait tells the waiter's receiver that it gets no slot, unless the wait has already ended.
func (q *callQueue) cancelWait(waiter *callWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiter.element != nil {
		q.endWaitLocked(waiter, false)
	}
}

func (q *callQueue) takeSlotLocked(maxCount int64) bool {
	if q.activeCount >= maxCount {
		return false
	}
	q.activeCount++
	return true
}

// tryAcquireSlot is requestSlot ahead of the waiters, and with maxCount in place of both limits.
func (q *callQueue) tryAcquireSlot(maxCount int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.takeSlotLocked(maxCount)
}

func (q *callQueue) getActiveCount() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.activeCount
}

// hasWriteReserve reports whether reads have over half of maxUnaryCalls, and fewer than reservedWriteCalls writes are in flight.
func (q *callQueue) hasWriteReserve() bool {
	readCount := q.readCount.Load()
	return readCount > maxUnaryCalls/2 && q.getActiveCount()-readCount < reservedWriteCalls
}

// isFull reports whether requestSlot would refuse a call that can wait for maxWait.
func (q *callQueue) isFull(maxWait time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isFullLocked(maxWait)
}

// isFullLocked is true if maxUnaryCalls are in flight below the admission limit, at maxAcceptedCalls, and if the queue takes over two
// thirds of maxWait at the rate at which it has moved since its oldest call arrived.
func (q *callQueue) isFullLocked(maxWait time.Duration) bool {
	waiterCount := int64(q.waiters.Len())
	switch {
	case waiterCount == 0 && q.hasSlotLocked():
		return q.activeCount >= maxUnaryCalls
	case q.activeCount+waiterCount >= maxAcceptedCalls:
		return true
	case waiterCount == 0:
		return false
	}
	oldest := q.waiters.Front().Value.(*callWaiter)
	// The first part of a burst says little about the rate.
	age := time.Since(oldest.enqueueTime)
	return age > maxWait/3 && age*time.Duration(waiterCount) > maxWait*2/3*time.Duration(oldest.aheadCount+1)
}

// requestSlot takes a slot, refuses the call, or returns a waiter. Only then is receiver called, by endTime. Whoever gets a slot must call
// countRead, and later releaseSlotOf.
func (q *callQueue) requestSlot(receiver slotReceiver, endTime time.Time) (hasSlot bool, waiter *callWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters.Len() == 0 && q.hasSlotLocked() {
		return q.takeSlotLocked(maxUnaryCalls), nil
	}
	now := time.Now()
	if q.isFullLocked(endTime.Sub(now)) {
		return false, nil
	}
	added := &callWaiter{receiver: receiver, enqueueTime: now, aheadCount: q.activeCount + int64(q.waiters.Len())}
	added.element, added.expiry = q.waiters.PushBack(added), time.AfterFunc(endTime.Sub(now), func() { q.cancelWait(added) })
	return false, added
}

// waitForSlot returns the result of a waiter whose receiver is result, which has the capacity 1. It cancels the wait when ctx ends.
func (q *callQueue) waitForSlot(ctx context.Context, waiter *callWaiter, result slotChannel) bool {
	defer context.AfterFunc(ctx, func() { q.cancelWait(waiter) })()
	return <-result
}

func (q *callQueue) countRead(request *wire.Request, change int64) {
	if !request.IsWrite() {
		q.readCount.Add(change)
	}
}

func (q *callQueue) releaseSlotOf(request *wire.Request) {
	q.countRead(request, -1)
	q.releaseSlot()
}

// releaseSlot is for a slot that has not been counted.
func (q *callQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	q.admitWaitersLocked()
}

// getRetryDelay estimates the time until the node has finished the calls that it has now.
func (q *callQueue) getRetryDelay() time.Duration {
	delay := time.Duration(q.writeLatency.Load())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if oldest := q.waiters.Front(); oldest != nil {
		delay += time.Since(oldest.Value.(*callWaiter).enqueueTime)
	}
	if delay == 0 && q.activeCount >= maxUnaryCalls {
		// No write completes, so the calls in flight end at their timeout.
		return DefaultTimeout / 2
	}
	return min(max(delay, minRetryDelay), DefaultTimeout)
}
