package outbox

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// expressSpacing, times the region's node count, is the mean time between two express envelopes to one peer on an idle
	// node. That bounds a leader's rate of them in each direction, whatever the node count.
	expressSpacing   = time.Millisecond
	expressBurstSize = 8
)

// expressLane carries the calls and replies of writes on the direct path and at once, where they would otherwise wait for
// Raft messages. That saves up to two rounds, and costs the leader packets. So the lane has a token bucket, which fills more
// slowly as the load rises. A leader's replies to its proxies need no token, since they follow its commits.
//
// Calls and replies need no order and are repeated by the router, so these envelopes have no RouteStatus.
type expressLane struct {
	envelope   *wire.Envelope
	tokenCount float64
	fillTime   time.Duration
}

// GetWriteEnvelope is GetEnvelope for the call or the reply of a write. It accepts no other messages.
func (o *Outbox) GetWriteEnvelope(to config.NodeID) *wire.Envelope {
	if to == o.turn.Node || o.getPeer(to).gateway != nil {
		return o.GetEnvelope(to, false)
	}
	target := o.getPeer(to)
	lane := &target.express
	if lane.envelope != nil {
		return lane.envelope
	}
	isDelayed := !target.route.isDirect() || o.isProxyLane(&target.live)
	if !target.proxy.isSelected && (!isDelayed || !o.takeExpressToken(lane)) {
		return o.GetEnvelope(to, false)
	}
	lane.envelope, o.expressPeers = new(wire.Envelope), append(o.expressPeers, target)
	return lane.envelope
}

func (o *Outbox) takeExpressToken(lane *expressLane) bool {
	spacing := expressSpacing * time.Duration(len(o.turn.Cluster.Regions[o.turn.Region].Nodes))
	addedCount := (1 - o.turn.Load) * float64(o.turn.Now-lane.fillTime) / float64(spacing)
	if lane.tokenCount, lane.fillTime = min(lane.tokenCount+addedCount, expressBurstSize), o.turn.Now; lane.tokenCount < 1 {
		return false
	}
	lane.tokenCount--
	return true
}

// flushExpressLanes sends the express envelopes, or adds their messages to a Raft message that leaves in this turn.
func (o *Outbox) flushExpressLanes() {
	for _, target := range o.expressPeers {
		express, live := target.express.envelope, &target.live
		if target.express.envelope = nil; o.hasShardRaftMessage(live) {
			live.envelope.Calls, live.envelope.Replies = append(live.envelope.Calls, express.Calls...), append(live.envelope.Replies, express.Replies...)
			continue
		}
		o.describeSender(live, express)
		o.sendEnvelope(live, express)
		o.turn.Counters["express_envelopes"]++
	}
	o.expressPeers = o.expressPeers[:0]
}
