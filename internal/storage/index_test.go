package storage_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// getKey hashes number with the SplitMix64 finalizer.
func getKey(number uint64, isOrdered bool) storage.IndexKey {
	hash := (number + 1) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	key := storage.IndexKey{Hash: hash ^ hash>>31}
	if isOrdered {
		key.Order = 1 + number/100
	}
	return key
}

type indexModel map[storage.IndexKey][]uint64 // newest first

func (m indexModel) requireKey(t *testing.T, index *storage.Index, key storage.IndexKey) {
	values, err := index.Find(key, []uint64{0})
	if err != nil || !slices.Equal(values[1:], m[key]) {
		t.Fatalf("key %+v has values %v, expected %v; error: %v", key, values[1:], m[key], err)
	}
}

func TestIndexRecoversCheckpointAfterCrashes(t *testing.T) {
	runSeeds(t, 80, func(t *testing.T, random *rand.Rand) {
		fs, model := memfs.New(), indexModel{}
		options := storage.IndexOptions{MemtableEntries: 1 + random.IntN(60), IsPaced: random.IntN(2) == 0}
		generateKey := func() storage.IndexKey {
			// A few frequent hashes, some at the ends of the range, overflow their blocks.
			if random.IntN(10) == 0 {
				return storage.IndexKey{Hash: []uint64{0, 1 << (64 - storage.IndexHashBits), 1 << 63, math.MaxUint64}[random.IntN(4)]}
			}
			number := random.Uint64N(5000)
			return getKey(number, number%3 > 0)
		}
		var durableState []byte
		var durableCovered uint64
		for range 6 {
			scheduler := &memfs.Scheduler{}
			index, err := storage.OpenIndex(fs, scheduler, "index", durableState, options)
			require.NoError(t, err)
			require.Equal(t, durableCovered, index.GetCoveredLimit())
			for key := range model {
				model[key] = slices.DeleteFunc(model[key], func(value uint64) bool { return value >= durableCovered })
				model.requireKey(t, index, key)
			}
			value := max(durableCovered, 3*storage.MaxIndexSpan-100)
			var finishCheckpoint func()
			runUntilFailure(t, random, fs, scheduler, func() {
				for range random.IntN(8) {
					key := generateKey()
					value += random.Uint64N(3)
					index.Insert(key, value)
					model[key] = slices.Insert(model[key], 0, value)
					model.requireKey(t, index, generateKey())
				}
				if index.HasPendingStep() {
					index.StartStep()
				}
				if choice := random.IntN(10); choice == 0 {
					state, release := index.Checkpoint()
					covered := index.GetCoveredLimit()
					finishCheckpoint = func() {
						durableState, durableCovered = state, covered
						release()
					}
				} else if choice == 1 && finishCheckpoint != nil {
					finishCheckpoint()
				}
			})
		}
	})
}

const (
	filledMemtableEntries = 1000
	// filledKeyCount fills 63 memtables, which leaves three runs on each of three levels.
	filledKeyCount = 63*filledMemtableEntries + 1
)

func fillIndex(t *testing.T, fs storage.FS, isOrdered bool) (state []byte) {
	scheduler := &memfs.Scheduler{}
	index, err := storage.OpenIndex(fs, scheduler, "index", nil, storage.IndexOptions{MemtableEntries: filledMemtableEntries})
	require.NoError(t, err)
	for number := range uint64(filledKeyCount) {
		indexModel{}.requireKey(t, index, getKey(number, isOrdered))
		index.Insert(getKey(number, isOrdered), number)
		require.NoError(t, scheduler.RunAll())
	}
	state, release := index.Checkpoint()
	release()
	index.Close()
	require.NoError(t, scheduler.RunAll())
	// The 63 flushes are merged in fours, but in sixteens if no lookup probes them.
	require.Len(t, listFiles(t, fs), map[bool]int{false: 3 + 3 + 3, true: 3 + 15}[isOrdered])
	return state
}

func TestIndexReadsOncePerMatchingRun(t *testing.T) {
	for isOrdered, readsPerLookup := range map[bool]float64{false: 9, true: 0} {
		fs := &countingFS{FS: memfs.New()}
		index, err := storage.OpenIndex(fs, &memfs.Scheduler{}, "index", fillIndex(t, fs, isOrdered), storage.IndexOptions{})
		require.NoError(t, err)
		for number := range uint64(1000) {
			indexModel{}.requireKey(t, index, getKey(filledKeyCount+number, isOrdered))
		}
		require.InDelta(t, readsPerLookup, float64(fs.readCount)/1000, readsPerLookup/50)
		for number := range index.GetCoveredLimit() {
			key := getKey(number, isOrdered)
			indexModel{key: {number}}.requireKey(t, index, key)
		}
	}
}

func TestIndexReportsDamage(t *testing.T) {
	fs := memfs.New()
	state := fillIndex(t, fs, false)
	openIndex := func(state []byte) (*storage.Index, error) {
		return storage.OpenIndex(fs, &memfs.Scheduler{}, "index", state, storage.IndexOptions{})
	}
	name := listFiles(t, fs)[0]
	index, err := openIndex(state)
	require.NoError(t, err)
	const filterOffset, entriesOffset = 3, 10_000
	for _, offset := range []int64{filterOffset, entriesOffset} {
		flipByte(t, fs, name, offset)
		var findErr error
		for number := uint64(0); number < index.GetCoveredLimit() && findErr == nil; number++ {
			_, findErr = index.Find(getKey(number, false), nil)
		}
		require.ErrorIs(t, findErr, storage.ErrCorrupt)
		flipByte(t, fs, name, offset)
	}

	_, err = openIndex(state[1:])
	require.ErrorIs(t, err, storage.ErrCorrupt)
	truncateFile(t, fs, name, 512)
	_, err = openIndex(state)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	require.NoError(t, fs.Remove(name))
	_, err = openIndex(state)
	require.ErrorIs(t, err, storage.ErrCorrupt)

	require.NoError(t, storage.WriteFile(fs, "index2.run-000001", nil))
	_, err = openIndex(nil)
	require.NoError(t, err)
	require.Equal(t, []string{"index2.run-000001"}, listFiles(t, fs))
}
