package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
)

// putNewerTrailer is putTrailer of a release with the next format version.
func putNewerTrailer(unit []byte, seed uint32) {
	end := len(unit)
	binary.LittleEndian.PutUint32(unit[end-trailerSize:], taggedFormatVersion+1)
	binary.LittleEndian.PutUint32(unit[end-4:], crc32.Update(seed, castagnoliTable, unit[:end-4]))
}

// createEditedWAL returns a WAL of one frame, after edit has changed the named file, and that file's content.
func createEditedWAL(t *testing.T, name string, edit func(content []byte)) (*OSFS, []byte) {
	directory, scheduler, options := t.TempDir(), new(InlineScheduler), WALOptions{SegmentSize: 64 << 10}
	fs, err := NewOSFS(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, fs.Close()) })
	require.NoError(t, FormatWAL(fs, options))
	wal, _, err := OpenWAL(fs, scheduler, options)
	require.NoError(t, err)
	wal.Append(1, true, []byte("record"))
	wal.Flush()
	require.NoError(t, scheduler.RunAll())
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	edit(content)
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	return fs, content
}

func requireFileContent(t *testing.T, fs *OSFS, name string, expected []byte) {
	content, err := os.ReadFile(fs.getPath(name))
	require.NoError(t, err)
	require.Equal(t, expected, content, name)
}

func TestNewerFormatVersionIsNotCorruption(t *testing.T) {
	segmentName := manifestEntry{id: 1}.getName()
	for name, seed := range map[string]uint32{walManifestName: 0, segmentName: getNameSeed(segmentName)} {
		fs, content := createEditedWAL(t, name, func(content []byte) { putNewerTrailer(content[:min(len(content), blockSize)], seed) })
		file, err := fs.Open(name)
		require.NoError(t, err)
		unit := make([]byte, min(len(content), blockSize))
		_, _, openError := OpenWAL(fs, new(InlineScheduler), WALOptions{})
		for _, err := range []error{openError, readBlocks(file, name, seed, unit, 0, len(unit))} {
			require.ErrorIs(t, err, version.ErrUnsupported)
			require.NotErrorIs(t, err, ErrCorrupt)
			require.ErrorContains(t, err, name+": format version is 3, expected 1")
		}
		requireFileContent(t, fs, name, content)
	}
}

func TestDamagedFormatVersionIsCorruption(t *testing.T) {
	fs, _ := createEditedWAL(t, walManifestName, func(content []byte) { content[len(content)-trailerSize] ^= 3 })
	_, _, err := OpenWAL(fs, new(InlineScheduler), WALOptions{})
	require.ErrorIs(t, err, ErrCorrupt)
	require.NotErrorIs(t, err, version.ErrUnsupported)
}

func TestFlippedBitInFormatVersionIsCorrected(t *testing.T) {
	for bit := range 8 {
		fs, _ := createEditedWAL(t, walManifestName, func(content []byte) { content[len(content)-trailerSize] ^= 1 << bit })
		_, records, err := OpenWAL(fs, new(InlineScheduler), WALOptions{})
		require.NoError(t, err)
		require.Equal(t, map[uint32][][]byte{1: {[]byte("record")}}, records)
	}
}

func TestRejectedRecordsLeaveTornFrameUnchanged(t *testing.T) {
	name, rejection := manifestEntry{id: 1}.getName(), errors.New("rejected")
	fs, content := createEditedWAL(t, name, func(content []byte) { content[blockSize] = 2 })
	_, _, err := OpenWAL(fs, new(InlineScheduler), WALOptions{CheckRecords: func(records map[uint32][][]byte) error {
		require.Equal(t, map[uint32][][]byte{1: {[]byte("record")}}, records)
		return rejection
	}})
	require.ErrorIs(t, err, rejection)
	requireFileContent(t, fs, name, content)
}
