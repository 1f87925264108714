// Package outbox gathers a node's outgoing messages into envelopes, and paces them.
package outbox

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// Network sends messages to other nodes. It may lose, duplicate and reorder them.
type Network interface {
	// Send takes ownership of payload. Bulk messages must not delay the others.
	Send(to config.NodeID, bulk bool, payload []byte)
}

const (
	// maxSpacing limits the wait of a message to a node of the region.
	maxSpacing = 40 * time.Millisecond
	// saturatedReadSpacing is how long after the last envelope between two nodes the reads wait for a write, if either is saturated.
	saturatedReadSpacing = 40 * time.Millisecond
	// saturatedRemoteSpacing replaces Tuning.RemoteSpacing on a saturated node. Most envelopes are then due for a link's status.
	saturatedRemoteSpacing = 90 * time.Millisecond
	// A peer is busy if it was sent busyMessageCount messages in the last spacingPeriod, or half of what the spacing allowed.
	spacingPeriod    = 200 * time.Millisecond
	busyMessageCount = 16
)

// Outbox gathers one envelope per destination.
//
// A message costs far more CPU than its contents, so an envelope waits until spacing has passed since the last one to
// its destination. An idle link therefore adds no delay, and a busy one has a bounded message rate. The spacing grows
// with the number of busy peers, which bounds the node's total. A shard's Raft messages never wait: the proposer paces them.
//
// Under load, the messages between a shard's leader and its follower wait for the next Raft message, and so cost no packet.
type Outbox struct {
	turn    Environment
	network Network
	// fillHeader is the argument of the running Flush.
	fillHeader func(to config.NodeID, bulk bool, envelope *wire.Envelope)
	peers      map[config.NodeID]*peer
	// pending lists the lanes that have something to send, and used those that sent an envelope in this period.
	pending, used []*outboxLane
	spacing       time.Duration
	periodStart   time.Duration
	// local is the envelope from this node to itself, which is never encoded.
	local        *wire.Envelope
	spareCalls   spareList[wire.Call]
	spareReplies spareList[wire.Reply]

	// busyGateways lists the links that set turn.Pacing.BatchInterval.
	busyGateways []*gatewayLink
	// unacknowledgedPeers includes the peers whose callExchange has an acknowledgement to send.
	unacknowledgedPeers []*peer
}

// peer is the state for one other node.
type peer struct {
	node       config.NodeID
	live, bulk outboxLane
	// saturation is the peer's, by its last envelope.
	saturation float64
	// route is nil unless the peer uses proxies.
	route *proxyRoute
	// gateway is nil for most peers.
	gateway *gatewayLink
	calls   callExchange
}

type outboxLane struct {
	peer      *peer
	isBulk    bool
	isPending bool

	envelope wire.Envelope
	content  contentKind
	// lastSendTime is 0 if the next envelope must not wait.
	lastSendTime time.Duration
	messageCount int
	// raftTime is when the last envelope with a shard's Raft message left, and raftGap the time between it and the one before.
	raftTime, raftGap time.Duration
	// isUnpaced exempts the envelope from all waits, and hasWriteReply from that for a Raft message.
	isUnpaced, hasWriteReply bool
}

// contentKind classifies the envelope of a lane by its most urgent message.
type contentKind int

const (
	noContent contentKind = iota
	backgroundContent
	urgentContent
)

// New returns an empty Outbox.
func New(environment Environment, network Network) *Outbox {
	return &Outbox{turn: environment, network: network, peers: map[config.NodeID]*peer{}}
}

// HasLocal reports whether the node has a message to itself.
func (o *Outbox) HasLocal() bool { return o.local != nil }

// DiscardAll drops every unsent message of this node.
func (o *Outbox) DiscardAll() {
	o.local = nil
	for _, lane := range o.pending {
		lane.envelope = wire.Envelope{}
	}
}

// TakeLocal returns the envelope from this node to itself, or nil.
func (o *Outbox) TakeLocal() *wire.Envelope {
	local := o.local
	o.local = nil
	return local
}

func (o *Outbox) getPeer(node config.NodeID) *peer {
	found := o.peers[node]
	if found == nil {
		found = &peer{node: node, gateway: o.newGatewayLink(node)}
		found.live.peer, found.bulk.peer, found.bulk.isBulk = found, found, true
		o.peers[node] = found
	}
	return found
}

func (p *peer) getLane(bulk bool) *outboxLane {
	if bulk {
		return &p.bulk
	}
	return &p.live
}

func (o *Outbox) isRemote(node config.NodeID) bool { return node.Region() != o.turn.Region }

func (o *Outbox) markPending(lane *outboxLane, content contentKind) {
	if lane.content = max(lane.content, content); !lane.isPending {
		lane.isPending, o.pending = true, append(o.pending, lane)
	}
}

func (o *Outbox) openEnvelope(to config.NodeID, bulk bool, content contentKind) *wire.Envelope {
	if to == o.turn.Node {
		if o.local == nil {
			o.local = new(wire.Envelope)
		}
		return o.local
	}
	lane := o.getPeer(to).getLane(bulk)
	o.markPending(lane, content)
	return &lane.envelope
}

// GetEnvelope returns the envelope that goes to a node next.
func (o *Outbox) GetEnvelope(to config.NodeID, bulk bool) *wire.Envelope {
	return o.openEnvelope(to, bulk, urgentContent)
}

// GetUnpacedEnvelope returns a live envelope that leaves in this turn. It is for messages that have a pace of their own.
func (o *Outbox) GetUnpacedEnvelope(to config.NodeID) *wire.Envelope {
	if to != o.turn.Node {
		o.getPeer(to).live.isUnpaced = true
	}
	return o.GetEnvelope(to, false)
}

// GetWriteEnvelope returns the live envelope for the reply to a write. The next Raft message is a round away then, so it does not wait for that.
func (o *Outbox) GetWriteEnvelope(to config.NodeID) *wire.Envelope {
	if to != o.turn.Node {
		o.getPeer(to).live.hasWriteReply = true
	}
	return o.GetEnvelope(to, false)
}

// GetReadEnvelope returns the live envelope for the call or the reply of a read that waits for the credit barrier anyway.
func (o *Outbox) GetReadEnvelope(to config.NodeID) *wire.Envelope {
	return o.openEnvelope(to, false, backgroundContent)
}

// GetLeaderEnvelope returns the envelope to the leader of a group of this region, or nil if none is known.
func (o *Outbox) GetLeaderEnvelope(group int) *wire.Envelope {
	if leader := o.turn.Leaders[group]; leader.Term != 0 {
		return o.GetEnvelope(leader.Node, false)
	}
	return nil
}

// ObserveEnvelope takes an envelope from another node.
func (o *Outbox) ObserveEnvelope(from config.NodeID, envelope *wire.Envelope) {
	source := o.getPeer(from)
	if source.saturation = float64(min(envelope.SaturationPercent, 100)) / 100; source.gateway != nil {
		o.observeGatewayLink(source, envelope)
	}
	o.observeCallTimes(source, envelope)
	if envelope.RouteStatus != nil {
		o.receiveRouteStatus(source, envelope.RouteStatus)
	}
}

// SendReply answers the call with the given ID. On a gateway link, the reply waits for those of the next commit.
func (o *Outbox) SendReply(to config.NodeID, id uint64, response *wire.Response) *wire.Reply {
	content := urgentContent
	if to != o.turn.Node && o.getPeer(to).gateway != nil {
		content = backgroundContent
	}
	envelope := o.openEnvelope(to, false, content)
	envelope.Replies = append(envelope.Replies, o.NewReply(id, response))
	return envelope.Replies[len(envelope.Replies)-1]
}

// Flush sends the envelopes that are due. fillHeader sets the fields that describe the sender.
func (o *Outbox) Flush(fillHeader func(to config.NodeID, bulk bool, envelope *wire.Envelope)) {
	o.fillHeader = fillHeader
	if o.turn.Now-o.periodStart >= spacingPeriod {
		o.periodStart = o.turn.Now
		o.updateSpacing()
		o.updateBatchInterval()
	}
	o.openAcknowledgements()
	// A commit waits for these, so they leave first.
	for _, lane := range o.pending {
		if o.hasShardRaftMessage(lane) {
			lane.raftTime, lane.raftGap = o.turn.Now, o.turn.Now-lane.raftTime
			o.sendLane(lane)
		}
	}
	o.pending = slices.DeleteFunc(o.pending, func(lane *outboxLane) bool {
		if lane.content != noContent && o.turn.IsDue(o.getSendTime(lane)) {
			o.sendLane(lane)
		}
		lane.isPending = lane.content != noContent
		return !lane.isPending
	})
}

func (o *Outbox) hasShardRaftMessage(lane *outboxLane) bool {
	return slices.ContainsFunc(lane.envelope.RaftMessages, func(message *wire.RaftMessage) bool {
		return o.turn.IsShardGroup(o.turn.GetGroupIndex(message.Group))
	})
}

// getSendTime returns the time from which the spacing allows the envelope of lane.
func (o *Outbox) getSendTime(lane *outboxLane) time.Duration {
	switch {
	case lane.isBulk || lane.isUnpaced || lane.lastSendTime == 0 || len(lane.envelope.RaftMessages) > 0:
		return 0
	case lane.peer.gateway != nil:
		return o.getGatewaySendTime(lane)
	case o.isRemote(lane.peer.node):
		return lane.lastSendTime + max(o.turn.Tuning.RemoteSpacing, time.Duration(o.turn.Saturation*float64(saturatedRemoteSpacing)))
	}
	spacing := o.spacing
	if lane.content == backgroundContent {
		spacing = max(spacing, time.Duration(max(o.turn.Saturation, lane.peer.saturation)*float64(saturatedReadSpacing)))
	}
	return max(lane.lastSendTime+spacing, o.getRaftDeadline(lane))
}

// getRaftDeadline returns until when the envelope of lane waits for a Raft message. It waits only if those are frequent, and for two
// rounds at the full load.
func (o *Outbox) getRaftDeadline(lane *outboxLane) time.Duration {
	maxDelay := time.Duration(o.turn.Load * float64(2*o.turn.Tuning.LoadedRoundInterval))
	if lane.hasWriteReply || lane.raftGap > maxDelay {
		return 0
	}
	return lane.raftTime + maxDelay
}

func (o *Outbox) sendLane(lane *outboxLane) {
	envelope := &lane.envelope
	o.fillHeader(lane.peer.node, lane.isBulk, envelope)
	envelope.ClusterVersion = o.turn.ClusterVersion
	envelope.StampDepartures(o.turn.Now)
	if lane.peer.gateway != nil {
		envelope.BatchIntervalUs = uint32(o.turn.BatchInterval.Microseconds())
	}
	if o.turn.ClusterVersion >= version.V6 {
		envelope.SaturationPercent = uint32(100 * o.turn.Saturation)
	}
	if !lane.isBulk {
		envelope.RouteStatus = lane.peer.route.takeStatus(o.turn.Now)
		o.stampCallTimes(&lane.peer.calls, envelope)
	}
	o.sendEnvelope(lane, envelope)
	if !o.isRemote(lane.peer.node) && lane.peer.gateway == nil && !lane.isUnpaced {
		if lane.messageCount++; lane.messageCount == 1 {
			o.used = append(o.used, lane)
		}
	}
	lane.envelope, lane.content, lane.lastSendTime = wire.Envelope{}, noContent, o.turn.Now
	lane.isUnpaced, lane.hasWriteReply = false, false
}

func (o *Outbox) updateSpacing() {
	threshold := min(busyMessageCount, int(spacingPeriod/(2*o.spacing+1)))
	o.spacing = 0
	for _, lane := range o.used {
		if lane.messageCount >= threshold {
			o.spacing += o.turn.Tuning.SpacingPerPeer
		}
		lane.messageCount = 0
	}
	o.spacing, o.used = min(o.spacing, maxSpacing), o.used[:0]
}

// AnnounceLeadership tells the region's nodes who leads a group: all at once if *noticeTime is 0, and then one after another,
// each once per notice interval. Repeating them all at once would stall the leader of a large region.
func (o *Outbox) AnnounceLeadership(group int, term uint64, noticeTime *time.Duration) {
	nodes := o.turn.Cluster.Regions[o.turn.Region].Nodes
	step := o.turn.GetNoticeInterval() / time.Duration(len(nodes))
	endSlot, count := int(o.turn.Now/step)+1, len(nodes)
	if *noticeTime != 0 {
		count = min(count, endSlot-int(*noticeTime/step))
	}
	*noticeTime = time.Duration(endSlot) * step
	for offset := range count {
		if index := (endSlot + len(nodes) - offset) % len(nodes); nodes[index].IsServing() {
			envelope := o.GetEnvelope(config.NewNodeID(o.turn.Region, index), false)
			envelope.LeaderNotices = append(envelope.LeaderNotices, &wire.LeaderNotice{Group: o.turn.GetGroupNumber(group), Term: term})
		}
	}
}

// GetSpacing returns the least time between two messages to a node of the region.
func (o *Outbox) GetSpacing() time.Duration { return o.spacing }
