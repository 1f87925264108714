package archiving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/wire"
)

// The first replica of the other region is down. The others answer every request, over a link that carries 64 KiB/s.
func TestRepairDoesNotFloodANarrowLink(t *testing.T) {
	const bytesPerSecond, chunkCount = 64 << 10, 8
	f, cluster := shardtest.NewFixture(t, 2, 2), ledgertest.NewArchivingCluster(t)
	state := cluster.GetShard(ledgertest.US).Ledger
	r := repairer{turn: NewEnvironment(f.Turn), outbox: f.Outbox, ledger: state}
	var isFetched bool
	var startFetch func()
	startFetch = func() {
		fetch := &streamFetch{data: make([]byte, chunkCount*streamChunkSize), done: func(_ []byte, err error) {
			if isFetched = err == nil; err != nil {
				startFetch()
			}
		}}
		for offset := 0; offset < len(fetch.data); offset += streamChunkSize {
			r.fetchChunk(0, uint64(offset), fetch.data[offset:][:streamChunkSize], fetch)
		}
	}
	startFetch()
	var queue []*wire.StreamChunk
	var queuedSize, sentSize, transmittedSize int
	for deadline := f.Turn.Now + time.Minute; !isFetched; f.Turn.Now += timing.TickInterval {
		require.Less(t, f.Turn.Now, deadline)
		r.continueChunks()
		for index, peer := range f.Turn.Placement[1][state.GetShard()] {
			envelope := f.Outbox.GetEnvelope(peer, false)
			for _, message := range envelope.SegmentUploads {
				if size := int(message.Chunk.Size); index > 0 {
					queue, queuedSize, sentSize = append(queue, message.Chunk), queuedSize+size, sentSize+size
				}
			}
			envelope.SegmentUploads = nil
		}
		require.LessOrEqual(t, queuedSize, 3*streamChunkSize)
		if len(queue) == 0 {
			continue
		}
		if transmittedSize += int(bytesPerSecond * timing.TickInterval / time.Second); transmittedSize >= int(queue[0].Size) {
			r.receiveChunk(1, &wire.StreamChunk{Offset: queue[0].Offset, Data: make([]byte, queue[0].Size)})
			queue, queuedSize, transmittedSize = queue[1:], queuedSize-int(queue[0].Size), 0
		}
	}
	require.Less(t, sentSize, 2*chunkCount*streamChunkSize)
}

func TestRepairAsksOnlyTheRegionThatAnswersFirst(t *testing.T) {
	f, state := shardtest.NewFixture(t, 3, 2), ledgertest.NewArchivingCluster(t).GetShard(ledgertest.US).Ledger
	w := Worker{repairer: repairer{turn: NewEnvironment(f.Turn), outbox: f.Outbox, ledger: state}}
	takeAskedRegions := func() (regions []int) {
		w.repairer.continueChunks()
		for region, groups := range f.Turn.Placement {
			if envelope := f.Outbox.GetEnvelope(groups[state.GetShard()][0], false); len(envelope.SegmentUploads) > 0 {
				regions, envelope.SegmentUploads = append(regions, region), nil
			}
		}
		return regions
	}
	fetch := &streamFetch{data: make([]byte, 3*streamChunkSize)}
	for offset := 0; offset < len(fetch.data); offset += streamChunkSize {
		w.repairer.fetchChunk(0, uint64(offset), fetch.data[offset:][:streamChunkSize], fetch)
	}
	sendReply := func(region int, offset uint64) {
		reply := &wire.SegmentUpload{IsReply: true, Chunk: &wire.StreamChunk{Offset: offset, Data: make([]byte, streamChunkSize)}}
		w.ReceiveChunk(f.Turn.Placement[region][state.GetShard()][0], reply)
	}
	require.Equal(t, []int{1, 2}, takeAskedRegions())
	sendReply(2, 0)
	sendReply(1, 0)
	require.Equal(t, []int{2}, takeAskedRegions())
	f.Turn.Now += timing.RemoteResendInterval
	require.Equal(t, []int{1, 2}, takeAskedRegions(), "a repeated request goes to every region")
	sendReply(1, streamChunkSize)
	require.Equal(t, []int{1}, takeAskedRegions())
}
