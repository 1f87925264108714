package replication

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

type followerList []config.NodeID

func (l followerList) ListCurrentFollowers() []config.NodeID { return l }

func newReplicator(fixture *shardtest.Fixture) *Replicator {
	sender := NewBackfillSender(NewEnvironment(fixture.Turn), fixture.Outbox, fixture.Ledger)
	return New(NewReadySums(NewEnvironment(fixture.Turn), fixture.Ledger), sender, followerList{}, fixture.Links, fixture.Proposer)
}

func newTestLeader(t *testing.T) *Replicator { return newReplicator(shardtest.NewFixture(t, 2, 1)) }

func receiveRecord(t *testing.T, l *Replicator, number byte) {
	start := l.ledger.History.GetStreamEnd(1)
	records := start.AppendRecord(nil, []byte{1, number, 0, 0, 0, 0, 0, 0, 0, number, 0, 0})
	require.NoError(t, l.ledger.Apply(ledger.AppendReplicate(nil, 1, stream.Batch{Start: start, Records: records})))
}

func newNetChangeHeader(start stream.Cursor) (netChange stream.Backlog) {
	header := []byte{1}
	for _, field := range []uint64{start.Offset, uint64(start.Hash), 100 << 20, 0, 9, 100} {
		header = binary.AppendUvarint(header, field)
	}
	netChange.Append(header)
	return netChange
}

func TestForkedOverlapRaisesOneAlarmPerTick(t *testing.T) {
	l := newTestLeader(t)
	receiveRecord(t, l, 1)
	start := l.ledger.History.GetStreamEnd(1)
	receiveRecord(t, l, 2)
	start.Hash++
	netChange := newNetChangeHeader(start)
	netChange.Append([]byte{5, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	require.NoError(t, l.receiveNetChangeBatch(1, 1, &wire.StreamBatch{NetChangeId: 9}, netChange.Batch))
	l.stageNetChanges()
	require.EqualValues(t, 1, l.turn.Counters["stream_forks"])
}

func TestTransferThatItsSourceAbandonedExpires(t *testing.T) {
	l := newTestLeader(t)
	receiveRecord(t, l, 1)
	netChange := newNetChangeHeader(l.ledger.History.GetStreamEnd(1))
	require.NoError(t, l.ledger.Apply(ledger.AppendNetChange(nil, 1, 1, netChange.Batch)))
	l = New(l.sums, l.backfill, l.group, l.links, l.proposer)
	for number := range byte(100) {
		receiveRecord(t, l, number+2)
		l.turn.Now += time.Minute
		l.links = link.NewTable(link.Environment{Clock: l.turn.Clock, Topology: l.turn.Topology}, nil, l.ledger.History.GetLifecycles(), 0, 1)
		l.stageNetChanges()
	}
	require.False(t, l.ledger.History.IsAbsorbingNetChanges())
	require.False(t, l.IsCatchingUp(), "IsCatchingUp after 100 minutes of plain records")
}

// A duplicate of a finished net change once counted as a catch-up in progress, which paused backfill forever.
func TestLateBatchStartsNoCatchUp(t *testing.T) {
	const origin = 1
	r := newTestLeader(t)
	late := stream.Batch{Start: stream.Cursor{Offset: 100}, Records: stream.Cursor{}.AppendRecord(nil, []byte{3, 0})}
	require.ErrorIs(t, r.receiveNetChangeBatch(origin, origin, &wire.StreamBatch{NetChangeId: 7}, late), stream.ErrGap)
	require.False(t, r.incoming[origin].netChange.hasRecords())

	r.turn.Now += restageTimeout
	_, err := r.stageNetChange(origin)
	require.NoError(t, err)
	require.Nil(t, r.incoming[origin].netChange)

	header := stream.Batch{Records: stream.Cursor{}.AppendRecord(nil, []byte{1, 0, 0, 9, 0, 9, 50})}
	require.NoError(t, r.receiveNetChangeBatch(origin, origin, &wire.StreamBatch{NetChangeId: 9}, header))
	require.ErrorIs(t, r.receiveNetChangeBatch(origin, origin, &wire.StreamBatch{NetChangeId: 7}, late), stream.ErrGap)
	require.EqualValues(t, 9, r.incoming[origin].netChange.id)
}

func TestPeersUnknownKindIsNotReportedAsFork(t *testing.T) {
	r := newTestLeader(t)
	start := r.incoming[1].proposed
	records := start.AppendRecord(nil, (&postings.Posting{Kind: math.MaxUint8}).AppendTo(nil))
	r.ReceiveBatch(1, &wire.StreamBatch{Origin: 1, Start: start.Encode(), Records: records})
	require.NoError(t, r.turn.Err)
	require.Equal(t, start, r.incoming[1].proposed)
	require.Regexp(t, "posting kind 255 is not supported", r.turn.ListAlarms())
	require.Zero(t, r.turn.Counters["stream_forks"])
}

// Without the report, the sender repeats the lost records only as probes, at 256 bytes per second.
func TestGapInTheTailOfAStagedNetChangeIsReportedDespiteASecondNetChange(t *testing.T) {
	const origin = 1
	r, trailer := newTestLeader(t), []byte{5, 0, 0, 0, 0, 0, 0, 0, 0, 0}
	var first stream.Backlog
	first.Append([]byte{1, 0, 0, 50, 0, 7, 50})
	first.Append(trailer)
	require.NoError(t, r.ledger.Apply(ledger.AppendNetChange(nil, origin, origin, first.Batch)))
	r.followLedger(origin)
	second := newNetChangeHeader(stream.Cursor{})
	second.Append(trailer)
	require.NoError(t, r.receiveNetChangeBatch(origin, origin, &wire.StreamBatch{NetChangeId: 9}, second.Batch))

	r.ReceiveBatch(origin, &wire.StreamBatch{Origin: origin, Start: r.incoming[origin].netChange.received.RangeEnd.Encode(), Pass: 1})
	require.Len(t, r.flows[origin].gaps, 1)
}
