package storage_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
)

func TestDeferredBaseTakesEffectAtItsBeginning(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		f := newWALFixture(t)
		var history []walRecord
		frameHistories := [][]walRecord{nil} // by sequence
		for range 10 {
			beginIndexes := map[uint32]int{} // into history
			appendRecord := func(record walRecord) {
				history = append(history, record)
				if f.Append(record.key, record.base, record.data); record.base {
					delete(beginIndexes, record.key)
				}
			}
			runUntilFailure(t, random, f.fs, f.scheduler, func() {
				record := walRecord{random.Uint32N(2), true, generateBytes(random, 1+random.IntN(blockSize))}
				switch index, isBegun := beginIndexes[record.key]; random.IntN(5) {
				case 0:
					f.BeginBase(record.key)
					if slices.ContainsFunc(history, func(earlier walRecord) bool { return earlier.key == record.key }) {
						beginIndexes[record.key] = len(history)
					}
				case 1:
					require.Equal(t, isBegun, f.FinishBase(record.key, record.data))
					if isBegun {
						history = slices.Insert(slices.Clone(history), index, record)
						if delete(beginIndexes, record.key); beginIndexes[1-record.key] > index {
							beginIndexes[1-record.key]++
						}
					}
				}
				appendRecord(walRecord{random.Uint32N(2), random.IntN(20) == 0, generateBytes(random, 1+random.IntN(blockSize))})
				if !f.IsSyncing() {
					frameHistories = append(frameHistories, slices.Clip(history))
				}
				f.Flush()
			})
			records := f.reopenWAL()
			frameHistories = frameHistories[:f.GetSequence()+1]
			history = frameHistories[f.GetSequence()]
			require.Equal(t, replayRecords(history), records)
		}
	})
}

func TestDeferredBaseNeedsSectorTags(t *testing.T) {
	f := newUpgradingWALFixture(t, 1)
	f.commitRecord(1, true, []byte("old base"))
	f.BeginBase(1)
	f.EnableSectorTags()
	require.False(t, f.FinishBase(1, []byte("base")))
}

func TestSalvageWALKeepsRecordsFromDeferredBaseUpToLostFrame(t *testing.T) {
	f := newWALFixture(t)
	f.commitRecord(1, true, []byte("old base"))
	f.BeginBase(1)
	for _, text := range []string{"before the lost frame", "lost", "after the lost frame"} {
		f.commitRecord(1, false, []byte(text))
	}
	require.True(t, f.FinishBase(1, []byte("new base")))
	f.commitRecord(1, false, []byte("after the base"))
	writeAt(t, f.fs, firstSegmentName, make([]byte, blockSize), 2*blockSize)

	records, err := storage.SalvageWAL(f.fs)
	require.NoError(t, err)
	require.Equal(t, map[uint32][][]byte{1: {[]byte("new base"), []byte("before the lost frame")}}, records)
}

// A new replica can start a checkpoint before its first record, while nothing keeps the frames from being recycled.
func TestDeferredBaseOfAKeyWithoutRecordsNeedsNoRecycledFrame(t *testing.T) {
	f := newWALFixture(t)
	f.BeginBase(1)
	for range 200 {
		f.commitRecord(2, true, make([]byte, blockSize))
	}
	if !f.FinishBase(1, []byte("base")) {
		f.Append(1, true, []byte("base"))
	}
	f.commitRecord(1, false, []byte("later"))
	require.Equal(t, [][]byte{[]byte("base"), []byte("later")}, f.reopenWAL()[1])
}
