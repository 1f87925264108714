package router

import (
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxPendingCalls bounds the memory of the calls that a node has in flight.
	maxPendingCalls = 1 << 17
	// maxPendingCallsForReads leaves the rest to writes. Reads may wait for their whole timeout, as for the token of an unreachable region.
	// It also applies to a bulk of freezes.
	maxPendingCallsForReads = maxPendingCalls * 3 / 4
	// minPendingCalls keeps a light load flowing when it is slow for another reason, such as a slow disk or a shared core.
	minPendingCalls = 1 << 7
	// maxPriorityCalls is the number of freezes and unfreezes in flight that need no admission. Further ones compete with other requests.
	maxPriorityCalls = 1 << 9
	// maxActiveFreezes bounds the queue that a bulk of them builds. The limit does not: it starts far higher, and ignores the latency of
	// a freeze that waits for other regions.
	maxActiveFreezes = 1 << 12
	// A period is congested if fewer than one in fastShareDivisor of its local writes took less than targetLatency.
	admissionPeriod  = 200 * time.Millisecond
	targetLatency    = 200 * time.Millisecond
	fastShareDivisor = 5
	// A call older than blockedCallAge most likely waits for another region or for an election, which takes no CPU. It
	// does not count toward the limit, or such calls would fill it.
	blockedCallAge = 3 * targetLatency
	// Clients whose numbers are equal modulo clientSlotCount count as one.
	clientSlotCount = 1 << 12
)

// admission limits a node's calls in flight, so that an overload waits at the clients and not in the cluster. It covers the overloads that no
// leader's admission.Queue can see, such as those of this node's own CPU, so it leaves out the time that a write spent in that queue.
//
// An overloaded node queues in its sockets, its run queue, its event loop and its followers, so no one queue shows it.
// Latency sums them all. A burst, a partition or a shard without a leader delays some writes, but only a standing queue
// delays even the fastest. The limit falls while they are slow, and rises otherwise (journal/overload.md).
type admission struct {
	limit                    int
	periodEnd                time.Duration
	writeCount, fastCount    int
	leastLatency, latencySum time.Duration
	// peakCount is the most calls in flight during the period. Their number drops with every commit.
	peakCount int
	// blockedCount is the number of calls in flight that have reached blockedCallAge, or are known to wait for other regions.
	blockedCount int
	// priorityCount is the number of calls in flight that have bypassed the limit. They do not count toward it.
	priorityCount int
	// Of the calls in flight that are not blocked, activeFreezeCount are freezes or unfreezes, and activeWriteCount other writes.
	activeFreezeCount, activeWriteCount int
	// activeCounts has the calls in flight that are not blocked, by client. activeClientCount of its elements are positive.
	activeCounts      [clientSlotCount]int32
	activeClientCount int
	// queueDelay is the current wait of requests for the event loop. It counts toward the latency of each write.
	queueDelay time.Duration
	// meanLatency is that of the last period, or 0 if it had no writes.
	meanLatency time.Duration
}

// UpdateAdmission takes the age of the oldest request that the driver has yet to submit. It returns the current limit on
// requests in flight, and the recent latency of local writes.
func (r *Router) UpdateAdmission(queueDelay time.Duration) (limit int, writeLatency time.Duration) {
	r.admission.queueDelay = queueDelay
	return r.admission.limit + r.admission.blockedCount, r.admission.meanLatency
}

// admitRequest reports whether a request of client may join pendingCount calls in flight. At the limit, only the clients that have
// an equal part of it are rejected. The others can at most double the calls in flight.
func (a *admission) admitRequest(client uint32, pendingCount int) bool {
	activeCount := pendingCount - a.blockedCount - a.priorityCount
	a.peakCount = max(a.peakCount, activeCount)
	if activeCount < a.limit {
		return pendingCount < maxPendingCalls
	}
	ownCount, clientCount := int(a.activeCounts[client%clientSlotCount]), a.activeClientCount
	if ownCount == 0 {
		clientCount++
	}
	return ownCount < a.limit/clientCount && activeCount < 2*a.limit && pendingCount < maxPendingCalls
}

// isWriteLoadLight reports whether request is a write that needs no admission. Reads that wait for a token fill any limit before
// they count as blocked, and so does a bulk of freezes, so neither may take the minPendingCalls of the writes.
func (a *admission) isWriteLoadLight(request *wire.Request, pendingCount int) bool {
	return request.IsWrite() && !request.IsFreezeChange() && a.activeWriteCount < minPendingCalls && pendingCount < maxPendingCalls
}

// countActiveCall adds change, which is 1 or -1, to the counts that call belongs to.
func (a *admission) countActiveCall(call *pendingCall, change int) {
	count := &a.activeCounts[call.client%clientSlotCount]
	if *count += int32(change); *count == int32(max(change, 0)) {
		a.activeClientCount += change
	}
	if request := call.request; request.IsFreezeChange() {
		a.activeFreezeCount += change
	} else if request.IsWrite() {
		a.activeWriteCount += change
	}
}

// hasPriority reports whether request may exceed the limit. A freeze must take effect during an overload too.
func hasPriority(request *wire.Request, pendingCount int) bool {
	return request.IsFreezeChange() && pendingCount < maxPendingCalls
}

// trackPriorityCall counts a call until the result, which calls done, is called.
func (a *admission) trackPriorityCall(done responseHandler) responseHandler {
	a.priorityCount++
	return func(index int, response *wire.Response) {
		a.priorityCount--
		done(index, response)
	}
}

func (a *admission) observeWrite(latency time.Duration) {
	latency += a.queueDelay
	if a.writeCount == 0 || latency < a.leastLatency {
		a.leastLatency = latency
	}
	a.latencySum += latency
	if a.writeCount++; latency < targetLatency {
		a.fastCount++
	}
}

func (a *admission) updateLimit(now time.Duration) {
	if now < a.periodEnd {
		return
	}
	// The limit doubles while it is far from causing a queue, so that it recovers quickly from a stall.
	switch {
	case a.fastCount*fastShareDivisor < a.writeCount:
		factor := min(max(float64(targetLatency)/float64(a.leastLatency), 0.5), 0.875)
		a.limit = max(minPendingCalls, int(factor*float64(min(a.limit, a.peakCount))))
	case a.writeCount == a.fastCount && (a.peakCount < a.limit/2 || a.writeCount > 0 && a.leastLatency < targetLatency/8):
		a.limit = min(maxPendingCalls, 2*a.limit)
	case 2*a.fastCount > a.writeCount:
		factor := min(max(float64(targetLatency)*float64(a.writeCount)/float64(a.latencySum+1), 1.1), 2)
		a.limit = min(maxPendingCalls, int(factor*float64(a.limit)))
	}
	a.meanLatency = a.latencySum / time.Duration(max(1, a.writeCount))
	a.periodEnd, a.writeCount, a.fastCount, a.peakCount, a.latencySum = now+admissionPeriod, 0, 0, 0, 0
}
