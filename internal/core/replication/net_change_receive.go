package replication

import (
	"errors"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/stream"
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
	// stagingDelay is how long a received batch waits for a round with room, before it may delay payments.
	stagingDelay = 700 * time.Millisecond
	// netChangeBatchCost is the estimated CPU time in which a leader receives, logs and replicates Tuning.NetChangeBatchSize.
	netChangeBatchCost = time.Millisecond
)

// incomingNetChange is a net change between its first batch and its commit. It is a leader's volatile state.
type incomingNetChange struct {
	id        uint64
	source    int
	received  netchange.NetChange
	startTime time.Duration
	// batchTime is when source last sent a batch or announced the transfer, or when the link to it was last down.
	batchTime time.Duration
	// arrivalTimes has one element per Tuning.NetChangeBatchSize of received.
	arrivalTimes []time.Duration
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
func (n *incomingNetChange) hasRecords() bool { return n != nil && len(n.received.Records) > 0 }

// resumeNetChange returns the transfer of origin that an earlier leader has committed in part, or nil.
func (r *Replicator) resumeNetChange(origin int) *incomingNetChange {
	records, source := r.ledger.History.GetPartialNetChange(origin)
	netChange := &incomingNetChange{source: source, startTime: r.turn.Now, batchTime: r.turn.Now}
	// The ID is 0 if that leader had subtracted an overlap, so that the records are not the sender's.
	if netChange.received.Extend(records) != nil || netChange.received.ID == 0 {
		return nil
	}
	r.turn.Counters["nets_resumed"]++
	netChange.id, netChange.proposed = netChange.received.ID, netChange.received.GetEnd()
	return netChange
}

func (r *Replicator) receiveNetChangeBatch(peer, origin int, encoded *wire.StreamBatch, batch stream.Batch) error {
	incoming := &r.incoming[origin]
	if incoming.netChange == nil || incoming.netChange.id != encoded.NetChangeId {
		// A late batch of an earlier net change must not replace one that is arriving. The sender must learn of the drop: the
		// source can leave peer and return between two statuses to it, and it would resend only after its timeout.
		if peer != incoming.source || (incoming.netChange.hasRecords() && batch.Start.Offset > 0) {
			return stream.ErrGap
		}
		incoming.netChange = &incomingNetChange{id: encoded.NetChangeId, source: peer, startTime: r.turn.Now}
	}
	netChange := incoming.netChange
	netChange.batchTime = r.turn.Now
	records, err := netChange.received.GetEnd().Accept(batch)
	if errors.Is(err, stream.ErrGap) {
		return err
	}
	if err == nil {
		err = netChange.received.Extend(records)
	}
	if err != nil {
		incoming.netChange = nil
		return stream.ErrFork
	}
	for len(netChange.arrivalTimes)*r.turn.Tuning.NetChangeBatchSize < len(netChange.received.Records) {
		netChange.arrivalTimes = append(netChange.arrivalTimes, r.turn.Now)
	}
	r.turn.Counters["net_bytes_received"] += uint64(len(records))
	if size := len(netChange.received.Records); size/earlyAckBytes > (size-len(records))/earlyAckBytes {
		r.links.RequestStatus(peer)
	}
	if len(records) > 0 && netChange.received.IsComplete {
		r.logNetChangePhase("received", peer, origin, &netChange.received)
	} else if len(records) > 0 && len(records) == len(netChange.received.Records) {
		r.logNetChangePhase("receiving", peer, origin, &netChange.received)
	}
	return nil
}

// holdTail reports whether batch follows the net change, and if so keeps what is new in it until that is staged. The
// sender's window bounds the volume.
func (n *incomingNetChange) holdTail(batch stream.Batch) bool {
	if !n.hasRecords() || batch.Start.Offset < n.received.RangeEnd.Offset {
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
	return isStaged && r.incoming[origin].proposed.Offset < r.incoming[origin].netChange.received.RangeEnd.Offset
}

// stageNetChanges is a background.Step that works on one incoming net change. The origins take turns.
func (r *Replicator) stageNetChanges() (hasMore bool) {
	for range r.incoming {
		r.lastOrigin = (r.lastOrigin + 1) % len(r.incoming)
		worked, err := r.stageNetChange(r.lastOrigin)
		if r.handleStreamError(r.incoming[r.lastOrigin].source, r.lastOrigin, err); err == nil && worked {
			return true
		}
	}
	return false
}

// stageNetChange does one step toward committing the incoming net change of origin, and reports whether it did any work.
func (r *Replicator) stageNetChange(origin int) (bool, error) {
	incoming := &r.incoming[origin]
	netChange := incoming.netChange
	if !netChange.hasRecords() {
		if netChange != nil && r.turn.Now-netChange.startTime >= restageTimeout {
			incoming.netChange = nil
		}
		return false, nil
	}
	if netChange.received.RangeEnd.Offset <= r.ledger.History.GetReceiveCursor(origin).Offset {
		r.logNetChangePhase("staged", netChange.source, origin, &netChange.received)
		incoming.netChange = nil
		for _, batch := range netChange.tail {
			if err := r.receiveLiveBatch(origin, batch); errors.Is(err, stream.ErrFork) {
				return false, err
			}
		}
		return false, nil
	}
	if !r.links.IsDirect(netChange.source) || slices.Contains(r.links.GetStatus(netChange.source).GetOutgoingNetChangeIds(), netChange.id) {
		netChange.batchTime = r.turn.Now
	} else if !netChange.received.IsComplete && r.turn.Now-netChange.batchTime >= transferTimeout {
		incoming.netChange = nil
		return false, nil
	}
	if _, isStaged := r.ledger.History.GetStagedNetChange(origin); isStaged {
		netChange.proposed = stream.Cursor{}
		return false, nil
	}
	end, exact := r.ledger.History.GetStreamEnd(origin), &netChange.received
	if netChange.encoder != nil {
		exact = &netChange.encoder.NetChange
	}
	switch {
	case exact.RangeStart == end && netChange.encoder != nil && !exact.IsComplete:
		netChange.encoder.RunStep(new(r.turn.Tuning.NetChangeBatchSize))
		return true, nil
	case exact.RangeStart == end:
		return r.proposeNetChangeBatch(origin, netChange, exact)
	case exact.RangeStart.Offset >= end.Offset:
		return false, stream.ErrFork
	case !netChange.received.IsComplete:
		return false, nil
	default:
		return true, r.subtractOverlap(origin, netChange, end.Offset)
	}
}

// subtractOverlap does one step of removing the records before offset from net.
func (r *Replicator) subtractOverlap(origin int, netChange *incomingNetChange, offset uint64) error {
	netChange.encoder, netChange.proposed = nil, stream.Cursor{}
	if netChange.builder == nil {
		builder, err := r.ledger.NetChanges.NewBuilderFrom(origin, &netChange.received, r.sums.getNetChangeBufferLength())
		if err != nil {
			return err
		}
		netChange.builder = builder
		r.turn.Counters["nets_with_overlap"]++
	}
	if err := netChange.builder.MoveStart(offset); err != nil {
		return err
	}
	err := netChange.builder.RunStep(new(r.turn.Tuning.NetChangeBatchSize))
	if err == nil && netChange.builder.IsIdle() {
		netChange.encoder = netChange.builder.NewEncoder(0)
	}
	return err
}

func (r *Replicator) proposeNetChangeBatch(origin int, netChange *incomingNetChange, exact *netchange.NetChange) (bool, error) {
	if netChange.proposed == exact.GetEnd() {
		// The ledger ignores the batches that reach it while another net change is staged.
		if exact.IsComplete && r.turn.Now-netChange.proposeTime >= restageTimeout {
			netChange.proposed = stream.Cursor{}
		}
		return false, nil
	}
	if !r.proposer.HasRoomInRound() {
		index := int(netChange.proposed.Offset) / r.turn.Tuning.NetChangeBatchSize
		if index < len(netChange.arrivalTimes) && r.turn.Now < netChange.arrivalTimes[index]+stagingDelay {
			return false, nil
		}
		r.turn.Counters["net_batches_overdue"]++
	}
	records, err := stream.ReadRecords(exact, netChange.proposed.Offset, r.turn.Tuning.NetChangeBatchSize)
	if err != nil {
		return false, err
	}
	open := r.proposer.OpenCommand()
	open.Entry = ledger.AppendNetChange(open.Entry, origin, netChange.source, stream.Batch{Start: netChange.proposed, Records: records})
	open.NetChangeSize += len(records)
	netChange.proposed, netChange.proposeTime = netChange.proposed.Advance(records), r.turn.Now
	r.turn.Recovery.ChargeDeferredWork(time.Duration(len(records)) * netChangeBatchCost / time.Duration(r.turn.Tuning.NetChangeBatchSize))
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
	// A restore cannot use a net change that the other shards may lack, and waits until it is discarded. The end of the lost period
	// is an estimate, which staged.Floor may exceed.
	if cluster := r.turn.Cluster; !r.links.IsDirect(staged.Source) && (cluster.IsClosed(origin) || cluster.Regions[origin].Restore.IsBeforeRestore(staged.Floor)) {
		return true
	}
	if netChange := incoming.netChange; netChange != nil && netChange.received.IsComplete && netChange.received.RangeEnd.Offset > incoming.committed {
		// During an election at the origin, a relay or the new leader may send a second net change. That leader sends the
		// tail once it hears of the staged one.
		expectsTail := r.links.IsDirect(origin) && isShortTail(incoming.committed, netChange.received.RangeEnd.Offset)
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
	report.NetChangeEpoch = r.ledger.History.GetCut().NetChangeEpoch
	report.Latest[r.turn.Region] = max(report.Latest[r.turn.Region], r.markerTimestamp)
	for origin := range r.incoming {
		if staged, found := r.ledger.History.GetStagedNetChange(origin); found {
			report.Latest[origin] = staged.Latest
			report.RequestsDiscard = report.RequestsDiscard || r.requestsDiscard(origin, &staged)
			report.StagedNetChanges = append(report.StagedNetChanges, &wire.StagedNetChangeReport{
				Origin: uint32(origin), Floor: staged.Floor, Marker: staged.Marker.Encode(r.turn.RegionCount),
			})
		}
	}
}

// IsCatchingUp reports whether a net change is on its way from a reachable peer.
func (r *Replicator) IsCatchingUp() bool {
	for origin := range r.incoming {
		staged, isStaged := r.ledger.History.GetStagedNetChange(origin)
		if netChange := r.incoming[origin].netChange; (netChange.hasRecords() && r.links.IsDirect(netChange.source)) ||
			(isStaged && r.links.IsDirect(staged.Source)) {
			return true
		}
	}
	return false
}

// IsBusyWithNetChanges is that of ReadySums.
func (r *Replicator) IsBusyWithNetChanges() bool { return r.sums.IsBusyWithNetChanges() }

// estimateSecondsLeft extrapolates the progress of the transfer so far. It returns 0 if there is none.
func (n *incomingNetChange) estimateSecondsLeft(now time.Duration) float64 {
	if n == nil || n.proposed.Offset == 0 || n.received.EstimatedSize <= n.proposed.Offset {
		return 0
	}
	return (now - n.startTime).Seconds() * float64(n.received.EstimatedSize-n.proposed.Offset) / float64(n.proposed.Offset)
}
