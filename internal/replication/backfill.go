package replication

import (
	"errors"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// Backfill yields to live traffic. A link's congestion window keeps it from queueing ahead of the live streams. A receiver
// proposes small batches at its share of backfillNodeRate, and none while its proposer has a queue.
const maxBackfillBatchSize = 32 << 10

// backfillNodeRate is the volume of history per second that all replicas on a node apply together. It is about 100,000
// postings, or a tenth of a core.
const backfillNodeRate = 6 << 20

// maxBackfillCredit is how much unused time counts toward that rate, so that late ticks do not lower it.
const maxBackfillCredit = 20 * time.Millisecond

// incomingBackfill is the receiver's side of the missing history of one origin.
type incomingBackfill struct {
	// queued holds the batches that are not proposed yet, and received is the cursor after them.
	queued   []stream.Batch
	received stream.Cursor

	// proposedSize is the volume proposed since startTime, which is when this leader received its first batch.
	proposedSize uint64
	startTime    time.Duration
}

// getPeerHistoryEnd returns the offset before which peer has every record of origin.
func (r *Replicator) getPeerHistoryEnd(peer, origin int) uint64 {
	if start := r.getPeerCatchUp(peer, origin).GetMissingStart(); start != nil {
		return start.Offset
	}
	return r.getPeerEnd(peer, origin).Offset
}

// chooseBackfillSource returns origin if the link to it works, and otherwise the first peer that has the records at offset.
func (r *Replicator) chooseBackfillSource(origin int, offset uint64) int {
	for peer := range r.incoming {
		if !r.links.IsDirect(origin) && r.links.IsDirect(peer) && r.getPeerHistoryEnd(peer, origin) > offset {
			return peer
		}
	}
	return origin
}

// sendBackfills serves the subscriptions in a new status from peer. They share the link's window equally.
func (r *Replicator) sendBackfills(peer int, status *wire.LinkStatus) {
	window, subscriptionCount, acknowledgedSize := &r.flows[peer].window, 0, 0
	for origin := range r.incoming {
		if catchUp, sender := r.getPeerCatchUp(peer, origin), &r.outgoing[peer][origin].backfill; catchUp.GetSubscribesBackfill() {
			subscriptionCount++
			acknowledgedSize += min(max(0, int(catchUp.MissingStart.GetOffset()-sender.GetAcknowledged())), sender.CountBytesInFlight())
		}
	}
	if status.QueueDelayMs != nil {
		window.ObserveQueueDelay(time.Duration(*status.QueueDelayMs) * time.Millisecond)
	}
	window.ObserveAcknowledgement(acknowledgedSize)
	for origin := range r.incoming {
		r.handleStreamError(peer, origin, r.sendBackfill(peer, origin, window.GetSize()/max(1, subscriptionCount)))
	}
}

func (r *Replicator) sendBackfill(peer, origin, windowSize int) error {
	sender, status := &r.outgoing[peer][origin].backfill, r.getPeerCatchUp(peer, origin)
	if !status.GetSubscribesBackfill() || !r.links.IsDirect(peer) {
		*sender = stream.Sender{}
		return nil
	}
	cursor := stream.DecodeCursor(status.MissingStart)
	span := r.ledger.GetSpan(origin, cursor.Offset)
	span.Truncate(stream.DecodeCursor(status.MissingEnd))
	if r.IsCatchingUp() {
		// The window would otherwise count the same bytes as acknowledged in every status.
		return sender.Acknowledge(&span, cursor, r.turn.Now)
	}
	limits := replicationLimits
	limits.WindowSize = min(windowSize, stream.MaxWindowSize/r.throttle.getDivisor())
	limits.BatchSize = min(limits.WindowSize/4, maxBackfillBatchSize)
	return r.sendRecords(peer, sender, &span, cursor, limits, batchTemplate{origin: origin, isBackfill: true})
}

func (r *Replicator) receiveBackfillBatch(origin int, batch stream.Batch) error {
	backfill, missing := &r.incoming[origin].backfill, r.ledger.GetMissingHistory(origin)
	if missing.Size == 0 {
		return nil
	}
	if backfill.received.Offset <= missing.Start.Offset {
		backfill.received = missing.Start
	}
	records, err := backfill.received.Accept(batch)
	if errors.Is(err, stream.ErrGap) {
		return err
	}
	if err != nil {
		return stream.ErrFork
	}
	records = r.turn.DropUndecodable(records)
	next := backfill.received.Advance(records)
	if next.Offset >= missing.End.Offset && next != missing.End {
		return stream.ErrFork
	}
	if len(records) > 0 {
		backfill.queued, backfill.received = append(backfill.queued, stream.Batch{Start: backfill.received, Records: records}), next
	}
	return nil
}

// proposeBackfill proposes the next batch of origin if one is due, and reports whether it did.
func (r *Replicator) proposeBackfill(origin int) bool {
	backfill := &r.incoming[origin].backfill
	if len(backfill.queued) == 0 {
		if r.ledger.GetMissingHistory(origin).Size == 0 {
			*backfill = incomingBackfill{}
		}
		return false
	}
	if r.turn.Now < r.backfillTime {
		return false
	}
	batch, open := backfill.queued[0], r.proposer.OpenCommand()
	interval := time.Duration(len(batch.Records)*r.turn.HostedShardCount*r.throttle.getDivisor()) * time.Second / backfillNodeRate
	r.backfillTime = max(r.backfillTime, r.turn.Now-maxBackfillCredit) + interval
	open.Entry = ledger.AppendBackfill(open.Entry, origin, batch)
	backfill.queued[0], backfill.queued = stream.Batch{}, backfill.queued[1:]
	if backfill.proposedSize == 0 {
		backfill.startTime = r.turn.Now
	}
	backfill.proposedSize += uint64(len(batch.Records))
	r.turn.Counters["backfill_bytes_proposed"] += uint64(len(batch.Records))
	return true
}

// AddCatchUpStatus merges this shard's progress with origin into a node's status.
func (r *Replicator) AddCatchUpStatus(origin int, wallTime int64, status *pb.PeerRegionStatus) {
	incoming, missing := &r.incoming[origin], r.ledger.GetMissingHistory(origin)
	status.BalanceSecondsLeft = max(status.BalanceSecondsLeft, incoming.net.estimateSecondsLeft(r.turn.Now))
	if missing.Size == 0 {
		return
	}
	status.HistoryBacklogBytes += missing.Size
	if missing.Timestamp != 0 {
		status.HistoryLagSeconds = max(status.HistoryLagSeconds, time.Duration(wallTime-int64(missing.Timestamp)).Seconds())
	}
	if backfill := &incoming.backfill; backfill.proposedSize > 0 {
		secondsLeft := (r.turn.Now - backfill.startTime).Seconds() * float64(missing.Size) / float64(backfill.proposedSize)
		status.HistorySecondsLeft = max(status.HistorySecondsLeft, secondsLeft)
	}
}
