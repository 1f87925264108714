package replication

import (
	"errors"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/ledger/history"
	"woodhaven.example/escrowdb/internal/ledger/netchange"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// discardDelay is how long a staged net change gets to be adopted before a shard may ask to discard it.
	discardDelay = 500 * time.Millisecond
	// lostSourceDelay is how long the link to its source must be down for that. A discard costs the whole region a second
	// transfer, so a stall of this leader must not cause one.
	lostSourceDelay = 1200 * time.Millisecond
	// restageTimeout is how long a fully proposed net change may stay unstaged before it is proposed again.
	restageTimeout = time.Second
	// transferTimeout ends a transfer that its source does not continue, as after a restore of the source's region.
	transferTimeout = 5 * time.Second
	// netBatchCost is the estimated CPU time in which a leader receives, logs and replicates Tuning.NetBatchSize.
	netBatchCost = time.Millisecond
)

// incomingNet is a net change between its first batch and its commit. It is a leader's volatile state.
type incomingNet struct {
	id        uint64
	source    int
	received  netchange.NetChange
	startTime time.Duration
	// batchTime is when source last sent a batch or announced the transfer, or when the link to it was last down.
	batchTime time.Duration
	// tail holds the batches that follow the range until the net change is staged, and tailEnd is the cursor after them.
	tail    []stream.Batch
	tailEnd stream.Cursor

	// builder and encoder are set if the range starts before the end of this shard's stream, to subtract the overlap.
	builder *netchange.Builder
	encoder *netchange.Encoder

	proposed    stream.Cursor
	proposeTime time.Duration
}

// hasRecords is false until the first batch has arrived, which never happens if a late duplicate created n.
func (n *incomingNet) hasRecords() bool { return n != nil && len(n.received.Records) > 0 }

// resumeNet returns the transfer of origin that an earlier leader has committed in part, or nil.
func (r *Replicator) resumeNet(origin int) *incomingNet {
	records, source := r.ledger.History.GetPartialNetChange(origin)
	net := &incomingNet{source: source, startTime: r.turn.Now, batchTime: r.turn.Now}
	// The ID is 0 if that leader had subtracted an overlap, so that the records are not the sender's.
	if net.received.Extend(records) != nil || net.received.ID == 0 {
		return nil
	}
	r.turn.Counters["nets_resumed"]++
	net.id, net.proposed = net.received.ID, net.received.GetEnd()
	return net
}

func (r *Replicator) receiveNetBatch(peer, origin int, encoded *wire.StreamBatch, batch stream.Batch) error {
	incoming := &r.incoming[origin]
	if incoming.net == nil || incoming.net.id != encoded.NetId {
		// A late batch of an earlier net change must not replace one that is arriving. The sender must learn of the drop: the
		// source can leave peer and return between two statuses to it, and it would resend only after its timeout.
		if peer != incoming.source || (incoming.net.hasRecords() && batch.Start.Offset > 0) {
			return stream.ErrGap
		}
		incoming.net = &incomingNet{id: encoded.NetId, source: peer, startTime: r.turn.Now}
	}
	net := incoming.net
	net.batchTime = r.turn.Now
	records, err := net.received.GetEnd().Accept(batch)
	if errors.Is(err, stream.ErrGap) {
		return err
	}
	if err == nil {
		err = net.received.Extend(records)
	}
	if err != nil {
		incoming.net = nil
		return stream.ErrFork
	}
	r.turn.Counters["net_bytes_received"] += uint64(len(records))
	if size := len(net.received.Records); size/earlyAckBytes > (size-len(records))/earlyAckBytes {
		r.links.RequestStatus(peer)
	}
	if len(records) > 0 && net.received.IsComplete {
		r.logNetPhase("received", peer, origin, &net.received)
	} else if len(records) > 0 && len(records) == len(net.received.Records) {
		r.logNetPhase("receiving", peer, origin, &net.received)
	}
	return nil
}

// holdTail reports whether batch follows the net change, and if so keeps what is new in it until that is staged. The
// sender's window bounds the volume.
func (n *incomingNet) holdTail(batch stream.Batch) bool {
	if n == nil || !n.received.IsComplete || batch.Start.Offset < n.received.RangeEnd.Offset {
		return false
	}
	if len(n.tail) == 0 {
		n.tailEnd = n.received.RangeEnd
	}
	if records, _ := n.tailEnd.Accept(batch); len(records) >= stream.HashSize {
		n.tail, n.tailEnd = append(n.tail, stream.Batch{Start: n.tailEnd, Records: records}), n.tailEnd.Advance(records)
	}
	return true
}

// hasGapBeforeHeldTail reports whether another net change than the incoming one is staged, and its tail ends before the
// batches that holdTail keeps.
func (r *Replicator) hasGapBeforeHeldTail(origin int) bool {
	_, isStaged := r.ledger.History.GetStagedNetChange(origin)
	return isStaged && r.incoming[origin].proposed.Offset < r.incoming[origin].net.received.RangeEnd.Offset
}

// stageNets is a background.Step that works on one incoming net change. The origins take turns.
func (r *Replicator) stageNets() (hasMore bool) {
	for range r.incoming {
		r.lastOrigin = (r.lastOrigin + 1) % len(r.incoming)
		worked, err := r.stageNet(r.lastOrigin)
		if r.handleStreamError(r.incoming[r.lastOrigin].source, r.lastOrigin, err); err == nil && worked {
			return true
		}
	}
	return false
}

// stageNet does one step toward committing the incoming net change of origin, and reports whether it did any work.
func (r *Replicator) stageNet(origin int) (bool, error) {
	incoming := &r.incoming[origin]
	net := incoming.net
	if !net.hasRecords() {
		if net != nil && r.turn.Now-net.startTime >= restageTimeout {
			incoming.net = nil
		}
		return false, nil
	}
	if net.received.RangeEnd.Offset <= r.ledger.History.GetReceiveCursor(origin).Offset {
		r.logNetPhase("staged", net.source, origin, &net.received)
		incoming.net = nil
		for _, batch := range net.tail {
			if err := r.receiveLiveBatch(origin, batch); errors.Is(err, stream.ErrFork) {
				return false, err
			}
		}
		return false, nil
	}
	if !r.links.IsDirect(net.source) || slices.Contains(r.links.GetStatus(net.source).GetOutgoingNetIds(), net.id) {
		net.batchTime = r.turn.Now
	} else if !net.received.IsComplete && r.turn.Now-net.batchTime >= transferTimeout {
		incoming.net = nil
		return false, nil
	}
	if _, isStaged := r.ledger.History.GetStagedNetChange(origin); isStaged {
		net.proposed = stream.Cursor{}
		return false, nil
	}
	end, exact := r.ledger.History.GetStreamEnd(origin), &net.received
	if net.encoder != nil {
		exact = &net.encoder.NetChange
	}
	switch {
	case exact.RangeStart == end && net.encoder != nil && !exact.IsComplete:
		net.encoder.RunStep(new(r.turn.Tuning.NetBatchSize))
		return true, nil
	case exact.RangeStart == end:
		return r.proposeNetBatch(origin, net, exact)
	case exact.RangeStart.Offset >= end.Offset:
		return false, stream.ErrFork
	case !net.received.IsComplete:
		return false, nil
	default:
		return true, r.subtractOverlap(origin, net, end.Offset)
	}
}

// subtractOverlap does one step of removing the records before offset from net.
func (r *Replicator) subtractOverlap(origin int, net *incomingNet, offset uint64) error {
	net.encoder, net.proposed = nil, stream.Cursor{}
	if net.builder == nil {
		builder, err := r.ledger.NetChanges.NewBuilderFrom(origin, &net.received, r.sums.getNetBufferLength())
		if err != nil {
			return err
		}
		net.builder = builder
		r.turn.Counters["nets_with_overlap"]++
	}
	if err := net.builder.MoveStart(offset); err != nil {
		return err
	}
	err := net.builder.RunStep(new(r.turn.Tuning.NetBatchSize))
	if err == nil && net.builder.IsIdle() {
		net.encoder = net.builder.NewEncoder(0)
	}
	return err
}

func (r *Replicator) proposeNetBatch(origin int, net *incomingNet, exact *netchange.NetChange) (bool, error) {
	if net.proposed == exact.GetEnd() {
		// The ledger ignores the batches that reach it while another net change is staged.
		if exact.IsComplete && r.turn.Now-net.proposeTime >= restageTimeout {
			net.proposed = stream.Cursor{}
		}
		return false, nil
	}
	records, err := stream.ReadRecords(exact, net.proposed.Offset, r.turn.Tuning.NetBatchSize)
	if err != nil {
		return false, err
	}
	open := r.proposer.OpenCommand()
	open.Entry = ledger.AppendNetChange(open.Entry, origin, net.source, stream.Batch{Start: net.proposed, Records: records})
	net.proposed, net.proposeTime = net.proposed.Advance(records), r.turn.Now
	r.turn.Recovery.ChargeDeferredWork(time.Duration(len(records)) * netBatchCost / time.Duration(r.turn.Tuning.NetBatchSize))
	return true, nil
}

// followLedger moves the leader's cursor of origin when a net change has been staged or discarded.
func (r *Replicator) followLedger(origin int) {
	incoming, cursor := &r.incoming[origin], r.ledger.History.GetReceiveCursor(origin)
	if cursor.Offset > incoming.proposed.Offset || cursor.Offset < incoming.committed {
		if cursor.Offset < incoming.committed {
			r.turn.Counters["nets_discarded"]++
		} else if _, isStaged := r.ledger.History.GetStagedNetChange(origin); isStaged {
			r.turn.Counters["nets_staged"]++
		}
		incoming.proposed, incoming.jumpTime = cursor, r.turn.Now
		r.links.RequestStatus(incoming.source)
	}
	incoming.committed = cursor.Offset
}

// requestsDiscard reports whether a staged net change blocks progress. Either a replacement has arrived, since the
// source cannot continue its tail, or its source is unreachable and the cuts of another peer may depend on a
// timestamp inside it.
func (r *Replicator) requestsDiscard(origin int, staged *history.StagedNetChange) bool {
	incoming := &r.incoming[origin]
	if r.turn.Now-incoming.jumpTime < discardDelay {
		return false
	}
	// A restore cannot use a net change that the other shards may lack, and waits until it is discarded.
	if !r.links.IsDirect(staged.Source) && r.turn.Cluster.Regions[origin].Restore.IsBeforeRestore(staged.Floor) {
		return true
	}
	if net := incoming.net; net != nil && net.received.IsComplete && net.received.RangeEnd.Offset > incoming.committed {
		// During an election at the origin, a relay or the new leader may send a second net change. That leader sends the
		// tail once it hears of the staged one.
		expectsTail := r.links.IsDirect(origin) && isShortTail(incoming.committed, net.received.RangeEnd.Offset)
		if !expectsTail || r.turn.Now-incoming.jumpTime >= transferTimeout {
			return true
		}
	}
	for peer := range r.incoming {
		if r.turn.Now-r.incoming[staged.Source].directTime >= lostSourceDelay && r.links.IsDirect(peer) &&
			r.getPeerEnd(peer, origin).Offset > r.ledger.History.GetStreamEnd(origin).Offset {
			return true
		}
	}
	return false
}

// FillReport adds the staged net changes to a report.
func (r *Replicator) FillReport(report *wire.ShardReport) {
	report.NetEpoch = r.ledger.History.GetCut().NetEpoch
	report.Latest[r.turn.Region] = max(report.Latest[r.turn.Region], r.markerTimestamp)
	for origin := range r.incoming {
		if staged, found := r.ledger.History.GetStagedNetChange(origin); found {
			report.Latest[origin] = staged.Latest
			report.RequestsDiscard = report.RequestsDiscard || r.requestsDiscard(origin, &staged)
			report.StagedNets = append(report.StagedNets, &wire.StagedNetReport{
				Origin: uint32(origin), Floor: staged.Floor, Marker: staged.Marker.Encode(r.turn.RegionCount),
			})
		}
	}
}

// IsCatchingUp reports whether a net change is on its way from a reachable peer.
func (r *Replicator) IsCatchingUp() bool {
	for origin := range r.incoming {
		staged, isStaged := r.ledger.History.GetStagedNetChange(origin)
		if net := r.incoming[origin].net; (net.hasRecords() && r.links.IsDirect(net.source)) ||
			(isStaged && r.links.IsDirect(staged.Source)) {
			return true
		}
	}
	return false
}

// estimateSecondsLeft extrapolates the progress of the transfer so far. It returns 0 if there is none.
func (n *incomingNet) estimateSecondsLeft(now time.Duration) float64 {
	if n == nil || n.proposed.Offset == 0 || n.received.EstimatedSize <= n.proposed.Offset {
		return 0
	}
	return (now - n.startTime).Seconds() * float64(n.received.EstimatedSize-n.proposed.Offset) / float64(n.proposed.Offset)
}
