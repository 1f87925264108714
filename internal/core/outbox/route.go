package outbox

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// statusLifetime is how long the proxy in a RouteStatus may be used.
	statusLifetime = time.Second
	// An acknowledgement waits minAckDelay for an envelope to share. Within a region it waits at least ackDelayPerShard for each
	// shard, in which time two busy leaders exchange one. Neither depends on the tuning, which may differ between the two ends.
	minAckDelay, ackDelayPerShard = 100 * time.Millisecond, 3 * time.Millisecond
)

// path names the proxies between this node and a peer. An end without a proxy stands for itself.
type path struct{ sourceProxy, targetProxy config.NodeID }

// route is the state of the path to one peer, and of the acknowledgements for the peer's path to this node.
//
// A path through proxies fails in more ways than the direct one. So it is used only after a probe has passed it, and its
// envelopes are kept until the peer acknowledges them. A route that leaves a path first repeats those on the next one. A
// change of path therefore causes duplicates, but neither a loss nor a gap in a stream.
type route struct {
	// isActive means that live envelopes to the peer have a RouteStatus.
	isActive        bool
	direct, current path
	ackDelay        time.Duration
	// directUntil is the end of a time in which the traffic to the peer is unsuitable for proxies.
	directUntil time.Duration

	// sequence, advertisedProxy and statusTime describe the last RouteStatus to the peer.
	sequence        uint64
	advertisedProxy config.NodeID
	statusTime      time.Duration
	unacknowledged  []sentEnvelope
	// progressTime is when the peer last acknowledged one of those.
	progressTime time.Duration
	// roundTrip is the least that the current path has had.
	roundTrip time.Duration
	// keepaliveTime is when the direct path is next used, while it is not the current one.
	keepaliveTime time.Duration

	probe struct {
		id       uint64
		path     path
		sendTime time.Duration
	}
	// probeTime is the earliest time for the next probe. backoff is the wait for it after the timeout at timeoutTime.
	probeTime, backoff, timeoutTime time.Duration

	// receivedSequence, targetProxy and receiveTime describe the newest RouteStatus from the peer.
	receivedSequence uint64
	targetProxy      config.NodeID
	receiveTime      time.Duration
	// ackTime is when the peer must be sent a RouteStatus, or 0. That answers receivedProbeID too.
	ackTime         time.Duration
	receivedProbeID uint64

	// status is the buffer for the result of takeStatus.
	status wire.RouteStatus
}

type sentEnvelope struct {
	// A bulk envelope has the sequence of the next live one.
	sequence uint64
	sendTime time.Duration
	isBulk   bool
	payload  []byte
}

func newRoute(self, target config.NodeID, shardCount int) route {
	direct, ackDelay := path{self, target}, minAckDelay
	if self.Region() == target.Region() {
		ackDelay = max(ackDelay, time.Duration(shardCount)*ackDelayPerShard)
	}
	return route{direct: direct, current: direct, ackDelay: ackDelay, advertisedProxy: self, targetProxy: target}
}

func (r *route) isDirect() bool { return r.current == r.direct }

// getTargetProxy returns the proxy that the peer advertises, or else the peer.
func (r *route) getTargetProxy(now time.Duration) config.NodeID {
	if now-r.receiveTime < statusLifetime {
		return r.targetProxy
	}
	return r.direct.targetProxy
}

// isWithin reports whether candidate has no other proxies than preferred.
func (r *route) isWithin(candidate, preferred path) bool {
	return (candidate.sourceProxy == preferred.sourceProxy || candidate.sourceProxy == r.direct.sourceProxy) &&
		(candidate.targetProxy == preferred.targetProxy || candidate.targetProxy == r.direct.targetProxy)
}

// takeStatus returns the status for the next live envelope, which is valid until the next call.
func (r *route) takeStatus(proxy config.NodeID, hasContent bool, now time.Duration) *wire.RouteStatus {
	r.sequence++
	r.status = wire.RouteStatus{
		Sequence: r.sequence, ReceivedSequence: r.receivedSequence, RequestsAck: hasContent && !r.isDirect(),
		Proxy: uint32(proxy), ReceivedProbeId: r.receivedProbeID,
	}
	r.advertisedProxy, r.statusTime, r.ackTime, r.receivedProbeID = proxy, now, 0, 0
	return &r.status
}

// receiveStatus returns false for an outdated status. A restart resets the peer's sequence, so none is outdated by an expired one.
func (r *route) receiveStatus(status *wire.RouteStatus, now time.Duration) bool {
	if status.Sequence <= r.receivedSequence && now-r.receiveTime < statusLifetime {
		return false
	}
	r.receivedSequence, r.targetProxy, r.receiveTime = status.Sequence, config.NodeID(status.Proxy), now
	if status.RequestsAck && r.ackTime == 0 {
		r.ackTime = now + r.ackDelay
	}
	r.unacknowledged = slices.DeleteFunc(r.unacknowledged, func(sent sentEnvelope) bool {
		if !r.isAcknowledged(sent.sequence, status) {
			return false
		}
		r.roundTrip, r.progressTime = min(r.roundTrip, now-sent.sendTime), now
		return true
	})
	return true
}

// isAcknowledged reports whether status covers sequence. One that is ahead of this node refers to an earlier process.
func (r *route) isAcknowledged(sequence uint64, status *wire.RouteStatus) bool {
	return sequence <= status.ReceivedSequence && status.ReceivedSequence <= r.sequence
}

// hasTimedOut reports whether a live envelope from before sendTimeLimit is unacknowledged. It forgets the bulk envelopes
// of that age that no live one has followed.
func (r *route) hasTimedOut(sendTimeLimit time.Duration) bool {
	r.unacknowledged = slices.DeleteFunc(r.unacknowledged, func(sent sentEnvelope) bool {
		return sent.sequence > r.sequence && sent.sendTime < sendTimeLimit
	})
	return slices.ContainsFunc(r.unacknowledged, func(sent sentEnvelope) bool { return !sent.isBulk && sent.sendTime < sendTimeLimit })
}
