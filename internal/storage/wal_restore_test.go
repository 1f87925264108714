package storage_test

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// interruptedWAL is a WAL whose scheduler has stopped at a random point. Record n of its only key is the number n.
type interruptedWAL struct {
	*storage.WAL
	durableCount byte
}

// openInterruptedWAL calls injectFault before the last commits, and handles the damage as a node does.
func openInterruptedWAL(t *testing.T, fs storage.FS, random *rand.Rand, injectFault func()) *interruptedWAL {
	scheduler := new(memfs.Scheduler)
	require.NoError(t, storage.FormatWAL(fs, smallWALOptions))
	wal, _, err := storage.OpenWAL(fs, scheduler, smallWALOptions)
	require.NoError(t, err)
	w, appendedCount := &interruptedWAL{WAL: wal}, byte(0)
	startCommit := func() {
		appendedCount++
		wal.Append(0, appendedCount%20 == 1 || len(wal.GetStaleKeys()) > 0, []byte{appendedCount})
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
	_, records, err := storage.OpenWAL(fs, new(memfs.Scheduler), smallWALOptions)
	require.NoError(t, err)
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
			require.NoError(t, w.RestoreDeletedFiles())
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
		if err := w.RestoreDeletedFiles(); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
		fs.SetFull(false)
		require.NoError(t, w.RestoreDeletedFiles())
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
		require.NoError(t, w.RestoreDeletedFiles())
	})
}

// A missing segment makes the node discard its disk, and an error makes it retry for as long as it runs.
func TestWALRestorationEndsOnlyIfASegmentStaysUnreadable(t *testing.T) {
	for _, isTemporary := range []bool{false, true} {
		runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
			disk := memfs.New()
			fs := &badBlockFS{FS: disk}
			w := openInterruptedWAL(t, fs, random, func() {})
			fs.name, fs.isTemporary = w.AppendRanges(nil)[0].Name, isTemporary
			deleteFile(t, disk, fs.name, nil)
			disk.FailAfter(0)
			require.ErrorIs(t, w.RestoreDeletedFiles(), syscall.EIO)
			disk.FailAfter(-1)
			fs.name = w.AppendRanges(nil)[0].Name // The failed Create has ended a temporary failure.
			require.NoError(t, w.RestoreDeletedFiles())
			if isTemporary {
				w.requireRecovery(t, disk)
			} else {
				_, _, err := storage.OpenWAL(disk, new(memfs.Scheduler), smallWALOptions)
				require.ErrorIs(t, err, storage.ErrCorrupt)
			}
		})
	}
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
	if err := w.RestoreDeletedFiles(); err != nil {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	fs.SetFull(false)
	require.NoError(t, w.RestoreDeletedFiles())
	return w, fs
}

func TestWALRestoresTruncatedFiller(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		w, fs := openTruncatedWAL(t, random, func(frameEnd int64) int64 { return frameEnd + random.Int64N(blockSize) })
		w.requireRecovery(t, fs)
	})
}

func TestWALRestorationNeverHidesTruncatedFrames(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		_, fs := openTruncatedWAL(t, random, func(frameEnd int64) int64 { return max(frameEnd-1-random.Int64N(2*blockSize), 0) })
		_, _, err := storage.OpenWAL(fs, new(memfs.Scheduler), smallWALOptions)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	})
}

func TestWALWithTruncatedFramesSurvivesAFullDisk(t *testing.T) {
	_, fs := openTruncatedWAL(t, rand.New(rand.NewPCG(1, 1)), func(int64) int64 { return 0 })
	_, _, err := storage.OpenWAL(fs, new(memfs.Scheduler), smallWALOptions)
	knownbugs.ExpectFailure(t, "truncated-wal-quarantined-on-full-disk", func(t require.TestingT) { require.NoError(t, err) })
}
