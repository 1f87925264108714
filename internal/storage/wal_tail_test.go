package storage_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPowerLossNeverMakesTailUncertain(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, random *rand.Rand) {
		f := newUpgradingWALFixture(t, random.IntN(2)*random.IntN(30))
		for range 20 {
			runUntilFailure(t, random, f.fs, f.scheduler, func() {
				f.Append(1, random.IntN(4) == 0, generateBytes(random, random.IntN(3*blockSize)))
				f.Flush()
			})
			f.reopenWAL()
			require.False(t, f.IsTailUncertain())
		}
	})
}

// The frame counts put the last frame in new, recycled and grown segments, and at the start of each.
func TestDamagedLastFrameMakesTailUncertain(t *testing.T) {
	t.Run("untagged", func(t *testing.T) { testDamagedLastFrame(t, math.MaxInt) })
	t.Run("tagged", func(t *testing.T) { testDamagedLastFrame(t, 0) })
}

func testDamagedLastFrame(t *testing.T, untaggedOpenCount int) {
	marker := []byte("last record")
	for frameCount := range 40 {
		for _, damage := range []func(block []byte){func(block []byte) { clear(block) }, func(block []byte) { copy(block, "overwritten") }} {
			f := newUpgradingWALFixture(t, untaggedOpenCount)
			for index := range frameCount {
				f.commitRecord(1, index%4 == 0, nil)
			}
			f.commitRecord(1, false, append(make([]byte, frameCount%3*frameCount/8*blockSize), marker...))
			for _, name := range listFiles(t, f.fs) {
				if offset := bytes.Index(f.fs.GetContent(name), marker); offset >= 0 {
					damage(f.fs.GetContent(name)[offset-offset%blockSize:][:blockSize])
				}
			}
			f.reopenWAL()
			require.EqualValues(t, frameCount, f.GetSequence())
			require.True(t, f.IsTailUncertain(), "after %d frames", frameCount)

			f.commitRecord(1, false, nil)
			f.fs.Crash(rand.New(rand.NewPCG(1, 1)))
			f.reopenWAL()
			require.True(t, f.IsTailUncertain(), "the state must outlast the erased frame")

			f.ClearUncertainTail()
			require.NoError(t, f.scheduler.RunAll())
			f.reopenWAL()
			require.False(t, f.IsTailUncertain())
		}
	}
}

func TestZerosOfEarlierReleaseAreReplacedWithFiller(t *testing.T) {
	f := newWALFixture(t)
	f.commitRecord(1, false, nil)
	clear(f.fs.GetContent(firstSegmentName)[blockSize:])
	f.reopenWAL()
	require.False(t, f.IsTailUncertain())

	clear(f.fs.GetContent(firstSegmentName)[blockSize:][:blockSize])
	f.reopenWAL()
	require.True(t, f.IsTailUncertain())
}

func TestTaggedSegmentsAreRecycledWithoutFiller(t *testing.T) {
	f := newWALFixture(t)
	for range 40 {
		f.commitRecord(1, true, nil)
	}
	marker, names := []byte("superseded record"), listFiles(t, f.fs)
	f.commitRecord(1, true, marker)
	for range 8 { // One more than a segment's frames.
		f.commitRecord(1, true, nil)
	}
	require.Equal(t, names, listFiles(t, f.fs))
	require.True(t, slices.ContainsFunc(names, func(name string) bool { return bytes.Contains(f.fs.GetContent(name), marker) }))
}

// Every subset of the sectors of the last frame keeps the content that a recycled segment had.
func TestSectorOfOlderFrameProvesTornWrite(t *testing.T) {
	const sectorSize = 512
	for oldSectorMask := 1; oldSectorMask < 1<<(blockSize/sectorSize); oldSectorMask++ {
		f := newWALFixture(t)
		frameCount := 30 + oldSectorMask%9
		for range frameCount {
			f.commitRecord(1, true, nil)
		}
		oldContents := map[string][]byte{}
		for _, name := range listFiles(t, f.fs) {
			oldContents[name] = bytes.Clone(f.fs.GetContent(name))
		}
		f.commitRecord(1, true, nil)
		for name, old := range oldContents {
			for offset := 0; offset+sectorSize <= len(old); offset += sectorSize {
				if oldSectorMask>>(offset%blockSize/sectorSize)&1 != 0 {
					copy(f.fs.GetContent(name)[offset:], old[offset:][:sectorSize])
				}
			}
		}
		f.reopenWAL()
		require.EqualValues(t, frameCount, f.GetSequence())
		require.False(t, f.IsTailUncertain(), "oldSectorMask %08b", oldSectorMask)
	}
}
