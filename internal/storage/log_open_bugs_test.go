package storage_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// denseFS is a file system that cannot punch holes.
type denseFS struct{ storage.FS }

type denseFile struct{ storage.File }

func (denseFile) PunchHole(int64, int64) error { return errors.ErrUnsupported }

func (d denseFS) Create(name string) (storage.File, error) {
	file, err := d.FS.Create(name)
	return denseFile{file}, err
}

func (d denseFS) OpenDirect(name string) (storage.File, error) {
	file, err := d.FS.OpenDirect(name)
	return denseFile{file}, err
}

func TestDeletedPrefixIsFreedWithoutHolePunching(t *testing.T) {
	const size = 1 << 20
	fs, scheduler := denseFS{memfs.New()}, new(memfs.Scheduler)
	log, err := storage.OpenLog(fs, scheduler, "history", storage.LogState{})
	require.NoError(t, err)
	log.Append(bytes.Repeat([]byte{1}, size))
	log.Sync(func(storage.LogState) {})
	require.NoError(t, scheduler.RunAll())
	log.DeletePrefix(size)
	for log.ReleasePrefix(log.GetStart()); log.HasFreeStep(); {
		log.StartFreeStep()
		require.NoError(t, scheduler.RunAll())
	}
	file, err := fs.Open("history")
	require.NoError(t, err)
	stored := make([]byte, size)
	count, _ := file.ReadAt(stored, 0)
	knownbugs.ExpectFailure(t, "k23-no-hole-punching", func(t require.TestingT) { require.Less(t, bytes.Count(stored[:count], []byte{1}), size/2) })
}
