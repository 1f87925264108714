// Package outbox gathers a node's outgoing messages into envelopes, paces them, and chooses their routes.
package outbox

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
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
// A busy shard leader uses its followers as proxies (proxy.go). Its envelopes for other nodes travel inside its Raft
// messages to a proxy, and theirs inside the proxy's acknowledgements (forward.go). The two ends check that path, and
// return to the direct one if it fails (routing.go). No other component can tell which path an envelope took.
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
	// fanOut is the number of shard leaders that were sent an envelope in the last period.
	fanOut int
	// local is the envelope from this node to itself, which is never encoded.
	local        *wire.Envelope
	spareCalls   spareList[wire.Call]
	spareReplies spareList[wire.Reply]

	// proxies lists this node's proxies, and routed the peers that it exchanges a RouteStatus with.
	proxies, routed []*peer
	// expressPeers lists the peers whose express lane has an envelope.
	expressPeers []*peer
	// announcementTime is when the node last told all others at once that it leads.
	announcementTime time.Duration
	// reviewTime is when the routes are next checked.
	reviewTime time.Duration

	// busyGateways lists the links that set turn.Pacing.BatchInterval.
	busyGateways []*gatewayLink
}

// peer is the state for one other node.
type peer struct {
	node       config.NodeID
	live, bulk outboxLane
	express    expressLane
	route      route
	proxy      proxyState
	// gateway is nil for most peers.
	gateway *gatewayLink
}

type outboxLane struct {
	peer      *peer
	isBulk    bool
	isPending bool
	// isAlwaysDirect marks the bulk lane within the region, whose large envelopes would delay the rounds.
	isAlwaysDirect bool

	envelope wire.Envelope
	content  contentKind
	// lastSendTime is 0 if the next envelope must not wait.
	lastSendTime time.Duration
	messageCount int

	// forwarded holds the envelopes whose next hop is the peer, the first of them since forwardTime.
	forwarded          []*wire.ProxiedEnvelope
	forwardTime        time.Duration
	hasUrgentForwarded bool
}

// contentKind classifies the envelope of a lane by its most urgent message.
type contentKind int

const (
	noContent contentKind = iota
	// ackContent is a RouteStatus that needs no acknowledgement itself.
	ackContent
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
	for _, target := range o.expressPeers {
		target.express.envelope = nil
	}
	o.expressPeers = nil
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
		found = &peer{node: node, gateway: o.newGatewayLink(node), route: newRoute(o.turn.Node, node, o.turn.ShardCount)}
		found.live.peer, found.bulk.peer, found.bulk.isBulk, found.bulk.isAlwaysDirect = found, found, true, !o.isRemote(node)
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

// GetLeaderEnvelope returns the envelope to the leader of a group of this region, or nil if none is known.
func (o *Outbox) GetLeaderEnvelope(group int) *wire.Envelope {
	return o.openLeaderEnvelope(group, urgentContent)
}

// GetBackgroundEnvelope is GetLeaderEnvelope for a message that no request waits for. Unless another message joins it,
// the envelope waits for Tuning.BackgroundSpacing since the last one.
func (o *Outbox) GetBackgroundEnvelope(group int) *wire.Envelope {
	return o.openLeaderEnvelope(group, backgroundContent)
}

func (o *Outbox) openLeaderEnvelope(group int, content contentKind) *wire.Envelope {
	if leader := o.turn.Leaders[group]; leader.Term != 0 {
		return o.openEnvelope(leader.Node, false, content)
	}
	return nil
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
	if elapsed := o.turn.Now - o.periodStart; elapsed >= spacingPeriod {
		o.periodStart = o.turn.Now
		o.updateSpacing()
		o.updateBatchInterval()
		o.updateProxies(elapsed)
	}
	o.checkProxies()
	o.reviewRoutes()
	o.flushExpressLanes()
	for index := 0; index < len(o.pending); index++ {
		if lane := o.pending[index]; lane.content != noContent {
			o.routeEnvelope(lane)
		}
	}
	// A commit waits for these, so they leave first.
	hasSentRaft := false
	for _, lane := range o.pending {
		if o.hasShardRaftMessage(lane) {
			hasSentRaft = true
			o.sendLane(lane)
			lane.peer.proxy.observeRound(lane.peer.route.sequence, o.turn.Now)
		}
	}
	o.pending = slices.DeleteFunc(o.pending, func(lane *outboxLane) bool {
		if o.isLaneDue(lane, hasSentRaft) {
			o.sendLane(lane)
		}
		lane.isPending = lane.content != noContent || len(lane.forwarded) > 0
		return !lane.isPending
	})
}

func (o *Outbox) hasShardRaftMessage(lane *outboxLane) bool {
	return slices.ContainsFunc(lane.envelope.RaftMessages, func(message *wire.RaftMessage) bool {
		return o.turn.IsShardGroup(o.turn.Cluster.GetGroupIndex(message.Group))
	})
}

// getSendTime returns the time from which the spacing allows the envelope of lane.
func (o *Outbox) getSendTime(lane *outboxLane) time.Duration {
	switch {
	case lane.isBulk || lane.lastSendTime == 0 || len(lane.envelope.RaftMessages) > 0:
		return 0
	case lane.peer.gateway != nil:
		return o.getGatewaySendTime(lane)
	case o.isRemote(lane.peer.node):
		return lane.lastSendTime + o.turn.Tuning.RemoteSpacing
	case lane.content == backgroundContent:
		return lane.lastSendTime + max(o.spacing, o.turn.Tuning.BackgroundSpacing)
	default:
		return lane.lastSendTime + o.spacing
	}
}

func (l *outboxLane) hasDirectEnvelope() bool {
	return l.content != noContent && (l.isAlwaysDirect || l.peer.route.isDirect())
}

// isLaneDue reports whether lane must be sent without a shard's Raft message.
func (o *Outbox) isLaneDue(lane *outboxLane, hasSentRaft bool) bool {
	hasEnvelope := lane.hasDirectEnvelope()
	switch {
	case !hasEnvelope && len(lane.forwarded) == 0:
		return false
	case o.isProxyLane(lane):
		return o.turn.IsDue(o.getHoldDeadline(lane, lane.hasUrgentForwarded || lane.content == urgentContent))
	case hasEnvelope && o.turn.IsDue(o.getSendTime(lane)):
		return true
	default:
		// A proxy first acknowledges the entry with which the envelopes arrived.
		return len(lane.forwarded) > 0 &&
			(lane.hasUrgentForwarded || hasSentRaft || o.turn.IsDue(lane.forwardTime+o.turn.Tuning.BusyRoundInterval/2))
	}
}

// sendLane sends one message to the peer of lane. An envelope that takes another path stays.
func (o *Outbox) sendLane(lane *outboxLane) {
	if lane.hasDirectEnvelope() {
		o.sealEnvelope(lane)
		lane.envelope.ProxiedEnvelopes = lane.forwarded
		o.sendEnvelope(lane, &lane.envelope)
		o.resetEnvelope(lane)
	} else {
		o.sendProxiedEnvelopes(lane, lane.forwarded)
		if o.isProxyLane(lane) {
			lane.lastSendTime = o.turn.Now // Otherwise, each envelope would be a message while the next round is late.
		}
	}
	clear(lane.forwarded)
	lane.forwarded, lane.hasUrgentForwarded = lane.forwarded[:0], false
}

func (o *Outbox) describeSender(lane *outboxLane, envelope *wire.Envelope) {
	o.fillHeader(lane.peer.node, lane.isBulk, envelope)
	envelope.ClusterVersion = o.turn.ClusterVersion
	envelope.StampDepartures(o.turn.Now)
}

// sealEnvelope completes the envelope of lane for encoding.
func (o *Outbox) sealEnvelope(lane *outboxLane) {
	o.describeSender(lane, &lane.envelope)
	if lane.peer.gateway != nil {
		lane.envelope.BatchIntervalUs = uint32(o.turn.BatchInterval.Microseconds())
	}
	if route := &lane.peer.route; route.isActive && !lane.isBulk {
		lane.envelope.RouteStatus = route.takeStatus(o.chooseProxy(lane.peer), lane.content > ackContent, o.turn.Now)
	}
}

func (o *Outbox) resetEnvelope(lane *outboxLane) {
	lane.envelope, lane.content, lane.lastSendTime = wire.Envelope{}, noContent, o.turn.Now
	if !o.isRemote(lane.peer.node) && lane.peer.gateway == nil {
		if lane.messageCount++; lane.messageCount == 1 {
			o.used = append(o.used, lane)
		}
	}
}

func (o *Outbox) updateSpacing() {
	threshold := min(busyMessageCount, int(spacingPeriod/(2*o.spacing+1)))
	o.spacing, o.fanOut = 0, 0
	for _, lane := range o.used {
		if lane.peer.proxy.leadsShard {
			o.fanOut++
		}
		switch {
		case lane.messageCount < threshold:
		case lane.peer.route.current.sourceProxy == o.turn.Node:
			o.spacing += o.turn.Tuning.SpacingPerPeer
		default: // Two proxies share these messages.
			o.spacing += o.turn.Tuning.SpacingPerPeer / 2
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
	} else {
		o.announcementTime = o.turn.Now
	}
	*noticeTime = time.Duration(endSlot) * step
	for offset := range count {
		if index := (endSlot + len(nodes) - offset) % len(nodes); nodes[index].IsServing() {
			envelope := o.GetEnvelope(config.NewNodeID(o.turn.Region, index), false)
			envelope.LeaderNotices = append(envelope.LeaderNotices, &wire.LeaderNotice{Group: o.turn.Cluster.GetGroupNumber(group), Term: term})
		}
	}
}

// GetSpacing returns the least time between two messages to a node of the region.
func (o *Outbox) GetSpacing() time.Duration { return o.spacing }
