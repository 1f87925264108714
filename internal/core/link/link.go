// Package link connects a shard's leader to the same shard in the other regions, and detects when one is unreachable.
package link

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// StatusInterval is the time between two statuses to a peer.
	StatusInterval = 100 * time.Millisecond
	// searchTimeout is the silence after which statuses go to every replica of the peer's shard, not just its leader.
	searchTimeout = 250 * time.Millisecond
	// maxSearchNodeCount bounds the other nodes of a silent peer that get a status in turn, since each takes a connection.
	maxSearchNodeCount = 6
	// maxTickStep is the longest time between two ticks that counts as the peers' silence. A longer one is this node's own stall.
	maxTickStep = directTimeout / 2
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

	turn   Environment
	outbox *outbox.Outbox
	// lifecycles belongs to the shard's layout.
	lifecycles *config.Lifecycles
	shard      int
	term       uint64
	peers      []peerLink
	sequence   uint64
	// runningTime is the result of getRunningTime at tickTime. resumeTime is that of the last tick that ended a stall.
	tickTime, runningTime, resumeTime time.Duration
}

type peerLink struct {
	// status is the newest one received, or nil.
	status *wire.LinkStatus
	// lastReceiveTime is when status arrived. It starts at the beginning of the term, since a link is not known to be down until
	// it has been silent.
	lastReceiveTime time.Duration
	detector        failureDetector
	nextStatusTime  time.Duration
	// ackExpiryTime is directTimeout after the last answer of a node that does not lead the shard.
	ackExpiryTime time.Duration
	// silentTime is the latest time at which probes show the peer cut off, or 0 if they do not.
	silentTime time.Duration
	// echoTime is the last tick with a silentTime, and so about when an echo ended the silence.
	echoTime time.Duration
	// message gathers this turn's requests and answers for the peer.
	message *wire.RegionMessage
}

// NewTable returns the links of the leader of shard in term.
func NewTable(environment Environment, messages *outbox.Outbox, lifecycles *config.Lifecycles, shard int, term uint64) *Table {
	initial := peerLink{lastReceiveTime: environment.Now, detector: newFailureDetector(environment.Now)}
	peers := slices.Repeat([]peerLink{initial}, environment.RegionCount)
	return &Table{
		turn: environment, outbox: messages, lifecycles: lifecycles, shard: shard, term: term, peers: peers,
		tickTime: environment.Now, runningTime: environment.Now,
	}
}

// IsMember is config.RegionState.IsMember in the shard's layout. Any other region is Unreachable, and nothing waits for it.
func (t *Table) IsMember(region int) bool { return t.lifecycles.IsMember(region) }

// HasOtherMembers reports whether a region other than this one, which must be a member, is one too.
func (t *Table) HasOtherMembers() bool { return t.lifecycles.CountMembers() > 1 }

// HasLink reports whether this shard exchanges messages with region.
func (t *Table) HasLink(region int) bool {
	return region != t.turn.Region && t.lifecycles.HasLinks(region) && t.lifecycles.HasLinks(t.turn.Region)
}

// resetIdlePeer forgets a peer without a link, whose terms may start again, and keeps the timeouts of one that is no member from running.
func (t *Table) resetIdlePeer(region int) {
	if peer := &t.peers[region]; !t.IsMember(region) {
		if peer.detector = newFailureDetector(t.runningTime); !t.HasLink(region) || !t.IsReceiving(region) {
			peer.status = nil
		}
	}
}

// getRunningTime returns the monotonic time less this node's stalls, in which it could not receive.
func (t *Table) getRunningTime() time.Duration {
	return t.runningTime + min(t.turn.Now-t.tickTime, maxTickStep)
}

// isResuming reports whether the node has stalled since the last tick.
func (t *Table) isResuming() bool { return t.turn.Now-t.tickTime > maxTickStep }

// GetStatus returns the newest status from region, or nil.
func (t *Table) GetStatus(region int) *wire.LinkStatus { return t.peers[region].status }

// RequestStatus makes the next Tick send a status to region.
func (t *Table) RequestStatus(region int) { t.peers[region].nextStatusTime = 0 }

// IsReceiving reports whether statuses arrive from region.
func (t *Table) IsReceiving(region int) bool {
	return t.HasLink(region) && t.turn.Now-t.peers[region].lastReceiveTime < directTimeout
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
		if t.IsMember(relay) && t.IsDirect(relay) && HasRegion(t.peers[relay].status.GetDirectMask(), region) {
			return relay, true
		}
	}
	return region, false
}

// IsUnreachable reports whether a request that has waited for region's postings since startTime may be refused, because no
// node of region answers.
func (t *Table) IsUnreachable(region int, startTime time.Duration) bool {
	return t.getHealthSince(region, startTime) == peerSilent && t.getRunningTime() >= t.peers[region].detector.answerDeadline
}

// IsStalled reports whether a request that has waited for region's postings since startTime should get a retryable error,
// because region answers, but has no leader or its cuts have stopped.
func (t *Table) IsStalled(region int, startTime time.Duration) bool {
	health := t.getHealthSince(region, startTime)
	return health == peerStalled || health == peerSilent && t.peers[region].detector.hasAnsweredForLong() && !t.IsUnreachable(region, startTime)
}

// getHealthSince returns peerAlive until the wait after startTime, and after a stall of this node, is over. The silence before
// those does not suffice, since the link may have healed meanwhile.
func (t *Table) getHealthSince(region int, startTime time.Duration) peerHealth {
	if !t.IsMember(region) || !t.hasWaitedFor(region, max(startTime, t.resumeTime)) || t.isResuming() {
		return peerAlive
	}
	_, found := t.FindRoute(region)
	return t.peers[region].detector.getHealth(t.getRunningTime(), found)
}

// ObserveCut takes region's component of the applied cut.
func (t *Table) ObserveCut(region int, timestamp cut.Timestamp) {
	t.peers[region].detector.observeCut(t.getRunningTime(), timestamp)
}

// GetCutAge returns the time since ObserveCut last saw region's component rise.
func (t *Table) GetCutAge(region int) time.Duration {
	return t.getRunningTime() - t.peers[region].detector.cutTime
}

// ObserveCatchUp applies to all peers, since their cuts depend on the one that was cut off.
func (t *Table) ObserveCatchUp() {
	for region := range t.peers {
		t.peers[region].detector.observeCatchUp(t.getRunningTime())
	}
}

// GetState returns how region can be reached.
func (t *Table) GetState(region int) State {
	hop, found := t.FindRoute(region)
	switch {
	case !t.IsMember(region) || t.peers[region].detector.getHealth(t.getRunningTime(), found) == peerSilent:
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
	node := t.turn.GetShardNodes(region, t.shard)[0]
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
	if t.isResuming() {
		t.resumeTime = t.turn.Now
	}
	t.runningTime, t.tickTime = t.getRunningTime(), t.turn.Now
	for region := range t.peers {
		t.resetIdlePeer(region)
		t.pollProbes(region)
		if switchTime := t.turn.RelaySwitchTimes[region]; switchTime != 0 {
			t.peers[region].detector.observeAnswer(t.runningTime - (t.turn.Now - switchTime))
		}
	}
	for region := range t.peers {
		if _, found := t.FindRoute(region); found && t.peers[region].detector.observeRoute(t.runningTime) {
			isHealed = true
			t.ObserveCatchUp()
		}
		if t.HasLink(region) && t.turn.Now >= t.peers[region].nextStatusTime {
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
		if t.peers[other].silentTime > 0 {
			if message.Status.SilentMask |= 1 << other; t.turn.ClusterVersion >= version.V7 {
				message.Status.SilenceAge = max(message.Status.SilenceAge, int64(t.turn.Now-t.peers[other].silentTime))
			}
		}
		if t.turn.Now < t.peers[other].ackExpiryTime {
			message.Status.AnsweringMask |= 1 << other
		}
	}
	fillStatus(region, message.Status)
	isSearching := t.turn.Now-peer.lastReceiveTime >= searchTimeout || !t.IsDirect(region)
	if peer.status != nil && !isSearching {
		t.SendDirect(region, message, false)
		return
	}
	for _, node := range t.turn.GetShardNodes(region, t.shard) {
		t.sendToNode(node, message, false)
	}
	if isSearching && t.searchesAllNodes(region) {
		if nodes := t.listSearchNodes(region); len(nodes) > 0 {
			t.sendToNode(nodes[int(t.turn.Now/StatusInterval)%len(nodes)], message, false)
		}
	}
}

// listSearchNodes returns nodes of region without a replica of the shard, in alternating zones. Their answers prove the link while all
// replicas are down.
func (t *Table) listSearchNodes(region int) (found []config.NodeID) {
	for index := range t.turn.Cluster.Regions[region].GetZones().IterateNodeIndexes(t.shard * config.ReplicaCount) {
		if node := config.NewNodeID(region, index); !slices.Contains(t.turn.GetShardNodes(region, t.shard), node) {
			if found = append(found, node); len(found) == maxSearchNodeCount {
				break
			}
		}
	}
	return found
}

// ReceiveFollowerAck notes that the link works although the peer has no leader.
func (t *Table) ReceiveFollowerAck(region int) {
	t.peers[region].ackExpiryTime = t.turn.Now + directTimeout
	t.peers[region].detector.observeFollowerAck(t.getRunningTime())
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
	if isOld || leader.Region() != region || t.turn.Cluster.GetNode(leader) == nil || len(status.Cursors) < t.turn.Cluster.GetInitialRegionCount() {
		return Update{}, false
	}
	for len(status.Cursors) < len(t.peers) { // The peer has no room yet for an added region.
		status.Cursors = append(status.Cursors, new(wire.Cursor))
	}
	wasReceiving, wasDirect := t.IsReceiving(region), t.IsDirect(region)
	if !wasReceiving || status.Term != previous.GetTerm() {
		peer.detector.observeFirstStatus(t.getRunningTime())
	}
	peer.status, peer.lastReceiveTime = status, t.turn.Now
	for other := range t.peers {
		if HasRegion(status.AnsweringMask, other) && t.IsDirect(region) {
			t.peers[other].detector.observeAnswer(t.getRunningTime() - directTimeout)
		}
	}
	isNewLink := status.Term != previous.GetTerm() || wasDirect != t.IsDirect(region)
	if isNewLink || !wasReceiving {
		peer.nextStatusTime = 0
	}
	return Update{previous, isNewLink}, true
}

// GetExpiryBacklogMask returns the regions whose recent status has HasExpiryBacklog.
func (t *Table) GetExpiryBacklogMask() (mask uint32) {
	for region := range t.peers {
		if t.peers[region].status.GetHasExpiryBacklog() && t.IsReceiving(region) {
			mask |= 1 << region
		}
	}
	return mask
}
