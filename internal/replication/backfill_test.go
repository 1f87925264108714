package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestPausedBackfillCountsAnAcknowledgementOnce(t *testing.T) {
	const peer = 1
	r := newTestLeader(t)
	for number := range byte(100) {
		receiveRecord(t, r, number)
	}
	end, sequence := r.ledger.GetStreamEnd(peer), uint64(0)
	receiveStatus := func(missingStart stream.Cursor) (windowSize int) {
		sequence++
		update, isNew := r.links.ReceiveStatus(peer, &wire.LinkStatus{
			Leader: uint32(config.NewNodeID(peer, 0)), Term: 1, Sequence: sequence, HeardMask: 1, Cursors: []*wire.Cursor{{}, {}},
			CatchUps: []*wire.CatchUpStatus{{Origin: peer, SubscribesBackfill: true, MissingStart: missingStart.Encode(), MissingEnd: end.Encode()}},
		})
		require.True(t, isNew)
		r.ReceiveStatus(peer, update)
		return r.flows[peer].window.GetSize()
	}
	initialSize := receiveStatus(stream.Cursor{})
	require.NoError(t, r.receiveNetBatch(peer, peer, &wire.StreamBatch{NetId: 9}, newNetHeader(end).Batch))
	require.True(t, r.IsCatchingUp())
	for range 2 {
		require.Equal(t, initialSize+int(end.Offset), receiveStatus(end))
	}
}
