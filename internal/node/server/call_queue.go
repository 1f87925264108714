package server

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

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

type callWaiter struct {
	enqueueTime time.Time
	// admitted is closed when the waiter gets a slot.
	admitted chan struct{}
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
		close(q.waiters.Remove(q.waiters.Front()).(*callWaiter).admitted)
	}
}

func (q *callQueue) takeSlotLocked(maxCount int64) bool {
	if q.activeCount >= maxCount {
		return false
	}
	q.activeCount++
	return true
}

// tryAcquireSlot is acquireSlot ahead of the waiters, and with maxCount in place of both limits.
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

// acquireSlot returns false if maxUnaryCalls are in flight below the admission limit, if the queue is full, or if endTime or the
// end of ctx comes first. Otherwise the caller must call countRead, and later releaseSlotOf.
func (q *callQueue) acquireSlot(ctx context.Context, endTime time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters.Len() == 0 && q.hasSlotLocked() {
		return q.takeSlotLocked(maxUnaryCalls)
	}
	if q.activeCount+int64(q.waiters.Len()) >= maxAcceptedCalls {
		return false
	}
	waiter := &callWaiter{enqueueTime: time.Now(), admitted: make(chan struct{})}
	element := q.waiters.PushBack(waiter)
	q.mutex.Unlock()
	select {
	case <-waiter.admitted:
	case <-time.After(time.Until(endTime)):
	case <-ctx.Done():
	}
	q.mutex.Lock()
	select {
	case <-waiter.admitted:
		return true
	default:
		q.waiters.Remove(element)
		return false
	}
}

// tryAcquireFreeSlot takes a slot for request if acquireSlot would return one at once.
func (q *callQueue) tryAcquireFreeSlot(request *wire.Request) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters.Len() > 0 || !q.hasSlotLocked() || !q.takeSlotLocked(maxUnaryCalls) {
		return false
	}
	q.countRead(request, 1)
	return true
}

func (q *callQueue) countRead(request *wire.Request, change int64) {
	if !request.IsWrite() {
		q.readCount.Add(change)
	}
}

func (q *callQueue) releaseSlotOf(request *wire.Request) {
	q.countRead(request, -1)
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
	return min(delay, DefaultTimeout)
}
