package diskrepair

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

const logName, blockSize, blockCount, stepInterval = "history", 4096, 200, 100 * time.Millisecond

// testNode has one log, which it scrubs and repairs.
type testNode struct {
	scheduler memfs.Scheduler
	log       *storage.Log
	counters  map[string]uint64
	scrubber  *Scrubber
	fetcher   *Fetcher
	requests  []*wire.BlockRange
}

func newTestNode(t testing.TB, fs storage.FS, seed uint64) *testNode {
	n := &testNode{counters: map[string]uint64{}}
	var err error
	n.log, err = storage.OpenLog(fs, &n.scheduler, logName, storage.LogState{})
	require.NoError(t, err)
	n.log.Append(bytes.Repeat([]byte("0123456789abcdef"), blockCount*blockSize/16))
	n.log.Sync(func(storage.LogState) {})
	require.NoError(t, n.scheduler.RunAll())
	n.fetcher = NewFetcher(FetcherOptions{
		FS: fs, Scheduler: &n.scheduler, Logger: slog.New(slog.DiscardHandler), Counters: n.counters,
		SendRequest: func(request *wire.BlockRange) { n.requests = append(n.requests, request) },
	})
	n.scrubber = NewScrubber(ScrubberOptions{
		FS: fs, Scheduler: &n.scheduler, Random: rand.New(rand.NewPCG(seed, 0)), Counters: n.counters, StepInterval: stepInterval,
		ListRanges: func() []storage.FileRange { return n.log.AppendRanges(nil) },
		OnDamage:   func(damage *storage.DamageError) { n.fetcher.AddDamage(0, damage, 0) },
	})
	return n
}

func (n *testNode) runWithPeer(t *testing.T, peer *testNode, duration time.Duration) {
	for now := time.Duration(0); now < duration; now += 5 * time.Millisecond {
		n.scrubber.HandleTick(now)
		n.fetcher.HandleTick(now)
		for _, request := range n.requests {
			var err error
			request.Blocks, err = peer.log.CopyBlocks(request.Start, GetReplyEnd(request))
			require.NoError(t, err)
			n.fetcher.ReceiveReply(request)
			n.fetcher.ReceiveReply(request)
		}
		n.requests = nil
		require.NoError(t, n.scheduler.RunAll())
		require.LessOrEqual(t, n.counters["scrubbed_bytes"], uint64(now/stepInterval+1)*chunkSize)
	}
}

func TestScrubRepairsEveryBlockAtBoundedRate(t *testing.T) {
	for seed := range uint64(10) {
		fs, random := memfs.New(), rand.New(rand.NewPCG(seed, 1))
		n, peer := newTestNode(t, fs, seed), newTestNode(t, memfs.New(), 0)
		expected := slices.Clone(fs.GetContent(logName))
		for range 8 {
			fs.CorruptByte(random)
		}
		n.runWithPeer(t, peer, 30*time.Second)
		require.True(t, bytes.Equal(expected, fs.GetContent(logName)))
		require.Zero(t, n.fetcher.CountPending())
		require.Equal(t, uint64(1), n.counters["scrub_passes"])
	}
}

// badSectorFS fails the reads of one offset with EIO, until it is written.
type badSectorFS struct {
	storage.FS
	badOffset int64
}

type badSectorFile struct {
	storage.File
	fs *badSectorFS
}

func (fs *badSectorFS) Open(name string) (storage.File, error) {
	file, err := fs.FS.Open(name)
	return badSectorFile{file, fs}, err
}

func (fs *badSectorFS) OpenDirect(name string) (storage.File, error) { return fs.Open(name) }

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.fs.badOffset && f.fs.badOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset <= f.fs.badOffset && f.fs.badOffset < offset+int64(len(data)) {
		f.fs.badOffset = -1
	}
	return f.File.WriteAt(data, offset)
}

func TestUnreadableSectorIsRewritten(t *testing.T) {
	fs := &badSectorFS{memfs.New(), 5000}
	n := newTestNode(t, fs, 0)
	n.runWithPeer(t, newTestNode(t, memfs.New(), 0), 2*time.Second)
	require.Negative(t, fs.badOffset)
	require.Equal(t, uint64(1), n.counters["history_repairs"])
}

// A reply for any range, moved to any offset, restores the damaged block or changes nothing.
func FuzzBlockRange(f *testing.F) {
	f.Add(int64(blockSize), int64(2*blockSize), int64(blockSize), uint8(0))
	f.Add(int64(0), int64(blockSize), int64(blockSize), uint8(0))
	f.Add(int64(blockSize), int64(2*blockSize), int64(blockSize), uint8(1))
	f.Add(int64(-blockSize), int64(1<<63-1), int64(-1), uint8(0))
	f.Add(int64(1<<63-blockSize), int64(1<<63-1), int64(0), uint8(0))
	f.Fuzz(func(t *testing.T, start, end, replyStart int64, truncatedCount uint8) {
		fs := memfs.New()
		n := newTestNode(t, fs, 0)
		reply := &wire.BlockRange{FileName: logName, Start: start, End: end}
		blocks, err := n.log.CopyBlocks(start, GetReplyEnd(reply))
		require.NoError(t, err)
		intact := slices.Clone(fs.GetContent(logName))
		fs.GetContent(logName)[blockSize]++
		damaged := slices.Clone(fs.GetContent(logName))
		n.fetcher.AddDamage(0, &storage.DamageError{Name: logName, Start: blockSize, End: 2 * blockSize}, 0)
		reply.Start, reply.Blocks = replyStart, blocks[:max(0, len(blocks)-int(truncatedCount))]
		n.fetcher.ReceiveReply(reply)
		require.NoError(t, n.scheduler.RunAll())
		require.True(t, bytes.Equal([][]byte{intact, damaged}[n.fetcher.CountPending()], fs.GetContent(logName)))
	})
}

func BenchmarkScrubStep(b *testing.B) {
	fs, err := storage.NewOSFS(b.TempDir())
	require.NoError(b, err)
	defer func() { require.NoError(b, fs.Close()) }()
	chunk := newTestNode(b, fs, 0).log.AppendRanges(nil)[0].GetChunk(0, chunkSize)
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	var verifier storage.RangeVerifier
	startTime := getCPUTime()
	for b.Loop() {
		require.NoError(b, verifier.VerifyRange(fs, chunk))
	}
	b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
}
