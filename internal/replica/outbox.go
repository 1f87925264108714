package replica

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/wire"
)

type destination struct {
	node config.NodeID
	bulk bool
}

const (
	// maxSpacing limits the wait of a message to a node of the region. remoteSpacing applies to other regions.
	maxSpacing    = 40 * time.Millisecond
	remoteSpacing = 5 * time.Millisecond
	// A peer is busy if it was sent busyMessageCount messages in the last spacingPeriod, or half of what the spacing allowed.
	spacingPeriod    = 200 * time.Millisecond
	busyMessageCount = 16
)

// outbox gathers one envelope per destination.
//
// A message costs far more CPU than its contents, so an envelope waits until spacing has passed since the last one to
// its destination. An idle link therefore adds no delay, and a busy one has a bounded message rate. The spacing grows
// with the number of busy peers, which bounds the node's total. Raft messages never wait: the proposer paces them.
type outbox struct {
	lanes map[destination]*outboxLane
	// pending lists the lanes that have an envelope, and used those that sent one in this period.
	pending, used []*outboxLane
	spacing       time.Duration
	periodEnd     time.Duration
	// local is the envelope from this node to itself, which is never encoded.
	local *wire.Envelope
}

type outboxLane struct {
	destination
	envelope  wire.Envelope
	isPending bool
	// sendTime is the earliest time for the next message.
	sendTime     time.Duration
	messageCount int
}

func (o *outbox) takeLocal() *wire.Envelope {
	local := o.local
	o.local = nil
	return local
}

// getEnvelope returns the envelope that goes to a node next.
func (h *Host) getEnvelope(to config.NodeID, bulk bool) *wire.Envelope {
	outbox := &h.outbox
	if to == h.Node {
		if outbox.local == nil {
			outbox.local = new(wire.Envelope)
		}
		return outbox.local
	}
	key := destination{to, bulk}
	lane := outbox.lanes[key]
	if lane == nil {
		lane = &outboxLane{destination: key}
		outbox.lanes[key] = lane
	}
	if !lane.isPending {
		lane.isPending, outbox.pending = true, append(outbox.pending, lane)
	}
	return &lane.envelope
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
	if h.now >= outbox.periodEnd {
		h.updateSpacing()
	}
	var position *wire.DiskPosition
	var canLead bool
	outbox.pending = slices.DeleteFunc(outbox.pending, func(lane *outboxLane) bool {
		envelope := &lane.envelope
		if len(envelope.RaftMessages) == 0 && !lane.bulk && !h.isDue(lane.sendTime) {
			return false
		}
		if position == nil {
			position, canLead = h.getDiskPosition(), h.canLead()
		}
		envelope.Disk, envelope.WallTime, envelope.CanLead = position, h.wallTime.GetReportedTime(lane.node, h.now), canLead
		if h.startup.check.IsAwaitingAnswer(lane.node) {
			envelope.Disk = nil
		}
		h.stampVersions(envelope)
		h.sendEnvelope(lane.destination, envelope)
		lane.envelope, lane.isPending, lane.sendTime = wire.Envelope{}, false, h.now+remoteSpacing
		if lane.node.Region() == h.region {
			lane.sendTime = h.now + outbox.spacing
			if lane.messageCount++; lane.messageCount == 1 {
				outbox.used = append(outbox.used, lane)
			}
		}
		return true
	})
}

func (h *Host) updateSpacing() {
	outbox := &h.outbox
	threshold := min(busyMessageCount, int(spacingPeriod/(2*outbox.spacing+1)))
	outbox.spacing, outbox.periodEnd = 0, h.now+spacingPeriod
	for _, lane := range outbox.used {
		if lane.messageCount >= threshold {
			outbox.spacing = min(outbox.spacing+h.Tuning.SpacingPerPeer, maxSpacing)
		}
		lane.messageCount = 0
	}
	outbox.used = outbox.used[:0]
}

// isDue reports whether deadline has come. If it has not, the driver is asked to call Flush then.
func (h *Host) isDue(deadline time.Duration) bool {
	if h.now < deadline && (h.flushTime == 0 || deadline < h.flushTime) {
		h.flushTime = deadline
	}
	return h.now >= deadline
}

// GetFlushDelay returns how soon the last Flush needs another, even without input. It returns false if it needs none.
func (h *Host) GetFlushDelay() (time.Duration, bool) { return h.flushTime - h.now, h.flushTime != 0 }
