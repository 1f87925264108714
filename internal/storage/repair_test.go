package storage_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func flipRandomBit(t *testing.T, fs storage.FS, name string, start, end int, random *rand.Rand) {
	offset := int64(start + random.IntN(end-start))
	writeAt(t, fs, name, []byte{readAt(t, fs, name, 1, offset)[0] ^ 1<<random.IntN(8)}, offset)
}

func TestOpenWALCorrectsOneBitInEveryBlock(t *testing.T) {
	runSeeds(t, 50, func(t *testing.T, random *rand.Rand) {
		f := newWALFixture(t)
		var expected [][]byte
		for _, size := range []int{10, 5000, 300} {
			expected = append(expected, generateBytes(random, size))
			f.commitRecord(1, false, expected[len(expected)-1])
		}
		intact := readAt(t, f.fs, firstSegmentName, 4*blockSize, 0)
		for block := range 4 {
			// The header, the trailer, or any byte.
			span := [][2]int{{0, 28}, {blockSize - 8, blockSize}, {0, blockSize}}[random.IntN(3)]
			flipRandomBit(t, f.fs, firstSegmentName, block*blockSize+span[0], block*blockSize+span[1], random)
		}
		flipRandomBit(t, f.fs, "wal.manifest", 0, 24, random)
		require.Equal(t, map[uint32][][]byte{1: expected}, f.reopenWAL())
		require.True(t, bytes.Equal(intact, readAt(t, f.fs, firstSegmentName, 4*blockSize, 0)))
	})
}

// Reading a mapped page past the end of its file raises SIGBUS, as an unreadable sector does.
func TestFaultInMappedFilterIsAnError(t *testing.T) {
	fs, scheduler := createOSFS(t), &memfs.Scheduler{}
	index, err := storage.OpenIndex(fs, scheduler, "index", nil, storage.IndexOptions{MemtableEntries: 1})
	require.NoError(t, err)
	index.Insert(storage.IndexKey{Hash: 1 << 60}, 1)
	index.Insert(storage.IndexKey{Hash: 2 << 60}, 2)
	require.NoError(t, scheduler.RunAll())
	truncateFile(t, fs, listFiles(t, fs)[0], 0)
	_, err = index.Find(storage.IndexKey{Hash: 1 << 60}, nil)
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestInterruptedFormatIsNoDamage(t *testing.T) {
	for operationCount := 0; ; operationCount++ {
		fs := memfs.New()
		fs.FailAfter(operationCount)
		if storage.FormatWAL(fs, smallWALOptions) == nil {
			return
		}
		fs.FailAfter(-1)
		if _, _, err := storage.OpenWAL(fs, &memfs.Scheduler{}, smallWALOptions); err != nil {
			require.ErrorIs(t, err, os.ErrNotExist)
		}
	}
}

func TestOpenWALCorrectsTwoBitsInABlock(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		f := newWALFixture(t)
		var expected [][]byte
		for _, size := range []int{10, 5000, 300} {
			expected = append(expected, generateBytes(random, size))
			f.commitRecord(1, false, expected[len(expected)-1])
		}
		intact := readAt(t, f.fs, firstSegmentName, 4*blockSize, 0)
		for _, block := range []int{0, 1 + random.IntN(2), 3} {
			flipRandomBit(t, f.fs, firstSegmentName, block*blockSize, (block+1)*blockSize-8, random)
			flipRandomBit(t, f.fs, firstSegmentName, (block+1)*blockSize-8<<random.IntN(9), (block+1)*blockSize, random)
		}
		require.Equal(t, map[uint32][][]byte{1: expected}, f.reopenWAL())
		require.True(t, bytes.Equal(intact, readAt(t, f.fs, firstSegmentName, 4*blockSize, 0)))
	})
}
