package memfs

import (
	"bytes"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
)

func writeSectors(t *testing.T, file storage.File, value byte, sectorCount int) {
	_, err := file.WriteAt(bytes.Repeat([]byte{value}, sectorCount*sectorSize), 0)
	require.NoError(t, err)
}

func createDurableFile(t *testing.T, fs *FS) storage.File {
	file, err := fs.Create("file")
	require.NoError(t, err)
	writeSectors(t, file, 1, 2)
	require.NoError(t, file.Sync())
	require.NoError(t, fs.SyncDirectory())
	return file
}

func TestCrashProducesEverySectorOutcome(t *testing.T) {
	outcomes := map[[3]int]bool{} // the first two sectors' values, and the number of files
	for seed := range uint64(300) {
		fs := New()
		file := createDurableFile(t, fs)
		writeSectors(t, file, 2, 3)
		_, err := fs.Create("unsynced")
		require.NoError(t, err)
		fs.Crash(rand.New(rand.NewPCG(seed, 1)))
		require.ErrorIs(t, file.Sync(), os.ErrClosed)

		data := fs.entries["file"].data
		for start := 0; start < len(data); start += sectorSize {
			require.Equal(t, bytes.Repeat(data[start:start+1], sectorSize), data[start:start+sectorSize])
		}
		require.NotContains(t, data[:2*sectorSize], byte(0))
		outcomes[[3]int{int(data[0]), int(data[sectorSize]), len(fs.entries)}] = true
	}
	require.Len(t, outcomes, 8)
}

func TestCloneIsIndependent(t *testing.T) {
	fs := New()
	createDurableFile(t, fs)
	clone := fs.Clone()
	require.Equal(t, fs.entries, clone.entries)
	fs.CorruptByte(rand.New(rand.NewPCG(1, 1)))
	require.NotEqual(t, fs.entries, clone.entries)
}

func TestFullDiskRejectsGrowth(t *testing.T) {
	fs := New()
	file := createDurableFile(t, fs)
	fs.SetFull(true)
	writeSectors(t, file, 2, 2)
	_, err := file.WriteAt([]byte{1}, 2*sectorSize)
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = fs.Create("other")
	require.ErrorIs(t, err, syscall.ENOSPC)
}

// Undo records of a prefix that was punched again and again once grew a simulator run past 32 GB.
func TestRepeatedPunchHoleRecordsEachSectorOnce(t *testing.T) {
	file := createDurableFile(t, New())
	node := file.GetID().(*inode)
	for _, length := range []int64{sectorSize, sectorSize, 2 * sectorSize, 2 * sectorSize, 3 * sectorSize} {
		require.NoError(t, file.PunchHole(0, length))
	}
	require.Equal(t, make([]byte, 2*sectorSize), node.data)
	require.Len(t, node.unsynced, 2)
	for _, undo := range node.unsynced {
		require.Equal(t, bytes.Repeat([]byte{1}, sectorSize), undo.oldData)
	}
}
