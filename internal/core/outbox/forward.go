package outbox

import (
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// ReceiveProxied takes an envelope that arrived inside one of from. It returns true if this node is the target, and
// otherwise queues it for the next hop. It drops an envelope on whose path this node does not follow from.
func (o *Outbox) ReceiveProxied(from config.NodeID, proxied *wire.ProxiedEnvelope) (isTarget bool) {
	hops := listHops(proxied)
	isUnknown := func(hop uint32) bool {
		return hop > math.MaxUint16 || o.turn.Cluster.GetNode(config.NodeID(hop)) == nil
	}
	switch index := slices.Index(hops[:], uint32(o.turn.Node)); {
	case index <= 0 || hops[index-1] != uint32(from) || slices.ContainsFunc(hops[:], isUnknown):
	case config.NodeID(proxied.Source).Region() != config.NodeID(proxied.SourceProxy).Region():
	case config.NodeID(proxied.Target).Region() != config.NodeID(proxied.TargetProxy).Region():
	case proxied.Target == uint32(o.turn.Node):
		return true
	default:
		o.turn.Counters["envelopes_forwarded"]++
		o.queueForNextHop(proxied)
	}
	return false
}

func listHops(proxied *wire.ProxiedEnvelope) [4]uint32 {
	return [...]uint32{proxied.Source, proxied.SourceProxy, proxied.TargetProxy, proxied.Target}
}

// queueForNextHop requires that this node is on the path of proxied, and not its target.
func (o *Outbox) queueForNextHop(proxied *wire.ProxiedEnvelope) {
	hops := listHops(proxied)
	index := len(hops) - 1
	for hops[index-1] != uint32(o.turn.Node) {
		index--
	}
	next := config.NodeID(hops[index])
	lane := o.getPeer(next).getLane(proxied.IsBulk && o.isRemote(next))
	if len(lane.forwarded) == 0 {
		lane.forwardTime = o.turn.Now
	}
	// A source without a proxy has already waited for the spacing.
	isSpaced := proxied.Source == uint32(o.turn.Node) && proxied.SourceProxy == proxied.Source
	lane.forwarded, lane.hasUrgentForwarded = append(lane.forwarded, proxied), lane.hasUrgentForwarded || proxied.IsUrgent || isSpaced
	o.markPending(lane, noContent)
}

// sendOnPath starts payload, an encoded envelope for the peer of lane, on a path that is not direct.
func (o *Outbox) sendOnPath(lane *outboxLane, via path, payload []byte, isUrgent bool) {
	o.queueForNextHop(o.wrapPayload(lane, via, payload, isUrgent))
}

func (o *Outbox) wrapPayload(lane *outboxLane, via path, payload []byte, isUrgent bool) *wire.ProxiedEnvelope {
	return &wire.ProxiedEnvelope{
		Source: uint32(o.turn.Node), SourceProxy: uint32(via.sourceProxy), TargetProxy: uint32(via.targetProxy), Target: uint32(lane.peer.node),
		Payload: payload, IsBulk: lane.isBulk, IsUrgent: isUrgent,
	}
}

// sendProxiedEnvelopes sends proxied to the peer of lane, without the lane's own envelope.
func (o *Outbox) sendProxiedEnvelopes(lane *outboxLane, proxied []*wire.ProxiedEnvelope) {
	envelope := &wire.Envelope{ProxiedEnvelopes: proxied}
	o.describeSender(lane, envelope)
	o.sendEnvelope(lane, envelope)
}
