package router

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/fairqueue"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxLeaderDelay is the longest that a call may wait for its acknowledgement, or a write in the leader's admission.Queue, without
	// lowering the limit. It is below targetLatency, so one slow shard does not lower the limit of the whole node.
	maxLeaderDelay = 150 * time.Millisecond
	// A reply within fastReplyLatency raises a limit by one, and so doubles it in a round trip. Any other raises it by slowGrowth.
	fastReplyLatency, slowGrowth = maxLeaderDelay / 3, 1.0 / 8
	// A late call divides the limit by at least 2, and by at most maxDecreaseFactor, since a short stall also stops all replies.
	maxDecreaseFactor = 4
	// limitLifetime is how long a window keeps its limit after that has last been lowered or reached.
	limitLifetime = time.Second
	// A queue holds maxQueueFactor times the limit, or an equal part of sharedQueueSize if that is more. That is half of a node's unary
	// calls, so the shards that do not answer leave the rest to the others.
	maxQueueFactor, sharedQueueSize = maxDecreaseFactor - 1, 1 << 12
	// Clients whose numbers are equal modulo windowClientCount count as one.
	windowClientCount = 1 << 8
	// maxProbeCount calls per shard and declinedResendInterval are repeated without an acknowledgement, in case they were lost.
	maxProbeCount = 16
	// A retry delay is between minRetryDelay and maxRetryDelay, plus up to a half of it.
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, time.Second
)

// callWindow bounds the clients' calls that this node has at one shard, reads included. The excess then waits or is rejected here, where it
// costs the shard's leader nothing (journal/bugs/leader-serves-repeated-and-expired-calls.md).
//
// A window has no limit until a call is late: the leader does not acknowledge it, or has kept it in its backlog. Latency alone would not
// do, since calls also wait for tokens, other shards and other regions. Each late call lowers the limit, at most once per round trip.
type callWindow struct {
	// limit is 0 if there is none. sentCount calls count toward it.
	limit     float64
	sentCount int
	// replyCount counts the calls that were ever answered.
	replyCount uint32
	// sentCounts has those calls by client. clientCount of its elements are positive.
	sentCounts  [windowClientCount]int32
	clientCount int
	// queue has the IDs of the calls that wait for room, by client. Some may have ended.
	queue fairqueue.Queue[uint32, uint64]
	// The window has had a limit since limitTime. That was last lowered at decreaseTime, and last lowered or reached at fullTime.
	limitTime, decreaseTime, fullTime time.Duration
}

// getWindowIndex gives session reads a window of their own, since followers serve them while the leader does not answer.
func getWindowIndex(shard int, request *wire.Request) int {
	if request.Session != nil {
		return 2*shard + 1
	}
	return 2 * shard
}

// submitToShard sends, queues or rejects a client's request for one account. A freeze has its own bounds, and must not wait.
func (r *Router) submitToShard(request *wire.Request, deadline time.Duration, index int, done responseHandler) {
	shard := r.turn.GetShard(request.Account)
	for len(r.windows) <= getWindowIndex(shard, request) {
		r.windows = append(r.windows, new(callWindow))
	}
	switch window := r.windows[getWindowIndex(shard, request)]; {
	case request.IsFreezeChange():
		r.sendClientCall(r.addCall(shard, request, deadline, index, done))
	case window.hasRoom(request.Client):
		r.sendInWindow(r.addCall(shard, request, deadline, index, done), window)
	case window.isQueueFull(request.Client, r.turn.ShardCount):
		done(index, r.newWindowFailure(window, shard))
	default:
		call := r.addCall(shard, request, deadline, index, done)
		call.window, call.isQueued = window, true
		window.queue.AddItem(call.client, call.id)
		r.markCallBlocked(call)
		r.scheduleCheck(call, call.getQueueDeadline())
		r.turn.Counters["calls_queued"]++
	}
}

// hasRoom reports whether a call of client need not wait. One that has less than an equal part of the limit may exceed it, however many calls
// a batch has sent before the limit fell.
func (w *callWindow) hasRoom(client uint32) bool {
	limit := int(w.limit)
	if limit == 0 || w.sentCount < limit && w.queue.CountItems() == 0 {
		return true
	}
	return int(w.sentCounts[client%windowClientCount]) < limit/(w.clientCount+1) && len(w.queue.ListItems(client)) == 0
}

// isQueueFull is false for a client with less than an equal part of a full queue, until that has twice its size.
func (w *callWindow) isQueueFull(client uint32, shardCount int) bool {
	size, count := max(maxQueueFactor*int(w.limit), sharedQueueSize/shardCount), w.queue.CountItems()
	return count >= 2*size || count >= size && (len(w.queue.ListItems(client))+1)*w.queue.CountClients() >= size
}

func (w *callWindow) countSentCall(call *pendingCall, change int) {
	count := &w.sentCounts[call.client%windowClientCount]
	if *count += int32(change); *count == int32(max(change, 0)) {
		w.clientCount += change
	}
	w.sentCount += change
}

func (r *Router) sendInWindow(call *pendingCall, window *callWindow) {
	call.window, call.isQueued, call.releaseTime = window, false, r.turn.Now
	call.replyCount = window.replyCount
	window.countSentCall(call, 1)
	r.sendClientCall(call)
}

// leaveWindow may be called for any call that is not queued or has ended.
func (c *pendingCall) leaveWindow() {
	if c.window != nil && !c.isQueued {
		c.window.countSentCall(c, -1)
		c.window = nil
	}
}

// getQueueDeadline leaves half of the call's timeout for its execution.
func (c *pendingCall) getQueueDeadline() time.Duration { return (c.startTime + c.deadline) / 2 }

func (r *Router) checkQueuedCall(slot int) {
	if call := &r.slots[slot]; r.turn.Now >= call.getQueueDeadline() {
		r.finishCall(slot, r.newWindowFailure(call.window, call.shard))
	} else {
		r.scheduleCheck(call, call.getQueueDeadline())
	}
}

// newWindowFailure has a retry delay that grows with the duration of the overload.
func (r *Router) newWindowFailure(window *callWindow, shard int) *wire.Response {
	r.turn.Counters["overload_rejections"]++
	failure := wire.NewFailure(wire.Code_OVERLOADED, fmt.Sprintf("shard %d is overloaded or does not answer; retry with the same ID", shard))
	failure.RetryDelayMs = r.drawRetryDelayMs(r.turn.Now - window.limitTime)
	return failure
}

func (r *Router) drawRetryDelayMs(estimate time.Duration) uint32 {
	delayMs := uint32(min(max(estimate, minRetryDelay), maxRetryDelay).Milliseconds())
	return delayMs + r.turn.Random.Uint32N(delayMs/2)
}

// releaseQueuedCalls fills the windows from their queues, and removes the limits that are no longer needed.
func (r *Router) releaseQueuedCalls() {
	r.limitedWindows = slices.DeleteFunc(r.limitedWindows, func(window *callWindow) bool {
		if window.queue.CountItems() > 0 {
			window.fullTime = r.turn.Now
		}
		for window.sentCount < int(window.limit) && window.queue.CountItems() > 0 {
			id := window.queue.TakeItem()
			if slot := getCallSlot(id); slot < len(r.slots) && r.slots[slot].id == id {
				r.sendInWindow(&r.slots[slot], window)
				r.scheduleExpiry(&r.slots[slot])
				r.scheduleCheck(&r.slots[slot], r.turn.Now+maxLeaderDelay)
			}
		}
		if r.turn.Now-window.fullTime >= limitLifetime {
			window.limit = 0
		}
		return window.limit == 0
	})
}

func (r *Router) isAcknowledged(call *pendingCall) bool {
	return call.isSent && r.outbox.IsAcknowledged(call.replica, call.sendTime)
}

// repeatCall resends a call whose resendTime has come, unless its last copy may still wait in the leader's sockets or inbox. The
// acknowledgement of any later call, such as a probe, ends that doubt.
func (r *Router) repeatCall(call *pendingCall) {
	if call.isSent && !r.isAcknowledged(call) {
		if r.probeCounts[call.shard]++; r.probeCounts[call.shard] > maxProbeCount {
			call.resendTime = r.turn.Now + declinedResendInterval
			return
		}
	}
	r.turn.Counters["calls_repeated"]++
	r.sendCall(call)
}

// checkAcknowledgement lowers the limit for a call that no replica has taken in time. One that a replica has taken raises it and leaves
// the window once it waits for something other than the leader's CPU: a read at maxLeaderDelay, and a write, which may be in the leader's
// backlog, at blockedCallAge. It also does so if it expires earlier, since calls with short timeouts would otherwise never raise the limit.
func (r *Router) checkAcknowledgement(call *pendingCall) {
	switch age := r.turn.Now - call.releaseTime; {
	case call.window == nil || call.isQueued:
	case call.isExpired(r.turn.Now) && r.isAcknowledged(call):
		call.raiseLimit(1)
	case age < maxLeaderDelay:
		r.scheduleCheck(call, call.releaseTime+maxLeaderDelay)
	case !r.isAcknowledged(call):
		if call.isSent && r.turn.Now < call.sendTime+maxLeaderDelay {
			r.scheduleCheck(call, call.sendTime+maxLeaderDelay)
		} else {
			r.lowerLimit(call)
		}
	case age < blockedCallAge && call.request.IsWrite():
		r.scheduleCheck(call, call.releaseTime+blockedCallAge)
	default:
		call.raiseLimit(1)
		call.leaveWindow()
	}
}

// adaptWindow takes a call that has been answered after backlogTime in the leader's admission.Queue. A leader on this node rejects as
// cheaply as the router.
func (r *Router) adaptWindow(call *pendingCall, backlogTime time.Duration) {
	if call.window == nil || call.isQueued {
		return
	}
	switch call.window.replyCount++; {
	case backlogTime >= maxLeaderDelay && call.replica != r.turn.Node:
		r.lowerLimit(call)
	case r.turn.Now-call.releaseTime < fastReplyLatency:
		call.raiseLimit(1)
	default:
		call.raiseLimit(slowGrowth)
	}
}

// raiseLimit takes a call that was not late. One that was sent before the last decrease says nothing about the current limit.
func (c *pendingCall) raiseLimit(change float64) {
	if window := c.window; window.queue.CountItems() > 0 && c.releaseTime >= window.decreaseTime {
		window.limit += change
	}
}

// lowerLimit is raiseLimit for a late call.
func (r *Router) lowerLimit(call *pendingCall) {
	window, now := call.window, r.turn.Now
	if window.limit == 0 {
		window.limit, window.limitTime, r.limitedWindows = maxPendingCalls, now, append(r.limitedWindows, window)
	} else if window.fullTime = now; call.releaseTime < window.decreaseTime {
		return
	}
	// The shard has answered recentCount calls per maxLeaderDelay since call was sent.
	recentCount := float64(window.replyCount-call.replyCount) * float64(maxLeaderDelay) / float64(max(now-call.releaseTime, maxLeaderDelay))
	usedLimit := min(window.limit, float64(window.sentCount))
	window.limit, window.decreaseTime, window.fullTime = max(minPendingCalls, min(max(recentCount, usedLimit/maxDecreaseFactor), usedLimit/2)), now, now
}
