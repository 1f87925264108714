package hub

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

// saturatedRoundCount is the multiple of Tuning.RoundInterval for which a saturated node delays its answers, and so the region's pulses.
// That halves their packets, and is still within the pulse's timeout.
const saturatedRoundCount = 5

// longDirectInterval is the Tuning.DirectInterval above which a small region shortens it.
const longDirectInterval = 50 * time.Millisecond

// EnvelopeGetter returns the envelope to the leader of a group of this region, or nil if none is known.
type EnvelopeGetter = func(group int) *wire.Envelope

// Participant is the leader of a shard or of the coordinator.
type Participant interface {
	// NeedsAnswer reports whether FillAnswer has a message that must not wait for another participant's.
	NeedsAnswer() bool
	// IsCommittingPulse reports whether the leader has not yet finished the Raft round that the last pulse called for.
	IsCommittingPulse() bool
	// FillAnswer adds all messages that the leader has for others.
	FillAnswer(getEnvelope EnvelopeGetter)
	// FillReplies adds only the messages that reply to another leader's: the ends of credit streams with their credits, reports and cuts.
	FillReplies(getEnvelope EnvelopeGetter)
	// RepeatMessages makes the next FillAnswer repeat everything that may not have arrived.
	RepeatMessages()
}

// LatenessTable holds the reports of the region's nodes.
type LatenessTable interface {
	// GetLateness returns the last report of node, or nil.
	GetLateness(node config.NodeID) *wire.Lateness
	// TakeReport returns this node's report unless the node to has been sent it.
	TakeReport(to config.NodeID) *wire.Lateness
}

// Client sends the answers of a node's leaders, one for each pulse. It sends their parts directly before cluster version 6, and
// in a region with so few nodes that all exchange Raft messages anyway.
type Client struct {
	turn     Environment
	outbox   *outbox.Outbox
	selector selector
	// getDirectEnvelope is bound once, which saves a closure per turn.
	getDirectEnvelope EnvelopeGetter
	// hub got the last answer, at answerTime. pulseTime is that of the first pulse since then, or 0.
	hub                   config.NodeID
	answerTime, pulseTime time.Duration
	// sendTimes has those of the answers that hub has yet to acknowledge, in order. hasLoss means that it has skipped one.
	sendTimes []time.Duration
	hasLoss   bool

	// envelopes holds the parts of the answer that is being filled, by destination, and destinations lists the nodes that have one.
	envelopes    map[config.NodeID]*wire.Envelope
	destinations []config.NodeID
}

// NewClient returns a Client that has sent nothing.
func NewClient(environment Environment, messages *outbox.Outbox, lateness LatenessTable) *Client {
	return &Client{
		turn: environment, outbox: messages, hub: environment.Node, envelopes: map[config.NodeID]*wire.Envelope{},
		selector: selector{turn: environment, lateness: lateness}, getDirectEnvelope: messages.GetLeaderEnvelope,
	}
}

// ObservePulse takes a pulse from any hub of the region.
func (c *Client) ObservePulse(from config.NodeID, pulse *wire.Pulse) {
	if c.pulseTime == 0 {
		c.pulseTime = c.turn.Now
	}
	for _, answerTime := range pulse.AnswerTimes {
		c.selector.observeAcknowledgement(from)
		if index := slices.Index(c.sendTimes, time.Duration(answerTime)); index >= 0 && from == c.hub {
			c.sendTimes, c.hasLoss = slices.Delete(c.sendTimes, 0, index+1), c.hasLoss || index > 0
		}
	}
}

// Flush sends an answer if one is due. participants lists the leaders on this node.
func (c *Client) Flush(participants []Participant) {
	if len(participants) == 0 {
		c.sendTimes, c.hasLoss = nil, false
		return
	}
	if len(c.sendTimes) > 0 && c.turn.IsDue(c.sendTimes[0]+c.selector.getTimeout()) {
		c.selector.recordTimeout(c.hub)
		c.hasLoss = true
		for _, candidate := range c.selector.widenSearch() {
			c.sendToHub(candidate, &wire.PulseAnswer{SendTime: int64(c.turn.Now)})
		}
	}
	if c.hasLoss {
		c.repeatMessages(participants)
	}
	switch {
	case !slices.ContainsFunc(participants, Participant.NeedsAnswer):
	case c.isRegionSmall():
		// The shards of a node share its packets, so a long interval would only save Raft rounds.
		c.sendDirectly(participants, min(c.turn.Tuning.DirectInterval, max(longDirectInterval, c.turn.Tuning.DirectInterval*3/5)))
	case c.turn.ClusterVersion < version.V6:
		c.sendDirectly(participants, c.turn.Tuning.DirectInterval)
	case c.isAnswerDue(participants):
		c.sendAnswer(participants)
	}
}

func (c *Client) isRegionSmall() bool {
	nodes, count := c.turn.Cluster.Regions[c.turn.Region].Nodes, 0
	for index := 0; index < len(nodes) && count <= c.turn.Tuning.MaxDirectNodeCount; index++ {
		if nodes[index].CanHostReplicas() {
			count++
		}
	}
	return count <= c.turn.Tuning.MaxDirectNodeCount
}

// sendDirectly sends replies at once, since no pulse aligns the leaders' intervals.
func (c *Client) sendDirectly(participants []Participant, interval time.Duration) {
	fillMessages := Participant.FillReplies
	if c.turn.IsDue(c.answerTime + interval) {
		fillMessages, c.answerTime, c.pulseTime = Participant.FillAnswer, c.turn.Now, 0
	}
	for _, participant := range participants {
		fillMessages(participant, c.getDirectEnvelope)
	}
}

// isAnswerDue delays an answer until shortly before the next pulse, since it would wait at the hub without what arrives meanwhile.
func (c *Client) isAnswerDue(participants []Participant) bool {
	if len(c.sendTimes) > 0 && c.pulseTime == 0 {
		return false
	}
	delay := max(c.turn.Tuning.PulseInterval*2/3, time.Duration(c.turn.Saturation*float64(saturatedRoundCount*c.turn.Tuning.RoundInterval)))
	if c.pulseTime != 0 && slices.ContainsFunc(participants, Participant.IsCommittingPulse) {
		delay = c.turn.getPulseTimeout()
	}
	return c.turn.IsDue(max(c.answerTime, c.pulseTime) + delay)
}

// repeatMessages takes all unacknowledged answers as lost.
func (c *Client) repeatMessages(participants []Participant) {
	for _, participant := range participants {
		participant.RepeatMessages()
	}
	c.sendTimes, c.hasLoss = c.sendTimes[:0], false
}

func (c *Client) sendAnswer(participants []Participant) {
	previous := c.hub
	if c.hub = c.selector.selectHub(); c.hub != previous && len(c.sendTimes) > 0 {
		c.repeatMessages(participants)
	}
	for _, participant := range participants {
		participant.FillAnswer(c.getPartEnvelope)
	}
	answer := &wire.PulseAnswer{Parts: c.takeParts()}
	// If the hub is the only destination, its failure is that of a leader, after which the participants repeat their messages.
	if slices.ContainsFunc(answer.Parts, func(part *wire.PulsePart) bool { return part.Node != uint32(c.hub) }) && c.hub != c.turn.Node {
		answer.SendTime, c.sendTimes = int64(c.turn.Now), append(c.sendTimes, c.turn.Now)
	}
	c.answerTime, c.pulseTime = c.turn.Now, 0
	if len(answer.Parts) > 0 {
		c.sendToHub(c.hub, answer)
	}
	if suspect, isDue := c.selector.takeDueProbe(); isDue && suspect != c.hub {
		c.sendToHub(suspect, &wire.PulseAnswer{SendTime: int64(c.turn.Now)})
	}
}

func (c *Client) sendToHub(node config.NodeID, answer *wire.PulseAnswer) {
	envelope := c.outbox.GetUnpacedEnvelope(node)
	envelope.PulseAnswers = append(envelope.PulseAnswers, answer)
}

// getPartEnvelope is the EnvelopeGetter for an answer. The source names the destination node, so a hub need not know the leaders.
func (c *Client) getPartEnvelope(group int) *wire.Envelope {
	leader := c.turn.Leaders[group]
	if leader.Term == 0 {
		return nil
	}
	envelope := c.envelopes[leader.Node]
	if envelope == nil {
		envelope = new(wire.Envelope)
		c.envelopes[leader.Node] = envelope
	}
	if !slices.Contains(c.destinations, leader.Node) {
		c.destinations = append(c.destinations, leader.Node)
	}
	return envelope
}

func (c *Client) takeParts() []*wire.PulsePart {
	parts := make([]*wire.PulsePart, len(c.destinations))
	for index, node := range c.destinations {
		envelope := c.envelopes[node]
		// A leader compares its lateness with the others' before it hands over.
		if report := c.selector.lateness.TakeReport(node); report != nil && node != c.turn.Node {
			envelope.RelayedLateness = []*wire.RelayedLateness{{Node: uint32(c.turn.Node), Lateness: report}}
		}
		parts[index] = &wire.PulsePart{
			Node: uint32(node), Payload: wire.Marshal(envelope),
			RequestsAnswer: len(envelope.CreditRounds)+len(envelope.CreditBatches)+len(envelope.CutBatches) > 0,
		}
		*envelope = wire.Envelope{}
	}
	c.destinations = c.destinations[:0]
	return parts
}
