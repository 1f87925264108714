package replication

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// subscriberBufferFactor enlarges the sort buffer while a peer waits, which makes summing over twice as fast (journal/catch-up.md).
	subscriberBufferFactor = 8
	// The window of a net change is at least minNetChangeWindowSize, and lets it arrive within netChangeRoundTripCount round trips.
	// A larger one floods a small receiver, whose Raft messages then wait long enough for an election.
	minNetChangeWindowSize  = 2 << 20
	netChangeRoundTripCount = 5
	// A net change is sent evenly until netChangeSendPeriod after the heal, but at minNetChangeRate bytes per second or more.
	netChangeSendPeriod = 2400 * time.Millisecond
	minNetChangeRate    = 1536 << 10
)

// outgoingNetChange is the net change of one origin for one subscriber.
type outgoingNetChange struct {
	summedRange
	// encoder is nil until the range is final. The other fields belong to it.
	encoder *netchange.Encoder
	sender  stream.Sender
	// batchTime is when the next batch is due to be encoded, and so sent.
	batchTime time.Duration
	// tail sends the records that follow the range alongside it, which saves a round trip and a burst.
	tail     stream.Sender
	tailTime time.Duration
}

func (n *outgoingNetChange) isStarted() bool { return n.encoder != nil }

// needsNetChange decides between a net change and plain records, for a subscriber. A stream that has started to
// flow stays plain however far it lags, unless this shard lacks the records. A region that is joining, or about to split, gets no net change.
func (r *Replicator) needsNetChange(peer, origin int) bool {
	outgoing, cursor := &r.outgoing[peer][origin], r.getPeerCursor(peer, origin)
	if !r.links.IsMember(peer) {
		outgoing.isFlowing = true
		return false
	}
	limit, span := r.ledger.History.GetNetChangeLimit(origin), r.ledger.History.GetSpan(origin, cursor.Offset)
	if encoder := outgoing.netChange.encoder; encoder != nil && cursor.Offset >= encoder.RangeEnd.Offset {
		outgoing.live, outgoing.netChange, outgoing.isFlowing = outgoing.netChange.tail, outgoingNetChange{}, true
	}
	if r.hasAvoidableOverlap(peer, origin) {
		r.turn.Counters["nets_restarted"]++
		outgoing.netChange = outgoingNetChange{}
	}
	if r.isSuspended(peer, origin) {
		outgoing.isFlowing = false
		return false
	}
	if r.turn.Cluster.RefusesNetChanges(peer, r.turn.ShardCount) {
		outgoing.netChange, outgoing.isFlowing = outgoingNetChange{}, true
		return false
	}
	// Replacing a staged net change makes the peer's region discard and refetch those of every origin and shard.
	tailEnd := limit
	if encoder := outgoing.netChange.encoder; encoder != nil {
		tailEnd = encoder.RangeEnd.Offset
	}
	if r.getPeerCatchUp(peer, origin).GetTail() != nil && tailEnd <= span.GetEnd().Offset && isShortTail(cursor.Offset, tailEnd) {
		outgoing.isFlowing = true
	} else if outgoing.netChange.encoder != nil {
		return true
	}
	if cursor.Offset < limit && span.GetEnd().Offset <= cursor.Offset {
		outgoing.netChange.isAbandoned = false
		return true
	}
	// A net change needs a later marker of its origin, which a retiring one may never add. Even an outdated status of peer must not start one.
	isEnding := r.ledger.History.GetLifecycles()[origin].State.IsStopped()
	if !isEnding && !outgoing.isFlowing && !outgoing.netChange.isAbandoned && limit >= cursor.Offset+r.turn.Tuning.NetChangeThreshold &&
		r.sums.isOld(peer, origin, cursor.Offset) && !r.isIdleBacklog(origin, cursor.Offset, limit) {
		return true
	}
	outgoing.netChange, outgoing.isFlowing = outgoingNetChange{}, true
	return false
}

// hasAvoidableOverlap reports whether the shard has been split, and the stream of peer has grown into the net change for it, which
// could start at that stream's end instead. To subtract the overlap, peer may need an opening whose cut waits for this net change.
func (r *Replicator) hasAvoidableOverlap(peer, origin int) bool {
	encoder := r.outgoing[peer][origin].netChange.encoder
	if encoder == nil || !r.ledger.Accounts.MayHaveForeignAccounts() {
		return false
	}
	end := r.getPeerEnd(peer, origin).Offset
	return end > encoder.RangeStart.Offset && new(r.ledger.History.GetSpan(origin, end)).GetEnd().Offset >= end
}

// isIdleBacklog reports whether the records from start to end are only markers, and fit in one window. A net change would
// not deliver them sooner, and would make the peer refuse reads of its history until the backfill.
func (r *Replicator) isIdleBacklog(origin int, start, end uint64) bool {
	return isShortTail(start, end) && r.sums.readTimestamp(origin, start) > r.ledger.History.GetLatest(origin)
}

// isShortTail reports whether the records from start to end should follow a staged net change, and not replace it.
func isShortTail(start, end uint64) bool { return end <= start+uint64(replicationLimits.WindowSize) }

// continueNetChanges does one step of summing or encoding the net changes that peers wait for, and sends what their windows allow.
func (r *Replicator) continueNetChanges() (isSending, hasMore bool) {
	budget := r.turn.Tuning.NetChangeBatchSize
	for peer := range r.outgoing {
		for origin := range r.incoming {
			if r.isSubscribed(peer, origin) && r.needsNetChange(peer, origin) {
				isSending = true
				r.handleStreamError(peer, origin, r.continueNetChange(peer, origin, &budget))
			}
		}
		isPaused := !r.isSubscribed(peer, r.turn.Region) || r.isSuspended(peer, r.turn.Region)
		if isPaused && r.turn.Now-r.incoming[peer].silentTime >= transferTimeout {
			r.outgoing[peer][r.turn.Region].pauseTime = r.turn.Now
		}
		if netChange := &r.outgoing[peer][r.turn.Region].netChange; !r.links.IsDirect(peer) && !r.isWorthResuming(netChange) {
			*netChange = outgoingNetChange{}
		}
	}
	return isSending, budget <= 0
}

// isWorthResuming is false once the tail of this region's interrupted net change would take longer than a new one.
func (r *Replicator) isWorthResuming(netChange *outgoingNetChange) bool {
	return netChange.encoder != nil &&
		r.ledger.History.GetNetChangeLimit(r.turn.Region)-netChange.encoder.RangeEnd.Offset <
			max(r.turn.Tuning.NetChangeThreshold, netChange.encoder.EstimatedSize)
}

// chooseNetChangeStart returns the end of the peer's stream, if this shard can sum from there. Otherwise it returns an offset
// up to which both have all records, and the peer subtracts the overlap.
func (r *Replicator) chooseNetChangeStart(peer, origin int) (uint64, error) {
	end := r.getPeerEnd(peer, origin)
	if span := r.ledger.History.GetSpan(origin, end.Offset); span.GetEnd().Offset < end.Offset {
		return min(r.ledger.History.GetMissingHistory(origin).Start.Offset, r.getPeerHistoryEnd(peer, origin)), nil
	}
	expected, err := r.ledger.History.ReadCursor(origin, end.Offset)
	if err == nil && expected != end {
		err = stream.ErrFork
	}
	return end.Offset, err
}

// cloneReadyNetChange returns the sums that were kept ready for peer, or nil if there are none that include start.
func (r *Replicator) cloneReadyNetChange(peer, origin int, start uint64) *netchange.Builder {
	ready, counter := r.sums.readyNetChanges[peer][origin], "nets_ready"
	if origin != r.turn.Region {
		counter = "relayed_nets_ready"
	}
	if !ready.isReusable(start, r.ledger.History.GetNetChangeLimit(origin)) {
		return nil
	}
	r.turn.Counters[counter]++
	return ready.builder.Clone()
}

// getSendDeadline returns when the net changes for peer must have been sent. A leader receives, logs and replicates every
// byte, so sending them sooner than the convergence needs would only delay its payments.
func (r *Replicator) getSendDeadline(peer int) time.Duration {
	healTime := max(r.incoming[peer].silentTime, r.outgoing[peer][r.turn.Region].pauseTime)
	if healTime < r.termStartTime+healSpread {
		return 0 // The link may have healed in an earlier term.
	}
	for region := range r.incoming {
		if region != r.turn.Region && r.links.IsMember(region) && !r.links.IsReceiving(region) {
			return healTime + netChangeSendPeriod/2 // Peer may have to relay them.
		}
	}
	return healTime + netChangeSendPeriod
}

// encodeBatch does one step of encoding, and advances batchTime by that step's share of the time until deadline.
func (n *outgoingNetChange) encodeBatch(budget *int, deadline time.Duration) {
	start := len(n.encoder.Records)
	n.encoder.RunStep(budget)
	size, sizeLeft := time.Duration(len(n.encoder.Records)-start), time.Duration(int(n.encoder.EstimatedSize)-start)
	n.batchTime += min(max(0, deadline-n.batchTime)*size/sizeLeft, time.Second*size/minNetChangeRate)
}

func (r *Replicator) continueNetChange(peer, origin int, budget *int) error {
	netChange := &r.outgoing[peer][origin].netChange
	if netChange.encoder == nil {
		start, err := r.chooseNetChangeStart(peer, origin)
		if netChange.builder == nil {
			netChange.builder = r.cloneReadyNetChange(peer, origin, start)
		}
		if err == nil {
			err = r.sums.moveRange(&netChange.summedRange, origin, start, budget)
		}
		if netChange.builder != nil && *budget <= 0 {
			netChange.builder.GrowBuffer(subscriberBufferFactor * r.sums.getNetChangeBufferLength())
		}
		if err != nil || *budget <= 0 || netChange.isAbandoned {
			return err
		}
		netChange.encoder, netChange.batchTime = netChange.builder.NewEncoder(r.turn.Random.Uint64()|1), r.turn.Now
		r.logNetChangePhase("sending", peer, origin, &netChange.encoder.NetChange)
		if r.turn.Counters["nets_sent"]++; origin != r.turn.Region {
			r.turn.Counters["nets_relayed"]++
		} else {
			r.markerTimestamp, r.needsReport = r.ledger.GetClock(), true
		}
	}
	if !netChange.encoder.IsComplete && r.turn.Now >= netChange.batchTime {
		if netChange.encodeBatch(budget, r.getSendDeadline(peer)); netChange.encoder.IsComplete {
			r.logNetChangePhase("encoded", peer, origin, &netChange.encoder.NetChange)
		}
	}

	template, cursor := batchTemplate{origin: origin, netChangeID: netChange.encoder.ID}, stream.Cursor{}
	if status := r.getPeerCatchUp(peer, origin); status.GetNetChangeId() == netChange.encoder.ID {
		cursor = stream.DecodeCursor(status.NetChangeCursor)
	}
	limits := replicationLimits
	limits.BatchSize = r.turn.Tuning.NetChangeBatchSize
	limits.WindowSize = max(minNetChangeWindowSize, int(netChange.encoder.EstimatedSize/netChangeRoundTripCount))
	err := r.sendRecords(peer, &netChange.sender, &netChange.encoder.NetChange, cursor, limits, template)
	keepsTail := cursor.Offset > 0 || netChange.encoder.IsComplete && netChange.sender.HasSentAll(&netChange.encoder.NetChange)
	if err != nil || !keepsTail || r.turn.Now < netChange.tailTime {
		return err
	}
	netChange.tailTime = r.turn.Now + r.turn.Tuning.CutInterval
	return r.sendStoredRecords(peer, origin, &netChange.tail, netChange.encoder.RangeEnd)
}

// recordPeerOffset keeps the replicated offset of a peer within the threshold of its status, so that a later leader can
// keep the net change ready without a message from the peer.
func (r *Replicator) recordPeerOffset(peer int, status *wire.LinkStatus) {
	outgoing, cursor := &r.outgoing[peer][r.turn.Region], stream.DecodeCursor(status.Cursors[r.turn.Region])
	if cursor.Offset < max(outgoing.recordedOffset, r.ledger.History.GetPeerOffset(peer, r.turn.Region))+r.turn.Tuning.NetChangeThreshold {
		return
	}
	if expected, err := r.ledger.History.ReadCursor(r.turn.Region, cursor.Offset); err == nil && expected == cursor {
		open := r.proposer.OpenCommand()
		open.Entry, outgoing.recordedOffset = ledger.AppendPeerOffset(open.Entry, peer, cursor.Offset), cursor.Offset
	}
}
