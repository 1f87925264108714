package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// senderFixture is a leader in us that has the stream of origin 1, and serves it to its peers.
type senderFixture struct {
	*Replicator
	t        *testing.T
	sequence uint64
}

const relayedOrigin = 1

func newSenderFixture(t *testing.T, streamSize uint64) *senderFixture {
	fixture := shardtest.NewFixture(t, 3, 1)
	f := &senderFixture{Replicator: newReplicator(fixture), t: t}
	var markers stream.Backlog
	for markers.GetEnd().Offset < streamSize {
		markers.Append([]byte{1, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0})
	}
	require.NoError(t, f.ledger.Apply(ledger.AppendReplicate(nil, relayedOrigin, markers.Batch)))
	return f
}

func (f *senderFixture) receiveStatus(peer int, status *wire.LinkStatus) {
	f.sequence++
	status.Leader, status.Term, status.Sequence = uint32(config.NewNodeID(peer, 0)), 1, f.sequence
	if status.ReceivingMask = 1; status.Cursors == nil {
		status.Cursors = []*wire.Cursor{{}, {}, {}}
	}
	update, isNew := f.links.ReceiveStatus(peer, status)
	require.True(f.t, isNew)
	f.ReceiveStatus(peer, update)
}

func (f *senderFixture) receiveGrant(peer int, offset uint64, windowSize uint32) {
	start, err := f.ledger.History.ReadCursor(relayedOrigin, offset)
	require.NoError(f.t, err)
	f.receiveStatus(peer, &wire.LinkStatus{CatchUps: []*wire.CatchUpStatus{{
		Origin: relayedOrigin, SubscribesBackfill: true, BackfillWindow: windowSize,
		MissingStart: start.Encode(), MissingEnd: f.ledger.History.GetStreamEnd(relayedOrigin).Encode(),
	}}})
}

func (f *senderFixture) runTicks(count int) {
	for range count {
		f.turn.Now += timing.TickInterval
		f.Tick()
		f.backfill.Tick()
		f.turn.Backfill.RunSlice(f.turn.Now, turn.NewSingleCoreTuning().BackgroundShare)
	}
	require.NoError(f.t, f.turn.Err)
}

func (f *senderFixture) countBytesInFlight(peer int) int {
	for _, served := range f.backfill.subscriptions {
		if served.peer == peer {
			return served.sender.CountBytesInFlight()
		}
	}
	return 0
}

func TestSenderFillsTheWindowUntilBackfillIsComplete(t *testing.T) {
	for name, test := range map[string]struct{ grantedSize, expectedSize int }{
		"granted window": {20_000, 20_000}, "receiver of cluster version 3": {0, ungrantedWindowSize},
	} {
		t.Run(name, func(t *testing.T) {
			const peer = 2
			f := newSenderFixture(t, 200_000)
			for offset, end := uint64(0), f.ledger.History.GetStreamEnd(relayedOrigin).Offset; offset < end; offset += uint64(f.countBytesInFlight(peer)) {
				f.receiveGrant(peer, offset, uint32(test.grantedSize))
				f.runTicks(10)
				require.GreaterOrEqual(t, f.countBytesInFlight(peer), min(test.expectedSize, int(end-offset)))
				require.LessOrEqual(t, f.countBytesInFlight(peer), test.expectedSize*5/4)
			}
		})
	}
}

func TestPeersShareTheSendersBackgroundBudget(t *testing.T) {
	f := newSenderFixture(t, 768<<10)
	f.runTicks(1)
	f.receiveGrant(1, 0, 768<<10)
	f.receiveGrant(2, 0, 768<<10)
	require.Zero(t, f.countBytesInFlight(1)+f.countBytesInFlight(2))
	// These ticks accrue 1 ms, and the first follows an idle time. A step costs 0.1 ms, and 0.17 ms for its bytes.
	f.runTicks(4)
	require.InDelta(t, 5*backfillStepSize, f.countBytesInFlight(1)+f.countBytesInFlight(2), backfillStepSize)
	require.InDelta(t, f.countBytesInFlight(1), f.countBytesInFlight(2), backfillStepSize)
}

func TestSubscriptionMovesToTheNextReplicaOnlyIfItsSenderStalls(t *testing.T) {
	const peer = 2
	f := newSenderFixture(t, 1000)
	f.group = followerList{1, 2}
	getSenderAfter := func(duration time.Duration, hasQueuedBackfill bool) config.NodeID {
		f.turn.Now += duration
		f.receiveStatus(peer, &wire.LinkStatus{CatchUps: []*wire.CatchUpStatus{{
			Origin: relayedOrigin, SubscribesBackfill: true, HasQueuedBackfill: hasQueuedBackfill,
			MissingStart: new(wire.Cursor), MissingEnd: f.ledger.History.GetStreamEnd(relayedOrigin).Encode(),
		}}})
		return f.outgoing[peer][relayedOrigin].backfill.node
	}
	const interval = link.StatusInterval
	statusCount := int(2 * replicationLimits.ResendTimeout / interval)
	for range 2 * statusCount {
		require.EqualValues(t, 2, getSenderAfter(interval, true))
	}
	require.Len(t, f.backfill.outbox.GetEnvelope(2, false).BackfillGrants, 2*statusCount)
	require.Empty(t, f.backfill.subscriptions)
	for _, expected := range [][2]config.NodeID{{2, 1}, {1, f.turn.Node}, {f.turn.Node, 2}} {
		for range statusCount - 1 {
			require.Equal(t, expected[0], getSenderAfter(interval, false))
		}
		require.Equal(t, expected[1], getSenderAfter(interval, false))
	}
	require.Len(t, f.backfill.subscriptions, 1)
	f.runTicks(int(replicationLimits.ResendTimeout / timing.TickInterval))
	require.Empty(t, f.backfill.subscriptions)
}

func TestOnlyUnproposedBatchesOccupyTheWindow(t *testing.T) {
	const peer = 1
	r := newTestLeader(t)
	getLimit := func() int {
		catchUp := &wire.CatchUpStatus{Origin: peer, SubscribesBackfill: true, MissingStart: new(wire.Cursor)}
		r.grantBackfill(peer, &wire.LinkStatus{CatchUps: []*wire.CatchUpStatus{catchUp}})
		return int(catchUp.BackfillWindow)
	}
	initialLimit, records := getLimit(), stream.Cursor{}.AppendRecord(nil, make([]byte, 1000))
	r.incoming[peer].backfill = incomingBackfill{queued: []stream.Batch{{Records: records}}, received: stream.Cursor{}.Advance(records), source: peer}
	require.Equal(t, initialLimit, getLimit())

	// Without any commit, the batch leaves the window, and the window grows by its size once.
	require.False(t, r.proposeBackfillStep())
	for range 2 {
		require.Equal(t, initialLimit+2*len(records), getLimit())
	}
}

func TestDroppedNetChangeIsReportedAsAGap(t *testing.T) {
	const origin, relay = 1, 2
	f := newSenderFixture(t, 0)
	f.incoming[origin].source = relay
	netChange := newNetChangeHeader(stream.Cursor{})
	f.ReceiveBatch(origin, &wire.StreamBatch{Origin: origin, NetChangeId: 9, Pass: 1, Records: netChange.Records})

	status := new(wire.LinkStatus)
	f.FillStatus(origin, status)
	require.EqualValues(t, 1<<origin, status.SubscriptionMask)
	require.Equal(t, []*wire.StreamBatch{{Origin: origin, NetChangeId: 9, Pass: 1}}, status.Gaps)
}

func TestGapInANetChangeRewindsItsTailOnce(t *testing.T) {
	outgoing := outgoingStream{netChange: outgoingNetChange{encoder: new(netchange.Encoder)}}
	outgoing.netChange.encoder.ID = 9
	for range 2 {
		outgoing.reportGap(&wire.StreamBatch{NetChangeId: 9, Pass: 1})
		require.EqualValues(t, 2, outgoing.netChange.sender.GetPass())
		require.EqualValues(t, 2, outgoing.netChange.tail.GetPass())
	}
}

func TestBacklogOfOnlyMarkersIsSentPlain(t *testing.T) {
	const peer, origin = 1, 0
	r := newTestLeader(t)
	r.turn.Tuning.NetChangeThreshold, r.turn.Tuning.NetChangeAge = 64, 0
	for number := uint64(1); r.ledger.History.GetNetChangeLimit(origin) < r.turn.Tuning.NetChangeThreshold; number++ {
		require.NoError(t, r.ledger.Apply(ledger.AppendCut(nil, &cut.Cut{Number: number, Vector: cut.Vector{origin: number}}, 2)))
	}
	require.False(t, r.needsNetChange(peer, origin))
}

func TestSaturatedShardStillProposesBackfill(t *testing.T) {
	const peer, stepCount = 1, 20
	r := newTestLeader(t)
	batch := stream.Batch{Records: stream.Cursor{}.AppendRecord(nil, make([]byte, backfillStepSize))}
	r.incoming[peer].backfill = incomingBackfill{queued: slices.Repeat([]stream.Batch{batch}, 10*stepCount), source: peer}
	for !r.proposer.IsSaturated() {
		open := r.proposer.OpenCommand()
		open.Entry = ledger.AppendBackfill(open.Entry, peer, batch)
	}
	for range stepCount * saturatedStepInterval / timing.TickInterval {
		r.turn.Now += timing.TickInterval
		r.Tick()
		r.turn.Backfill.RunSlice(r.turn.Now, r.turn.Tuning.BackgroundShare)
	}
	require.Len(t, r.incoming[peer].backfill.queued, 9*stepCount)
}
