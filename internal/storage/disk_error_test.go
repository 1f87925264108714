package storage_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// The restarted process reads the frame from the cache, and takes it for durable.
func TestWALStoresARecoveredFrameWhoseSyncHadFailed(t *testing.T) {
	f := newWALFixture(t)
	f.commitRecord(1, true, []byte("first"))
	f.fs.DropsUnsyncedWrites = true
	f.fs.FailAfter(1)
	f.Append(1, false, []byte("second"))
	f.Flush()
	require.ErrorIs(t, f.scheduler.RunAll(), memfs.ErrInjected)
	f.fs.FailAfter(-1)
	recovered := f.reopenWAL()
	require.Len(t, recovered[1], 2)

	f.fs.Crash(rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, recovered, f.reopenWAL())
}

// The format changes while commits and the preparation of segments are in flight.
func TestWALSurvivesAPowerLossWhileItsFormatChanges(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		f := newUpgradingWALFixture(t, math.MaxInt)
		f.fs.DropsUnsyncedWrites = random.IntN(2) == 0
		var records [][]byte
		durableCount, isTagged := 0, false
		for range 5 {
			runUntilFailure(t, random, f.fs, f.scheduler, func() {
				if isTagged = isTagged || random.IntN(60) == 0; isTagged {
					f.EnableSectorTags()
				}
				records = append(records, generateBytes(random, 16+random.IntN(3*blockSize)))
				recordCount := len(records)
				f.Append(1, true, records[recordCount-1])
				f.AfterSync(func() { durableCount = recordCount })
				f.Flush()
			})
			recovered := bytes.Join(f.reopenWAL()[1], nil)
			require.False(t, f.IsTailUncertain())
			recoveredCount := 1 + slices.IndexFunc(records, func(record []byte) bool { return bytes.Equal(record, recovered) })
			require.GreaterOrEqual(t, recoveredCount, durableCount)
			durableCount = recoveredCount
		}
	})
}

// interruptedPunchFS frees only the first half of a range, and then reports a full disk.
type interruptedPunchFS struct{ storage.FS }

type interruptedPunchFile struct{ storage.File }

func (f interruptedPunchFile) PunchHole(offset, length int64) error {
	return errors.Join(f.File.PunchHole(offset, length/2), syscall.ENOSPC)
}

func (fs interruptedPunchFS) Create(name string) (storage.File, error) {
	file, err := fs.FS.Create(name)
	return interruptedPunchFile{file}, err
}

func TestLogSurvivesAFullDiskWhileItFreesItsPrefix(t *testing.T) {
	const start = 100 * storage.LogBlockPayloadSize
	random := rand.New(rand.NewPCG(1, 1))
	fs, scheduler, content := memfs.New(), new(memfs.Scheduler), generateBytes(random, 2*start)
	log, err := storage.OpenLog(interruptedPunchFS{fs}, scheduler, "history", storage.LogState{})
	require.NoError(t, err)
	var durable storage.LogState
	log.Append(content)
	log.DeletePrefix(start)
	log.Sync(func(state storage.LogState) { durable = state })
	require.NoError(t, scheduler.RunAll())
	log.ReleasePrefix(durable.Start)
	log.StartFreeStep()
	require.ErrorIs(t, scheduler.RunAll(), syscall.ENOSPC)

	fs.Crash(random)
	scheduler = new(memfs.Scheduler)
	log, err = storage.OpenLog(fs, scheduler, "history", durable)
	require.NoError(t, err)
	log.ReleasePrefix(durable.Start)
	log.StartFreeStep()
	require.NoError(t, scheduler.RunAll())
	require.Equal(t, make([]byte, 100*blockSize), fs.GetContent("history")[:100*blockSize])
	requireLogRange(t, log, content, start, start)
}
