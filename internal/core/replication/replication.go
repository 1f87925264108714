// Package replication carries a shard's postings between regions: live records, net changes and backfill.
package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

var replicationLimits = stream.Limits{BatchSize: 64 << 10, WindowSize: 4 << 20, ResendTimeout: time.Second}

// earlyAckBytes is the volume of committed stream data that is acknowledged without waiting for the next status.
const earlyAckBytes = 512 << 10

// Replicator runs a shard's replication streams. The receiver chooses where each origin's stream comes from: the
// origin while the link to it works and keeps up, and otherwise a peer that has more of it. The sender chooses the form: plain
// records, or after a long lag a net change (net_send.go, net_receive.go), whose records follow later (backfill.go).
type Replicator struct {
	turn     Environment
	shard    int
	ledger   *ledger.Ledger
	sums     *ReadySums
	backfill *BackfillSender
	group    FollowerLister
	links    *link.Table
	proposer *proposal.Proposer
	// incoming is indexed by origin, and outgoing by peer and origin.
	incoming []incomingStream
	outgoing [][]outgoingStream
	// flows is indexed by peer.
	flows []linkFlow
	// lastOrigin is the origin whose net change or backfill was last proposed.
	lastOrigin            int
	appliedNetChangeCount int
	// hasApplied means that an entry has been applied since the last tick.
	hasApplied bool
	// markerTimestamp is the clock at the end of this region's last net change. The receiver can adopt that only with a
	// marker that follows it, so reports ask for a cut even if no posting waits for one.
	markerTimestamp uint64
	// needsReport means that a net change of this region has started since the last TickResult.
	needsReport   bool
	termStartTime time.Duration
	// backfillStepTime is when backfill was last proposed.
	backfillStepTime time.Duration
	// cutTime is when the cut with cutNumber was first seen applied.
	cutNumber  uint64
	cutTime    time.Duration
	pace       sendPace
	suspension suspension
	seed       seedTransfer
}

// linkFlow is the flow control of the link to one peer.
type linkFlow struct {
	// window bounds the backfill of all origins from the peer, and proposedSize has left it since the last status.
	window       stream.CongestionWindow
	proposedSize int
	delay        stream.DelayMeter
	// gaps goes into the next status.
	gaps []*wire.StreamBatch
}

func (f *linkFlow) recordGap(batch *wire.StreamBatch) {
	f.gaps = slices.DeleteFunc(f.gaps, func(gap *wire.StreamBatch) bool {
		return gap.Origin == batch.Origin && gap.IsBackfill == batch.IsBackfill && gap.NetChangeId == batch.NetChangeId
	})
	f.gaps = append(f.gaps, &wire.StreamBatch{Origin: batch.Origin, IsBackfill: batch.IsBackfill, NetChangeId: batch.NetChangeId, Pass: batch.Pass})
}

type incomingStream struct {
	// source is the region that this leader subscribes to.
	source int
	// silentTime is when no message was last arriving from the origin, and directTime when the link to it last worked.
	silentTime, directTime time.Duration
	// proposed is the cursor after all proposed batches, and acknowledged the last offset reported to source.
	proposed     stream.Cursor
	acknowledged uint64

	// committed is the offset of the ledger's receive cursor, and jumpTime when a net change last moved it.
	committed uint64
	jumpTime  time.Duration
	netChange *incomingNetChange
	backfill  incomingBackfill
	lag       lagMonitor
}

type outgoingStream struct {
	live     stream.Sender
	backfill backfillAssignment
	// isFlowing means that the peer has been sent plain records since it subscribed.
	isFlowing bool
	// pauseTime is when the stream was last suspended or without a subscription, on a link that had long been up.
	pauseTime time.Duration
	netChange outgoingNetChange
	// recordedOffset is the peer's offset that this leader last proposed to store.
	recordedOffset uint64
	// needsStore means that a read for the peer has missed the archive's cache since the store was last up.
	needsStore bool
	// workingSet belongs to sendStoredRecords.
	workingSet archive.WorkingSet
}

// New returns the Replicator of one term of the shard that sums belongs to.
func New(sums *ReadySums, backfill *BackfillSender, group FollowerLister, links *link.Table, proposer *proposal.Proposer) *Replicator {
	regionCount := sums.turn.RegionCount
	r := &Replicator{
		turn: sums.turn, shard: sums.ledger.GetShard(), ledger: sums.ledger, sums: sums, links: links, proposer: proposer,
		backfill: backfill, group: group, incoming: make([]incomingStream, regionCount), outgoing: make([][]outgoingStream, regionCount),
		flows: make([]linkFlow, regionCount), appliedNetChangeCount: sums.ledger.History.CountAppliedNetChanges(), termStartTime: sums.turn.Now,
		cutNumber: sums.ledger.History.GetCut().Number, cutTime: sums.turn.Now,
	}
	for region := range regionCount {
		cursor := sums.ledger.History.GetReceiveCursor(region)
		r.incoming[region] = incomingStream{source: region, proposed: cursor, committed: cursor.Offset, jumpTime: sums.turn.Now}
		r.incoming[region].netChange = r.resumeNetChange(region)
		r.outgoing[region] = make([]outgoingStream, regionCount)
	}
	r.startSuspension()
	return r
}

// GetProposedOffset returns the end of the stream of origin once every proposed batch is applied.
func (r *Replicator) GetProposedOffset(origin int) uint64 {
	return max(r.ledger.History.GetReceiveCursor(origin).Offset, r.incoming[origin].proposed.Offset)
}

// healSpread is how much later than one link another may come up after a heal. Meanwhile a shard prefers the origin, which
// has a net change ready, to a relay, which may have to build one.
const healSpread = 600 * time.Millisecond

func (r *Replicator) isHealing(peer int) bool {
	return r.links.IsReceiving(peer) && r.turn.Now-r.incoming[peer].silentTime < healSpread
}

// takesStream is false for a region whose addition is not committed, so an aborted one leaves nothing behind. No stream precedes the seed.
func (r *Replicator) takesStream(origin int) bool {
	return origin != r.turn.Region && r.ledger.History.GetLifecycles()[origin].State.IsCommitted() && !r.ledger.History.NeedsSeed()
}

func (r *Replicator) canSendStream(peer, origin int) bool {
	return r.links.IsMember(peer) && r.links.IsDirect(peer) && !link.HasRegion(r.links.GetStatus(peer).GetUnreadableMask(), origin)
}

// markUnreadable tells peer, while the store is down, to take the records of origin that this replica has deleted from another region.
func (r *Replicator) markUnreadable(peer, origin int, status *wire.LinkStatus) {
	outgoing, cache := &r.outgoing[peer][origin], r.ledger.History.GetArchive()
	if cache == nil || !cache.IsStoreDown() {
		outgoing.needsStore = false
		return
	}
	localStart := r.ledger.History.GetLocalStart(origin)
	if outgoing.needsStore && r.getPeerCursor(peer, origin).Offset < localStart {
		status.UnreadableMask |= 1 << origin
	}
	if r.getPeerHistoryEnd(peer, origin) < localStart {
		status.UnreadableBackfillMask |= 1 << origin
	}
}

func (r *Replicator) chooseSource(origin int) int {
	if r.isBypassed(origin) && r.links.IsDirect(origin) {
		return r.incoming[origin].source
	}
	if r.canSendStream(origin, origin) || (r.isHealing(origin) && !r.links.IsDirect(origin)) {
		return origin
	}
	// The current source stays while it has more to send.
	incoming := &r.incoming[origin]
	source, end := incoming.source, incoming.proposed.Offset
	if !r.canSendStream(source, origin) {
		source = origin
	} else if r.getPeerEnd(source, origin).Offset > end {
		return source
	}
	for peer := range r.incoming {
		if offset := r.getPeerEnd(peer, origin).Offset; r.canSendStream(peer, origin) && !r.isHealing(peer) && offset > end {
			source, end = peer, offset
		}
	}
	return source
}

// getPeerEnd returns the end of the stream of origin at peer, up to which peer can relay it.
func (r *Replicator) getPeerEnd(peer, origin int) stream.Cursor {
	if status := r.links.GetStatus(peer); status != nil {
		return stream.DecodeCursor(status.Cursors[origin])
	}
	return stream.Cursor{}
}

// getPeerCatchUp returns nil unless peer is catching up with origin.
func (r *Replicator) getPeerCatchUp(peer, origin int) *wire.CatchUpStatus {
	for _, status := range r.links.GetStatus(peer).GetCatchUps() {
		if int(status.Origin) == origin {
			return status
		}
	}
	return nil
}

// getPeerCursor returns the cursor of the next record of origin that peer takes.
func (r *Replicator) getPeerCursor(peer, origin int) stream.Cursor {
	if tail := r.getPeerCatchUp(peer, origin).GetTail(); tail != nil {
		return stream.DecodeCursor(tail)
	}
	return r.getPeerEnd(peer, origin)
}

func (r *Replicator) isSubscribed(peer, origin int) bool {
	return link.HasRegion(r.links.GetStatus(peer).GetSubscriptionMask(), origin) && r.links.IsDirect(peer)
}

// FillStatus adds this shard's cursors and subscriptions to a status for peer.
func (r *Replicator) FillStatus(peer int, status *wire.LinkStatus) {
	flow := &r.flows[peer]
	status.SendTimeMs, status.Gaps, flow.gaps = uint64(r.turn.Now.Milliseconds()), flow.gaps, nil
	for origin := range r.incoming {
		incoming := &r.incoming[origin]
		status.Cursors = append(status.Cursors, r.ledger.History.GetStreamEnd(origin).Encode())
		if encoder := r.outgoing[peer][origin].netChange.encoder; encoder != nil && r.isSubscribed(peer, origin) {
			status.OutgoingNetChangeIds = append(status.OutgoingNetChangeIds, encoder.ID)
		}
		if r.markUnreadable(peer, origin, status); !r.takesStream(origin) {
			continue
		}
		if incoming.source = r.chooseSource(origin); incoming.source == peer && !r.isStagingPaused(origin) && !r.isDraining(origin) {
			status.SubscriptionMask |= 1 << origin
			incoming.acknowledged = incoming.committed
		}
		if catchUp := r.getCatchUpStatus(peer, origin); catchUp != nil {
			status.CatchUps = append(status.CatchUps, catchUp)
		}
	}
	r.grantBackfill(peer, status)
}

// cutStallTimeout is the time without a cut, twice that of an idle region, after which this region's cuts count as stopped.
const cutStallTimeout = 2 * time.Second

// isStagingPaused reports whether the shard takes no more of origin until its region's cuts resume, which they do without any
// peer. The rest then arrives as a net change, and is not applied posting by posting.
func (r *Replicator) isStagingPaused(origin int) bool {
	return r.turn.Now-r.cutTime >= cutStallTimeout && r.ledger.History.GetStagedSize(origin) >= r.turn.Tuning.NetChangeThreshold
}

// getCatchUpStatus returns nil unless the shard is catching up with origin.
func (r *Replicator) getCatchUpStatus(peer, origin int) *wire.CatchUpStatus {
	incoming, missing := &r.incoming[origin], r.ledger.History.GetMissingHistory(origin)
	_, isStaged := r.ledger.History.GetStagedNetChange(origin)
	if !isStaged && missing.Size == 0 && incoming.netChange == nil {
		return nil
	}
	status := &wire.CatchUpStatus{Origin: uint32(origin)}
	if isStaged {
		status.Tail = r.ledger.History.GetReceiveCursor(origin).Encode()
	}
	if missing.Size > 0 {
		status.MissingStart, status.MissingEnd = missing.Start.Encode(), missing.End.Encode()
		status.SubscribesBackfill = r.chooseBackfillSource(origin, missing.Start.Offset) == peer
	}
	if netChange := incoming.netChange; netChange != nil && netChange.source == peer {
		status.NetChangeId, status.NetChangeCursor = netChange.id, netChange.received.GetEnd().Encode()
	}
	return status
}

// ReceiveStatus reacts to a new status from peer.
func (r *Replicator) ReceiveStatus(peer int, update link.Update) {
	status, flow := r.links.GetStatus(peer), &r.flows[peer]
	if update.IsNewLink {
		*flow = linkFlow{}
	}
	flow.delay.ObserveHeartbeat(time.Duration(status.SendTimeMs)*time.Millisecond, r.turn.Now)
	for _, gap := range status.Gaps {
		if int(gap.Origin) < len(r.incoming) {
			r.outgoing[peer][gap.Origin].reportGap(gap)
		}
	}
	// A stall of either leader looks like a short partition, but loses nothing. Repeating the window would lengthen the next stall, and
	// the peer reports a gap if something was lost.
	isShortInterruption := status.Term == update.Previous.GetTerm() && r.turn.Now-r.incoming[peer].directTime < r.turn.Tuning.NetChangeAge
	for origin := range r.incoming {
		outgoing := &r.outgoing[peer][origin]
		isDiscarded := r.getPeerCursor(peer, origin).Offset < outgoing.live.GetAcknowledged()
		if update.IsNewLink && (!isShortInterruption || !outgoing.isFlowing) || isDiscarded || !link.HasRegion(update.Previous.GetSubscriptionMask(), origin) {
			outgoing.live, outgoing.netChange.sender, outgoing.netChange.tail = stream.Sender{}, stream.Sender{}, stream.Sender{}
			outgoing.isFlowing = false
		}
		if origin != r.turn.Region && !link.HasRegion(status.SubscriptionMask, origin) {
			outgoing.netChange = outgoingNetChange{}
		}
		if update.IsNewLink {
			outgoing.backfill = backfillAssignment{}
		}
		r.forwardBackfillGrant(peer, origin)
	}
	r.checkLag(peer, update.IsNewLink)
	r.sendBatchesTo(peer, false)
	r.recordPeerOffset(peer, status)
}

func (o *outgoingStream) reportGap(gap *wire.StreamBatch) {
	switch {
	case gap.IsBackfill:
		o.backfill.gapPass = gap.Pass
	case gap.NetChangeId == 0:
		o.live.ReportGap(gap.Pass)
	case o.netChange.encoder != nil && o.netChange.encoder.ID == gap.NetChangeId && gap.Pass == o.netChange.sender.GetPass():
		// The peer keeps no tail of an incomplete net change.
		o.netChange.sender.Rewind()
		o.netChange.tail.Rewind()
	}
}

func (r *Replicator) sendBatchesTo(peer int, relayedOnly bool) {
	for origin := range r.incoming {
		if (relayedOnly && origin == r.turn.Region) || !r.isSubscribed(peer, origin) {
			continue
		}
		if outgoing, cursor := &r.outgoing[peer][origin], r.getPeerCursor(peer, origin); !r.needsNetChange(peer, origin) && !r.isSuspended(peer, origin) {
			r.handleStreamError(peer, origin, r.sendStoredRecords(peer, origin, &outgoing.live, cursor))
		}
	}
}

// sendStoredRecords is sendRecords for the stream of origin. A batch can span several archived segments, which are fetched one after
// another, so the working set keeps the first ones from being evicted before the last one arrives.
func (r *Replicator) sendStoredRecords(peer, origin int, sender *stream.Sender, cursor stream.Cursor) error {
	span := r.ledger.History.GetSpan(origin, cursor.Offset)
	return r.ledger.History.GetArchive().RunAttempt(&r.outgoing[peer][origin].workingSet, func() error {
		limits := r.clampToAllowance(r.getLimits(peer, sender), origin, cursor.Offset)
		return r.sendRecords(peer, sender, &span, cursor, limits, batchTemplate{origin: origin})
	})
}

// batchTemplate holds the fields that the batches of one sender have in common.
type batchTemplate struct {
	origin      int
	netChangeID uint64
}

// sendRecords sends the batches of source that are due to a peer whose newest status has cursor.
func (r *Replicator) sendRecords(
	peer int, sender *stream.Sender, source stream.Source, cursor stream.Cursor, limits stream.Limits, template batchTemplate,
) error {
	if cursor.Offset > source.GetEnd().Offset {
		return nil
	}
	if cursor.Offset < sender.GetAcknowledged() {
		*sender = stream.Sender{}
	}
	if err := sender.Acknowledge(source, cursor, r.turn.Now); err != nil {
		return err
	}
	for {
		batch, isDue, err := sender.NextBatch(source, limits, r.turn.Now)
		if !isDue {
			return err
		}
		message := newBatchMessage(r.turn, r.shard, peer, template.origin, sender, batch)
		message.Batches[0].NetChangeId = template.netChangeID
		r.links.SendDirect(peer, message, true)
	}
}

// newBatchMessage returns the message to peer for a batch that sender has just returned.
func newBatchMessage(environment Environment, shard, peer, origin int, sender *stream.Sender, batch stream.Batch) *wire.RegionMessage {
	if origin != environment.Region {
		environment.Counters["stream_batches_relayed"]++
	}
	return &wire.RegionMessage{
		Shard: uint32(shard), FromRegion: uint32(environment.Region), ToRegion: uint32(peer),
		Batches: []*wire.StreamBatch{{Origin: uint32(origin), Start: batch.Start.Encode(), Records: batch.Records, Pass: sender.GetPass()}},
	}
}

func (r *Replicator) handleStreamError(peer, origin int, err error) {
	if archive.FindMiss(err) != nil {
		r.outgoing[peer][origin].needsStore = true
	}
	reportStreamError(r.turn, r.shard, peer, origin, err)
}

// reportStreamError raises an alarm for a fork, and stops the node for any other error but a miss in the archive's cache.
func reportStreamError(environment Environment, shard, peer, origin int, err error) {
	if !errors.Is(err, stream.ErrFork) {
		environment.RecordFailure(netchange.IgnoreUnknownOwnership(archive.IgnoreMiss(err)))
		return
	}
	regions := environment.Cluster.Regions
	environment.Counters["stream_forks"]++
	environment.RaiseAlarm(fmt.Sprintf("shard %d: the stream of origin %s differs from the copy in %s, and is stopped",
		shard, regions[origin].Name, regions[peer].Name))
}

// ReceiveBatch takes a batch of any stream from peer.
func (r *Replicator) ReceiveBatch(peer int, encoded *wire.StreamBatch) {
	origin := int(encoded.Origin)
	if origin >= len(r.incoming) || !r.takesStream(origin) {
		return
	}
	var err error
	switch batch := (stream.Batch{Start: stream.DecodeCursor(encoded.Start), Records: encoded.Records}); {
	case encoded.NetChangeId != 0:
		err = r.receiveNetChangeBatch(peer, origin, encoded, batch)
	case encoded.IsBackfill:
		r.flows[peer].delay.ObserveBatch(time.Duration(encoded.SendTimeMs)*time.Millisecond, r.turn.Now)
		err = r.receiveBackfillBatch(peer, origin, batch)
	case !r.incoming[origin].netChange.holdTail(batch):
		err = r.receiveLiveBatch(origin, batch)
	case r.hasGapBeforeHeldTail(origin):
		err = stream.ErrGap
	}
	if errors.Is(err, stream.ErrGap) {
		r.turn.Counters["stream_gaps"]++
		r.flows[peer].recordGap(encoded)
	} else {
		r.handleStreamError(peer, origin, err)
	}
}

func (r *Replicator) receiveLiveBatch(origin int, batch stream.Batch) error {
	incoming := &r.incoming[origin]
	records, err := incoming.proposed.Accept(batch)
	records = r.turn.DropUndecodable(records, r.ledger.History.CountRegions())
	switch {
	case errors.Is(err, stream.ErrGap):
		return err
	case err != nil:
		return stream.ErrFork
	case len(records) > 0:
		r.proposer.AddRemoteBatch(origin, stream.Batch{Start: incoming.proposed, Records: records})
		incoming.proposed = incoming.proposed.Advance(records)
	}
	return nil
}

// ObserveApplied is called after each entry.
func (r *Replicator) ObserveApplied() {
	r.hasApplied = true
	r.updateSuspension()
	if number := r.ledger.History.GetCut().Number; number != r.cutNumber {
		r.cutNumber, r.cutTime = number, r.turn.Now
	}
	for origin := range r.incoming {
		if incoming := &r.incoming[origin]; origin != r.turn.Region {
			r.followMissingHistory(origin)
			if r.followLedger(origin); incoming.committed >= incoming.acknowledged+earlyAckBytes {
				r.links.RequestStatus(incoming.source)
			}
		}
		r.sendBatchesTo(origin, true)
	}
	if count := r.ledger.History.CountAppliedNetChanges(); count != r.appliedNetChangeCount {
		r.turn.Counters["nets_applied"] += uint64(count - r.appliedNetChangeCount)
		r.turn.Logger.Info("net changes applied", "shard", r.shard, "count", count-r.appliedNetChangeCount)
		r.appliedNetChangeCount = count
	}
}

func (r *Replicator) logNetChangePhase(phase string, peer, origin int, netChange *netchange.NetChange) {
	regions := r.turn.Cluster.Regions
	r.turn.Logger.Info("net change", "phase", phase, "shard", r.shard, "peer", regions[peer].Name, "origin", regions[origin].Name,
		"bytes", len(netChange.Records))
}

// TickResult is what a Tick asks of the shard's leader.
type TickResult struct {
	// IsTransferring means that the next leader would have to send or receive a net change again.
	IsTransferring bool
	// NeedsReport means that FillReport has something new.
	NeedsReport bool
}

// Tick works on the outgoing net changes, proposes batches of the incoming ones, and offers the steps of backfill.
func (r *Replicator) Tick() TickResult {
	for origin := range r.incoming {
		if !r.links.IsReceiving(origin) {
			r.incoming[origin].silentTime = r.turn.Now
		} else if r.links.IsDirect(origin) {
			r.incoming[origin].directTime = r.turn.Now
		}
	}
	r.updateSuspension()
	r.tickSeed()
	result := TickResult{IsTransferring: r.IsCatchingUp()}
	isSending, hasMore := r.continueNetChanges()
	if result.IsTransferring = isSending || result.IsTransferring; hasMore {
		r.turn.Recovery.OfferStep(func() bool {
			_, hasMore := r.continueNetChanges()
			return hasMore
		})
	}
	result.NeedsReport, r.needsReport = r.needsReport, false
	hasNetChange := slices.ContainsFunc(r.incoming, func(incoming incomingStream) bool { return incoming.netChange != nil })
	if hasNetChange && (r.proposer.HasRoom() || (r.hasApplied && !r.proposer.HasLongQueue())) {
		r.hasApplied = false
		r.turn.Recovery.OfferStep(r.stageNetChanges)
	}
	if r.canProposeBackfill() {
		r.turn.Backfill.OfferStep(r.proposeBackfillStep)
	}
	return result
}
