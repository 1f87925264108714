package node

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// restoringHost fails in its first turn, and calls restore in RestoreDeletedFiles.
type restoringHost struct {
	fakeHost
	restore func() error
}

func (*restoringHost) Flush() error                 { return syscall.ENOSPC }
func (h *restoringHost) RestoreDeletedFiles() error { return h.restore() }

// newStoppedLoop returns an event loop on path whose host calls restore with its open file system.
func newStoppedLoop(t *testing.T, path string, restore func(fs storage.FS) error) *eventLoop {
	template, _ := startLoop(t, t.TempDir(), succeed, succeed)
	directory, err := lockDataDirectory(path)
	require.NoError(t, err)
	t.Cleanup(directory.unlock)
	return &eventLoop{
		directory: directory, backend: &backend{inbox: newInbox()}, logger: template.logger, chooseRecovery: chooseRecovery,
		tickInterval: template.tickInterval, reopenDelay: template.reopenDelay,
		openHost: func(fs storage.FS, _ storage.Scheduler) (host, error) {
			return &restoringHost{restore: func() error { return restore(fs) }}, nil
		},
	}
}

func TestFilesStayOpenUntilDeletedOnesAreRestored(t *testing.T) {
	attemptCount := 0
	loop := newStoppedLoop(t, t.TempDir(), func(fs storage.FS) error {
		require.NoError(t, fs.SyncDirectory())
		if attemptCount++; attemptCount < 3 {
			return syscall.ENOSPC
		}
		return nil
	})
	require.ErrorIs(t, loop.runHost(context.Background()), syscall.ENOSPC)
	require.Equal(t, 3, attemptCount)
}

func TestDeletedDirectoryIsCreatedAndLockedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	loop := newStoppedLoop(t, path, func(fs storage.FS) error {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, storage.WriteFile(fs, "file", nil))
		return nil
	})
	require.ErrorIs(t, loop.runHost(context.Background()), syscall.ENOSPC)
	require.FileExists(t, filepath.Join(path, "file"))
	_, err := lockDataDirectory(path)
	require.ErrorContains(t, err, "in use by another process")
}

func TestQuarantineKeepsTheRecordOfAnExposure(t *testing.T) {
	path := t.TempDir()
	directory, err := lockDataDirectory(path)
	require.NoError(t, err)
	defer directory.unlock()
	for _, name := range []string{"exposed-by-remote-witness", "wal.000001"} {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
	}
	quarantinePath, err := directory.quarantineFiles()
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(path, "exposed-by-remote-witness"))
	require.FileExists(t, filepath.Join(quarantinePath, "wal.000001"))
}

// The disk has room for the quarantine or for the new copy. The quarantine may have the last intact copy of a block.
func TestFullDiskKeepsItsQuarantine(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(path, "shard-0.stream-0"), nil, 0o600))
	var writeCount atomic.Int64
	listQuarantinedFiles := func() []string {
		paths, _ := filepath.Glob(filepath.Join(path, quarantinePrefix+"*", "*")) // The pattern is valid.
		return paths
	}
	loop, _ := startLoop(t, path, succeed, func() error {
		switch {
		case writeCount.Add(1) == 1:
			return storage.ErrCorrupt
		case len(listQuarantinedFiles()) > 0:
			return syscall.ENOSPC
		}
		return nil
	})
	var response *wire.Response
	for writeCount.Load() < 5 {
		response = receiveValue(t, submitRequests(loop.backend, 1, testTimeout))
	}
	require.Len(t, listQuarantinedFiles(), 1)
	require.Contains(t, loop.describeFailure(syscall.ENOSPC), "move its quarantine-* directory")
	knownbugs.ExpectFailure(t, "quarantine-leaves-no-room", func(t require.TestingT) { require.Equal(t, wire.Code_OK, response.Code) })
}
