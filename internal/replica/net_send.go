package replica

import (
	"time"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// scanStepFactor times Tuning.NetBatchSize is the volume of postings that a leader sums per tick. With the
	// default that takes 1 to 3 ms.
	scanStepFactor = 8
	// subscriberStepFactor enlarges that step while a peer waits for the result.
	subscriberStepFactor = 4
	// The window of a net change is at least minNetWindowSize, and lets it arrive within netRoundTripCount round trips.
	// A larger one floods a small receiver, whose Raft messages then wait long enough for an election.
	minNetWindowSize  = 2 << 20
	netRoundTripCount = 5
	// minNetRate is the lowest rate, in bytes per second, at which a net change and its tail travel without a resend.
	minNetRate = 2 << 20
)

// outgoingNet is the net change of one origin for one peer. It is summed while the peer lags, and encoded and sent
// once the peer subscribes.
type outgoingNet struct {
	builder *ledger.NetBuilder
	// isAbandoned means that the range holds too many postings that are no sums, as it does during an import. Its net
	// change would be no smaller than the records, would have to fit in memory, and would restart with every leader.
	isAbandoned bool
	// encoder is nil until the range is final. The other fields belong to it.
	encoder *ledger.NetEncoder
	id      uint64
	sender  stream.Sender
	// tail sends the records that follow the range right behind it, which saves a round trip.
	tail     stream.Sender
	tailTime time.Duration
}

// needsNet decides between a net change and plain records, for a subscriber. A stream that has started to
// flow stays plain however far it lags, unless this shard lacks the records.
func (r *replication) needsNet(peer, origin int) bool {
	outgoing, cursor := &r.outgoing[peer][origin], r.getPeerCursor(peer, origin)
	limit, span := r.ledger.GetNetLimit(origin), r.ledger.GetSpan(origin, cursor.Offset)
	if encoder := outgoing.net.encoder; encoder != nil && cursor.Offset >= encoder.RangeEnd.Offset {
		outgoing.live, outgoing.net, outgoing.isFlowing = outgoing.net.tail, outgoingNet{}, true
	}
	// Replacing a staged net change makes the peer's region discard and refetch those of every origin and shard.
	if r.getPeerCatchUp(peer, origin).GetTail() != nil &&
		limit <= min(span.GetEnd().Offset, cursor.Offset+uint64(replicationLimits.WindowSize)) {
		outgoing.isFlowing = true
	} else if outgoing.net.encoder != nil {
		return true
	}
	if cursor.Offset < limit && span.GetEnd().Offset <= cursor.Offset {
		outgoing.net.isAbandoned = false
		return true
	}
	if !outgoing.isFlowing && !outgoing.net.isAbandoned && limit >= cursor.Offset+r.host.Tuning.NetThreshold && r.isOld(&span, cursor) {
		return true
	}
	outgoing.net, outgoing.isFlowing = outgoingNet{}, true
	return false
}

// isOld tells a peer that was cut off from one that only has a window in flight to a leader that has changed.
func (r *replication) isOld(source stream.Source, cursor stream.Cursor) bool {
	records, err := stream.ReadRecords(source, cursor.Offset, 64)
	if payload, _ := stream.SplitRecord(records); err == nil && len(payload) > 0 {
		return r.ledger.GetClock() >= ledger.GetTimestamp(payload)+uint64(r.host.Tuning.NetAge)
	}
	return true // Building the net change reports the fork or the read error.
}

// continueNets does one tick's work on the net changes, for subscribers first.
func (r *replication) continueNets() {
	step := scanStepFactor * r.host.Tuning.NetBatchSize
	budget := subscriberStepFactor * step
	for peer := range r.outgoing {
		for origin := range r.incoming {
			if r.isSubscribed(peer, origin) && r.needsNet(peer, origin) {
				r.handleStreamError(peer, origin, r.continueNet(peer, origin, &budget))
			}
		}
	}
	budget = min(budget, step) / 4
	for peer := range r.outgoing {
		if peer != r.host.region && !r.links.isDirect(peer) {
			r.handleStreamError(peer, r.host.region, r.keepNetReady(peer, &budget))
		}
	}
}

// keepNetReady sums this region's stream for a peer that is cut off.
func (r *replication) keepNetReady(peer int, budget *int) error {
	origin, threshold := r.host.region, r.host.Tuning.NetThreshold
	net, limit := &r.outgoing[peer][origin].net, r.ledger.GetNetLimit(origin)
	if net.encoder != nil {
		// A transfer resumes after a short outage. After a long one, the records that follow it would take too long.
		if limit-net.encoder.RangeEnd.Offset < max(threshold, net.encoder.GetEnd().Offset) {
			return nil
		}
		*net = outgoingNet{builder: net.builder}
	}
	start := max(r.ledger.GetPeerOffset(peer), r.getPeerEnd(peer, origin).Offset)
	if start > limit || limit-start < threshold || net.isAbandoned {
		return nil
	}
	err := r.moveRange(net, origin, start, budget)
	if net.builder != nil {
		net.builder.MergeRuns(budget)
	}
	return err
}

// getNetBufferLength returns the number of additions that are sorted at a time. The default takes under 1 ms.
func (r *replication) getNetBufferLength() int { return r.host.Tuning.NetBatchSize / 16 }

// moveRange does one step of summing the records from start to the limit. It leaves the builder idle once it is there.
func (r *replication) moveRange(net *outgoingNet, origin int, start uint64, budget *int) (err error) {
	limit, isReusable := r.ledger.GetNetLimit(origin), false
	if net.builder != nil {
		oldStart, oldEnd := net.builder.GetRange()
		isReusable = oldStart <= start && start <= oldEnd && start-oldStart <= limit-start
	}
	if !isReusable {
		net.builder, err = r.ledger.NewNetBuilder(origin, start, r.getNetBufferLength())
	}
	if err == nil {
		err = net.builder.RunStep(budget)
	}
	if err != nil {
		return err
	}
	if span := r.ledger.GetSpan(origin, start); net.builder.CountVerbatimPostings() > r.host.Tuning.NetBatchSize &&
		span.GetEnd().Offset >= limit {
		r.host.counters["nets_abandoned"]++
		*net = outgoingNet{isAbandoned: true}
		return nil
	}
	if !net.builder.IsIdle() {
		return nil
	}
	if err := net.builder.MoveEnd(limit); err != nil {
		return err
	}
	if err := net.builder.MoveStart(start); err != nil {
		return err
	}
	return net.builder.RunStep(budget)
}

// chooseNetStart returns the end of the peer's stream, if this shard can sum from there. Otherwise it returns an offset
// up to which both have all records, and the peer subtracts the overlap.
func (r *replication) chooseNetStart(peer, origin int) (uint64, error) {
	end := r.getPeerEnd(peer, origin)
	if span := r.ledger.GetSpan(origin, end.Offset); span.GetEnd().Offset < end.Offset {
		return min(r.ledger.GetMissingHistory(origin).Start.Offset, r.getPeerHistoryEnd(peer, origin)), nil
	}
	expected, err := r.ledger.ReadCursor(origin, end.Offset)
	if err == nil && expected != end {
		err = stream.ErrFork
	}
	return end.Offset, err
}

func (r *replication) continueNet(peer, origin int, budget *int) error {
	net := &r.outgoing[peer][origin].net
	if net.encoder == nil {
		start, err := r.chooseNetStart(peer, origin)
		if err == nil {
			err = r.moveRange(net, origin, start, budget)
		}
		if err != nil || *budget <= 0 || net.isAbandoned {
			return err
		}
		net.encoder, net.id = net.builder.NewEncoder(), r.host.Random.Uint64()|1
		r.logNetPhase("sending", peer, origin, &net.encoder.Net)
		if r.host.counters["nets_sent"]++; origin != r.host.region {
			r.host.counters["nets_relayed"]++
		} else {
			r.markerTimestamp, r.cuts.hasNews = r.ledger.GetClock(), true
		}
	}
	if !net.encoder.IsComplete {
		if net.encoder.RunStep(budget); net.encoder.IsComplete {
			r.logNetPhase("encoded", peer, origin, &net.encoder.Net)
		}
	}

	template, cursor := batchTemplate{origin: origin, netID: net.id}, stream.Cursor{}
	if status := r.getPeerCatchUp(peer, origin); status.GetNetId() == net.id {
		cursor = stream.DecodeCursor(status.NetCursor)
	}
	tailLimits := replicationLimits
	tailLimits.ResendTimeout += time.Duration(net.encoder.EstimatedSize) * time.Second / minNetRate
	limits := tailLimits
	limits.BatchSize, limits.WindowSize = r.host.Tuning.NetBatchSize, max(minNetWindowSize, int(net.encoder.EstimatedSize/netRoundTripCount))
	err := r.sendRecords(peer, &net.sender, &net.encoder.Net, cursor, limits, template)
	if err != nil || !net.encoder.IsComplete || !net.sender.HasSentAll(&net.encoder.Net) || r.host.now < net.tailTime {
		return err
	}
	span := r.ledger.GetSpan(origin, net.encoder.RangeEnd.Offset)
	net.tailTime = r.host.now + r.host.Tuning.CutInterval
	return r.sendRecords(peer, &net.tail, &span, net.encoder.RangeEnd, tailLimits, batchTemplate{origin: origin})
}

// recordPeerOffset keeps the replicated offset of a peer within the threshold of its status, so that a later leader can
// keep the net change ready without having heard from the peer.
func (r *replication) recordPeerOffset(peer int, status *wire.LinkStatus) {
	outgoing, cursor := &r.outgoing[peer][r.host.region], stream.DecodeCursor(status.Cursors[r.host.region])
	if cursor.Offset < max(outgoing.notedOffset, r.ledger.GetPeerOffset(peer))+r.host.Tuning.NetThreshold {
		return
	}
	if expected, err := r.ledger.ReadCursor(r.host.region, cursor.Offset); err == nil && expected == cursor {
		open := r.proposer.getOpenProposal()
		open.entry, outgoing.notedOffset = ledger.AppendPeerOffset(open.entry, peer, cursor.Offset), cursor.Offset
	}
}
