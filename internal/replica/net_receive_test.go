package replica

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// A duplicate of a finished net change once counted as a catch-up in progress, which paused backfill forever.
func TestLateBatchStartsNoCatchUp(t *testing.T) {
	const origin = 1
	host := &Host{counters: map[string]uint64{}}
	host.Logger, host.Cluster = slog.New(slog.DiscardHandler), &config.Cluster{Regions: make([]config.Region, 2)}
	r := replication{shardLeader: &shardLeader{host: host}, incoming: []incomingStream{{}, {source: origin}}}
	late := stream.Batch{Start: stream.Cursor{Offset: 100}, Records: stream.Cursor{}.AppendRecord(nil, []byte{3, 0})}
	require.NoError(t, r.receiveNetBatch(origin, origin, &wire.StreamBatch{NetId: 7}, late))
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
