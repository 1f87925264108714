package replica

import (
	"errors"
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

var replicationLimits = stream.Limits{BatchSize: 64 << 10, WindowSize: 4 << 20, ResendTimeout: time.Second}

// earlyAckBytes is the volume of committed stream data that is acknowledged without waiting for the next status.
const earlyAckBytes = 512 << 10

// replication runs a shard's replication streams. The receiver chooses where each origin's stream comes from: the
// origin while the link to it works, and otherwise a peer that has more of it.
type replication struct {
	*shardLeader
	// incoming is indexed by origin, and senders by peer and origin.
	incoming []incomingStream
	senders  [][]stream.Sender
}

type incomingStream struct {
	// source is the region that this leader subscribes to.
	source int
	// proposed is the cursor after all proposed batches, and acknowledged the last offset reported to source.
	proposed     stream.Cursor
	acknowledged uint64
	hasGap       bool
}

func newReplication(leader *shardLeader) replication {
	regionCount := leader.host.regionCount
	r := replication{shardLeader: leader, incoming: make([]incomingStream, regionCount), senders: make([][]stream.Sender, regionCount)}
	for region := range regionCount {
		r.incoming[region] = incomingStream{source: region, proposed: leader.ledger.GetStream(region).End()}
		r.senders[region] = make([]stream.Sender, regionCount)
	}
	return r
}

func (r *replication) chooseSource(origin int) int {
	if r.links.isDirect(origin) {
		return origin
	}
	// The current source stays while it has more to send.
	incoming := &r.incoming[origin]
	source, end := incoming.source, incoming.proposed.Offset
	if r.links.isDirect(source) && r.getPeerCursor(source, origin).Offset > end {
		return source
	}
	for peer := range r.incoming {
		if offset := r.getPeerCursor(peer, origin).Offset; r.links.isDirect(peer) && offset > end {
			source, end = peer, offset
		}
	}
	return source
}

func (r *replication) getPeerCursor(peer, origin int) stream.Cursor {
	if status := r.links.peers[peer].status; status != nil {
		return stream.DecodeCursor(status.Cursors[origin])
	}
	return stream.Cursor{}
}

// fillStatus adds this shard's cursors and subscriptions to a status for peer.
func (r *replication) fillStatus(peer int, status *wire.LinkStatus) {
	for origin := range r.incoming {
		incoming, end := &r.incoming[origin], r.ledger.GetStream(origin).End()
		status.Cursors = append(status.Cursors, end.Encode())
		if origin == r.host.region {
			continue
		}
		if incoming.source = r.chooseSource(origin); incoming.source == peer {
			status.SubscriptionMask |= 1 << origin
			if incoming.hasGap {
				status.GapMask |= 1 << origin
			}
			incoming.acknowledged, incoming.hasGap = end.Offset, false
		}
	}
}

// receiveStatus reacts to a new status from peer. isNewLink means that what was in flight to it is probably lost.
func (r *replication) receiveStatus(peer int, previous *wire.LinkStatus, isNewLink bool) {
	status := r.links.peers[peer].status
	for origin := range r.incoming {
		if isNewLink || !hasRegion(previous.GetSubscriptionMask(), origin) {
			r.senders[peer][origin] = stream.Sender{}
		} else if hasRegion(status.GapMask, origin) {
			r.senders[peer][origin].ReportGap(replicationLimits, r.host.now)
		}
	}
	r.sendBatchesTo(peer, false)
}

// sendBatches sends what is new to every subscriber. It is called when the shard has added a marker, since no
// receiver can apply a posting before its marker.
func (r *replication) sendBatches() {
	for peer := range r.senders {
		r.sendBatchesTo(peer, false)
	}
}

func (r *replication) sendBatchesTo(peer int, relayedOnly bool) {
	if !r.links.isDirect(peer) {
		return
	}
	for origin := range r.incoming {
		if !hasRegion(r.links.peers[peer].status.GetSubscriptionMask(), origin) || (relayedOnly && origin == r.host.region) {
			continue
		}
		if err := r.sendStream(peer, origin); errors.Is(err, stream.ErrFork) {
			r.raiseForkAlarm(peer, origin)
		} else {
			r.host.fail(err)
		}
	}
}

func (r *replication) sendStream(peer, origin int) error {
	sender, source, cursor := &r.senders[peer][origin], r.ledger.GetStream(origin), r.getPeerCursor(peer, origin)
	if cursor.Offset > source.End().Offset {
		return nil
	}
	if err := sender.Acknowledge(source, cursor, r.host.now); err != nil {
		return err
	}
	for {
		batch, err := sender.NextBatch(source, replicationLimits, r.host.now)
		if len(batch.Records) == 0 {
			return err
		}
		message := r.links.newMessage(peer)
		message.Batches = []*wire.StreamBatch{{Origin: uint32(origin), Start: batch.Start.Encode(), Records: batch.Records}}
		r.links.sendDirect(peer, message, true)
		if origin != r.host.region {
			r.host.counters["stream_batches_relayed"]++
		}
	}
}

func (r *replication) raiseForkAlarm(peer, origin int) {
	regions := r.host.Cluster.Regions
	r.host.raiseAlarm(fmt.Sprintf("shard %d: the stream of origin %s differs from the copy in %s, and is stopped",
		r.shard, regions[origin].Name, regions[peer].Name))
}

func (r *replication) receiveBatch(peer int, encoded *wire.StreamBatch) {
	origin := int(encoded.Origin)
	if origin >= len(r.incoming) || origin == r.host.region {
		return
	}
	incoming := &r.incoming[origin]
	records, err := incoming.proposed.Accept(stream.Batch{Start: stream.DecodeCursor(encoded.Start), Records: encoded.Records})
	if err == nil {
		err = ledger.ValidateRecords(records, r.host.regionCount)
	}
	switch {
	case errors.Is(err, stream.ErrGap):
		r.host.counters["stream_gaps"]++
		incoming.hasGap = true
	case err != nil:
		r.raiseForkAlarm(peer, origin)
	case len(records) > 0:
		r.proposer.remoteBatches = append(r.proposer.remoteBatches, remoteBatch{origin, stream.Batch{Start: incoming.proposed, Records: records}})
		incoming.proposed = incoming.proposed.Advance(records)
	}
}

func (r *replication) afterApply() {
	for origin := range r.incoming {
		incoming := &r.incoming[origin]
		if origin != r.host.region && r.ledger.GetStream(origin).End().Offset >= incoming.acknowledged+earlyAckBytes {
			r.links.peers[incoming.source].nextStatusTime = 0
		}
		r.sendBatchesTo(origin, true)
	}
}
