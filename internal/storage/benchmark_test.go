package storage_test

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
)

// batchSize is the number of operations between two polls of the scheduler.
const batchSize = 10_000

// getCPUTime returns the CPU time of the process, background lanes included.
func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// bufferedFS commits with a write and an fdatasync through the page cache.
type bufferedFS struct{ storage.FS }

func (fs bufferedFS) OpenDirect(name string) (storage.File, error) {
	return fs.Open(name)
}

// BenchmarkWALCommit commits to 15 logs at once. Run it with -benchtime 5000x.
func BenchmarkWALCommit(b *testing.B) {
	b.Run("direct", func(b *testing.B) { benchmarkCommits(b, func(fs storage.FS) storage.FS { return fs }) })
	b.Run("buffered", func(b *testing.B) { benchmarkCommits(b, func(fs storage.FS) storage.FS { return bufferedFS{fs} }) })
}

func benchmarkCommits(b *testing.B, wrap func(storage.FS) storage.FS) {
	const logCount = 15
	latencies := make([]time.Duration, logCount*b.N)
	record := make([]byte, 2000)
	var group sync.WaitGroup
	startCPUTime := getCPUTime(b)
	for logLatencies := range slices.Chunk(latencies, b.N) {
		fs, scheduler := wrap(createOSFS(b)), newConcurrentScheduler(b)
		require.NoError(b, storage.FormatWAL(fs, storage.WALOptions{}))
		wal, _, err := storage.OpenWAL(fs, scheduler, storage.WALOptions{})
		require.NoError(b, err)
		group.Go(func() {
			for index := range logLatencies {
				start := time.Now()
				wal.Append(1, index%1000 == 0, record)
				wal.Flush()
				for wal.IsSyncing() && !b.Failed() {
					(<-scheduler.completions)()
				}
				logLatencies[index] = time.Since(start)
			}
			scheduler.runUntilPending(0)
		})
	}
	group.Wait()
	slices.Sort(latencies)
	for unit, permille := range map[string]int{"p50-µs": 500, "p99-µs": 990, "p999-µs": 999} {
		b.ReportMetric(float64(latencies[len(latencies)*permille/1000].Microseconds()), unit)
	}
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(len(latencies)), "cpu-µs/commit")
}

// measurePhase reports the wall and CPU time of phase per operation.
func measurePhase(b *testing.B, name string, operationCount int, phase func()) {
	start, startCPUTime := time.Now(), getCPUTime(b)
	phase()
	b.ReportMetric(float64(time.Since(start))/float64(operationCount), "ns/"+name)
	b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(operationCount), "cpu-ns/"+name)
}

// BenchmarkLog appends and scans 10 million records. Run it with -benchtime 1x.
func BenchmarkLog(b *testing.B) {
	const recordCount, recordSize = 10_000_000, 50
	scheduler := newConcurrentScheduler(b)
	log, err := storage.OpenLog(createOSFS(b), scheduler, "history", storage.LogState{})
	require.NoError(b, err)
	record := make([]byte, recordSize)
	var loopTime time.Duration
	measurePhase(b, "append", recordCount, func() {
		for range recordCount / batchSize {
			start := time.Now()
			for range batchSize {
				log.Append(record)
			}
			loopTime += time.Since(start)
			scheduler.runUntilPending(8)
		}
		scheduler.runUntilPending(0)
	})
	b.ReportMetric(float64(loopTime)/recordCount, "loop-ns/append")
	readRecord := func(number uint64) {
		if _, err := log.Read(number*recordSize, recordSize); err != nil {
			b.Fatal(err)
		}
	}
	measurePhase(b, "scan", recordCount, func() {
		for number := range uint64(recordCount) {
			readRecord(number)
		}
	})
	measurePhase(b, "random", recordCount/100, func() {
		for number := range uint64(recordCount / 100) {
			readRecord(getKey(number, false).Hash % recordCount)
		}
	})
}

// BenchmarkIndex inserts 20 million keys and looks up absent ones. Run it with -benchtime 1x.
func BenchmarkIndex(b *testing.B) {
	b.Run("random", func(b *testing.B) { benchmarkIndex(b, false) })
	b.Run("ordered", func(b *testing.B) { benchmarkIndex(b, true) })
}

func benchmarkIndex(b *testing.B, isOrdered bool) {
	const keyCount, lookupCount = 20_000_000, 300_000
	fs, scheduler := createOSFS(b), newConcurrentScheduler(b)
	index, err := storage.OpenIndex(fs, scheduler, "index", nil, storage.IndexOptions{})
	require.NoError(b, err)
	var loopTime time.Duration
	measurePhase(b, "insert", keyCount, func() {
		for first := uint64(0); first < keyCount; first += batchSize {
			start := time.Now()
			for number := first; number < first+batchSize; number++ {
				index.Insert(getKey(number, isOrdered), number)
			}
			loopTime += time.Since(start)
			_, release := index.Checkpoint()
			release()
			scheduler.runUntilPending(8)
		}
		scheduler.runUntilPending(0)
	})
	b.ReportMetric(float64(loopTime)/keyCount, "loop-ns/insert")
	_, release := index.Checkpoint()
	release()
	scheduler.runUntilPending(0)
	b.ReportMetric(float64(len(listFiles(b, fs))), "runs")
	measurePhase(b, "absent", lookupCount, func() {
		for number := range uint64(lookupCount) {
			if values, err := index.Find(getKey(keyCount+number, isOrdered), nil); err != nil || len(values) > 0 {
				b.Fatalf("absent key has values %v; error: %v", values, err)
			}
		}
	})
	measurePhase(b, "prefetched", lookupCount, func() {
		keys := make([]storage.IndexKey, storage.MaxPrefetchKeys)
		for first := uint64(keyCount + lookupCount); first < keyCount+2*lookupCount; first += storage.MaxPrefetchKeys {
			for position := range keys {
				keys[position] = getKey(first+uint64(position), isOrdered)
			}
			index.Prefetch(keys)
			for _, key := range keys {
				if values, err := index.Find(key, nil); err != nil || len(values) > 0 {
					b.Fatalf("absent key has values %v; error: %v", values, err)
				}
			}
		}
	})
}
