package storage_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func requireLogRange(t *testing.T, log *storage.Log, content []byte, offset, length int) []byte {
	data, err := log.Read(uint64(offset), length)
	if err != nil || !bytes.Equal(content[offset:offset+length], data) {
		t.Fatalf("read of %d bytes at offset %d differs from the appended bytes; error: %v", length, offset, err)
	}
	return data
}

func TestLogFreesItsPrefixInBoundedSteps(t *testing.T) {
	const stepSize, start = 2 << 20, 1200 * storage.LogBlockPayloadSize
	fs, scheduler, content := memfs.New(), &memfs.Scheduler{}, bytes.Repeat([]byte{1}, 3*stepSize)
	log, err := storage.OpenLog(fs, scheduler, "history", storage.LogState{})
	require.NoError(t, err)
	log.Append(content)
	log.Sync(func(storage.LogState) {})
	require.NoError(t, scheduler.RunAll())
	file, err := fs.Open("history")
	require.NoError(t, err)
	log.DeletePrefix(start)
	require.False(t, log.HasFreeStep(), "no durable state omits the prefix yet")

	var holeSizes []int
	for log.ReleasePrefix(start); log.HasFreeStep(); {
		log.StartFreeStep()
		require.NoError(t, scheduler.RunAll())
		stored := make([]byte, len(content))
		_, err := file.ReadAt(stored, 0)
		require.NoError(t, err)
		holeSizes = append(holeSizes, (len(stored)-len(bytes.TrimLeft(stored, "\x00")))&^4095)
	}
	require.Equal(t, []int{stepSize, 2 * stepSize, 1200 * 4096}, holeSizes)
	requireLogRange(t, log, content, start, len(content)-start)
}

func TestLogRecoversSyncedStateAfterCrashes(t *testing.T) {
	runSeeds(t, 25, func(t *testing.T, random *rand.Rand) {
		fs := memfs.New()
		var content []byte
		var durable storage.LogState
		for range 4 {
			scheduler := &memfs.Scheduler{}
			log, err := storage.OpenLog(fs, scheduler, "history", durable)
			require.NoError(t, err)
			content = content[:durable.Length]
			requireLogRange(t, log, content, 0, len(content))
			var retained []byte
			retainedOffset := 0
			runUntilFailure(t, random, fs, scheduler, func() {
				data := generateBytes(random, random.IntN(1<<random.IntN(18)))
				content = append(content, data...)
				log.Append(data)
				require.EqualValues(t, len(content), log.GetLength())
				if length := len(content); random.IntN(8) == 0 {
					log.Sync(func(state storage.LogState) {
						require.EqualValues(t, length, state.Length)
						durable = state
					})
				}
				require.True(t, bytes.Equal(content[retainedOffset:][:len(retained)], retained))
				retainedOffset = random.IntN(len(content) + 1)
				length := min(random.IntN(1<<random.IntN(20)), len(content)-retainedOffset)
				retained = requireLogRange(t, log, content, retainedOffset, length)
			})
		}
	})
}

// countingFS counts the reads and syncs of the files that it opens.
type countingFS struct {
	storage.FS
	readCount, readBytes, syncCount int
}

type countingFile struct {
	storage.File
	fs *countingFS
}

func (fs *countingFS) Open(name string) (storage.File, error) {
	file, err := fs.FS.Open(name)
	return countingFile{file, fs}, err
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readCount++
	f.fs.readBytes += len(buffer)
	return f.File.ReadAt(buffer, offset)
}

func (f countingFile) Sync() error {
	f.fs.syncCount++
	return f.File.Sync()
}

func writeLog(t *testing.T, fs storage.FS, content []byte) (state storage.LogState) {
	scheduler := &memfs.Scheduler{}
	log, err := storage.OpenLog(fs, scheduler, "history", storage.LogState{})
	require.NoError(t, err)
	log.Append(content)
	log.Sync(func(durable storage.LogState) { state = durable })
	require.Equal(t, len(content)-len(content)%4088, log.CountUnwrittenBytes())
	log.Close()
	require.NoError(t, scheduler.RunAll())
	require.Zero(t, log.CountUnwrittenBytes())
	return state
}

func TestLogLimitsIO(t *testing.T) {
	fs, scheduler := &countingFS{FS: memfs.New()}, &memfs.Scheduler{}
	content := generateBytes(rand.New(rand.NewPCG(1, 1)), 4<<20)
	log, err := storage.OpenLog(fs, scheduler, "history", writeLog(t, fs, content))
	require.NoError(t, err)

	requireLogRange(t, log, content, 3<<20, 40)
	require.Equal(t, blockSize, fs.readBytes)
	for offset := 0; offset+50 <= len(content)/2; offset += 50 {
		requireLogRange(t, log, content, offset, 50)
		requireLogRange(t, log, content, len(content)/2+offset, 50)
	}
	require.Less(t, fs.readCount, 40)

	log.Sync(func(state storage.LogState) { require.EqualValues(t, len(content), state.Length) })
	require.NoError(t, scheduler.RunAll())
	require.Zero(t, fs.syncCount)
}

func TestLogReportsDamage(t *testing.T) {
	fs, scheduler := memfs.New(), &memfs.Scheduler{}
	state := writeLog(t, fs, make([]byte, 5*blockSize))
	flipByte(t, fs, "history", 7)
	writeAt(t, fs, "history", readAt(t, fs, "history", blockSize, blockSize), 2*blockSize)
	log, err := storage.OpenLog(fs, scheduler, "history", state)
	require.NoError(t, err)
	for _, offset := range []uint64{0, 2 * blockSize} {
		_, err = log.Read(offset, 1)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
	_, err = log.Read(state.Length, 1)
	require.ErrorContains(t, err, "outside log history")

	_, err = storage.OpenLog(fs, scheduler, "history", storage.LogState{Length: state.Length})
	require.ErrorIs(t, err, storage.ErrCorrupt)
	truncateFile(t, fs, "history", 4*blockSize)
	_, err = storage.OpenLog(fs, scheduler, "history", state)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	_, err = storage.OpenLog(fs, scheduler, "missing", state)
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestLogIsRecreatedAfterScheduledRemoval(t *testing.T) {
	fs, scheduler := memfs.New(), &memfs.Scheduler{}
	log, err := storage.OpenLog(fs, scheduler, "history", storage.LogState{})
	require.NoError(t, err)
	log.Remove()
	_, err = storage.OpenLog(fs, scheduler, "history", storage.LogState{})
	require.NoError(t, err)
	require.NoError(t, scheduler.RunAll())
	require.Equal(t, []string{"history"}, listFiles(t, fs))
}
