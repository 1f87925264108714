// Package relay carries a node's messages around a failed link to another node, through other nodes of their two regions.
package relay

import (
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// silenceTimeout is how long a peer may send nothing after a message to it, before its link is checked. A relay must be
	// found well within link.UnreachableTimeout.
	silenceTimeout = 300 * time.Millisecond
	// announcementGrace is added to silenceTimeout for a wire.IsAnnouncement, since its receiver answers only one per second.
	announcementGrace = time.Second
	// The interval between two rounds of probes doubles from minProbeInterval to maxProbeInterval while nothing answers.
	minProbeInterval, maxProbeInterval = 100 * time.Millisecond, 2 * time.Second
	// relayProbeInterval is the interval while a relay is in use, and relayTimeout the silence after which that is given up.
	relayProbeInterval, relayTimeout = 200 * time.Millisecond, 800 * time.Millisecond
	// answerMargin is how late the answer through the relay in use may be, before other relays are probed too.
	answerMargin = 100 * time.Millisecond
	// reconnectTimeout is how long the transport may take from the first echo after a partition until a direct message arrives.
	reconnectTimeout = 700 * time.Millisecond
	// idleTimeout ends the check of a link that has no traffic.
	idleTimeout = time.Minute
	// alarmDelay is how long relays must have replaced a link before an alarm is raised.
	alarmDelay = 5 * time.Second
	// candidateCount is the number of each region's nodes that one round tries as relays.
	candidateCount = 2
	maxPathLength  = 4
)

// frameField is the number of wire.Envelope.RelayFrame.
var frameField = new(wire.Envelope).ProtoReflect().Descriptor().Fields().ByName("relay_frame").Number()

// Network is an outbox.Network that survives the failure of single links, in one or both directions.
//
// A link is checked when its peer stays silent after a message, or sends through a relay. The first probe goes directly, and the
// later ones also through relays. Messages take the first path that answers, until a direct probe is answered again, or another
// path answers while that one is overdue. Each end decides for itself. No message is repeated, since the layers above tolerate
// loss and reordering.
type Network struct {
	turn   Environment
	direct outbox.Network
	peers  map[config.NodeID]*peer
	// checked lists the peers whose links are being checked.
	checked []*peer
	// reconnectDeadlines has, by region, the end of the reconnectTimeout after its last silence.
	reconnectDeadlines [config.MaxRegions]time.Duration
}

type peer struct {
	node config.NodeID
	// unansweredTime is that of the first message to the peer since the last one arrived directly, or 0. It includes announcementGrace.
	unansweredTime time.Duration
	// activityTime is that of the last message to the peer, or through a relay from it.
	activityTime time.Duration
	// roundTrip is that of the last direct probe.
	roundTrip time.Duration
	// check is nil unless the link is being checked.
	check *linkCheck
}

type linkCheck struct {
	startTime, nextProbeTime, probeInterval time.Duration
	roundCount                              int
	// hasRelayedArrival means that the peer uses a relay, so its direct messages do not prove the other direction.
	hasRelayedArrival bool
	// path is nil while messages go directly. answerTime is that of its last answer, and relayTime that of the first of any relay.
	path                  []uint32
	answerTime, relayTime time.Duration
	// overdueTime is answerMargin after the next answer on path is expected.
	overdueTime time.Duration
}

// New returns a Network that sends on direct.
func New(environment Environment, direct outbox.Network) *Network {
	return &Network{turn: environment, direct: direct, peers: map[config.NodeID]*peer{}}
}

func (n *Network) getPeer(node config.NodeID) *peer {
	found := n.peers[node]
	if found == nil {
		found = &peer{node: node}
		n.peers[node] = found
	}
	return found
}

// Send implements outbox.Network.
func (n *Network) Send(to config.NodeID, bulk bool, payload []byte) {
	target, unansweredTime := n.getPeer(to), n.turn.Now
	if wire.IsAnnouncement(payload) {
		unansweredTime += announcementGrace
	}
	if target.activityTime = n.turn.Now; target.unansweredTime == 0 || unansweredTime < target.unansweredTime {
		target.unansweredTime = unansweredTime
	} else if n.turn.Now-target.unansweredTime >= silenceTimeout && !n.turn.IsGateway(to) {
		// A gateway answers no notice. It checks the link itself when they are missing.
		n.startCheck(target)
	}
	if target.check == nil || target.check.path == nil {
		n.direct.Send(to, bulk, payload)
		return
	}
	n.turn.Counters["envelopes_relayed"]++
	n.sendFrame(&wire.RelayFrame{Path: target.check.path, Payload: payload, IsBulk: bulk})
}

func (n *Network) startCheck(target *peer) {
	if target.check == nil {
		target.check = &linkCheck{startTime: n.turn.Now, probeInterval: max(minProbeInterval, min(target.roundTrip*5/4, silenceTimeout))}
		if !slices.Contains(n.checked, target) {
			n.checked = append(n.checked, target)
		}
	}
}

// sendFrame sends frame to the node that follows this one on its path.
func (n *Network) sendFrame(frame *wire.RelayFrame) {
	next := frame.Path[slices.Index(frame.Path, uint32(n.turn.Node))+1]
	if len(frame.Payload) == 0 && !frame.IsAnswer && len(frame.Path) > 2 && n.isRegionSilent(config.NodeID(next).Region()) {
		return // The transport would dial next until the heal, when all such links would do their handshakes at once.
	}
	n.direct.Send(config.NodeID(next), frame.IsBulk, wire.Marshal(&wire.Envelope{RelayFrame: frame}))
	if len(frame.Payload) == 0 {
		n.turn.Counters["link_probe_messages"]++
	}
}

func (n *Network) isRegionSilent(region int) (isSilent bool) {
	if region != n.turn.Region && n.turn.GetProbeSilence != nil {
		_, isSilent = n.turn.GetProbeSilence(region)
	}
	return isSilent
}

// ObserveArrival ends the silence of a peer whose message has arrived directly, or through the outbox's proxies. Those fall back to
// the direct link by themselves if their envelopes are not acknowledged.
func (n *Network) ObserveArrival(from config.NodeID) {
	sender := n.getPeer(from)
	if sender.unansweredTime = 0; sender.check != nil && sender.check.path == nil && !sender.check.hasRelayedArrival {
		sender.check = nil
	}
}

// Receive takes a message from the direct network. If that has an envelope for this node, it returns that and its source.
func (n *Network) Receive(from config.NodeID, payload []byte) (source config.NodeID, envelope []byte, found bool) {
	n.ObserveArrival(from)
	if field, _, _ := protowire.ConsumeTag(payload); field != frameField {
		return from, payload, true
	}
	var outer wire.Envelope
	if err := outer.UnmarshalVTUnsafe(payload); err != nil || !n.isValidPath(from, outer.RelayFrame.GetPath()) {
		n.turn.Counters["relay_frames_dropped"]++
		return 0, nil, false
	}
	frame := outer.RelayFrame
	switch origin := n.getPeer(config.NodeID(frame.Path[0])); {
	case frame.Path[len(frame.Path)-1] != uint32(n.turn.Node):
		n.sendFrame(frame)
	case len(frame.Payload) > 0:
		if n.startCheck(origin); origin.check != nil {
			origin.check.hasRelayedArrival, origin.activityTime = true, n.turn.Now
		}
		return origin.node, frame.Payload, true
	case frame.IsAnswer:
		slices.Reverse(frame.Path)
		n.receiveAnswer(origin, frame)
	default:
		slices.Reverse(frame.Path)
		frame.IsAnswer = true
		n.sendFrame(frame)
	}
	return 0, nil, false
}

// isValidPath reports whether path leads from the node from to this one, and has only distinct, known nodes of its ends' regions.
func (n *Network) isValidPath(from config.NodeID, path []uint32) bool {
	if index := slices.Index(path, uint32(n.turn.Node)); index <= 0 || path[index-1] != uint32(from) || len(path) > maxPathLength {
		return false
	}
	sourceRegion, targetRegion := config.NodeID(path[0]).Region(), config.NodeID(path[len(path)-1]).Region()
	for index, hop := range path {
		node := config.NodeID(hop)
		if hop > math.MaxUint16 || n.turn.Cluster.GetNode(node) == nil || slices.Index(path, hop) != index ||
			node.Region() != sourceRegion && node.Region() != targetRegion {
			return false
		}
	}
	return true
}

// receiveAnswer takes the answer to a probe on frame.Path.
func (n *Network) receiveAnswer(target *peer, frame *wire.RelayFrame) {
	check, probeTime, isDirect := target.check, time.Duration(frame.ProbeTime), len(frame.Path) == 2
	if isDirect {
		target.roundTrip = n.turn.Now - probeTime
	}
	switch {
	case check == nil || probeTime < check.startTime || probeTime > n.turn.Now:
	case isDirect:
		target.check = nil
	case slices.Equal(check.path, frame.Path):
		check.answerTime, check.overdueTime, check.roundCount = n.turn.Now, n.turn.Now+relayProbeInterval+answerMargin, 1
	case check.path == nil || n.turn.Now >= check.overdueTime:
		check.path, check.answerTime, check.roundCount = frame.Path, n.turn.Now, 1
		check.nextProbeTime = min(check.nextProbeTime, n.turn.Now+relayProbeInterval)
		check.overdueTime = max(check.nextProbeTime, n.turn.Now) + n.turn.Now - probeTime + answerMargin
		n.turn.RelaySwitchTimes[target.node.Region()] = n.turn.Now
		if n.turn.Counters["relay_switches"]++; check.relayTime == 0 {
			check.relayTime = n.turn.Now
		}
	}
}

// Tick sends the probes that are due.
func (n *Network) Tick() {
	var polledMask, silentMask uint32
	n.checked = slices.DeleteFunc(n.checked, func(target *peer) bool {
		if n.turn.Now-target.activityTime >= idleTimeout || n.turn.Cluster.GetNode(target.node) == nil {
			target.check = nil
		}
		region := target.node.Region()
		if polledMask>>region&1 == 0 {
			if polledMask |= 1 << region; n.isRegionSilent(region) {
				silentMask, n.reconnectDeadlines[region] = silentMask|1<<region, n.turn.Now+reconnectTimeout
			}
		}
		if check := target.check; check != nil && check.path == nil && silentMask>>region&1 == 0 && n.turn.Now < n.reconnectDeadlines[region] {
			check.nextProbeTime = n.reconnectDeadlines[region] // Most checks end by then without a probe.
		}
		if target.check != nil && n.turn.Now >= target.check.nextProbeTime {
			n.sendProbes(target)
		}
		return target.check == nil
	})
}

func (n *Network) sendProbes(target *peer) {
	check, now := target.check, n.turn.Now
	if check.path != nil && now-check.answerTime >= relayTimeout {
		check.path, check.probeInterval = nil, minProbeInterval
	}
	paths := [][]uint32{{uint32(n.turn.Node), uint32(target.node)}}
	if check.path != nil {
		paths, check.nextProbeTime = append(paths, check.path), now+relayProbeInterval
		if now-check.relayTime >= alarmDelay {
			n.turn.RaiseAlarm(fmt.Sprintf("the link to %s has failed, and other nodes relay its messages", n.turn.Cluster.GetNode(target.node).Name))
		}
	} else {
		check.nextProbeTime, check.probeInterval = now+check.probeInterval, min(2*check.probeInterval, maxProbeInterval)
	}
	if check.path == nil || now >= check.overdueTime {
		if check.roundCount > 0 {
			paths = append(paths, n.listCandidatePaths(target.node, check.roundCount)...)
		}
		check.roundCount++
	}
	for _, path := range paths {
		n.sendFrame(&wire.RelayFrame{Path: path, ProbeTime: int64(now)})
	}
}

// listCandidatePaths returns paths through one node of either region, and between regions also through one of each.
func (n *Network) listCandidatePaths(target config.NodeID, round int) (paths [][]uint32) {
	first, last, nearRelays := uint32(n.turn.Node), uint32(target), n.listRelays(n.turn.Node, target, round)
	var farRelays []uint32
	if target.Region() != n.turn.Region {
		farRelays = n.listRelays(target, n.turn.Node, round)
	}
	for _, relay := range slices.Concat(nearRelays, farRelays) {
		paths = append(paths, []uint32{first, relay, last})
	}
	if len(nearRelays) > 0 && len(farRelays) > 0 {
		paths = append(paths, []uint32{first, nearRelays[round%len(nearRelays)], farRelays[round/candidateCount%len(farRelays)], last})
	}
	return paths
}

// listRelays returns up to candidateCount nodes of the region of end, without end, otherEnd, witnesses and gateways. Each round has the next
// ones in the order of config.Zones, so the first has only nodes outside the zone of end, whose failure may be the cause.
func (n *Network) listRelays(end, otherEnd config.NodeID, round int) (relays []uint32) {
	zones := n.turn.Cluster.Regions[end.Region()].GetZones()
	position, _ := zones.FindPosition(end.Index())
	for index := range zones.IterateNodeIndexes(position + 1 + (round-1)*candidateCount) {
		if node := config.NewNodeID(end.Region(), index); node != end && node != otherEnd {
			if relays = append(relays, uint32(node)); len(relays) == candidateCount {
				break
			}
		}
	}
	return relays
}
