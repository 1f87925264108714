package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func TestPacedIndexWaitsForStepsUnlessItIsBehind(t *testing.T) {
	const memtableEntries = 8192
	fs, scheduler := memfs.New(), &memfs.Scheduler{}
	index, err := storage.OpenIndex(fs, scheduler, "index", nil, storage.IndexOptions{MemtableEntries: memtableEntries, IsPaced: true})
	require.NoError(t, err)
	var keyCount uint64
	insertKeysUntil := func(end uint64) {
		for ; keyCount < end; keyCount++ {
			index.Insert(getKey(keyCount, true), keyCount)
			require.NoError(t, scheduler.RunAll())
		}
	}
	runSteps := func() (stepCount int) {
		for ; index.HasPendingStep(); stepCount++ {
			index.StartStep()
			require.NoError(t, scheduler.RunAll())
		}
		return stepCount
	}

	insertKeysUntil(memtableEntries + 100)
	require.Empty(t, listFiles(t, fs))
	require.GreaterOrEqual(t, runSteps(), 8)
	require.EqualValues(t, memtableEntries, index.GetCoveredLimit())

	insertKeysUntil(24*memtableEntries + memtableEntries/2)
	require.EqualValues(t, 24*memtableEntries, index.GetCoveredLimit())
	_, release := index.Checkpoint()
	release()
	require.Equal(t, 16, runSteps(), "one removal per merged run")
	require.Len(t, listFiles(t, fs), 1+8)
	for number := range keyCount {
		key := getKey(number, true)
		indexModel{key: {number}}.requireKey(t, index, key)
	}
}

func TestRemoverFreesLargeFileInSteps(t *testing.T) {
	fs, scheduler := memfs.New(), &memfs.Scheduler{}
	require.NoError(t, storage.WriteFile(fs, "large", make([]byte, 5<<20)))
	var remover storage.Remover
	remover.AddFiles("large", "missing")
	for _, expectedSize := range []int{4 << 20, 2 << 20} {
		remover.StartStep(fs, scheduler, storage.LaneBulk)
		require.False(t, remover.HasPendingStep())
		require.NoError(t, scheduler.RunAll())
		require.Len(t, fs.GetContent("large"), expectedSize)
	}
	for remover.HasPendingStep() {
		remover.StartStep(fs, scheduler, storage.LaneBulk)
		require.NoError(t, scheduler.RunAll())
	}
	require.Empty(t, listFiles(t, fs))
}
