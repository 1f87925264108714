// Package router takes a node's client requests to the shards that serve them.
package router

import (
	"fmt"
	"math"
	"runtime"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// SweepInterval is how often pending calls are checked for their deadline and for resending.
	SweepInterval = 20 * time.Millisecond
	// maxExpiryLead is how long before its deadline a call may expire, so that the regular sweeps answer it in time.
	maxExpiryLead = SweepInterval + timing.TickInterval
	// ResendInterval repeats a call in case it or its reply was lost. Every call is idempotent.
	ResendInterval = 700 * time.Millisecond
	// declinedResendInterval applies instead after NOT_LEADER, and while a call waits for its acknowledgement.
	declinedResendInterval = 5 * SweepInterval
	// resendsPerStep of the calls that waited for a new leader take it as long as a step is charged. All at once, they would
	// delay the other shards of its node (journal/failover.md).
	resendsPerStep = 8
	slotBits       = wire.CallSlotBits
	// The slots are sparse if they exceed minTrimmedSlotCount, and maxSlotsPerCall for each pending call.
	minTrimmedSlotCount, maxSlotsPerCall = 64, 8
	// slotsPerBlock slots share one element of Router.checkTimes.
	slotsPerBlock = 64
)

// responseHandler receives the response to the request with the given index.
type responseHandler = func(index int, response *wire.Response)

// pendingCall is a request that awaits the reply of a shard's leader. Its id is 0 while its slot is free.
type pendingCall struct {
	id                   uint64
	request              *wire.Request
	shard                int
	startTime            time.Duration
	deadline, resendTime time.Duration
	isBlocked            bool
	isTimed              bool
	// The call was last sent to replica, at sendTime. isSent is false if no leader was known then, or if replica has declined it.
	replica  config.NodeID
	sendTime time.Duration
	isSent   bool
	// nextReplica is, for a session read, an index into the result of appendReplicas, or endOfPass.
	nextReplica uint8
	// window is nil unless the call counts toward one, or waits in its queue. isQueued tells which.
	window   *callWindow
	isQueued bool
	// releaseTime is when the call left that queue, and otherwise startTime.
	releaseTime time.Duration
	// replyCount is that of window at releaseTime.
	replyCount uint32
	// restoreCount is that of the configuration under which the request's token, if any, was valid.
	restoreCount uint32
	// client is that of the request, which carries it only from cluster version 6.
	client uint32
	index  int
	done   responseHandler
}

// Router sends calls to the leaders of this region's shards, and repeats them until they are answered or expire.
// A leader that steps down answers nothing; the notice of its successor makes every router resend.
type Router struct {
	turn      Environment
	outbox    *outbox.Outbox
	slots     []pendingCall
	freeSlots []int
	// checkTimes has, for each block of slots, a time before which none of its calls needs a sweep. Most calls end long before that.
	checkTimes []time.Duration
	// A call's ID is a sequence number followed by its slot. The sequence starts at random, so that a reply from
	// before a restart matches no call.
	sequence  uint64
	sweepTime time.Duration
	admission admission
	// resendIDs lists the calls that are still to be sent to a new leader.
	resendIDs     []uint64
	timingSampler timingSampler
	// awaitedReplicas has, for each node that has sent nothing since a session read went to it, the sweepCount at the first.
	awaitedReplicas map[config.NodeID]uint64
	sweepCount      uint64
	// windows is indexed by getWindowIndex. limitedWindows lists those of them that have a limit.
	windows, limitedWindows []*callWindow
	// probeCounts has, by shard, the number of calls that were repeated without an acknowledgement since the last tick of probeTimer.
	probeCounts map[int]int
	probeTimer  timing.Timer
}

// New returns a Router without calls.
func New(environment Environment, messages *outbox.Outbox) *Router {
	return &Router{
		turn: environment, outbox: messages, sequence: environment.Random.Uint64(), admission: admission{limit: maxPendingCalls},
		awaitedReplicas: map[config.NodeID]uint64{}, probeCounts: map[int]int{},
	}
}

func (r *Router) countPending() int { return len(r.slots) - len(r.freeSlots) }

// callShard sends request to the leader of shard, and calls done with its response, or with a timeout by the deadline.
func (r *Router) callShard(shard int, request *wire.Request, deadline time.Duration, index int, done responseHandler) {
	call := r.addCall(shard, request, deadline, index, done)
	if request.Operation == wire.Operation_AWAIT_COVERAGE {
		r.markCallBlocked(call)
	}
	r.sendCall(call)
}

// addCall is callShard without the first attempt. The result is valid until the next call.
func (r *Router) addCall(shard int, request *wire.Request, deadline time.Duration, index int, done responseHandler) *pendingCall {
	if len(r.freeSlots) == 0 {
		if len(r.slots) == len(r.checkTimes)*slotsPerBlock {
			r.checkTimes = append(r.checkTimes, math.MaxInt64)
		}
		r.freeSlots, r.slots = append(r.freeSlots, len(r.slots)), append(r.slots, pendingCall{})
	}
	slot := r.freeSlots[len(r.freeSlots)-1]
	r.freeSlots = r.freeSlots[:len(r.freeSlots)-1]
	r.sequence++
	r.slots[slot] = pendingCall{
		id: 1<<63 | r.sequence<<slotBits | uint64(slot), request: request, shard: shard, index: index, done: done,
		startTime: r.turn.Now, releaseTime: r.turn.Now, deadline: deadline, client: request.Client,
	}
	r.admission.countActiveCall(&r.slots[slot], 1)
	if r.turn.ClusterVersion < version.V6 {
		request.Client = 0
	}
	if len(request.Token) > 0 {
		r.slots[slot].restoreCount = r.turn.Cluster.CountRestores()
	}
	r.scheduleExpiry(&r.slots[slot])
	r.scheduleCheck(&r.slots[slot], r.turn.Now+maxLeaderDelay)
	return &r.slots[slot]
}

// getExpiryLead is a tenth of the call's timeout, from one tick to maxExpiryLead.
func (c *pendingCall) getExpiryLead() time.Duration {
	return min(max((c.deadline-c.startTime)/10, timing.TickInterval), maxExpiryLead)
}

func (c *pendingCall) isExpired(now time.Duration) bool { return c.deadline-c.getExpiryLead() <= now }

// scheduleExpiry makes a sweep expire call. If its timeout is too short for the regular sweeps, each of them advances the next one.
func (r *Router) scheduleExpiry(call *pendingCall) {
	if lead := call.getExpiryLead(); lead < maxExpiryLead {
		r.sweepTime = min(r.sweepTime, call.deadline-lead)
		r.scheduleCheck(call, r.turn.Now)
	} else {
		r.scheduleCheck(call, call.deadline-lead)
	}
}

// scheduleCheck makes the first sweep from checkTime on visit call.
func (r *Router) scheduleCheck(call *pendingCall, checkTime time.Duration) {
	blockTime := &r.checkTimes[getCallSlot(call.id)/slotsPerBlock]
	*blockTime = min(*blockTime, checkTime)
}

func (r *Router) sendCall(call *pendingCall) {
	if call.request.Session != nil {
		r.startSessionRead(call)
		return
	}
	leader := r.turn.Leaders[call.shard]
	call.replica, call.isSent = leader.Node, false
	switch call.resendTime = r.turn.Now + ResendInterval; {
	case leader.Term == 0:
	case call.request.IsBarrierRead():
		r.appendCall(r.outbox.GetReadEnvelope(leader.Node), call)
	default:
		r.appendCall(r.outbox.GetEnvelope(leader.Node, false), call)
	}
}

func (r *Router) appendCall(envelope *wire.Envelope, call *pendingCall) {
	message := r.outbox.NewCall()
	call.sendTime, call.isSent = r.turn.Now, true
	message.Id, message.Shard, message.Request = call.id, uint32(call.shard), call.request
	message.TimeoutMs, message.Times = r.turn.GetRemainingMilliseconds(call.deadline), call.newCallTimes()
	if r.turn.ClusterVersion >= version.V6 {
		message.WaitedMs = uint32((r.turn.Now - call.startTime) / time.Millisecond)
	}
	envelope.Calls = append(envelope.Calls, message)
}

func getCallSlot(id uint64) int { return wire.GetCallSlot(id) }

// ReceiveReplies finishes the calls that replies answer.
func (r *Router) ReceiveReplies(replies []*wire.Reply) {
	for index, reply := range replies {
		if index%accounts.PrefetchBatchSize == 0 {
			r.prefetchCalls(replies[index:])
		}
		r.receiveReply(reply)
	}
	if len(replies) > 0 {
		r.releaseQueuedCalls()
	}
}

func (r *Router) receiveReply(reply *wire.Reply) {
	slot := getCallSlot(reply.Id)
	switch {
	case slot >= len(r.slots) || r.slots[slot].id != reply.Id || reply.Id == 0:
	case reply.Response == nil: // The leader has committed the write, which now waits for other regions.
		r.markCallBlocked(&r.slots[slot])
		r.slots[slot].leaveWindow()
	case reply.Response.Code == wire.Code_NOT_LEADER:
		if call := &r.slots[slot]; call.request.Session == nil || !r.tryNextReplica(call) {
			call.resendTime, call.isSent = r.turn.Now+declinedResendInterval, false
			r.scheduleCheck(call, call.resendTime)
		}
	case reply.Response.RestoreCount > r.slots[slot].restoreCount:
		// The restored region's cuts pass the token's timestamp even if its write is lost.
		r.finishCall(slot, wire.NewFailure(wire.Code_UNAVAILABLE, "a region was restored during the request; retry it"))
	default:
		reply.Response.RestoreCount = 0 // A leader may pass the response on as that of another call.
		call, backlogTime := &r.slots[slot], time.Duration(reply.BacklogMs)*time.Millisecond
		if response := reply.Response; call.request.IsWrite() && response.Code == wire.Code_OK && !response.CrossRegion {
			r.admission.observeWrite(max(0, r.turn.Now-call.releaseTime-backlogTime))
		}
		if r.adaptWindow(call, backlogTime); reply.Response.Code == wire.Code_OVERLOADED {
			reply.Response.RetryDelayMs = r.drawRetryDelayMs(backlogTime)
		}
		if reply.Times != nil && reply.Response.Code == wire.Code_OK {
			reply.Response.Timing = reply.Times.ComputeTiming(r.slots[slot].startTime, r.turn.Now)
		}
		r.finishCall(slot, reply.Response)
	}
}

func (r *Router) finishCall(slot int, response *wire.Response) {
	index, done := r.slots[slot].index, r.slots[slot].done
	if r.slots[slot].leaveWindow(); r.slots[slot].isBlocked {
		r.admission.blockedCount--
	} else {
		r.admission.countActiveCall(&r.slots[slot], -1)
	}
	r.slots[slot], r.freeSlots = pendingCall{}, append(r.freeSlots, slot)
	done(index, response)
}

// Tick repeats and expires calls.
func (r *Router) Tick() {
	now := r.turn.Now
	r.admission.updateLimit(now)
	defer r.releaseQueuedCalls()
	if now < r.sweepTime || r.countPending()+len(r.awaitedReplicas) == 0 {
		return
	}
	if r.probeTimer.TryFire(now, declinedResendInterval) {
		clear(r.probeCounts)
	}
	r.sweepTime = now + SweepInterval
	r.sweepCount++
	r.expireSilentReplicas()
	hasSilentReplica := r.hasSilentReplica()
	for block := 0; block*slotsPerBlock < len(r.slots); block++ {
		if now < r.checkTimes[block] && !hasSilentReplica {
			continue
		}
		r.checkTimes[block] = math.MaxInt64
		for slot := block * slotsPerBlock; slot < min(len(r.slots), (block+1)*slotsPerBlock); slot++ {
			if r.slots[slot].id != 0 {
				r.checkCall(slot)
			}
		}
	}
	r.trimSlots()
}

// checkCall expires or repeats the call in slot if that is due, and schedules its next check.
func (r *Router) checkCall(slot int) {
	call, now := &r.slots[slot], r.turn.Now
	r.checkAcknowledgement(call)
	switch {
	case call.isExpired(now):
		r.turn.Counters["timeouts"]++
		r.finishCall(slot, wire.NewFailure(wire.Code_TIMEOUT, fmt.Sprintf("shard %d did not answer before the deadline", call.shard)))
		return
	case call.isQueued:
		r.checkQueuedCall(slot)
		return
	case call.resendTime <= now:
		r.repeatCall(call)
	case call.isSessionRead() && r.isSilent(call.replica) && (r.tryNextReplica(call) || r.tryEarlierReplica(call)):
	case now-call.startTime >= blockedCallAge:
		r.markCallBlocked(call)
	}
	r.scheduleExpiry(call)
	if r.scheduleCheck(call, call.resendTime); !call.isBlocked {
		r.scheduleCheck(call, call.startTime+blockedCallAge)
	}
}

// trimSlots shortens a sparse r.slots, so that the sweeps after a burst take time for the pending calls only. It removes the free slots
// at the end, and makes the next calls take the lowest ones.
func (r *Router) trimSlots() {
	if len(r.slots) <= max(minTrimmedSlotCount, maxSlotsPerCall*r.countPending()) {
		return
	}
	for len(r.slots) > 0 && r.slots[len(r.slots)-1].id == 0 {
		r.slots = r.slots[:len(r.slots)-1]
	}
	r.freeSlots = r.freeSlots[:0]
	for slot := len(r.slots) - 1; slot >= 0; slot-- {
		if r.slots[slot].id == 0 {
			r.freeSlots = append(r.freeSlots, slot)
		}
	}
}

// markCallBlocked stops counting call toward the admission limits.
func (r *Router) markCallBlocked(call *pendingCall) {
	if !call.isBlocked {
		call.isBlocked = true
		r.admission.blockedCount++
		r.admission.countActiveCall(call, -1)
	}
}

// FailAll answers every pending call with a retryable error.
func (r *Router) FailAll(message string) {
	for slot := 0; r.countPending() > 0; slot = (slot + 1) % len(r.slots) {
		if r.slots[slot].id != 0 {
			r.finishCall(slot, wire.NewFailure(wire.Code_UNAVAILABLE, message))
		}
	}
}

// ObserveNewLeader resends the calls to a group that has a new leader.
func (r *Router) ObserveNewLeader(group int) {
	for slot := range r.slots {
		if call := &r.slots[slot]; call.id != 0 && call.shard == group && !call.isQueued {
			r.resendIDs = append(r.resendIDs, call.id)
		}
	}
	// One step needs no budget, since a node that is starting, or whose disk is stalled, has none.
	for hasMore := r.resendCalls(); hasMore && r.turn.Recovery.HasTime(); {
		hasMore = r.turn.Recovery.TryStep(r.resendCalls)
	}
}

// OfferResends offers the rest of that work to the current tick.
func (r *Router) OfferResends() {
	if len(r.resendIDs) > 0 {
		r.turn.Recovery.OfferStep(r.resendCalls)
	}
}

func (r *Router) resendCalls() (hasMore bool) {
	count := min(len(r.resendIDs), resendsPerStep)
	for _, id := range r.resendIDs[:count] {
		if slot := getCallSlot(id); slot < len(r.slots) && r.slots[slot].id == id {
			r.sendCall(&r.slots[slot])
		}
	}
	r.resendIDs = r.resendIDs[count:]
	return len(r.resendIDs) > 0
}

// prefetchCalls loads the calls that the first replies answer, so that their cache misses overlap.
func (r *Router) prefetchCalls(replies []*wire.Reply) {
	var touched uint64
	for _, reply := range replies[:min(len(replies), accounts.PrefetchBatchSize)] {
		if slot := getCallSlot(reply.Id); slot < len(r.slots) {
			touched |= r.slots[slot].id | uint64(r.slots[slot].index)
		}
	}
	runtime.KeepAlive(touched)
}
