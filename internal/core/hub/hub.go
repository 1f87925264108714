// Package hub carries the messages between the leaders of a region through one node, so that a leader has one packet each way per
// interval, whatever the number of shards.
//
// The hub sends each node a pulse. The node's leaders process it in their next Raft round, and then the node sends one answer, with a
// part for each other leader. The hub sorts the parts by destination, and sends the next pulse once all answers have arrived.
//
// Every protocol on top is end to end, and tolerates loss, duplication and reordering. So a hub has no state that must survive, any
// node is a hub for whoever sends it an answer, and the nodes need not agree on one (journal/hub.md).
package hub

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

// commitRoundCount is the multiple of Tuning.RoundInterval within which a healthy leader starts and commits a round, at any load.
const commitRoundCount = 4

// getPulseTimeout returns the longest time that a pulse waits for answers, and an answer for commits.
func (e Environment) getPulseTimeout() time.Duration {
	return e.Tuning.PulseInterval + commitRoundCount*e.Tuning.RoundInterval
}

// Hub turns answers into pulses. It sends nothing unless it has received an answer.
type Hub struct {
	turn    Environment
	outbox  *outbox.Outbox
	members map[config.NodeID]*member
	// pending lists the members that get the next pulse, and awaited those whose answers to the last one it waits for.
	pending, awaited []*member
	awaitedCount     int
	pulseTime        time.Duration
}

// member is the state for one node of the region.
type member struct {
	node config.NodeID
	// pulse is nil unless the member is pending.
	pulse          *wire.Pulse
	requestsAnswer bool
	// lastPayloadSize predicts the size of the next payload.
	lastPayloadSize int
	// isLate means that the node has not answered since a pulse gave up waiting for it. Further pulses do not wait.
	isAwaited, isLate bool
}

// New returns a Hub without members.
func New(environment Environment, messages *outbox.Outbox) *Hub {
	return &Hub{turn: environment, outbox: messages, members: map[config.NodeID]*member{}}
}

func (h *Hub) getMember(node config.NodeID) *member {
	found := h.members[node]
	if found == nil {
		found = &member{node: node}
		h.members[node] = found
	}
	return found
}

func (h *Hub) openPulse(target *member) *wire.Pulse {
	if target.pulse == nil {
		target.pulse, h.pending = &wire.Pulse{Payload: make([]byte, 0, target.lastPayloadSize)}, append(h.pending, target)
	}
	return target.pulse
}

// ReceiveAnswer takes an answer from a node of the region. It drops the parts for any other than a known node of the region.
func (h *Hub) ReceiveAnswer(from config.NodeID, answer *wire.PulseAnswer) {
	source := h.getMember(from)
	if source.isAwaited {
		h.awaitedCount--
	}
	if source.isAwaited, source.isLate = false, false; answer.SendTime != 0 {
		pulse := h.openPulse(source)
		pulse.AnswerTimes = append(pulse.AnswerTimes, answer.SendTime)
	}
	for _, part := range answer.Parts {
		if node, found := h.turn.FindRegionNode(part.Node); found {
			target := h.getMember(node)
			pulse := h.openPulse(target)
			pulse.Payload, target.requestsAnswer = append(pulse.Payload, part.Payload...), target.requestsAnswer || part.RequestsAnswer
		}
	}
}

// Flush sends the pulse if that is due.
func (h *Hub) Flush() {
	// A saturated hub would stall, and lose its leaders to the next node, which they would saturate too.
	delay := time.Duration((1 + h.turn.Saturation/2) * float64(h.turn.Tuning.PulseInterval))
	if h.awaitedCount > 0 {
		delay = max(delay, h.turn.getPulseTimeout())
	}
	if len(h.pending) == 0 || !h.turn.IsDue(h.pulseTime+delay) {
		return
	}
	for _, target := range h.awaited {
		target.isAwaited, target.isLate = false, target.isAwaited
	}
	h.awaited = h.awaited[:0]
	for _, target := range h.pending {
		envelope := h.outbox.GetUnpacedEnvelope(target.node)
		envelope.Pulses = append(envelope.Pulses, target.pulse)
		if target.isAwaited = target.requestsAnswer && !target.isLate; target.isAwaited {
			h.awaited = append(h.awaited, target)
		}
		target.pulse, target.requestsAnswer, target.lastPayloadSize = nil, false, len(target.pulse.Payload)
	}
	h.pending, h.awaitedCount, h.pulseTime = h.pending[:0], len(h.awaited), h.turn.Now
	h.turn.Counters["pulses"]++
}
