package replica

import (
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// sweepInterval is how often pending calls are checked for their deadline and for resending.
	sweepInterval = 20 * time.Millisecond
	// callResendInterval repeats a call in case it or its reply was lost. Every call is idempotent.
	callResendInterval = 700 * time.Millisecond
	// A new leader is sent the calls that waited for it over at most maxResendTicks ticks, and at least
	// minResendsPerTick in each. All at once, they would delay the other shards of its node (journal/failover.md).
	minResendsPerTick = 128
	maxResendTicks    = 24
	slotBits          = 24
)

// leaderRecord is the newest known leader of a group. Its term is 0 if none is known.
type leaderRecord struct {
	node       config.NodeID
	term       uint64
	noticeTime time.Duration
}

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
	index                int
	done                 responseHandler
}

func (c *pendingCall) isWrite() bool {
	return c.request.Operation == wire.Operation_OPEN || c.request.PaymentId != "" && c.request.Operation != wire.Operation_GET_PAYMENT
}

// router sends calls to the leaders of this region's shards, and repeats them until they are answered or expire.
// A leader that steps down answers nothing; the notice of its successor makes every router resend.
type router struct {
	host *Host
	// leaders is indexed by group.
	leaders   []leaderRecord
	slots     []pendingCall
	freeSlots []int
	// A call's ID is a sequence number followed by its slot. The sequence starts at random, so that a reply from
	// before a restart matches no call.
	sequence  uint64
	sweepTime time.Duration
	admission admission
	// resendIDs lists the calls that are still to be sent to a new leader, resendsPerTick at a time.
	resendIDs      []uint64
	resendsPerTick int
}

func newRouter(host *Host) router {
	return router{
		host: host, leaders: make([]leaderRecord, host.Cluster.ShardCount+1), sequence: host.Random.Uint64(),
		admission: admission{limit: maxPendingCalls},
	}
}

func (r *router) countPending() int { return len(r.slots) - len(r.freeSlots) }

// callShard sends request to the leader of shard, and calls done with its response, or with a timeout by the deadline.
func (r *router) callShard(shard int, request *wire.Request, deadline time.Duration, index int, done responseHandler) {
	if len(r.freeSlots) == 0 {
		r.freeSlots, r.slots = append(r.freeSlots, len(r.slots)), append(r.slots, pendingCall{})
	}
	slot := r.freeSlots[len(r.freeSlots)-1]
	r.freeSlots = r.freeSlots[:len(r.freeSlots)-1]
	r.sequence++
	r.slots[slot] = pendingCall{
		id: 1<<63 | r.sequence<<slotBits | uint64(slot), request: request, shard: shard, index: index, done: done,
		startTime: r.host.now, deadline: deadline,
	}
	r.sendCall(&r.slots[slot])
}

func (r *router) sendCall(call *pendingCall) {
	call.resendTime = r.host.now + callResendInterval
	if envelope := r.host.getLeaderEnvelope(call.shard); envelope != nil {
		envelope.Calls = append(envelope.Calls, &wire.Call{
			Id: call.id, Shard: uint32(call.shard), TimeoutMs: r.host.getRemainingMilliseconds(call.deadline), Request: call.request,
		})
	}
}

func (h *Host) getRemainingMilliseconds(deadline time.Duration) uint32 {
	return uint32(max(0, deadline-h.now+time.Millisecond-1) / time.Millisecond)
}

func getCallSlot(id uint64) int { return int(id & (1<<slotBits - 1)) }

func (r *router) receiveReply(reply *wire.Reply) {
	slot := getCallSlot(reply.Id)
	switch {
	case slot >= len(r.slots) || r.slots[slot].id != reply.Id || reply.Id == 0 || reply.Response == nil:
	case reply.Response.Code == wire.Code_NOT_LEADER:
		r.slots[slot].resendTime = r.host.now + 5*sweepInterval
	default:
		if call, response := &r.slots[slot], reply.Response; call.isWrite() && response.Code == wire.Code_OK && !response.CrossRegion {
			r.admission.observeWrite(r.host.now - call.startTime)
		}
		r.finishCall(slot, reply.Response)
	}
}

func (r *router) finishCall(slot int, response *wire.Response) {
	index, done := r.slots[slot].index, r.slots[slot].done
	if r.slots[slot].isBlocked {
		r.admission.blockedCount--
	}
	r.slots[slot], r.freeSlots = pendingCall{}, append(r.freeSlots, slot)
	done(index, response)
}

func (r *router) handleTick() {
	now := r.host.now
	r.admission.updateLimit(now)
	r.resendCalls()
	if now < r.sweepTime || r.countPending() == 0 {
		return
	}
	r.sweepTime = now + sweepInterval
	for slot := 0; slot < len(r.slots); slot++ {
		switch call := &r.slots[slot]; {
		case call.id == 0:
		case call.deadline <= r.sweepTime+TickInterval:
			r.host.counters["timeouts"]++
			r.finishCall(slot, wire.NewFailure(wire.Code_TIMEOUT, fmt.Sprintf("shard %d did not answer before the deadline", call.shard)))
		case call.resendTime <= now:
			r.sendCall(call)
		case !call.isBlocked && now-call.startTime >= blockedCallAge:
			call.isBlocked = true
			r.admission.blockedCount++
		}
	}
}

func (r *router) failAll(message string) {
	for slot := 0; r.countPending() > 0; slot = (slot + 1) % len(r.slots) {
		if r.slots[slot].id != 0 {
			r.finishCall(slot, wire.NewFailure(wire.Code_UNAVAILABLE, message))
		}
	}
}

func (r *router) observeLeader(node config.NodeID, notice *wire.LeaderNotice) {
	if int(notice.Group) >= len(r.leaders) || notice.Term < r.leaders[notice.Group].term {
		return
	}
	isNew := notice.Term > r.leaders[notice.Group].term
	r.leaders[notice.Group] = leaderRecord{node: node, term: notice.Term, noticeTime: r.host.now}
	if !isNew {
		return
	}
	for slot := range r.slots {
		if call := &r.slots[slot]; call.id != 0 && call.shard == int(notice.Group) {
			r.resendIDs = append(r.resendIDs, call.id)
		}
	}
	r.resendsPerTick = max(minResendsPerTick, len(r.resendIDs)/maxResendTicks)
	r.resendCalls()
	for _, replica := range r.host.replicas {
		replica.observeNewLeader(int(notice.Group))
	}
}

func (r *router) resendCalls() {
	count := min(len(r.resendIDs), r.resendsPerTick)
	for _, id := range r.resendIDs[:count] {
		if call := &r.slots[getCallSlot(id)]; call.id == id {
			r.sendCall(call)
		}
	}
	r.resendIDs = r.resendIDs[count:]
}

func (r *router) hasLeader(group int) bool {
	return r.leaders[group].term != 0 && r.host.now-r.leaders[group].noticeTime < 3*r.host.getNoticeInterval()
}

// getNoticeInterval returns how often a leader repeats its notice to each node of the region.
func (h *Host) getNoticeInterval() time.Duration {
	return 500 * time.Millisecond * time.Duration(h.Cluster.Regions[h.region].GetIdleScale())
}

// announceLeadership tells the region's nodes who leads a group, if *noticeTime has come.
func (h *Host) announceLeadership(group int, term uint64, noticeTime *time.Duration) {
	if h.now < *noticeTime {
		return
	}
	*noticeTime = h.now + h.getNoticeInterval()
	notice := &wire.LeaderNotice{Group: uint32(group), Term: term}
	for index, node := range h.Cluster.Regions[h.region].Nodes {
		if node.IsServing() {
			envelope := h.getEnvelope(config.NewNodeID(h.region, index), false)
			envelope.LeaderNotices = append(envelope.LeaderNotices, notice)
		}
	}
}
