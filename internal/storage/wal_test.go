package storage_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

const (
	blockSize        = 4096
	firstSegmentName = "wal.000001"
)

var smallWALOptions = storage.WALOptions{SegmentSize: 8 * blockSize}

type walFixture struct {
	*storage.WAL
	t         *testing.T
	fs        *memfs.FS
	scheduler *memfs.Scheduler
	// untaggedOpenCount is the number of further calls of openWAL that keep the format of cluster version 5.
	untaggedOpenCount int
}

func newWALFixture(t *testing.T) *walFixture { return newUpgradingWALFixture(t, 0) }

func newUpgradingWALFixture(t *testing.T, untaggedOpenCount int) *walFixture {
	f := &walFixture{t: t, fs: memfs.New(), untaggedOpenCount: untaggedOpenCount}
	require.NoError(t, storage.FormatWAL(f.fs, smallWALOptions))
	require.Empty(t, f.reopenWAL())
	return f
}

func (f *walFixture) openWAL() (records map[uint32][][]byte, err error) {
	f.scheduler = &memfs.Scheduler{}
	f.WAL, records, err = storage.OpenWAL(f.fs, f.scheduler, smallWALOptions)
	if f.untaggedOpenCount--; err == nil && f.untaggedOpenCount < 0 {
		f.EnableSectorTags()
	}
	return records, err
}

func (f *walFixture) reopenWAL() map[uint32][][]byte {
	records, err := f.openWAL()
	require.NoError(f.t, err)
	return records
}

func (f *walFixture) commitRecord(key uint32, base bool, record []byte) {
	f.Append(key, base, record)
	f.Flush()
	require.NoError(f.t, f.scheduler.RunAll())
}

type walRecord struct {
	key  uint32
	base bool
	data []byte
}

func replayRecords(history []walRecord) map[uint32][][]byte {
	records := map[uint32][][]byte{}
	for _, record := range history {
		if record.base {
			records[record.key] = nil
		}
		records[record.key] = append(records[record.key], record.data)
	}
	return records
}

func TestWALRecoversDurablePrefixAfterCrashes(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		f := newUpgradingWALFixture(t, random.IntN(15))
		var history []walRecord
		frameEnds := []int{0} // by sequence, the length of history
		durableCount := 0
		appendRecord := func(key uint32, base bool) {
			record := walRecord{key, base, generateBytes(random, random.IntN(1<<random.IntN(17)))}
			history = append(history, record)
			f.Append(record.key, record.base, record.data)
			count := len(history)
			f.AfterSync(func() {
				require.Equal(t, durableCount+1, count)
				durableCount = count
			})
		}
		for range 10 {
			runUntilFailure(t, random, f.fs, f.scheduler, func() {
				appendRecord(random.Uint32N(4), random.IntN(40) == 0)
				for _, key := range f.GetStaleKeys() {
					appendRecord(key, true)
				}
				if !f.IsSyncing() {
					frameEnds = append(frameEnds, len(history))
				}
				f.Flush()
			})
			if random.IntN(2) == 0 {
				f.fs.FailAfter(random.IntN(12))
				if _, err := f.openWAL(); err != nil {
					require.ErrorIs(t, err, memfs.ErrInjected)
				}
				f.fs.Crash(random)
			}
			records := f.reopenWAL()
			frameEnds = frameEnds[:f.GetSequence()+1]
			history = history[:frameEnds[f.GetSequence()]]
			require.GreaterOrEqual(t, len(history), durableCount)
			require.Equal(t, replayRecords(history), records)
			durableCount = len(history)
			if random.IntN(2) == 0 {
				f.fs.Crash(random)
				require.Equal(t, records, f.reopenWAL())
			}
		}
	})
}

func TestWALCorruptionLosesAtMostLastFrame(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		f := newWALFixture(t)
		var history []walRecord
		for range 1 + random.IntN(30) {
			record := walRecord{random.Uint32N(2), random.IntN(4) == 0, generateBytes(random, random.IntN(9000))}
			history = append(history, record)
			f.commitRecord(record.key, record.base, record.data)
		}
		f.fs.CorruptByte(random)
		records, err := f.openWAL()
		if err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			return
		}
		require.GreaterOrEqual(t, int(f.GetSequence()), len(history)-1)
		require.Equal(t, replayRecords(history[:f.GetSequence()]), records)
	})
}

func TestOpenWALReportsDamage(t *testing.T) {
	_, _, err := storage.OpenWAL(memfs.New(), &memfs.Scheduler{}, smallWALOptions)
	require.ErrorIs(t, err, os.ErrNotExist)

	f := newWALFixture(t)
	for range 20 {
		f.commitRecord(1, false, []byte("record"))
	}
	intact := f.fs
	requireCorrupt := func(damage func()) {
		f.fs = intact.Clone()
		damage()
		_, err := f.openWAL()
		require.ErrorIs(t, err, storage.ErrCorrupt)
		require.NotErrorIs(t, err, os.ErrNotExist)
	}
	requireCorrupt(func() { flipByte(t, f.fs, firstSegmentName, 2*blockSize+30) })
	for _, name := range listFiles(t, intact) {
		requireCorrupt(func() { require.NoError(t, f.fs.Remove(name)) })
		requireCorrupt(func() { truncateFile(t, f.fs, name, 0) })
	}
	require.NoError(t, storage.FormatWAL(f.fs, smallWALOptions))
	require.Empty(t, f.reopenWAL())
}

func TestWALTornFrameDoesNotResurface(t *testing.T) {
	f := newWALFixture(t)
	f.commitRecord(1, false, []byte("torn"))
	lastSector := readAt(t, f.fs, firstSegmentName, 512, blockSize-512)
	writeAt(t, f.fs, firstSegmentName, make([]byte, 512), blockSize-512)
	require.Empty(t, f.reopenWAL())

	// A later torn write stores only the sector that the dropped frame lacked.
	writeAt(t, f.fs, firstSegmentName, lastSector, blockSize-512)
	require.Empty(t, f.reopenWAL())
}

func TestWALIgnoresFramesInsideRecords(t *testing.T) {
	source := newWALFixture(t)
	for range 4 {
		source.commitRecord(2, true, []byte("forged"))
	}
	frames := readAt(t, source.fs, firstSegmentName, 3*blockSize, blockSize)
	for padding := blockSize - 100; padding <= blockSize; padding++ {
		f := newWALFixture(t)
		f.commitRecord(1, false, slices.Concat(make([]byte, padding), frames))
		flipByte(t, f.fs, firstSegmentName, 0)
		require.Empty(t, f.reopenWAL())
	}
}

func TestWALGroupsCommitsAndOrdersCallbacks(t *testing.T) {
	f := newWALFixture(t)
	var calls []int
	f.AfterSync(func() { calls = append(calls, 0) })
	f.Flush()
	require.False(t, f.IsSyncing())

	f.Append(1, false, nil)
	f.Append(2, false, nil)
	f.Flush()
	require.True(t, f.IsSyncing())
	f.AfterSync(func() {
		f.AfterSync(func() { calls = append(calls, 3) })
		calls = append(calls, 1)
	})
	f.AfterSync(func() { calls = append(calls, 2) })
	require.Equal(t, []int{0}, calls)
	require.NoError(t, f.scheduler.RunAll())
	require.Equal(t, []int{0, 1, 2, 3}, calls)
	require.EqualValues(t, 1, f.GetSequence())
}

func TestWALRecyclesSegments(t *testing.T) {
	f := newWALFixture(t)
	var warmNames []string
	for iteration := range 400 {
		f.commitRecord(7, false, []byte("entry"))
		f.Append(3, false, nil)
		if keys := f.GetStaleKeys(); len(keys) > 0 {
			require.Equal(t, []uint32{3, 7}, keys)
			f.Append(3, true, nil)
			f.Append(7, true, nil)
			require.Empty(t, f.GetStaleKeys())
		}
		if iteration == 100 {
			warmNames = listFiles(t, f.fs)
		}
	}
	require.Equal(t, warmNames, listFiles(t, f.fs))
	require.LessOrEqual(t, len(warmNames), 8)
}

func TestWALLargeBaseRecordsAreNotRewrittenForever(t *testing.T) {
	f := newWALFixture(t)
	for key := range uint32(10) {
		f.commitRecord(key, true, bytes.Repeat([]byte{1}, 10*blockSize))
	}
	require.Empty(t, f.GetStaleKeys())
}

// A process crash during segment preparation can leave a manifest that is visible but not durable.
func TestWALSurvivesPowerLossAfterInterruptedPreparation(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, random *rand.Rand) {
		for operationCount := range 14 {
			f := newWALFixture(t)
			f.Append(1, true, make([]byte, 5*blockSize))
			f.Flush()
			f.fs.FailAfter(operationCount)
			if err := f.scheduler.RunAll(); err != nil {
				require.ErrorIs(t, err, memfs.ErrInjected)
			}
			f.fs.FailAfter(-1)
			f.reopenWAL()

			// Only the commit's write and sync succeed.
			record := generateBytes(random, 5*blockSize)
			for _, data := range [][]byte{nil, record} {
				f.fs.FailAfter(2)
				f.Append(1, true, data)
				f.Flush()
				if f.scheduler.RunAll() != nil {
					record = data
					break
				}
			}
			require.False(t, f.IsSyncing())
			f.fs.Crash(random)
			records := f.reopenWAL()[1]
			require.Len(t, records, 1)
			require.True(t, bytes.Equal(record, records[0]))
		}
	})
}
