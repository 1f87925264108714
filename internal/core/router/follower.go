package router

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// callFollower is callShard with the first attempt at follower. Repeats go to the leader, so a follower that is silent or answers
// NOT_LEADER leaves the call to it.
func (r *Router) callFollower(follower config.NodeID, shard int, request *wire.Request, deadline time.Duration, index int, done responseHandler) {
	call, envelope := r.addCall(shard, request, deadline, index, done), r.outbox.GetEnvelope(follower, false)
	call.replica, call.sendTime, call.isSent, call.resendTime = follower, r.turn.Now, true, r.turn.Now+ResendInterval
	envelope.Calls = append(envelope.Calls, &wire.Call{
		Id: call.id, Shard: uint32(shard), TimeoutMs: r.turn.GetRemainingMilliseconds(deadline), Request: request,
	})
}

// callDelegable is callShard for a page that the leader may leave to a follower, by answering with its position.
func (r *Router) callDelegable(shard int, request *wire.Request, deadline time.Duration, index int, done responseHandler) {
	r.callShard(shard, request, deadline, index, func(_ int, response *wire.Response) {
		if response.Code != wire.Code_OK || response.Position == nil {
			done(index, response)
			return
		}
		delegated := proto.CloneOf(request)
		proto.Merge(delegated, &wire.Request{
			IsDelegated: true, Position: &wire.Position{CutNumber: response.Position.CutNumber, ArrivalCount: response.Position.ArrivalCount},
		})
		if follower, found := r.findFollower(shard, response.Position); found {
			r.callFollower(follower, shard, delegated, deadline, index, done)
		} else {
			r.callShard(shard, delegated, deadline, index, done)
		}
	})
}

// findFollower returns the follower that the leader of shard has named in position, if this node's placement has it too.
func (r *Router) findFollower(shard int, position *wire.Position) (follower config.NodeID, found bool) {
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
