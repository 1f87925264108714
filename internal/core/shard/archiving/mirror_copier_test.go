package archiving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

func TestWritesThatQueueOnTheLinkShrinkTheWindow(t *testing.T) {
	c := mirrorCopier{maxWindow: maxGuardWindow, minProbeDuration: 200 * time.Millisecond}
	for range 2 * maxGuardWindow {
		c.finishWrite(archive.MirrorPartSize, 300*time.Millisecond)
	}
	require.Equal(t, maxGuardWindow, c.extraWriteCount)
	for range 4 {
		c.finishWrite(archive.MirrorPartSize, time.Second)
	}
	require.Zero(t, c.extraWriteCount)
}

// The copier serves its own calls, with a store that takes 1.5 s per request.
func TestWritesThatWaitForTheStoreKeepTheWindow(t *testing.T) {
	const storeDelay = 1500 * time.Millisecond
	f, cluster := shardtest.NewFixture(t, 2, 1), ledgertest.NewArchivingCluster(t)
	calls := &mirrorCalls{turn: NewEnvironment(f.Turn), outbox: f.Outbox, ledger: cluster.GetShard(ledgertest.US).Ledger, regions: []int{ledgertest.EU}}
	c := mirrorCopier{turn: calls.turn, ledger: calls.ledger, calls: calls, maxWindow: maxGuardWindow, extraWriteCount: 8}
	require.Positive(t, c.addSegment(0))
	peer := calls.getReplica(0, 0)
	deliverChunk := func() {
		envelope := f.Outbox.GetEnvelope(peer, true)
		require.Len(t, envelope.SegmentUploads, 1)
		chunk := envelope.SegmentUploads[0].MirrorChunk
		envelope.SegmentUploads = nil
		calls.receiveChunk(peer, chunk)
	}
	runStoreRequests := func() {
		for f.Turn.Now += storeDelay; cluster.Stores[ledgertest.US].RunRound(); {
			f.Turn.Now += storeDelay
		}
		f.Turn.Now -= storeDelay
	}
	c.sendPart(partAttempt{queuedPart: c.queue[0], writer: peer, prober: peer})
	runStoreRequests()
	deliverChunk()
	runStoreRequests()
	deliverChunk()
	require.Positive(t, f.Turn.Counters["archive_mirror_bytes_sent"])
	require.Equal(t, 8, c.extraWriteCount)
	require.Greater(t, calls.getTimeout(), 2*storeDelay)
}
