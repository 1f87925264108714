package replica

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

func newTestLeader(t *testing.T) *shardLeader {
	opened, err := ledger.Open(ledger.Options{
		RegionCount: 2, ShardCount: 1, FS: memfs.New(), Scheduler: new(memfs.Scheduler), ImageArrivals: 50,
	}, nil, nil)
	require.NoError(t, err)
	host := &Host{counters: map[string]uint64{}, alarms: map[string]time.Duration{}, regionCount: 2, now: time.Second}
	host.Logger, host.Cluster = slog.New(slog.DiscardHandler), &config.Cluster{Regions: make([]config.Region, 2)}
	host.Tuning = Tuning{}.applyDefaults(1)
	l := &shardLeader{host: host, ledger: opened}
	l.proposer = proposer{shardLeader: l}
	l.links = newLinkTable(l)
	l.replication = newReplication(l)
	return l
}

func receiveRecord(t *testing.T, l *shardLeader, number byte) {
	start := l.ledger.GetStreamEnd(1)
	records := start.AppendRecord(nil, []byte{1, number, 0, 0, 0, 0, 0, 0, 0, number, 0, 0})
	require.NoError(t, l.ledger.Apply(ledger.AppendReplicate(nil, 1, stream.Batch{Start: start, Records: records})))
}

func newNetHeader(start stream.Cursor) (net stream.Backlog) {
	header := []byte{1}
	for _, field := range []uint64{start.Offset, uint64(start.Hash), 100 << 20, 0, 9, 100} {
		header = binary.AppendUvarint(header, field)
	}
	net.Append(header)
	return net
}

func TestForkedOverlapRaisesOneAlarmPerTick(t *testing.T) {
	l := newTestLeader(t)
	receiveRecord(t, l, 1)
	start := l.ledger.GetStreamEnd(1)
	receiveRecord(t, l, 2)
	start.Hash++
	net := newNetHeader(start)
	net.Append([]byte{5, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	require.NoError(t, l.replication.receiveNetBatch(1, 1, &wire.StreamBatch{NetId: 9}, net.Batch))
	l.replication.stageNets()
	require.EqualValues(t, 1, l.host.counters["stream_forks"])
}

func TestTransferThatItsSourceAbandonedExpires(t *testing.T) {
	l := newTestLeader(t)
	receiveRecord(t, l, 1)
	net := newNetHeader(l.ledger.GetStreamEnd(1))
	require.NoError(t, l.ledger.Apply(ledger.AppendNet(nil, 1, 1, net.Batch)))
	l.replication = newReplication(l)
	for number := range byte(100) {
		receiveRecord(t, l, number+2)
		l.host.now += time.Minute
		l.links.peers[1].heardTime = l.host.now
		l.replication.stageNets()
	}
	require.False(t, l.ledger.IsAbsorbingNets())
	require.False(t, l.replication.isCatchingUp(), "isCatchingUp after 100 minutes of plain records")
}

// A duplicate of a finished net change once counted as a catch-up in progress, which paused backfill forever.
func TestLateBatchStartsNoCatchUp(t *testing.T) {
	const origin = 1
	r := &newTestLeader(t).replication
	late := stream.Batch{Start: stream.Cursor{Offset: 100}, Records: stream.Cursor{}.AppendRecord(nil, []byte{3, 0})}
	require.ErrorIs(t, r.receiveNetBatch(origin, origin, &wire.StreamBatch{NetId: 7}, late), stream.ErrGap)
	require.False(t, r.incoming[origin].net.hasRecords())

	r.host.now += restageTimeout
	_, err := r.stageNet(origin)
	require.NoError(t, err)
	require.Nil(t, r.incoming[origin].net)

	header := stream.Batch{Records: stream.Cursor{}.AppendRecord(nil, []byte{1, 0, 0, 9, 0, 9, 50})}
	require.NoError(t, r.receiveNetBatch(origin, origin, &wire.StreamBatch{NetId: 9}, header))
	require.NoError(t, r.receiveNetBatch(origin, origin, &wire.StreamBatch{NetId: 7}, late))
	require.EqualValues(t, 9, r.incoming[origin].net.id)
}
