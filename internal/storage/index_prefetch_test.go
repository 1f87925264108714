package storage_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// Inserts, flushes and merges happen between a Prefetch and the lookups of its keys.
func TestPrefetchChangesNoResult(t *testing.T) {
	random, scheduler, model := rand.New(rand.NewPCG(1, 1)), &memfs.Scheduler{}, indexModel{}
	index, err := storage.OpenIndex(createOSFS(t), scheduler, "index", nil, storage.IndexOptions{MemtableEntries: 150})
	require.NoError(t, err)
	var previousKeys []storage.IndexKey
	for value := uint64(0); value < 3000; {
		keys := make([]storage.IndexKey, random.IntN(storage.MaxPrefetchKeys+1))
		for position := range keys {
			number := random.Uint64N(4000)
			keys[position] = getKey(number, number%3 == 0)
		}
		index.Prefetch(keys)
		for _, key := range slices.Concat(keys, previousKeys) {
			model.requireKey(t, index, key)
		}
		for _, key := range keys {
			value++
			index.Insert(key, value)
			model[key] = slices.Insert(model[key], 0, value)
		}
		require.NoError(t, scheduler.RunAll())
		for _, key := range keys {
			model.requireKey(t, index, key)
		}
		previousKeys = keys
	}
}

func TestPrefetchLeavesDamagedFilterToFind(t *testing.T) {
	for name, damageFile := range map[string]func(t *testing.T, fs storage.FS, name string){
		"zeroed":    func(t *testing.T, fs storage.FS, name string) { writeAt(t, fs, name, make([]byte, 512), 0) },
		"truncated": func(t *testing.T, fs storage.FS, name string) { truncateFile(t, fs, name, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			fs, scheduler := createOSFS(t), &memfs.Scheduler{}
			index, err := storage.OpenIndex(fs, scheduler, "index", nil, storage.IndexOptions{MemtableEntries: 100})
			require.NoError(t, err)
			for number := range uint64(101) {
				index.Insert(getKey(number, false), number)
			}
			require.NoError(t, scheduler.RunAll())
			damageFile(t, fs, listFiles(t, fs)[0])
			index.Prefetch([]storage.IndexKey{getKey(0, false)})
			_, err = index.Find(getKey(0, false), nil)
			require.ErrorIs(t, err, storage.ErrCorrupt)
		})
	}
}
