package outbox

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// A busy leader of cluster version 5's release sends its envelopes through its followers, as proxies, and keeps those only while the
// destinations acknowledge. This file forwards and acknowledges for such nodes during an upgrade. No later release starts either, so
// nothing here runs at cluster version 6.

// routeLifetime is how long a node that uses proxies honours a RouteStatus.
const routeLifetime = time.Second

// proxyRoute is the state for a peer that has sent a RouteStatus.
type proxyRoute struct {
	// status is the one for the next live envelope, which has one until routeLifetime after receiveTime.
	status      wire.RouteStatus
	receiveTime time.Duration
}

// receiveRouteStatus takes the status in an envelope of source, whichever path that took.
func (o *Outbox) receiveRouteStatus(source *peer, status *wire.RouteStatus) {
	if source.route == nil {
		source.route = &proxyRoute{status: wire.RouteStatus{Proxy: uint32(o.turn.Node)}}
	}
	route := source.route
	// A restart resets the peer's sequence.
	if o.turn.Now-route.receiveTime >= routeLifetime {
		route.status.ReceivedSequence = 0
	}
	if status.Sequence == 0 {
		route.status.ReceivedProbeId = status.ProbeId
		o.markPending(&source.live, urgentContent)
	} else if status.Sequence <= route.status.ReceivedSequence {
		return
	}
	route.status.ReceivedSequence, route.receiveTime = max(route.status.ReceivedSequence, status.Sequence), o.turn.Now
	if status.RequestsAck {
		o.markPending(&source.live, backgroundContent)
	}
}

// takeStatus returns the status for a live envelope, or nil. r may be nil.
func (r *proxyRoute) takeStatus(now time.Duration) *wire.RouteStatus {
	if r == nil || now-r.receiveTime >= routeLifetime {
		return nil
	}
	r.status.Sequence++
	status := proto.CloneOf(&r.status)
	r.status.ReceivedProbeId = 0
	return status
}

// ReceiveProxied takes an envelope that arrived inside one of from. It returns true if this node is the target, and
// otherwise queues it for the next hop. It drops an envelope on whose path this node does not follow from.
func (o *Outbox) ReceiveProxied(from config.NodeID, proxied *wire.ProxiedEnvelope) (isTarget bool) {
	hops := slices.Compact([]uint32{proxied.Source, proxied.SourceProxy, proxied.TargetProxy, proxied.Target})
	isUnknown := func(hop uint32) bool {
		return hop > math.MaxUint16 || o.turn.Cluster.GetNode(config.NodeID(hop)) == nil
	}
	switch index := slices.Index(hops, uint32(o.turn.Node)); {
	case index <= 0 || hops[index-1] != uint32(from) || slices.ContainsFunc(hops, isUnknown):
	case config.NodeID(proxied.Source).Region() != config.NodeID(proxied.SourceProxy).Region():
	case config.NodeID(proxied.Target).Region() != config.NodeID(proxied.TargetProxy).Region():
	case proxied.Target == uint32(o.turn.Node):
		return true
	default:
		o.turn.Counters["envelopes_forwarded"]++
		next := config.NodeID(hops[index+1])
		lane := o.getPeer(next).getLane(proxied.IsBulk && o.isRemote(next))
		lane.envelope.ProxiedEnvelopes = append(lane.envelope.ProxiedEnvelopes, proxied)
		// The source has spaced its envelopes. One for a proxy's own leader waits for a Raft message.
		if o.markPending(lane, urgentContent); proxied.TargetProxy != uint32(o.turn.Node) {
			lane.isUnpaced = true
		}
	}
	return false
}
