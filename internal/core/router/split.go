package router

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

// ObserveShardCount is called when the node's shard count has risen. It sends each call for an account to the account's new shard, once that
// has a leader. Any other call covers a whole shard of the previous count, and fails.
func (r *Router) ObserveShardCount() {
	var failedIDs []uint64
	for slot := range r.slots {
		switch call := &r.slots[slot]; {
		case call.id == 0:
		case call.request.Account == "":
			failedIDs = append(failedIDs, call.id)
		default:
			if call.shard = r.turn.GetShard(call.request.Account); call.request.Session != nil {
				r.requireCut(call.request)
			}
		}
	}
	for _, id := range failedIDs {
		if slot := getCallSlot(id); r.slots[slot].id == id {
			r.finishCall(slot, wire.NewFailure(wire.Code_UNAVAILABLE, "the shards were split during the request; retry it"))
		}
	}
}

// requireCut replaces the positions that a session read waits for with a cut that covers them.
func (r *Router) requireCut(request *wire.Request) {
	request.Token[r.turn.Region] = slices.Max(append(request.Session.CreditTimestamps, request.Session.Clock, request.Token[r.turn.Region]))
	request.Session.Reset()
}

// runOnAllShards calls start, and calls it again if a split has made it fail.
func (r *Router) runOnAllShards(start func(done func(response *wire.Response)), index int, done responseHandler) {
	shardCount := r.turn.ShardCount
	start(func(response *wire.Response) {
		if response.Code == wire.Code_UNAVAILABLE && r.turn.ShardCount != shardCount {
			r.runOnAllShards(start, index, done)
		} else {
			done(index, response)
		}
	})
}

// readStream serves READ_STREAM. Until this region has split too, a child's stream is that of its parent.
func (r *Router) readStream(request *wire.Request, deadline time.Duration, index int, done responseHandler) {
	if count := cmp.Or(int(request.Stream.GetShardCount()), r.turn.InitialShardCount); count < r.turn.ShardCount {
		done(index, wire.NewFailure(wire.Code_INVALID, fmt.Sprintf("shard_count is %d, but the shards have been split into %d; repeat the command", count, r.turn.ShardCount)))
		return
	}
	r.callShard(int(request.Stream.GetShard())%r.turn.ShardCount, request, deadline, index, done)
}
