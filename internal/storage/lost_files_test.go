package storage_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// fileLoss damages the open file name. olderContent is what it held earlier.
type fileLoss func(t *testing.T, fs storage.FS, name string, olderContent []byte)

func deleteFile(t *testing.T, fs storage.FS, name string, _ []byte) {
	require.NoError(t, fs.Remove(name))
}

func overwriteFile(t *testing.T, fs storage.FS, name string, content []byte) {
	file, err := fs.Create(name)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	writeAt(t, fs, name, content, 0)
}

func replaceFile(t *testing.T, fs storage.FS, name string, content []byte) {
	overwriteFile(t, fs, "copy", content)
	require.NoError(t, fs.Rename("copy", name))
}

var fileLosses = map[string]fileLoss{
	"delete": deleteFile, "replace": replaceFile, "overwrite": overwriteFile,
	"truncate": func(t *testing.T, fs storage.FS, name string, _ []byte) { truncateFile(t, fs, name, 0) },
}

// runLosses runs test with each loss, in memory and on the operating system's file system.
func runLosses(t *testing.T, losses map[string]fileLoss, test func(t *testing.T, fs storage.FS, loss fileLoss)) {
	for name, loss := range losses {
		t.Run(name+" in memfs", func(t *testing.T) { test(t, memfs.New(), loss) })
		t.Run(name+" in OSFS", func(t *testing.T) { test(t, createOSFS(t), loss) })
	}
}

func readWholeFile(t *testing.T, fs storage.FS, name string) []byte {
	info, err := fs.Stat(name)
	require.NoError(t, err)
	return readAt(t, fs, name, int(info.Size), 0)
}

// listDamages does what the scrub does with ranges.
func listDamages(t *testing.T, fs storage.FS, ranges []storage.FileRange) (damages []*storage.DamageError) {
	for _, r := range ranges {
		err := r.CheckFile(fs)
		if err == nil && r.Start < r.End {
			err = new(storage.RangeVerifier).VerifyRange(fs, r)
		}
		if err != nil {
			require.NotNil(t, storage.FindDamage(err), err)
			damages = append(damages, storage.FindDamage(err))
		}
	}
	return damages
}

// Each seed loses a random subset of the manifest and the current, older and spare segments.
func TestWALSupersedesLostFiles(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, random *rand.Rand) {
		seed := random.Uint64()
		runLosses(t, fileLosses, func(t *testing.T, fs storage.FS, loss fileLoss) {
			random, scheduler, expected := rand.New(rand.NewPCG(seed, 0)), new(memfs.Scheduler), map[uint32][][]byte{}
			require.NoError(t, storage.FormatWAL(fs, smallWALOptions))
			wal, _, err := storage.OpenWAL(fs, scheduler, smallWALOptions)
			require.NoError(t, err)
			commitRecords := func(commitCount int) {
				for range commitCount {
					for _, key := range append(wal.GetStaleKeys(), random.Uint32N(10)) {
						expected[key] = [][]byte{generateBytes(random, 100)}
						wal.Append(key, true, expected[key][0])
					}
					wal.Flush()
					require.NoError(t, scheduler.RunAll())
				}
			}
			commitRecords(20)
			olderContents := map[string][]byte{}
			for _, name := range listFiles(t, fs) {
				olderContents[name] = readWholeFile(t, fs, name)
			}
			commitRecords(50 + random.IntN(20))
			require.Empty(t, listDamages(t, fs, wal.AppendRanges(nil)))
			for _, name := range listFiles(t, fs) {
				if random.IntN(3) > 0 {
					loss(t, fs, name, olderContents[name])
				}
			}
			commitRecords(random.IntN(3))
			pendingCount := 0
			for _, damage := range listDamages(t, fs, wal.AppendRanges(nil)) {
				pendingCount++
				require.True(t, wal.SupersedeFile(damage.Name, func() { pendingCount-- }))
			}
			commitRecords(2)
			require.Zero(t, pendingCount)
			require.Empty(t, listDamages(t, fs, wal.AppendRanges(nil)))
			_, recovered, err := storage.OpenWAL(fs, scheduler, smallWALOptions)
			require.NoError(t, err)
			require.Equal(t, expected, recovered)
		})
	})
}

// newInterleavingScheduler returns a scheduler whose lanes overlap, and functions that complete some or all of its work. memfs is
// not safe for concurrent use, so its lanes run in a random order.
func newInterleavingScheduler(t *testing.T, fs storage.FS, random *rand.Rand) (scheduler storage.Scheduler, runSome, runAll func()) {
	if _, isInMemory := fs.(*memfs.FS); !isInMemory {
		concurrent := newConcurrentScheduler(t)
		return concurrent, func() { concurrent.runUntilPending(2) }, func() { concurrent.runUntilPending(0) }
	}
	sequential := new(memfs.Scheduler)
	return sequential, func() {
		for range 4 * storage.LaneCount {
			require.NoError(t, sequential.RunRandom(random))
		}
	}, func() { require.NoError(t, sequential.RunAll()) }
}

func TestLogContinuesInRestoredFile(t *testing.T) {
	runLosses(t, map[string]fileLoss{"delete": deleteFile, "replace": replaceFile}, func(t *testing.T, fs storage.FS, loss fileLoss) {
		random := rand.New(rand.NewPCG(1, 1))
		scheduler, runSome, runAll := newInterleavingScheduler(t, fs, random)
		log, err := storage.OpenLog(fs, scheduler, "log", storage.LogState{})
		require.NoError(t, err)
		var expected []byte
		var state storage.LogState
		appendBytes := func(length int) {
			expected = append(expected, generateBytes(random, length)...)
			log.Append(expected[log.GetLength():])
			log.Sync(func(synced storage.LogState) { state = synced })
		}
		appendBytes(3 << 20)
		runAll()
		loss(t, fs, "log", readWholeFile(t, fs, "log"))
		require.True(t, listDamages(t, fs, log.AppendRanges(nil))[0].IsUnlinked())
		isRestored := false
		log.RestoreFile(func() { isRestored = true })
		for range 20 {
			appendBytes(50_000)
			offset := random.IntN(len(expected))
			actual, err := log.Read(uint64(offset), 1)
			require.NoError(t, err)
			require.Equal(t, expected[offset], actual[0])
			runSome()
		}
		runAll()
		require.True(t, isRestored)
		require.Empty(t, listDamages(t, fs, log.AppendRanges(nil)))
		log, err = storage.OpenLog(fs, scheduler, "log", state)
		require.NoError(t, err)
		actual, err := log.Read(0, len(expected))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestLostRunsAndLogsAreFoundWithoutReadingBlocks(t *testing.T) {
	runLosses(t, fileLosses, func(t *testing.T, fs storage.FS, loss fileLoss) {
		scheduler := new(memfs.Scheduler)
		log, err := storage.OpenLog(fs, scheduler, "log", storage.LogState{})
		require.NoError(t, err)
		log.Append(make([]byte, 2*blockSize))
		log.Sync(func(storage.LogState) {})
		index, err := storage.OpenIndex(fs, scheduler, "index", nil, storage.IndexOptions{MemtableEntries: 1})
		require.NoError(t, err)
		index.Insert(storage.IndexKey{Hash: 1 << 60}, 1)
		index.Insert(storage.IndexKey{Hash: 2 << 60}, 2)
		require.NoError(t, scheduler.RunAll())
		ranges := slices.Concat(log.AppendRanges(nil), index.AppendRanges(nil))
		require.Len(t, ranges, 3)
		require.Empty(t, listDamages(t, fs, ranges))
		for _, name := range listFiles(t, fs) {
			loss(t, fs, name, nil)
		}
		for _, r := range ranges {
			require.ErrorIs(t, r.CheckFile(fs), storage.ErrCorrupt, r.Name)
		}
	})
}

// openFilledLog returns a log with several steps of a copy in its file, and that file's content.
func openFilledLog(t *testing.T, fs storage.FS, scheduler storage.Scheduler, runAll func() error) (*storage.Log, []byte) {
	log, err := storage.OpenLog(fs, scheduler, "log", storage.LogState{})
	require.NoError(t, err)
	log.Append(generateBytes(rand.New(rand.NewPCG(1, 1)), 5<<20))
	log.Sync(func(storage.LogState) {})
	require.NoError(t, runAll())
	return log, readWholeFile(t, fs, "log")
}

func TestScopeRestoresDeletedLogBeforeClosingIt(t *testing.T) {
	for _, isNoticed := range []bool{false, true} {
		runLosses(t, map[string]fileLoss{"delete": deleteFile, "replace": replaceFile}, func(t *testing.T, fs storage.FS, loss fileLoss) {
			scheduler := new(memfs.Scheduler)
			scope := storage.NewScope(fs, scheduler)
			log, expected := openFilledLog(t, scope, scope, scheduler.RunAll)
			if loss(t, fs, "log", nil); isNoticed {
				log.RestoreFile(func() {})
			}
			isStopped := false
			scope.Stop([]*storage.Log{log}, func() { isStopped = true })
			require.NoError(t, scheduler.RunAll())
			require.True(t, isStopped)
			require.True(t, bytes.Equal(expected, readWholeFile(t, fs, "log")))
		})
	}
}

func TestRestoreStartsAgainIfItsCopyIsDeleted(t *testing.T) {
	fs, scheduler, random := memfs.New(), new(memfs.Scheduler), rand.New(rand.NewPCG(1, 1))
	log, expected := openFilledLog(t, fs, scheduler, scheduler.RunAll)
	require.NoError(t, fs.Remove("log"))
	log.RestoreFile(func() {})
	for fs.Remove("log") != nil {
		require.NoError(t, scheduler.RunRandom(random))
	}
	require.True(t, log.IsRestoring())
	require.NoError(t, scheduler.RunAll())
	require.False(t, log.IsRestoring())
	require.True(t, bytes.Equal(expected, readWholeFile(t, fs, "log")))
}

func TestWriteReportsTruncationThatItHides(t *testing.T) {
	fs, scheduler := createOSFS(t), new(memfs.Scheduler)
	log, content := openFilledLog(t, fs, scheduler, scheduler.RunAll)
	require.Empty(t, log.TakeTruncations())
	truncateFile(t, fs, "log", 3*blockSize+1)
	log.Append(make([]byte, 2*blockSize))
	log.Sync(func(storage.LogState) {})
	require.NoError(t, scheduler.RunAll())
	require.NoError(t, log.AppendRanges(nil)[0].CheckFile(fs))
	damages := log.TakeTruncations()
	require.Len(t, damages, 1)
	require.Equal(t, []int64{3 * blockSize, int64(len(content))}, []int64{damages[0].Start, damages[0].End})
	require.Empty(t, log.TakeTruncations())
}

// interceptedFS calls beforeSync before each SyncDirectory, which follows each step of a copy.
type interceptedFS struct {
	storage.FS
	beforeSync func() error
}

func (fs *interceptedFS) SyncDirectory() error {
	if fs.beforeSync == nil {
		return fs.FS.SyncDirectory()
	}
	return fs.beforeSync()
}

func TestMoveFreesOnlyADeletedFile(t *testing.T) {
	for _, isDeleted := range []bool{true, false} {
		fs, scheduler := &interceptedFS{FS: createOSFS(t)}, new(memfs.Scheduler)
		log, expected := openFilledLog(t, fs, scheduler, scheduler.RunAll)
		source, err := fs.Open("log")
		require.NoError(t, err)
		if err := source.PunchHole(int64(len(expected)), blockSize); err != nil {
			t.Skipf("the file system punches no hole: %v", err)
		}
		if require.NoError(t, fs.Rename("log", "renamed")); isDeleted {
			require.NoError(t, fs.Remove("renamed"))
		}
		// The second step fails, and the copy is deleted too.
		stepCount := 0
		fs.beforeSync = func() error {
			if stepCount++; stepCount == 2 {
				return errors.Join(syscall.ENOSPC, fs.Remove("log"))
			}
			return nil
		}
		require.ErrorIs(t, log.MoveDeletedFile(), syscall.ENOSPC)
		firstBlock := make([]byte, blockSize)
		_, err = source.ReadAt(firstBlock, 0)
		require.NoError(t, err)
		require.Equal(t, isDeleted, bytes.Equal(firstBlock, make([]byte, blockSize)))
		require.NoError(t, log.MoveDeletedFile())
		require.True(t, bytes.Equal(expected, readWholeFile(t, fs, "log")))
	}
}

func TestRestoreKeepsIntactBlocksOfReplacement(t *testing.T) {
	for _, isSameLog := range []bool{true, false} {
		fs, scheduler := memfs.New(), new(memfs.Scheduler)
		log, content := openFilledLog(t, fs, scheduler, scheduler.RunAll)
		clear(fs.GetContent("log")[3*blockSize:][:blockSize])
		expected, replacement := content, content[:len(content)/2+100]
		if !isSameLog {
			otherFS := memfs.New()
			other, err := storage.OpenLog(otherFS, scheduler, "log", storage.LogState{})
			require.NoError(t, err)
			other.Append(make([]byte, 10*blockSize))
			other.Sync(func(storage.LogState) {})
			require.NoError(t, scheduler.RunAll())
			expected, replacement = readWholeFile(t, fs, "log"), readWholeFile(t, otherFS, "log")
		}
		replaceFile(t, fs, "log", replacement)
		log.RestoreFile(func() {})
		require.NoError(t, scheduler.RunAll())
		require.True(t, bytes.Equal(expected, readWholeFile(t, fs, "log")), "isSameLog=%t", isSameLog)
	}
}

func TestRestoreKeepsThePrefixThatTheDurableStateHas(t *testing.T) {
	for name, restore := range map[string]func(*testing.T, *storage.Log, *memfs.Scheduler){
		"running": func(_ *testing.T, log *storage.Log, _ *memfs.Scheduler) { log.RestoreFile(func() {}) },
		"suspended": func(_ *testing.T, log *storage.Log, scheduler *memfs.Scheduler) {
			storage.RestoreLogFiles(scheduler, []*storage.Log{log}, func() {})
		},
		"closing": func(t *testing.T, log *storage.Log, _ *memfs.Scheduler) { require.NoError(t, log.MoveDeletedFile()) },
	} {
		t.Run(name, func(t *testing.T) {
			fs, scheduler := memfs.New(), new(memfs.Scheduler)
			log, expected := openFilledLog(t, fs, scheduler, scheduler.RunAll)
			log.DeletePrefix(3 * storage.LogBlockPayloadSize)
			log.ReleasePrefix(log.GetStart())
			durableFileStart := log.GetFileStart()
			clear(expected[:durableFileStart])
			log.DeletePrefix(9 * storage.LogBlockPayloadSize)

			deleteFile(t, fs, "log", nil)
			restore(t, log, scheduler)
			require.NoError(t, scheduler.RunAll())
			require.True(t, bytes.Equal(expected, readWholeFile(t, fs, "log")), "the copy must start at offset %d", durableFileStart)
		})
	}
}
