package replication

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/stream"
)

// saturatedSendInterval is the least time between two sends of a saturated leader, each of which is a packet to every region.
const saturatedSendInterval = 90 * time.Millisecond

// sendPace describes the last send of this region's stream after a cut.
type sendPace struct {
	sendTime time.Duration
	// offset was the end of the stream.
	offset uint64
}

// SendBatches sends what is new to every subscriber. It is called when the shard has added a marker, since no
// receiver can apply a posting before its marker.
func (r *Replicator) SendBatches() {
	if r.turn.Now-r.pace.sendTime < time.Duration(r.turn.Saturation*float64(saturatedSendInterval)) && !r.hasFullBatch() {
		return
	}
	r.pace = sendPace{sendTime: r.turn.Now, offset: r.ledger.History.GetStreamEnd(r.turn.Region).Offset}
	for peer := range r.outgoing {
		r.sendBatchesTo(peer, false)
	}
}

// getLimits returns the limits for one of the senders to peer. While cuts are frequent, this region's records after the last send
// wait for the next, so that a peer's status causes no packet.
func (r *Replicator) getLimits(peer int, sender *stream.Sender) stream.Limits {
	limits, elapsed := replicationLimits, r.turn.Now-r.pace.sendTime
	if sender == &r.outgoing[peer][r.turn.Region].live && !r.hasFullBatch() &&
		sender.GetAcknowledged()+uint64(sender.CountBytesInFlight()) >= r.pace.offset &&
		elapsed < time.Duration(r.turn.Saturation*float64(saturatedSendInterval))+r.turn.Tuning.CutInterval*3/2 {
		limits.WindowSize = 0
	}
	return limits
}

// hasFullBatch reports whether the records since the last send fill a batch. To wait for more would then save no packet, and would
// lengthen the stall of sending and applying them.
func (r *Replicator) hasFullBatch() bool {
	return r.ledger.History.GetStreamEnd(r.turn.Region).Offset-r.pace.offset >= uint64(replicationLimits.BatchSize)
}
