package router

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

// callFollower is callShard with the first attempt at a follower: the last, since the first is the proxy between the region's
// leaders. Repeats go to the leader, so a follower that is silent or answers NOT_LEADER leaves the call to it.
func (r *Router) callFollower(shard int, request *wire.Request, deadline time.Duration, index int, done responseHandler) *pendingCall {
	for _, node := range slices.Backward(r.turn.Placement[r.turn.Region][shard]) {
		if node == r.turn.Leaders[shard].Node {
			continue
		}
		call, envelope := r.addCall(shard, request, deadline, index, done), r.outbox.GetEnvelope(node, false)
		call.resendTime = r.turn.Now + ResendInterval
		envelope.Calls = append(envelope.Calls, &wire.Call{
			Id: call.id, Shard: uint32(shard), TimeoutMs: r.turn.GetRemainingMilliseconds(deadline), Request: request,
		})
		return call
	}
	return r.callShard(shard, request, deadline, index, done)
}

// PostponeResends restarts the ResendInterval of the calls that a node is still serving.
func (r *Router) PostponeResends(callIDs []uint64) {
	for _, id := range callIDs {
		if slot := getCallSlot(id); slot < len(r.slots) && r.slots[slot].id == id {
			r.slots[slot].resendTime = r.turn.Now + ResendInterval
		}
	}
}
