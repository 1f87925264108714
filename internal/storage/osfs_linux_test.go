//go:build amd64 || arm64

package storage

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// An ordinary system call keeps the only processor, so a runnable goroutine would wait until it returns.
func TestOtherGoroutinesRunDuringEveryFileOperation(t *testing.T) {
	t.Setenv("ESCROWDB_RAW_IO", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fs, err := NewOSFS(t.TempDir())
	require.NoError(t, err)
	defer fs.Close()
	var file File
	block := make([]byte, 1<<20)[:4096] // A large allocation is aligned for direct I/O.
	operations := []struct {
		name string
		run  func() error
	}{
		{"Create", func() (err error) { file, err = fs.Create("a"); return err }},
		{"WriteAt", func() error { _, err := file.WriteAt(block, 0); return err }},
		{"Sync", func() error { return file.Sync() }},
		{"Truncate", func() error { return file.Truncate(8192) }},
		{"Size", func() error { _, err := file.Size(); return err }},
		{"Close", func() error { return file.Close() }},
		{"Rename", func() error { return fs.Rename("a", "b") }},
		{"SyncDirectory", fs.SyncDirectory},
		{"Stat", func() error { _, err := fs.Stat("b"); return err }},
		{"List", func() error { _, err := fs.List(); return err }},
		{"OpenDirect", func() (err error) { file, err = fs.OpenDirect("b"); return err }},
		{"direct WriteAt", func() error { _, err := file.WriteAt(block, 0); return err }},
		{"Remove", func() error { return fs.Remove("b") }},
	}
	// The monitor thread can deliver a result before its caller has yielded, or take the processor during a slow call.
	const passCount = 10
	yieldCounts := make([]int, len(operations))
	for range passCount {
		for index, operation := range operations {
			var hasRun atomic.Bool
			go hasRun.Store(true)
			if require.NoError(t, operation.run(), operation.name); hasRun.Load() {
				yieldCounts[index]++
			}
		}
	}
	for index, operation := range operations {
		require.Greater(t, yieldCounts[index], passCount/2, operation.name)
	}
}

// The roots of these file systems have the same inode number, as a file and its copy in a volume snapshot do.
func TestFilesOnTwoDevicesHaveDifferentIDs(t *testing.T) {
	fs, err := NewOSFS("/")
	require.NoError(t, err)
	defer fs.Close()
	first, firstErr := fs.Stat("proc")
	second, secondErr := fs.Stat("sys")
	if firstErr != nil || secondErr != nil {
		t.Skipf("/proc or /sys is missing: %v, %v", firstErr, secondErr)
	}
	require.NotEqual(t, first.ID, second.ID)
}
