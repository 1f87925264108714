// Package link connects a shard's leader to the same shard in the other regions, and detects when one is unreachable.
package link

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// StatusInterval is the time between two statuses to a peer.
	StatusInterval = 100 * time.Millisecond
	// searchTimeout is the silence after which statuses go to every replica of the peer's shard, not just its leader.
	searchTimeout = 250 * time.Millisecond
)

// State is how a peer can be reached.
type State int

// The states, from best to worst.
const (
	Direct State = iota
	Relayed
	Unreachable
)

func (s State) String() string { return [...]string{"direct", "relayed", "unreachable"}[s] }

// regionMask has one bit per region.
type regionMask = uint32

// HasRegion reports whether mask contains region.
func HasRegion(mask regionMask, region int) bool { return mask>>region&1 != 0 }

// Table connects a shard's leader to the leaders of the same shard in the other regions. Each pair exchanges
// statuses, which name the leader, prove the link, and acknowledge replication streams.
type Table struct {
	// BeforeSend, if set, may add to a message that goes to the region hop.
	BeforeSend func(hop int, message *wire.RegionMessage)

	turn     Environment
	outbox   *outbox.Outbox
	shard    int
	term     uint64
	peers    []peerLink
	sequence uint64
}

type peerLink struct {
	// status is the newest one received, or nil.
	status *wire.LinkStatus
	// lastReceiveTime is when status arrived. It starts at the beginning of the term, since a link is not known to be down until
	// it has been silent.
	lastReceiveTime time.Duration
	detector        failureDetector
	nextStatusTime  time.Duration
	// message gathers this turn's requests and answers for the peer.
	message *wire.RegionMessage
}

// NewTable returns the links of the leader of shard in term.
func NewTable(environment Environment, messages *outbox.Outbox, shard int, term uint64) *Table {
	initial := peerLink{lastReceiveTime: environment.Now, detector: newFailureDetector(environment.Now)}
	peers := slices.Repeat([]peerLink{initial}, environment.RegionCount)
	return &Table{turn: environment, outbox: messages, shard: shard, term: term, peers: peers}
}

// GetStatus returns the newest status from region, or nil.
func (t *Table) GetStatus(region int) *wire.LinkStatus { return t.peers[region].status }

// RequestStatus makes the next Tick send a status to region.
func (t *Table) RequestStatus(region int) { t.peers[region].nextStatusTime = 0 }

// IsReceiving reports whether statuses arrive from region.
func (t *Table) IsReceiving(region int) bool {
	return region != t.turn.Region && t.turn.Now-t.peers[region].lastReceiveTime < directTimeout
}

// IsDirect reports whether messages pass in both directions between this region and another.
func (t *Table) IsDirect(region int) bool {
	status := t.peers[region].status
	return t.IsReceiving(region) && (status == nil || HasRegion(status.ReceivingMask, t.turn.Region))
}

// FindRoute returns the next hop toward region. Without a route it returns region itself, and false.
func (t *Table) FindRoute(region int) (int, bool) {
	if t.IsDirect(region) {
		return region, true
	}
	for relay := range t.peers {
		if t.IsDirect(relay) && HasRegion(t.peers[relay].status.GetDirectMask(), region) {
			return relay, true
		}
	}
	return region, false
}

// IsUnreachable reports whether a request that has waited for region's postings since startTime may be refused. The
// silence before startTime does not suffice, since the link may have healed just before the request.
func (t *Table) IsUnreachable(region int, startTime time.Duration) bool {
	if t.turn.Now-startTime < UnreachableTimeout {
		return false
	}
	_, found := t.FindRoute(region)
	return t.peers[region].detector.getHealth(t.turn.Now, found) != peerAlive
}

// ObserveCut takes region's component of the applied cut.
func (t *Table) ObserveCut(region int, timestamp cut.Timestamp) {
	t.peers[region].detector.observeCut(t.turn.Now, timestamp)
}

// ObserveCatchUp applies to all peers, since their cuts depend on the one that was cut off.
func (t *Table) ObserveCatchUp() {
	for region := range t.peers {
		t.peers[region].detector.observeCatchUp(t.turn.Now)
	}
}

// GetState returns how region can be reached.
func (t *Table) GetState(region int) State {
	hop, found := t.FindRoute(region)
	switch {
	case t.peers[region].detector.getHealth(t.turn.Now, found) == peerSilent:
		return Unreachable
	case hop != region:
		return Relayed
	default:
		return Direct
	}
}

// NewMessage returns an empty message to region.
func (t *Table) NewMessage(region int) *wire.RegionMessage {
	return &wire.RegionMessage{Shard: uint32(t.shard), FromRegion: uint32(t.turn.Region), ToRegion: uint32(region)}
}

// GetMessage returns the message that goes to region at the end of this turn, through a relay if necessary.
func (t *Table) GetMessage(region int) *wire.RegionMessage {
	if t.peers[region].message == nil {
		t.peers[region].message = t.NewMessage(region)
	}
	return t.peers[region].message
}

// SendDirect sends message to the shard's leader in region. Any replica there passes it on.
func (t *Table) SendDirect(region int, message *wire.RegionMessage, bulk bool) {
	node := t.turn.Placement[region][t.shard][0]
	if status := t.peers[region].status; status != nil {
		node = config.NodeID(status.Leader)
	}
	if t.BeforeSend != nil {
		t.BeforeSend(region, message)
	}
	t.sendToNode(node, message, bulk)
}

func (t *Table) sendToNode(node config.NodeID, message *wire.RegionMessage, bulk bool) {
	envelope := t.outbox.GetEnvelope(node, bulk)
	envelope.RegionMessages = append(envelope.RegionMessages, message)
}

// Flush sends the messages of GetMessage.
func (t *Table) Flush() {
	for region := range t.peers {
		if message := t.peers[region].message; message != nil {
			t.peers[region].message = nil
			hop, _ := t.FindRoute(region)
			t.SendDirect(hop, message, false)
		}
	}
}

// Tick sends the statuses that are due, which fillStatus completes. It reports whether an expired route has returned.
func (t *Table) Tick(fillStatus func(region int, status *wire.LinkStatus)) (isHealed bool) {
	for region := range t.peers {
		if _, found := t.FindRoute(region); found && t.peers[region].detector.observeRoute(t.turn.Now) {
			isHealed = true
			t.ObserveCatchUp()
		}
		if region != t.turn.Region && t.turn.Now >= t.peers[region].nextStatusTime {
			t.sendStatus(region, fillStatus)
		}
	}
	return isHealed
}

func (t *Table) sendStatus(region int, fillStatus func(region int, status *wire.LinkStatus)) {
	peer := &t.peers[region]
	peer.nextStatusTime = t.turn.Now + StatusInterval
	t.sequence++
	message := t.NewMessage(region)
	message.Status = &wire.LinkStatus{Leader: uint32(t.turn.Node), Term: t.term, Sequence: t.sequence}
	for other := range t.peers {
		if t.IsReceiving(other) {
			message.Status.ReceivingMask |= 1 << other
		}
		if t.IsDirect(other) && t.peers[other].status != nil {
			message.Status.DirectMask |= 1 << other
		}
	}
	fillStatus(region, message.Status)
	if peer.status != nil && t.turn.Now-peer.lastReceiveTime < searchTimeout {
		t.SendDirect(region, message, false)
		return
	}
	for _, node := range t.turn.Placement[region][t.shard] {
		t.sendToNode(node, message, false)
	}
}

// ReceiveFollowerAck notes that the link works although the peer has no leader.
func (t *Table) ReceiveFollowerAck(region int) {
	t.peers[region].detector.observeFollowerAck(t.turn.Now)
}

// Update describes the replacement of a peer's status.
type Update struct {
	Previous *wire.LinkStatus
	// IsNewLink means that what was in flight to the peer is probably lost.
	IsNewLink bool
}

// ReceiveStatus returns false for a status that is outdated or malformed.
func (t *Table) ReceiveStatus(region int, status *wire.LinkStatus) (Update, bool) {
	peer, leader := &t.peers[region], config.NodeID(status.Leader)
	previous := peer.status
	isOld := status.Term < previous.GetTerm() || (status.Term == previous.GetTerm() && status.Sequence <= previous.GetSequence())
	if isOld || leader.Region() != region || t.turn.Cluster.GetNode(leader) == nil || len(status.Cursors) != len(t.peers) {
		return Update{}, false
	}
	wasReceiving, wasDirect := t.IsReceiving(region), t.IsDirect(region)
	if !wasReceiving || status.Term != previous.GetTerm() {
		peer.detector.observeFirstStatus(t.turn.Now)
	}
	peer.status, peer.lastReceiveTime = status, t.turn.Now
	isNewLink := status.Term != previous.GetTerm() || wasDirect != t.IsDirect(region)
	if isNewLink || !wasReceiving {
		peer.nextStatusTime = 0
	}
	return Update{previous, isNewLink}, true
}
