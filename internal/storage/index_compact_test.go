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

// fillCompactIndex flushes the keys of each value separately, and returns the index after a restart.
func fillCompactIndex(t testing.TB, fs storage.FS, memtableEntries int, keysByValue [][]storage.IndexKey) *storage.Index {
	scheduler, options := &memfs.Scheduler{}, storage.IndexOptions{MemtableEntries: memtableEntries, IsCompact: true}
	index, err := storage.OpenIndex(fs, scheduler, "filter", nil, options)
	require.NoError(t, err)
	for value, keys := range keysByValue {
		for _, key := range keys {
			index.Insert(key, uint64(value))
		}
		require.NoError(t, scheduler.RunAll())
		index.FlushBelow(uint64(value + 1))
		require.NoError(t, scheduler.RunAll())
	}
	state, _ := index.Checkpoint()
	index, err = storage.OpenIndex(fs, scheduler, "filter", state, options)
	require.NoError(t, err)
	return index
}

func TestCompactIndexMatchesModel(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		model, keysByValue := indexModel{}, make([][]storage.IndexKey, 1+random.IntN(60))
		for value := range keysByValue {
			for range random.IntN(300) {
				key := getKey(random.Uint64N(20_000), false)
				if random.IntN(10) == 0 { // These overflow their blocks.
					key.Hash = []uint64{0, 1 << 63, math.MaxUint64}[random.IntN(3)]
				}
				keysByValue[value], model[key] = append(keysByValue[value], key), slices.Insert(model[key], 0, uint64(value))
			}
		}
		index := fillCompactIndex(t, memfs.New(), 1+random.IntN(200), keysByValue)
		for key := range model {
			model.requireKey(t, index, key)
			model.requireKey(t, index, getKey(random.Uint64(), false))
		}
	})
}

func TestPrefetchChangesNoResultOfCompactIndex(t *testing.T) {
	random, model, keysByValue := rand.New(rand.NewPCG(1, 1)), indexModel{}, generateKeysByValue(7, 3000)
	keysByValue = append(keysByValue, generateKeysByValue(1, 5)...) // Its distances exceed one read.
	for value := range keysByValue {
		for range 40 { // These overflow their blocks.
			keysByValue[value] = append(keysByValue[value], storage.IndexKey{Hash: 1<<63 + random.Uint64N(1<<30)<<17})
		}
		for _, key := range keysByValue[value] {
			model[key] = slices.Insert(model[key], 0, uint64(value))
		}
	}
	index := fillCompactIndex(t, createOSFS(t), 1000, keysByValue)
	for stored := range slices.Chunk(slices.Concat(keysByValue...), storage.MaxPrefetchKeys-1) {
		keys := append(slices.Clone(stored), getKey(random.Uint64(), false))
		index.Prefetch(keys)
		for _, key := range keys {
			model.requireKey(t, index, key)
		}
	}
}

func generateKeysByValue(valueCount, keysPerValue int) [][]storage.IndexKey {
	keysByValue := make([][]storage.IndexKey, valueCount)
	for number := range valueCount * keysPerValue {
		keysByValue[number/keysPerValue] = append(keysByValue[number/keysPerValue], getKey(uint64(number), false))
	}
	return keysByValue
}

func TestCompactIndexHasAtMostFourRuns(t *testing.T) {
	for _, valueCount := range []int{10, 100, 1000, 3000} {
		index := fillCompactIndex(t, memfs.New(), 16, generateKeysByValue(valueCount, 16))
		require.LessOrEqual(t, len(index.ListRunLimits()), 4, "%d values", valueCount)
	}
}

func TestCompactIndexTakesAboutFourBytesPerEntry(t *testing.T) {
	const valueCount, keysPerValue = 8, 128 << 10
	var size int64
	for _, written := range fillCompactIndex(t, memfs.New(), 0, generateKeysByValue(valueCount, keysPerValue)).AppendRanges(nil) {
		size += written.End - written.Start
	}
	require.InDelta(t, 4.3, float64(size)/(valueCount*keysPerValue), 0.1)
}

func BenchmarkCompactIndexMiss(b *testing.B) {
	index := fillCompactIndex(b, createOSFS(b), 0, generateKeysByValue(100, 128<<10))
	for name, prefetchCount := range map[string]int{"single": 0, "prefetched": storage.MaxPrefetchKeys} {
		b.Run(name, func(b *testing.B) {
			var keys [storage.MaxPrefetchKeys]storage.IndexKey
			for number := uint64(1 << 40); b.Loop(); number++ {
				if number%storage.MaxPrefetchKeys == 0 {
					for position := range keys {
						keys[position] = getKey(number+uint64(position), false)
					}
					index.Prefetch(keys[:prefetchCount])
				}
				if _, err := index.Find(keys[number%storage.MaxPrefetchKeys], nil); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(index.ListRunLimits())), "runs")
		})
	}
}
