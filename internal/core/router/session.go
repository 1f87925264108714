package router

import (
	"maps"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// A session read goes to its shard's leader, with which the node exchanges batches anyway, so it adds no packet. The leader also has
// the client's last write, which a follower applies only with the next append. The read moves on to the other replicas when the leader
// is unknown, silent or too far behind.

// resolveSessionToken sets what a session read must wait for. That is only what concerns its account's shard.
func (r *Router) resolveSessionToken(request *wire.Request, positions []token.Position) {
	required, shard := request.Session, r.turn.GetShard(request.Account)
	required.Reset()
	for _, position := range positions {
		switch {
		case !position.CoversAccount(request.Account):
		case int(position.Region) != r.turn.Region || int(position.ShardCount) != r.turn.ShardCount:
			request.Token[position.Region] = max(request.Token[position.Region], position.Timestamp)
		case r.turn.GetShardMap().GetShardOfRange(int(position.Shard)) == shard:
			required.Clock, required.ArrivalCount = max(required.Clock, position.Timestamp), max(required.ArrivalCount, position.ArrivalCount)
		default:
			required.CreditSources = append(required.CreditSources, uint32(r.turn.GetShardMap().GetShardOfRange(int(position.Shard))))
			required.CreditTimestamps = append(required.CreditTimestamps, position.Timestamp)
		}
	}
}

// appendReplicas appends the replicas of shard in the order of preference: the leader, this node, and the others.
func (r *Router) appendReplicas(replicas []config.NodeID, shard int) []config.NodeID {
	if leader := r.turn.Leaders[shard]; leader.Term != 0 {
		replicas = append(replicas, leader.Node)
	}
	placement := r.turn.Placement[r.turn.Region][shard]
	if slices.Contains(placement, r.turn.Node) && !slices.Contains(replicas, r.turn.Node) {
		replicas = append(replicas, r.turn.Node)
	}
	for _, node := range placement {
		if !slices.Contains(replicas, node) {
			replicas = append(replicas, node)
		}
	}
	return replicas
}

// silentSweepCount is the number of sweeps, 40 to 60 ms, without an envelope from a node after which session reads avoid it. A stall of
// this node counts as one sweep. Otherwise an overloaded gateway would add packets to every follower (journal/session-reads.md).
const silentSweepCount = 3

func (r *Router) isSilent(node config.NodeID) bool {
	sendSweep, isAwaited := r.awaitedReplicas[node]
	return isAwaited && r.sweepCount-sendSweep >= silentSweepCount
}

// expireSilentReplicas lets session reads try a silent follower again after ResendInterval. Unlike a leader, it sends nothing unless it is asked.
func (r *Router) expireSilentReplicas() {
	maps.DeleteFunc(r.awaitedReplicas, func(node config.NodeID, sendSweep uint64) bool {
		return r.sweepCount-sendSweep >= uint64(ResendInterval/SweepInterval) &&
			!slices.ContainsFunc(r.turn.Leaders, func(leader turn.Leader) bool { return leader.Term != 0 && leader.Node == node })
	})
}

func (r *Router) hasSilentReplica() bool {
	for node := range r.awaitedReplicas {
		if r.isSilent(node) {
			return true
		}
	}
	return false
}

// isSessionRead is valid once the call has been sent. It does not load the request, which would be a cache miss.
func (c *pendingCall) isSessionRead() bool { return c.nextReplica > 0 }

// ObserveEnvelope is called for every envelope from a node of the region.
func (r *Router) ObserveEnvelope(from config.NodeID) { delete(r.awaitedReplicas, from) }

// startSessionRead begins a pass over the replicas. Only the first pass skips a silent leader, whose silence may be a lost message.
func (r *Router) startSessionRead(call *pendingCall) {
	isFirstPass := call.resendTime == 0
	call.resendTime, call.nextReplica = r.turn.Now+ResendInterval, 0
	if !isFirstPass || !r.tryNextReplica(call) {
		var buffer [2 * config.ReplicaCount]config.NodeID
		r.sendSessionRead(call, r.appendReplicas(buffer[:0], call.shard), 0)
	}
}

// tryNextReplica sends call to the next replica of its pass that is not silent, and reports whether there was one.
func (r *Router) tryNextReplica(call *pendingCall) bool {
	var buffer [2 * config.ReplicaCount]config.NodeID
	replicas := r.appendReplicas(buffer[:0], call.shard)
	for index := int(call.nextReplica); index < len(replicas); index++ {
		if !r.isSilent(replicas[index]) {
			r.sendSessionRead(call, replicas, index)
			return true
		}
	}
	return false
}

// endOfPass is the nextReplica of a read that stays at its replica until its resendTime.
const endOfPass = math.MaxUint8

// tryEarlierReplica returns a call whose pass has ended at a silent replica to the first one that is not, once per pass, and reports
// whether it did. A healthy replica is silent until it acknowledges a read that waits, so such a read can end its pass at a dead one. It
// would never be acknowledged there, and so would lower its window's limit and count toward it until its timeout.
func (r *Router) tryEarlierReplica(call *pendingCall) bool {
	if !call.isSent || call.nextReplica == endOfPass {
		return false
	}
	var buffer [2 * config.ReplicaCount]config.NodeID
	replicas := r.appendReplicas(buffer[:0], call.shard)
	index := slices.IndexFunc(replicas, func(node config.NodeID) bool { return !r.isSilent(node) })
	if index >= 0 {
		r.sendSessionRead(call, replicas, index)
		call.nextReplica = endOfPass
	}
	return index >= 0
}

func (r *Router) sendSessionRead(call *pendingCall, replicas []config.NodeID, index int) {
	call.replica, call.nextReplica = replicas[index], uint8(index+1)
	if _, isAwaited := r.awaitedReplicas[call.replica]; !isAwaited && call.replica != r.turn.Node {
		r.awaitedReplicas[call.replica] = r.sweepCount
	}
	r.appendCall(r.outbox.GetEnvelope(call.replica, false), call)
}
