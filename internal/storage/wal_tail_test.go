package storage_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPowerLossNeverMakesTailUncertain(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		f := newWALFixture(t)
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
	marker := []byte("last record")
	for frameCount := range 40 {
		for _, damage := range []func(block []byte){func(block []byte) { clear(block) }, func(block []byte) { copy(block, "overwritten") }} {
			f := newWALFixture(t)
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
