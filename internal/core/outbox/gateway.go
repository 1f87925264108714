package outbox

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxBatchInterval leaves a payment the time for its round and its commit.
	maxBatchInterval = 10500 * time.Microsecond
	// A gateway is busy for spacingPeriod after two batches that are at most busyBatchGap apart.
	busyBatchGap = 3 * maxBatchInterval
)

// gatewayLink is the state for a peer of the region if exactly one of the two nodes is a gateway.
//
// A gateway sends each leader at most one batch of calls per interval, which the leader states and which grows with its busy
// gateways. The leader answers with one envelope, at the commit of the batch's writes. Every other reply joins that. So the
// packets of both depend on neither the clients nor their requests (journal/gateway-batches.md).
type gatewayLink struct {
	// batchInterval is, on a gateway, the interval in the peer's last envelope.
	batchInterval time.Duration
	// arrivalTime and busyUntil describe the batches from a peer that is a gateway.
	arrivalTime, busyUntil time.Duration
}

// newGatewayLink returns nil unless the link to node is a gatewayLink.
func (o *Outbox) newGatewayLink(node config.NodeID) *gatewayLink {
	if o.isRemote(node) || o.turn.IsGateway(node) == o.turn.IsGateway(o.turn.Node) {
		return nil
	}
	return new(gatewayLink)
}

// observeGatewayLink takes an envelope from source, which has a gatewayLink.
func (o *Outbox) observeGatewayLink(source *peer, envelope *wire.Envelope) {
	link, now := source.gateway, o.turn.Now
	if link.batchInterval = time.Duration(envelope.BatchIntervalUs) * time.Microsecond; len(envelope.Calls) == 0 || !o.turn.IsGateway(source.node) {
		return
	}
	if link.arrivalTime != 0 && now-link.arrivalTime <= busyBatchGap {
		if link.busyUntil = now + spacingPeriod; !slices.Contains(o.busyGateways, link) {
			o.busyGateways = append(o.busyGateways, link)
			o.updateBatchInterval()
		}
	}
	link.arrivalTime = now
	// No commit will answer a batch without writes, so its envelope need not wait. That of any other waits from now.
	if !slices.ContainsFunc(envelope.Calls, func(call *wire.Call) bool { return call.Request != nil && call.Request.IsWrite() }) {
		source.live.lastSendTime = 0
	} else if source.live.content == noContent {
		source.live.lastSendTime = now
	}
}

// updateBatchInterval sets turn.Pacing.BatchInterval by the number of busy gateways.
func (o *Outbox) updateBatchInterval() {
	o.busyGateways = slices.DeleteFunc(o.busyGateways, func(link *gatewayLink) bool { return link.busyUntil <= o.turn.Now })
	if o.turn.BatchInterval = 0; len(o.busyGateways) > 0 {
		o.turn.BatchInterval = min(o.turn.Tuning.RoundInterval+time.Duration(len(o.busyGateways))*o.turn.Tuning.SpacingPerPeer, maxBatchInterval)
	}
}

// getGatewaySendTime is getSendTime for the live lane of a gatewayLink.
func (o *Outbox) getGatewaySendTime(lane *outboxLane) time.Duration {
	switch {
	case !o.turn.IsGateway(lane.peer.node):
		// The batches for all leaders with the same interval leave in one turn, since each packet of a burst costs less.
		interval := max(lane.peer.gateway.batchInterval, o.turn.Tuning.RoundInterval)
		return lane.lastSendTime.Truncate(interval) + interval
	case lane.content == urgentContent:
		return 0
	default:
		return lane.lastSendTime + max(2*o.turn.BatchInterval, o.turn.Tuning.RoundInterval)
	}
}
