package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func TestCopyOfACompactIndexReplacesItsContent(t *testing.T) {
	const valueCount = 40
	keysByValue := generateKeysByValue(valueCount, 2000)
	source := fillCompactIndex(t, memfs.New(), 3000, keysByValue)
	sourceState, _ := source.Checkpoint()
	fs, scheduler := memfs.New(), new(memfs.Scheduler)
	openIndex := func(state []byte) *storage.Index {
		index, err := storage.OpenIndex(fs, scheduler, "copy", state, storage.IndexOptions{IsCompact: true, MemtableEntries: 3000})
		require.NoError(t, err)
		return index
	}
	index := openIndex(nil)
	for value, keys := range keysByValue[:2] {
		for _, key := range keys {
			index.Insert(key, uint64(value))
		}
	}
	var copied *storage.IndexCopy
	// The second copy cancels the first.
	for _, stepLimit := range []int{1, 1000} {
		var err error
		copied, err = index.StartCopy(sourceState)
		require.NoError(t, err)
		for range stepLimit {
			if runID, block, found := copied.FindMissingBlock(); found {
				require.False(t, copied.TryFinish())
				blocks, err := source.ReadRunBlocks(runID, block)
				require.NoError(t, err)
				require.True(t, copied.AddBlocks(runID, block, blocks))
				require.False(t, copied.AddBlocks(runID, block, blocks))
				require.NoError(t, scheduler.RunAll())
			}
		}
	}
	require.True(t, copied.TryFinish())
	state, release := index.Checkpoint()
	release()
	index.Close()
	require.NoError(t, scheduler.RunAll())
	index = openIndex(state)
	require.EqualValues(t, valueCount, index.GetCoveredLimit())
	for value, keys := range keysByValue {
		for _, key := range keys[:100] {
			values, err := index.Find(key, nil)
			require.NoError(t, err)
			require.Equal(t, []uint64{uint64(value)}, values)
		}
	}
}
