package storage_test

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func TestReadFileVerifiesContent(t *testing.T) {
	for _, fs := range []storage.FS{memfs.New(), createOSFS(t)} {
		_, err := storage.ReadFile(fs, "identity")
		require.ErrorIs(t, err, os.ErrNotExist)

		require.NoError(t, storage.WriteFile(fs, "identity", []byte("content")))
		data, err := storage.ReadFile(fs, "identity")
		require.NoError(t, err)
		require.Equal(t, "content", string(data))
		require.Equal(t, []string{"identity"}, listFiles(t, fs))

		flipByte(t, fs, "identity", 2)
		_, err = storage.ReadFile(fs, "identity")
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
}

func TestWriteFileIsAtomicAndDurable(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		fs := memfs.New()
		oldData, newData := generateBytes(random, 3000), generateBytes(random, 2000)
		require.NoError(t, storage.WriteFile(fs, "identity", oldData))
		fs.FailAfter(random.IntN(7))
		allowed := [][]byte{newData}
		if storage.WriteFile(fs, "identity", newData) != nil {
			allowed = append(allowed, oldData)
		}
		fs.Crash(random)
		data, err := storage.ReadFile(fs, "identity")
		require.NoError(t, err)
		require.Contains(t, allowed, data)
	})
}

func TestOSFSCloseClosesFiles(t *testing.T) {
	fs := createOSFS(t)
	file, err := fs.Create("open")
	require.NoError(t, err)
	require.NoError(t, fs.Close())
	_, err = file.WriteAt([]byte{1}, 0)
	require.ErrorIs(t, err, os.ErrClosed)
	_, err = fs.Open("open")
	require.ErrorIs(t, err, os.ErrClosed)
}

// With -race, this checks the ownership of everything that lanes share with the event loop.
func TestConcurrentLanesOnOSFS(t *testing.T) {
	fs, scheduler, random := createOSFS(t), newConcurrentScheduler(t), rand.New(rand.NewPCG(1, 1))
	walOptions, indexOptions := storage.WALOptions{SegmentSize: 16 << 10}, storage.IndexOptions{MemtableEntries: 16}
	require.NoError(t, storage.FormatWAL(fs, walOptions))
	wal, _, err := storage.OpenWAL(fs, scheduler, walOptions)
	require.NoError(t, err)
	log, err := storage.OpenLog(fs, scheduler, "history", storage.LogState{})
	require.NoError(t, err)
	index, err := storage.OpenIndex(fs, scheduler, "index", nil, indexOptions)
	require.NoError(t, err)

	const recordCount, recordSize = 300, 5000
	content := generateBytes(random, recordCount*recordSize)
	for number := range uint64(recordCount) {
		wal.Append(1, true, content[number*recordSize:][:recordSize])
		wal.Flush()
		log.Append(content[number*recordSize:][:recordSize])
		index.Insert(getKey(number, false), number)
		scheduler.runUntilPending(4)

		earlier := random.Uint64N(number + 1)
		values, err := index.Find(getKey(earlier, false), nil)
		require.NoError(t, err)
		require.Equal(t, []uint64{earlier}, values)
		requireLogRange(t, log, content, int(earlier*recordSize), recordSize)
	}
	log.Remove()
	index.Remove()
	scheduler.runUntilPending(0)
	wal.Flush()
	scheduler.runUntilPending(0)

	for _, name := range listFiles(t, fs) {
		require.Regexp(t, `^wal\.`, name)
	}
	_, records, err := storage.OpenWAL(fs, scheduler, walOptions)
	require.NoError(t, err)
	require.Equal(t, map[uint32][][]byte{1: {content[len(content)-recordSize:]}}, records)
}
