package diskrepair

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// startFileCheck lists the files, and returns a function that finishes their check and returns the names of the damaged ones.
func startFileCheck(t *testing.T, fs storage.FS, appendRanges func([]storage.FileRange) []storage.FileRange) (finishCheck func() []string) {
	var names []string
	scheduler := new(memfs.Scheduler)
	scrubber := NewScrubber(ScrubberOptions{
		FS: fs, Scheduler: scheduler, Random: rand.New(rand.NewPCG(1, 1)), Counters: map[string]uint64{}, StepInterval: stepInterval,
		ListRanges: func() []storage.FileRange { return appendRanges(nil) },
		OnDamage:   func(damage *storage.DamageError) { names = append(names, damage.Name) },
	})
	scrubber.stepTime = stepInterval // No block is read.
	scrubber.HandleTick(0)
	return func() []string {
		require.NoError(t, scheduler.RunAll())
		return names
	}
}

func TestLostSegmentIsReportedAlthoughItIsRecycledDuringTheCheck(t *testing.T) {
	const name = "wal.000001"
	for lossName, loseFile := range map[string]func(fs storage.FS) error{
		"delete":   func(fs storage.FS) error { return fs.Remove(name) },
		"truncate": func(fs storage.FS) error { _, err := fs.Create(name); return err },
	} {
		t.Run(lossName, func(t *testing.T) {
			fs, scheduler, options := memfs.New(), new(memfs.Scheduler), storage.WALOptions{SegmentSize: 8 * blockSize}
			require.NoError(t, storage.FormatWAL(fs, options))
			wal, _, err := storage.OpenWAL(fs, scheduler, options)
			require.NoError(t, err)
			commitRecord := func() (isRecycled bool) {
				wal.Append(0, true, []byte("record"))
				wal.Flush()
				require.NoError(t, scheduler.RunAll())
				return slices.ContainsFunc(wal.AppendRanges(nil), func(r storage.FileRange) bool { return r.Name == name && r.End == 0 })
			}
			require.False(t, commitRecord())
			finishCheck := startFileCheck(t, fs, wal.AppendRanges)
			for commitCount := 0; !commitRecord(); commitCount++ {
				require.Less(t, commitCount, 10)
			}
			require.NoError(t, loseFile(fs))
			require.Equal(t, []string{name}, finishCheck())
		})
	}
}

func TestDeletedLogWithoutBlocksIsReportedAndRestored(t *testing.T) {
	const payloadSize = storage.LogBlockPayloadSize
	for name, prepareLog := range map[string]func(log *storage.Log){
		"empty":         func(*storage.Log) {},
		"partial block": func(log *storage.Log) { log.Append([]byte("tail")) },
		"deleted prefix": func(log *storage.Log) {
			log.Append(make([]byte, 2*payloadSize))
			log.Sync(func(storage.LogState) {})
			log.DeletePrefix(2 * payloadSize)
			log.ReleasePrefix(2 * payloadSize)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs, scheduler := memfs.New(), new(memfs.Scheduler)
			log, err := storage.OpenLog(fs, scheduler, logName, storage.LogState{})
			require.NoError(t, err)
			require.Empty(t, startFileCheck(t, fs, log.AppendRanges)(), "the file's creation is still scheduled")
			prepareLog(log)
			require.NoError(t, scheduler.RunAll())
			require.Empty(t, startFileCheck(t, fs, log.AppendRanges)())
			require.NoError(t, fs.Remove(logName))
			require.Equal(t, []string{logName}, startFileCheck(t, fs, log.AppendRanges)())

			log.RestoreFile(func() {})
			require.NoError(t, scheduler.RunAll())
			require.Empty(t, startFileCheck(t, fs, log.AppendRanges)())
			var state storage.LogState
			offset, expected := log.GetLength(), slices.Repeat([]byte("x"), 2*payloadSize)
			log.Append(expected)
			log.Sync(func(synced storage.LogState) { state = synced })
			require.NoError(t, scheduler.RunAll())
			require.Empty(t, log.TakeTruncations())
			log, err = storage.OpenLog(fs, scheduler, logName, state)
			require.NoError(t, err)
			actual, err := log.Read(offset, len(expected))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}
