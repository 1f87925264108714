package replica

import (
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/wire"
)

type destination struct {
	node config.NodeID
	bulk bool
}

// outbox gathers one envelope per destination during a turn.
type outbox struct {
	envelopes map[destination]*wire.Envelope
	// order lists the keys of envelopes, so that sending is deterministic.
	order []destination
	// local is the envelope from this node to itself, which is never encoded.
	local *wire.Envelope
}

func (o *outbox) takeLocal() *wire.Envelope {
	local := o.local
	o.local = nil
	return local
}

// getEnvelope returns the envelope that goes to a node at the end of this turn.
func (h *Host) getEnvelope(to config.NodeID, bulk bool) *wire.Envelope {
	outbox := &h.outbox
	if to == h.Node {
		if outbox.local == nil {
			outbox.local = new(wire.Envelope)
		}
		return outbox.local
	}
	key := destination{to, bulk}
	envelope := outbox.envelopes[key]
	if envelope == nil {
		envelope = new(wire.Envelope)
		outbox.envelopes[key], outbox.order = envelope, append(outbox.order, key)
	}
	return envelope
}

// getLeaderEnvelope returns the envelope to the leader of a group of this region, or nil if none is known.
func (h *Host) getLeaderEnvelope(group int) *wire.Envelope {
	if leader := h.router.leaders[group]; leader.term != 0 {
		return h.getEnvelope(leader.node, false)
	}
	return nil
}

func (h *Host) sendReply(to config.NodeID, id uint64, response *wire.Response) {
	envelope := h.getEnvelope(to, false)
	envelope.Replies = append(envelope.Replies, &wire.Reply{Id: id, Response: response})
}

func (h *Host) sendEnvelopes() {
	outbox := &h.outbox
	if len(outbox.order) == 0 {
		return
	}
	position, wallTime, canLead := h.getDiskPosition(), h.Clock.WallTime(), h.canLead()
	for _, key := range outbox.order {
		envelope := outbox.envelopes[key]
		envelope.Disk, envelope.WallTime, envelope.CanLead = position, wallTime, canLead
		h.Network.Send(key.node, key.bulk, wire.Marshal(envelope))
		delete(outbox.envelopes, key)
	}
	h.counters["messages_sent"] += uint64(len(outbox.order))
	outbox.order = outbox.order[:0]
}
