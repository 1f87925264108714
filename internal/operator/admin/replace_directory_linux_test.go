package admin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// What a concurrent reader can see, a crash can leave.
func TestDataDirectoryExistsThroughoutItsReplacement(t *testing.T) {
	root := t.TempDir()
	if errors.Is(exchangePaths(t.TempDir(), t.TempDir()), errors.ErrUnsupported) {
		t.Skip("the file system of the temporary directory lacks RENAME_EXCHANGE")
	}
	path, newPath := filepath.Join(root, "data"), filepath.Join(root, "rebuilt")
	replaceDisk := func(number int) {
		oldPath := fmt.Sprint(path, ".fenced-", number)
		require.NoError(t, os.MkdirAll(filepath.Join(newPath, fmt.Sprint(number)), 0o700))
		hasOld, err := replaceDirectory(path, newPath, oldPath)
		require.NoError(t, err)
		require.DirExists(t, filepath.Join(path, fmt.Sprint(number)))
		if require.Equal(t, number > 0, hasOld); hasOld {
			require.DirExists(t, filepath.Join(oldPath, fmt.Sprint(number-1)))
		}
	}
	replaceDisk(0)
	var isDone, wasMissing atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !isDone.Load() {
			if _, err := os.Stat(path); err != nil {
				wasMissing.Store(true)
			}
		}
	})
	defer reader.Wait()
	defer isDone.Store(true)
	for number := range 300 {
		replaceDisk(1 + number)
	}
	require.False(t, wasMissing.Load())
}
