package replica

import (
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	statusInterval = 100 * time.Millisecond
	// searchTimeout is the silence after which statuses go to every replica of the peer's shard, not just its leader.
	searchTimeout = 250 * time.Millisecond
	// directTimeout is the silence after which traffic goes through a third region, if one can relay it.
	directTimeout = 600 * time.Millisecond
	// unreachableTimeout is how long a peer may give no answer before debits that need it are refused.
	unreachableTimeout = 1500 * time.Millisecond
	// leaderChangeTimeout replaces unreachableTimeout while a follower of the peer's shard answers.
	leaderChangeTimeout = 5 * time.Second
)

type linkState int

const (
	linkDirect linkState = iota
	linkRelayed
	linkUnreachable
)

var linkStateNames = [...]string{"direct", "relayed", "unreachable"}

// regionMask has one bit per region.
type regionMask = uint32

func hasRegion(mask regionMask, region int) bool { return mask>>region&1 != 0 }

// linkTable connects a shard's leader to the leaders of the same shard in the other regions. Each pair exchanges
// statuses, which name the leader, prove the link, and acknowledge replication streams.
type linkTable struct {
	*shardLeader
	peers    []link
	sequence uint64
}

type link struct {
	// status is the newest one received, or nil.
	status *wire.LinkStatus
	// heardTime is when status arrived, and routeTime when there last was a route. Both start at the beginning of the
	// term, since a link is not known to be down until it has been silent.
	heardTime, routeTime time.Duration
	// The peer is reachable until graceEndTime even without a route, because there is evidence that one is coming.
	graceEndTime   time.Duration
	nextStatusTime time.Duration
	// message gathers this turn's requests and answers for the peer.
	message *wire.RegionMessage
}

func newLinkTable(leader *shardLeader) linkTable {
	table := linkTable{shardLeader: leader, peers: make([]link, leader.host.regionCount)}
	for region := range table.peers {
		table.peers[region] = link{heardTime: leader.host.now, routeTime: leader.host.now}
	}
	return table
}

func (t *linkTable) isHeard(region int) bool {
	return region != t.host.region && t.host.now-t.peers[region].heardTime < directTimeout
}

// isDirect reports whether messages pass in both directions between this region and another.
func (t *linkTable) isDirect(region int) bool {
	status := t.peers[region].status
	return t.isHeard(region) && (status == nil || hasRegion(status.HeardMask, t.host.region))
}

// findRoute returns the next hop toward region. Without a route it returns region itself, and false.
func (t *linkTable) findRoute(region int) (int, bool) {
	if t.isDirect(region) {
		return region, true
	}
	for relay := range t.peers {
		if t.isDirect(relay) && hasRegion(t.peers[relay].status.GetDirectMask(), region) {
			return relay, true
		}
	}
	return region, false
}

// isRouteExpired reports whether unreachableTimeout has passed since region was last heard on any route.
func (t *linkTable) isRouteExpired(region int) bool {
	return t.host.now-t.peers[region].routeTime >= unreachableTimeout-directTimeout
}

func (t *linkTable) getState(region int) linkState {
	hop, found := t.findRoute(region)
	switch {
	case !found && t.isRouteExpired(region) && t.host.now >= t.peers[region].graceEndTime:
		return linkUnreachable
	case hop != region:
		return linkRelayed
	default:
		return linkDirect
	}
}

func (t *linkTable) newMessage(region int) *wire.RegionMessage {
	return &wire.RegionMessage{Shard: uint32(t.shard), FromRegion: uint32(t.host.region), ToRegion: uint32(region)}
}

// getMessage returns the message that goes to region at the end of this turn, through a relay if necessary.
func (t *linkTable) getMessage(region int) *wire.RegionMessage {
	if t.peers[region].message == nil {
		t.peers[region].message = t.newMessage(region)
	}
	return t.peers[region].message
}

// sendDirect sends message to the shard's leader in region. Any replica there passes it on.
func (t *linkTable) sendDirect(region int, message *wire.RegionMessage, bulk bool) {
	node := t.host.placement[region][t.shard][0]
	if status := t.peers[region].status; status != nil {
		node = config.NodeID(status.Leader)
	}
	t.barrier.attachToMessage(region, message)
	t.sendToNode(node, message, bulk)
}

func (t *linkTable) sendToNode(node config.NodeID, message *wire.RegionMessage, bulk bool) {
	envelope := t.host.getEnvelope(node, bulk)
	envelope.RegionMessages = append(envelope.RegionMessages, message)
}

func (t *linkTable) flush() {
	for region := range t.peers {
		if message := t.peers[region].message; message != nil {
			t.peers[region].message = nil
			hop, _ := t.findRoute(region)
			t.sendDirect(hop, message, false)
		}
	}
}

func (t *linkTable) handleTick() {
	for region := range t.peers {
		if _, found := t.findRoute(region); found {
			if t.isRouteExpired(region) {
				t.barrier.expectCatchUp()
			}
			t.peers[region].routeTime = t.host.now
		}
		if region != t.host.region && t.host.now >= t.peers[region].nextStatusTime {
			t.sendStatus(region)
		}
	}
}

func (t *linkTable) sendStatus(region int) {
	peer := &t.peers[region]
	peer.nextStatusTime = t.host.now + statusInterval
	t.sequence++
	message := t.newMessage(region)
	message.Status = &wire.LinkStatus{Leader: uint32(t.host.Node), Term: t.group.GetTerm(), Sequence: t.sequence}
	for other := range t.peers {
		if t.isHeard(other) {
			message.Status.HeardMask |= 1 << other
		}
		if t.isDirect(other) && t.peers[other].status != nil {
			message.Status.DirectMask |= 1 << other
		}
	}
	t.replication.fillStatus(region, message.Status)
	if peer.status != nil && t.host.now-peer.heardTime < searchTimeout {
		t.sendDirect(region, message, false)
		return
	}
	for _, node := range t.host.placement[region][t.shard] {
		t.sendToNode(node, message, false)
	}
}

// sendFollowerAck answers message if it is a status from another region. This node does not lead the shard.
func (h *Host) sendFollowerAck(from config.NodeID, message *wire.RegionMessage) {
	if message.Status != nil && from.Region() != h.region {
		envelope := h.getEnvelope(from, false)
		envelope.RegionMessages = append(envelope.RegionMessages, &wire.RegionMessage{
			Shard: message.Shard, FromRegion: uint32(h.region), ToRegion: uint32(from.Region()), IsFollowerAck: true,
		})
	}
}

func (t *linkTable) receiveFollowerAck(region int) {
	peer := &t.peers[region]
	peer.graceEndTime = max(peer.graceEndTime, min(t.host.now+unreachableTimeout, peer.routeTime-directTimeout+leaderChangeTimeout))
}

func (t *linkTable) receiveStatus(region int, status *wire.LinkStatus) {
	peer, leader := &t.peers[region], config.NodeID(status.Leader)
	previous := peer.status
	isOld := status.Term < previous.GetTerm() || (status.Term == previous.GetTerm() && status.Sequence <= previous.GetSequence())
	if isOld || leader.Region() != region || t.host.Cluster.GetNode(leader) == nil || len(status.Cursors) != len(t.peers) {
		return
	}
	wasHeard, wasDirect := t.isHeard(region), t.isDirect(region)
	if !wasHeard || status.Term != previous.GetTerm() {
		// The peer confirms the other direction one round trip from now.
		peer.graceEndTime = t.host.now + unreachableTimeout
	}
	peer.status, peer.heardTime = status, t.host.now
	isNewLink := status.Term != previous.GetTerm() || wasDirect != t.isDirect(region)
	if isNewLink || !wasHeard {
		peer.nextStatusTime = 0
	}
	t.replication.receiveStatus(region, previous, isNewLink)
}
