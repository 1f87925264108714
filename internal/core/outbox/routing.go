package outbox

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// reviewInterval is how often the routes are checked for timeouts and due acknowledgements.
	reviewInterval = 10 * time.Millisecond
	// maxProxiedSize bounds what one envelope adds to a Raft message.
	maxProxiedSize = 64 << 10
	// directPeriod is how long a route stays direct after an envelope that is unsuitable for proxies.
	directPeriod = 2 * time.Second
	// probeInterval is the wait after an unanswered probe, and after a first timeout. Timeouts that are less than
	// 2*maxBackoff apart double it, up to maxBackoff.
	probeInterval = time.Second
	maxBackoff    = 16 * time.Second
	// These multiples of Tuning.BusyRoundInterval are the longest round trip of a probe within the region, and what a
	// timeout allows beyond the round trip and ackDelay.
	probeRoundTripFactor, timeoutFactor = 8, 14
)

// getPreferredPath returns the path that has the proxies of both ends.
func (o *Outbox) getPreferredPath(target *peer) path {
	preferred := path{o.chooseProxy(target), target.route.getTargetProxy(o.turn.Now)}
	if o.turn.Now < target.route.directUntil || preferred.sourceProxy == target.node || preferred.targetProxy == o.turn.Node {
		return target.route.direct
	}
	return preferred
}

func (o *Outbox) activateRoute(target *peer) {
	if !target.route.isActive {
		target.route.isActive, o.routed = true, append(o.routed, target)
	}
}

// routeEnvelope updates the route of the envelope of lane. If that has a proxy, it queues the envelope for the first hop when due.
func (o *Outbox) routeEnvelope(lane *outboxLane) {
	target, route := lane.peer, &lane.peer.route
	if len(o.proxies) > 0 && target.gateway == nil {
		o.activateRoute(target)
	}
	if !route.isActive || lane.isAlwaysDirect {
		return
	}
	if o.needsDirectPath(lane) {
		route.directUntil = o.turn.Now + directPeriod
	}
	isFrequent := o.turn.Now-route.statusTime < statusLifetime
	switch preferred := o.updatePath(target); {
	case preferred == route.current || o.turn.Now < route.probeTime:
	case !isFrequent && !o.canProxyRareEnvelope(route):
	case o.isMeshRoute(target) && !route.hasRecentTimeout(o.turn.Now):
		route.current, route.keepaliveTime = preferred, o.getKeepaliveTime(target)
	case isFrequent:
		o.sendProbe(target, preferred)
	}
	if isUrgent := lane.content == urgentContent && !o.isRemote(target.node); !route.isDirect() && o.isProxiedEnvelopeDue(lane, isUrgent) {
		o.sendProxied(lane, isUrgent)
	}
}

// isMeshRoute reports whether the route to target is one of so many that their direct paths saturate a leader. Probes would then
// be slow for that very reason, and keep the leader saturated (journal/thousand-machines.md). So such a route takes a new
// path without a probe, unless one has timed out recently.
func (o *Outbox) isMeshRoute(target *peer) bool {
	return !o.isRemote(target.node) && o.turn.HasManyShards()
}

// canProxyRareEnvelope selects a leader's envelopes, and the answers to proxied ones, so that a leader exchanges packets only
// with its followers. The notices of an election are excluded, since one proxy may then have to carry all resends.
func (o *Outbox) canProxyRareEnvelope(route *route) bool {
	return len(o.proxies) > 0 && o.turn.Now != o.announcementTime || route.ackTime != 0
}

func (r *route) hasRecentTimeout(now time.Duration) bool {
	return r.timeoutTime != 0 && now-r.timeoutTime <= 2*maxBackoff
}

// needsDirectPath reports whether the envelope of lane is for a Raft peer, or has catch-up traffic, which would delay the rounds.
func (o *Outbox) needsDirectPath(lane *outboxLane) bool {
	if !lane.isBulk {
		return len(lane.envelope.RaftMessages) > 0
	}
	return o.isOversized(lane) ||
		slices.ContainsFunc(lane.envelope.RegionMessages, func(message *wire.RegionMessage) bool {
			return slices.ContainsFunc(message.Batches, func(batch *wire.StreamBatch) bool { return batch.IsBackfill || batch.NetChangeId != 0 })
		})
}

func (o *Outbox) isOversized(lane *outboxLane) bool {
	return lane.envelope.SizeVT() > min(maxProxiedSize, o.turn.Tuning.EnvelopeSize/2)
}

// isProxiedEnvelopeDue makes an envelope for this node's proxy wait for the message that carries it, so that it can grow meanwhile.
func (o *Outbox) isProxiedEnvelopeDue(lane *outboxLane, isUrgent bool) bool {
	sendTime, proxy := o.getSendTime(lane), lane.peer.route.current.sourceProxy
	if proxy == o.turn.Node {
		return o.turn.IsDue(sendTime)
	}
	carrier := &o.getPeer(proxy).live
	if o.hasShardRaftMessage(carrier) {
		// The round that is nearest to sendTime takes the envelope.
		return o.turn.Now+min(o.turn.Now-carrier.lastSendTime, o.turn.Tuning.BusyRoundInterval)/2 >= sendTime
	}
	return o.turn.IsDue(max(sendTime, o.getHoldDeadline(carrier, isUrgent)))
}

func (o *Outbox) sendProxied(lane *outboxLane, isUrgent bool) {
	route := &lane.peer.route
	if o.isOversized(lane) {
		route.directUntil = o.turn.Now + directPeriod
		o.returnToDirectPath(lane.peer)
		return
	}
	o.sealEnvelope(lane)
	sent := sentEnvelope{sequence: route.sequence, sendTime: o.turn.Now, isBulk: lane.isBulk, payload: wire.Marshal(&lane.envelope)}
	if lane.isBulk {
		sent.sequence++
	}
	if lane.content > ackContent {
		route.unacknowledged = append(route.unacknowledged, sent)
	}
	o.sendOnPath(lane, route.current, sent.payload, isUrgent)
	o.resetEnvelope(lane)
	o.turn.Counters["envelopes_proxied"]++
}

// updatePath leaves a path with a proxy that either end has withdrawn. It returns the preferred path.
//
// A mesh route moves to the remaining proxies. If the new path fails, its timeout leads to the direct one.
func (o *Outbox) updatePath(target *peer) path {
	preferred := o.getPreferredPath(target)
	switch route := &target.route; {
	case route.isWithin(route.current, preferred):
	case preferred == route.direct || !o.isMeshRoute(target):
		o.returnToDirectPath(target)
	default:
		route.current = preferred
		for index := range route.unacknowledged {
			sent := &route.unacknowledged[index]
			sent.sendTime = o.turn.Now
			o.sendOnPath(&target.live, preferred, sent.payload, true)
		}
		o.turn.Counters["proxy_switches"]++
	}
	return preferred
}

func (o *Outbox) returnToDirectPath(target *peer) {
	route := &target.route
	o.resendDirectly(&target.live)
	o.resendDirectly(&target.bulk)
	if isInUse := len(route.unacknowledged) > 0 || o.turn.Now-route.receiveTime < statusLifetime; isInUse {
		o.turn.Counters["proxy_fallbacks"]++
	}
	route.current, route.unacknowledged = route.direct, nil
}

// resendDirectly sends the unacknowledged envelopes of lane in one message, ahead of the lane's own envelope. A packet for each would
// delay the writes of a leader that steps down.
func (o *Outbox) resendDirectly(lane *outboxLane) {
	var resent []*wire.ProxiedEnvelope
	for _, sent := range lane.peer.route.unacknowledged {
		if sent.isBulk == lane.isBulk {
			resent = append(resent, o.wrapPayload(lane, lane.peer.route.direct, sent.payload, false))
		}
	}
	if len(resent) > 0 {
		o.sendProxiedEnvelopes(lane, resent)
	}
}

// sendProbe tests candidate. The copy on the bulk lane only makes the proxies open that connection.
func (o *Outbox) sendProbe(target *peer, candidate path) {
	route := &target.route
	route.probe.id, route.probe.path, route.probe.sendTime, route.probeTime = route.probe.id+1, candidate, o.turn.Now, o.turn.Now+probeInterval
	o.sendOnPath(&target.live, candidate, o.encodeEmptyEnvelope(&target.live, &wire.RouteStatus{ProbeId: route.probe.id}), false)
	if o.usesBulkLane(target) {
		o.sendOnPath(&target.bulk, candidate, o.encodeEmptyEnvelope(&target.bulk, nil), false)
	}
}

func (o *Outbox) usesBulkLane(target *peer) bool {
	return o.isRemote(target.node) && target.bulk.lastSendTime != 0
}

func (o *Outbox) encodeEmptyEnvelope(lane *outboxLane, status *wire.RouteStatus) []byte {
	envelope := &wire.Envelope{RouteStatus: status}
	o.describeSender(lane, envelope)
	return wire.Marshal(envelope)
}

// ObserveEnvelope takes an envelope whose source is from, whichever path it took.
func (o *Outbox) ObserveEnvelope(from config.NodeID, envelope *wire.Envelope) {
	source, status := o.getPeer(from), envelope.RouteStatus
	if source.gateway != nil {
		o.observeGatewayLink(source, envelope)
	}
	if source.proxy.canLead = envelope.CanLead; status == nil || from == o.turn.Node {
		return
	}
	o.activateRoute(source)
	route := &source.route
	if status.Sequence == 0 {
		route.receivedProbeID = status.ProbeId
		o.markPending(&source.live, urgentContent)
		return
	}
	if proxy := config.NodeID(status.Proxy); proxy.Region() != from.Region() || o.turn.Cluster.GetNode(proxy) == nil ||
		!route.receiveStatus(status, o.turn.Now) {
		return
	}
	if sample := &source.proxy.sample; route.isAcknowledged(sample.sequence, status) {
		sample.sequence = 0
	}
	if status.ReceivedProbeId != 0 && status.ReceivedProbeId == route.probe.id {
		o.adoptProbedPath(source)
	}
	if !route.isDirect() && !route.isWithin(route.current, o.getPreferredPath(source)) {
		o.reviewTime = 0
	}
}

func (o *Outbox) adoptProbedPath(target *peer) {
	route := &target.route
	roundTrip := o.turn.Now - route.probe.sendTime
	if !o.isRemote(target.node) && !o.isMeshRoute(target) && roundTrip > probeRoundTripFactor*o.turn.Tuning.BusyRoundInterval+o.spacing {
		return
	}
	if route.probeTime = 0; route.isWithin(route.current, route.probe.path) && route.isWithin(route.probe.path, o.getPreferredPath(target)) {
		route.current, route.roundTrip, route.keepaliveTime = route.probe.path, roundTrip, o.getKeepaliveTime(target)
	}
}

// reviewRoutes runs the timers of the routes, and tells the peers about a proxy that they must no longer use.
func (o *Outbox) reviewRoutes() {
	now := o.turn.Now
	if now < o.reviewTime {
		return
	}
	o.reviewTime = now + reviewInterval
	for _, target := range o.routed {
		route := &target.route
		if !route.isDirect() {
			o.reviewPath(target)
		}
		if route.ackTime != 0 && now >= route.ackTime {
			o.markPending(&target.live, ackContent)
		}
		if route.advertisedProxy != o.turn.Node && now-route.statusTime < statusLifetime && route.advertisedProxy != o.chooseProxy(target) {
			target.live.lastSendTime = 0
			o.markPending(&target.live, urgentContent)
		}
	}
}

// keepaliveInterval is how often an unused direct path carries an empty envelope. The transport closes a connection that is
// idle for minutes, and a fallback must not wait for a handshake.
const keepaliveInterval = 30 * time.Second

func (o *Outbox) getKeepaliveTime(target *peer) time.Duration {
	if o.isRemote(target.node) {
		return o.turn.Now + keepaliveInterval
	}
	return o.turn.Now + keepaliveInterval*time.Duration(o.turn.Cluster.Regions[o.turn.Region].GetIdleScale())
}

func (o *Outbox) reviewPath(target *peer) {
	route, now := &target.route, o.turn.Now
	if now >= route.keepaliveTime {
		route.keepaliveTime = o.getKeepaliveTime(target)
		if o.sendPayload(&target.live, o.encodeEmptyEnvelope(&target.live, nil)); o.usesBulkLane(target) {
			o.sendPayload(&target.bulk, o.encodeEmptyEnvelope(&target.bulk, nil))
		}
	}
	// A peer that still acknowledges is merely slow, and the direct paths of a mesh would slow it further.
	sendTimeLimit := now - route.roundTrip - route.ackDelay - timeoutFactor*o.turn.Tuning.BusyRoundInterval
	if o.updatePath(target); !route.hasTimedOut(sendTimeLimit) || o.isMeshRoute(target) && route.progressTime >= sendTimeLimit {
		return
	}
	if !route.hasRecentTimeout(now) {
		route.backoff = 0
	}
	route.backoff = min(max(2*route.backoff, probeInterval), maxBackoff)
	route.timeoutTime, route.probeTime, route.probe.id = now, now+route.backoff, route.probe.id+1
	o.returnToDirectPath(target)
	o.turn.Counters["proxy_timeouts"]++
}
