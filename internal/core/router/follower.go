package router

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// callFollower is callShard with the first attempt at follower. Repeats go to the leader, so a follower that is silent or answers
// NOT_LEADER leaves the call to it.
func (r *Router) callFollower(follower config.NodeID, shard int, request *wire.Request, deadline time.Duration, index int, done responseHandler) {
	call, envelope := r.addCall(shard, request, deadline, index, done), r.outbox.GetEnvelope(follower, false)
	call.resendTime = r.turn.Now + ResendInterval
	envelope.Calls = append(envelope.Calls, &wire.Call{
		Id: call.id, Shard: uint32(shard), TimeoutMs: r.turn.GetRemainingMilliseconds(deadline), Request: request,
	})
}

// findAuditFollower returns the follower that the leader of shard has named in position, if this node's placement has it too.
func (r *Router) findAuditFollower(shard int, position *wire.Position) (follower config.NodeID, found bool) {
	follower = config.NodeID(position.GetCurrentFollower())
	return follower, position != nil && position.CurrentFollower != nil && slices.Contains(r.turn.Placement[r.turn.Region][shard], follower)
}

// PostponeResends restarts the ResendInterval of the calls that a node is still serving.
func (r *Router) PostponeResends(callIDs []uint64) {
	for _, id := range callIDs {
		if slot := getCallSlot(id); slot < len(r.slots) && r.slots[slot].id == id {
			r.slots[slot].resendTime = r.turn.Now + ResendInterval
		}
	}
}
