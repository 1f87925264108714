package replica

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/hub"
	"woodhaven.example/escrowdb/internal/wire"
)

// pulses holds the node's two sides of the hub protocol.
type pulses struct {
	hub    *hub.Hub
	client *hub.Client
	// participants is a buffer for the leaders on this node.
	participants []hub.Participant
}

func (h *Host) newPulses() pulses {
	environment := hub.NewEnvironment(h.Context)
	return pulses{hub: hub.New(environment, h.outbox), client: hub.NewClient(environment, h.outbox, h.groupNode)}
}

// receivePulses takes the answers and the pulses in an envelope from a node of this region.
func (h *Host) receivePulses(from config.NodeID, envelope *wire.Envelope) {
	for _, answer := range envelope.PulseAnswers {
		h.pulses.hub.ReceiveAnswer(from, answer)
	}
	for _, pulse := range envelope.Pulses {
		var parts wire.Envelope
		if err := parts.UnmarshalVTUnsafe(pulse.Payload); err != nil {
			h.RaiseAlarm(fmt.Sprintf("node %s sent a malformed pulse", h.Cluster.GetNode(from).Name))
			continue
		}
		h.pulses.client.ObservePulse(from, pulse)
		h.dispatchLeaderMessages(&parts)
		for _, relayed := range parts.RelayedLateness {
			if node, found := h.FindRegionNode(relayed.Node); found {
				h.groupNode.received[node] = relayed.Lateness
			}
		}
		for shard := range h.shards {
			if leader := h.findShardLeader(uint32(shard)); leader != nil {
				leader.ObservePulse()
			}
		}
	}
}

// flushPulses sends the answer and the pulse that are due. It follows all other work of a turn, so that the answer has its results.
func (h *Host) flushPulses() {
	participants := h.pulses.participants[:0]
	for shard := range h.shards {
		if leader := h.findShardLeader(uint32(shard)); leader != nil {
			participants = append(participants, leader)
		}
	}
	if h.coordinator != nil && h.coordinator.IsLeader() {
		participants = append(participants, h.coordinator)
	}
	if h.startup.running {
		h.pulses.client.Flush(participants)
	}
	clear(participants)
	if h.pulses.participants = participants; !h.outbox.HasLocal() {
		h.pulses.hub.Flush()
	}
}
