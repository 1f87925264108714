package storage_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// badBlockFS fails every read of one block until it is written.
type badBlockFS struct {
	storage.FS
	name   string
	offset int64
	// isTemporary makes the creation of any file end the failures, as if the whole device had returned.
	isTemporary bool
}

type badBlockFile struct {
	storage.File
	fs   *badBlockFS
	name string
}

func (fs *badBlockFS) Create(name string) (storage.File, error) {
	if fs.isTemporary {
		fs.name = ""
	}
	return fs.FS.Create(name)
}

func (fs *badBlockFS) Open(name string) (storage.File, error) {
	file, err := fs.FS.Open(name)
	return badBlockFile{file, fs, name}, err
}

func (fs *badBlockFS) OpenDirect(name string) (storage.File, error) { return fs.Open(name) }

func (f badBlockFile) hasBadBlock(data []byte, offset int64) bool {
	return f.name == f.fs.name && offset <= f.fs.offset && f.fs.offset < offset+int64(len(data))
}

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.hasBadBlock(buffer, offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badBlockFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.hasBadBlock(data, offset) {
		f.fs.name = ""
	}
	return f.File.WriteAt(data, offset)
}

func TestWALRecoversAroundUnreadableBlock(t *testing.T) {
	const segmentName = "wal.000001"
	options := storage.WALOptions{SegmentSize: 8 * blockSize}
	original, scheduler := memfs.New(), new(memfs.Scheduler)
	require.NoError(t, storage.FormatWAL(original, options))
	wal, _, err := storage.OpenWAL(original, scheduler, options)
	require.NoError(t, err)
	// Block 0 is superseded, block 1 is needed, and blocks 2 and 3 are the last frame. The spare is wal.000002.
	last := make([]byte, blockSize)
	for index, record := range [][]byte{{1}, {2}, last} {
		wal.Append(0, index < 2, record)
		wal.Flush()
		require.NoError(t, scheduler.RunAll())
	}
	for name, testCase := range map[string]struct {
		fileName   string
		blockIndex int64
		isCorrupt  bool
	}{
		"superseded frame":          {segmentName, 0, false},
		"needed frame":              {segmentName, 1, true},
		"start of the last frame":   {segmentName, 2, true},
		"end of the last frame":     {segmentName, 3, true},
		"block after the last":      {segmentName, 4, true},
		"unused block":              {segmentName, 5, false},
		"first block of the spare":  {"wal.000002", 0, true},
		"second block of the spare": {"wal.000002", 1, false},
		"manifest":                  {"wal.manifest", 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := &badBlockFS{FS: original.Clone(), name: testCase.fileName, offset: testCase.blockIndex * blockSize}
			_, records, err := storage.OpenWAL(fs, new(memfs.Scheduler), options)
			if !testCase.isCorrupt {
				require.NoError(t, err)
				require.Equal(t, [][]byte{{2}, last}, records[0])
				require.Empty(t, fs.name, "the block must be rewritten")
				return
			}
			require.ErrorIs(t, err, storage.ErrCorrupt)

			fs.isTemporary = true
			_, _, err = storage.OpenWAL(fs, new(memfs.Scheduler), options)
			require.ErrorIs(t, err, syscall.EIO)
			require.NotErrorIs(t, err, storage.ErrCorrupt)
			_, records, err = storage.OpenWAL(fs, new(memfs.Scheduler), options)
			require.NoError(t, err)
			require.Equal(t, [][]byte{{2}, last}, records[0])
		})
	}
}
