package objectstore

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/archive"
)

// The limit on the size of a file fails a write as a full file system does. It applies to the process, so the test is not parallel.
func TestFailedWriteKeepsThePreviousObject(t *testing.T) {
	root := t.TempDir()
	bucket := openBucket(t, "file://"+root, testKey)
	expected := putRandomObject(t, bucket, archive.MaxObjectSize)
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: archive.MaxObjectSize / 2, Max: limit.Max}))
	err := bucket.PutObject(t.Context(), testName, make([]byte, archive.MaxObjectSize))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.ErrorIs(t, err, syscall.EFBIG)

	actual, err := bucket.GetRange(t.Context(), testName, 0, archive.MaxObjectSize)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	files, err := os.ReadDir(filepath.Dir(filepath.Join(root, testPrefix, testName)))
	require.NoError(t, err)
	require.Len(t, files, 1, "the partial file is removed")
}
