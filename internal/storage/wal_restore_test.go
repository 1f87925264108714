package storage_test

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// interruptedWAL is a WAL whose scheduler has stopped at a random point. Record n of its only key is the number n.
type interruptedWAL struct {
	*storage.WAL
	appendedCount, durableCount byte
}

func (w *interruptedWAL) rewriteIfDamaged() error {
	return w.RewriteIfDamaged(func(uint32) ([]byte, error) { return []byte{w.appendedCount}, nil })
}

// openInterruptedWAL calls injectFault before the last commits, and handles the damage as a node does.
func openInterruptedWAL(t *testing.T, fs storage.FS, random *rand.Rand, injectFault func()) *interruptedWAL {
	scheduler := new(memfs.Scheduler)
	require.NoError(t, storage.FormatWAL(fs, smallWALOptions))
	wal, _, err := storage.OpenWAL(fs, scheduler, smallWALOptions)
	require.NoError(t, err)
	w := &interruptedWAL{WAL: wal}
	startCommit := func() {
		w.appendedCount++
		wal.Append(0, w.appendedCount%20 == 1 || len(wal.GetStaleKeys()) > 0, []byte{w.appendedCount})
		wal.AfterSync(func() { w.durableCount++ })
		wal.Flush()
	}
	for range 1 + random.IntN(60) {
		startCommit()
		require.NoError(t, scheduler.RunAll())
	}
	if injectFault(); random.IntN(2) == 0 {
		for _, damage := range listDamages(t, fs, wal.AppendRanges(nil)) {
			require.True(t, wal.SupersedeFile(damage.Name, func() {}))
		}
	}
	for range random.IntN(30) {
		startCommit()
		require.NoError(t, scheduler.RunRandom(random))
	}
	return w
}

func (w *interruptedWAL) requireRecovery(t *testing.T, fs storage.FS) {
	opened, records, err := storage.OpenWAL(fs, new(memfs.Scheduler), smallWALOptions)
	require.NoError(t, err)
	require.GreaterOrEqual(t, opened.GetSequence(), w.GetSequence(), "a witness would expose the disk")
	require.NotEmpty(t, records[0])
	require.GreaterOrEqual(t, records[0][len(records[0])-1][0], w.durableCount)
}

func TestWALRestoresDeletedFilesBeforeClosingThem(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, random *rand.Rand) {
		seed := random.Uint64()
		runLosses(t, map[string]fileLoss{"delete": deleteFile}, func(t *testing.T, fs storage.FS, loss fileLoss) {
			w := openInterruptedWAL(t, fs, rand.New(rand.NewPCG(seed, 0)), func() {
				for _, name := range listFiles(t, fs) {
					loss(t, fs, name, nil)
				}
			})
			require.NoError(t, w.rewriteIfDamaged())
			w.requireRecovery(t, fs)
		})
	})
}

func TestWALRestorationIsRepeatableAndDurable(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		fs := memfs.New()
		w := openInterruptedWAL(t, fs, random, func() {
			for _, name := range listFiles(t, fs) {
				if random.IntN(2) == 0 {
					deleteFile(t, fs, name, nil)
				} else if name != "wal.manifest" && random.IntN(4) == 0 {
					replaceFile(t, fs, name, readWholeFile(t, fs, name))
				}
			}
			require.NoError(t, fs.SyncDirectory())
		})
		fs.SetFull(true)
		if err := w.rewriteIfDamaged(); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
		fs.SetFull(false)
		require.NoError(t, w.rewriteIfDamaged())
		fs.Crash(random)
		w.requireRecovery(t, fs)
	})
}

// A write would keep a node with a full disk from reopening its storage.
func TestWALRestorationWritesNothingWithoutADeletion(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		fs := memfs.New()
		w := openInterruptedWAL(t, fs, random, func() {})
		fs.FailAfter(0)
		require.NoError(t, w.rewriteIfDamaged())
	})
}

func TestWALIsRewrittenWithoutReadingItsSegments(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		disk := memfs.New()
		fs := &badBlockFS{FS: disk}
		w := openInterruptedWAL(t, fs, random, func() {})
		fs.name = w.AppendRanges(nil)[0].Name
		deleteFile(t, disk, fs.name, nil)
		disk.FailAfter(0)
		require.ErrorIs(t, w.rewriteIfDamaged(), memfs.ErrInjected)
		disk.FailAfter(-1)
		require.NoError(t, w.rewriteIfDamaged())
		w.requireRecovery(t, disk)
	})
}

// openTruncatedWAL truncates each segment to getSize of the end of its frames, while the disk is full and the scheduler has stopped.
func openTruncatedWAL(t *testing.T, random *rand.Rand, getSize func(frameEnd int64) int64) (*interruptedWAL, *memfs.FS) {
	fs := memfs.New()
	w := openInterruptedWAL(t, fs, random, func() {})
	for _, r := range w.AppendRanges(nil) {
		if r.Name != "wal.manifest" {
			truncateFile(t, fs, r.Name, getSize(r.End))
		}
	}
	fs.SetFull(true)
	if err := w.rewriteIfDamaged(); err != nil {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	fs.SetFull(false)
	require.NoError(t, w.rewriteIfDamaged())
	return w, fs
}

func TestWALRestoresTruncatedFiller(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		w, fs := openTruncatedWAL(t, random, func(frameEnd int64) int64 { return frameEnd + random.Int64N(blockSize) })
		w.requireRecovery(t, fs)
	})
}

func TestWALWithTruncatedFramesSurvivesAFullDisk(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		w, fs := openTruncatedWAL(t, random, func(frameEnd int64) int64 { return random.Int64N(max(frameEnd, 1)) })
		w.requireRecovery(t, fs)
	})
}

// Recovery may fail after such a crash, but must not return a shorter log.
func TestCrashDuringARewriteHidesNoTruncatedFrame(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		fs := memfs.New()
		w := openInterruptedWAL(t, fs, random, func() {})
		for _, r := range w.AppendRanges(nil) {
			if r.Name != "wal.manifest" {
				truncateFile(t, fs, r.Name, random.Int64N(max(r.End, 1)))
			}
		}
		fs.FailAfter(random.IntN(12))
		rewriteErr := w.rewriteIfDamaged()
		fs.FailAfter(-1)
		fs.Crash(random)
		if _, _, err := storage.OpenWAL(fs, new(memfs.Scheduler), smallWALOptions); err != nil && rewriteErr != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
		} else {
			w.requireRecovery(t, fs)
		}
	})
}

// The scrubber has not reached the damage when the node stops.
func TestWALWithOverwrittenFramesIsRewritten(t *testing.T) {
	runSeeds(t, 50, func(t *testing.T, random *rand.Rand) {
		fs := memfs.New()
		w := openInterruptedWAL(t, fs, random, func() {})
		for _, r := range w.AppendRanges(nil) {
			if r.Name != "wal.manifest" {
				clear(fs.GetContent(r.Name)[:r.End])
			}
		}
		require.NoError(t, w.rewriteIfDamaged())
		w.requireRecovery(t, fs)
	})
}
