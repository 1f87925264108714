package replication

import (
	"errors"
	"math"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// Backfill has one flow control: a window per link, which the receiver grants in its statuses. A batch occupies the window
// until the receiver proposes it, so the sender follows the slower of the link and the receiver, and no commit latency
// enters the loop. Both ends work in steps of Environment.Backfill. journal/backfill-pacing.md has the reasons.
const (
	// backfillStepSize is the volume that one step sends or proposes.
	backfillStepSize = 32 << 10
	// backfillByteCost is the estimated CPU time in which a leader receives, logs, replicates and applies one byte of backfill.
	backfillByteCost = 16 * time.Nanosecond
	// saturatedStepInterval is the time between two steps while the shard is saturated. History reads and backups wait for the backfill.
	saturatedStepInterval = 50 * time.Millisecond
)

// incomingBackfill is the receiver's side of the missing history of one origin.
type incomingBackfill struct {
	// queued holds the batches that are not proposed yet, and received is the cursor after them.
	queued   []stream.Batch
	received stream.Cursor
	// source is the peer that sent the newest batch.
	source int
	// rangeEnd is the end of the first missing range when an entry was last applied.
	rangeEnd uint64

	// proposedSize is the volume proposed since startTime, which is when this leader received its first batch.
	proposedSize uint64
	startTime    time.Duration
}

// getProposedOffset returns the end of the batches that have left the window.
func (b *incomingBackfill) getProposedOffset() uint64 {
	if len(b.queued) > 0 {
		return b.queued[0].Start.Offset
	}
	return b.received.Offset
}

// getPeerHistoryEnd returns the offset before which peer has every record of origin.
func (r *Replicator) getPeerHistoryEnd(peer, origin int) uint64 {
	if start := r.getPeerCatchUp(peer, origin).GetMissingStart(); start != nil {
		return start.Offset
	}
	return r.getPeerEnd(peer, origin).Offset
}

// GetReplicatedOffset returns the offset before which some other region has every record of this one. It has no limit if there is
// no other region.
func (r *Replicator) GetReplicatedOffset() (offset uint64) {
	if r.links.IsMember(r.turn.Region) && !r.links.HasOtherMembers() {
		return math.MaxUint64
	}
	if !r.ledger.History.GetLifecycles()[r.turn.Region].State.IsCommitted() {
		return math.MaxUint64 // Its stream has only markers.
	}
	for peer := range r.incoming {
		if r.links.IsMember(peer) {
			offset = max(offset, r.getPeerHistoryEnd(peer, r.turn.Region))
		}
	}
	return offset
}

// chooseBackfillSource returns origin if that can send, and otherwise the first peer that can send the records at offset.
func (r *Replicator) chooseBackfillSource(origin int, offset uint64) int {
	canSend := func(peer int) bool {
		return r.links.IsMember(peer) && r.links.IsDirect(peer) && !link.HasRegion(r.links.GetStatus(peer).GetUnreadableBackfillMask(), origin)
	}
	for peer := range r.incoming {
		if !canSend(origin) && canSend(peer) && r.getPeerHistoryEnd(peer, origin) > offset {
			return peer
		}
	}
	return origin
}

// grantBackfill divides the window of the link to peer equally among the subscriptions in status.
func (r *Replicator) grantBackfill(peer int, status *wire.LinkStatus) {
	flow, subscriptionCount := &r.flows[peer], 0
	if delay, found := flow.delay.TakeQueueDelay(); found {
		flow.window.ObserveQueueDelay(delay)
	}
	flow.window.ObserveConsumed(flow.proposedSize)
	flow.proposedSize = 0
	for _, catchUp := range status.CatchUps {
		if catchUp.SubscribesBackfill {
			subscriptionCount++
		}
	}
	for _, catchUp := range status.CatchUps {
		if catchUp.SubscribesBackfill {
			start, backfill := catchUp.MissingStart.Offset, &r.incoming[catchUp.Origin].backfill
			committingSize := max(backfill.getProposedOffset(), start) - start
			catchUp.HasQueuedBackfill = len(backfill.queued) > 0
			catchUp.BackfillWindow = uint32(committingSize) + uint32(flow.window.GetSize()/subscriptionCount)
		}
	}
}

func (r *Replicator) receiveBackfillBatch(peer, origin int, batch stream.Batch) error {
	backfill, missing := &r.incoming[origin].backfill, r.ledger.History.GetMissingHistory(origin)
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
	records = r.turn.DropUndecodable(records, r.turn.RegionCount)
	next := backfill.received.Advance(records)
	if next.Offset >= missing.End.Offset && next != missing.End {
		return stream.ErrFork
	}
	if len(records) > 0 {
		backfill.queued, backfill.received = append(backfill.queued, stream.Batch{Start: backfill.received, Records: records}), next
		backfill.source = peer
	}
	return nil
}

// canProposeBackfill reports whether a batch is queued, and no net change would wait for it. Live commands do
// only once per saturatedStepInterval.
func (r *Replicator) canProposeBackfill() bool {
	for origin := range r.incoming {
		if len(r.incoming[origin].backfill.queued) > 0 {
			hasRoom := !r.proposer.IsSaturated() || r.turn.Now-r.backfillStepTime >= saturatedStepInterval
			return hasRoom && !r.IsCatchingUp() && !r.ledger.Accounts.IsFolding()
		}
	}
	return false
}

// proposeBackfillStep is a background.Step that proposes queued batches. The origins take turns.
func (r *Replicator) proposeBackfillStep() (hasMore bool) {
	size := 0
	for size < backfillStepSize && r.canProposeBackfill() {
		if r.lastOrigin = (r.lastOrigin + 1) % len(r.incoming); len(r.incoming[r.lastOrigin].backfill.queued) > 0 {
			size += r.proposeBackfill(r.lastOrigin)
		}
	}
	r.backfillStepTime = r.turn.Now
	// Followers apply whatever commits, so a leader is also charged for the followers on its node, whose leaders do the same.
	replicaCount := min(r.turn.HostedShardCount, config.ReplicaCount)
	r.turn.Backfill.ChargeDeferredWork(time.Duration(size*replicaCount) * backfillByteCost)
	return r.canProposeBackfill()
}

// proposeBackfill proposes the first queued batch of origin, and returns its size.
func (r *Replicator) proposeBackfill(origin int) int {
	backfill := &r.incoming[origin].backfill
	batch, open := backfill.queued[0], r.proposer.OpenCommand()
	open.Entry = ledger.AppendBackfill(open.Entry, origin, batch)
	backfill.queued[0], backfill.queued = stream.Batch{}, backfill.queued[1:]
	if backfill.proposedSize == 0 {
		backfill.startTime = r.turn.Now
	}
	backfill.proposedSize += uint64(len(batch.Records))
	r.turn.Counters["backfill_bytes_proposed"] += uint64(len(batch.Records))
	flow := &r.flows[backfill.source]
	if flow.proposedSize += len(batch.Records); 2*flow.proposedSize >= flow.window.GetSize() {
		r.links.RequestStatus(backfill.source)
	}
	return len(batch.Records)
}

// followMissingHistory subscribes at once to a range of origin that has become the first missing one.
func (r *Replicator) followMissingHistory(origin int) {
	incoming, missing := &r.incoming[origin], r.ledger.History.GetMissingHistory(origin)
	if missing.Size == 0 {
		incoming.backfill = incomingBackfill{}
	} else if incoming.backfill.rangeEnd != missing.End.Offset {
		incoming.backfill.rangeEnd = missing.End.Offset
		r.links.RequestStatus(r.chooseBackfillSource(origin, missing.Start.Offset))
	}
}

// AddCatchUpStatus merges this shard's progress with origin into a node's status.
func (r *Replicator) AddCatchUpStatus(origin int, wallTime int64, status *pb.PeerRegionStatus) {
	incoming, missing := &r.incoming[origin], r.ledger.History.GetMissingHistory(origin)
	status.BalanceSecondsLeft = max(status.BalanceSecondsLeft, incoming.netChange.estimateSecondsLeft(r.turn.Now))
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
