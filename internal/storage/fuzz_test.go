package storage

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// addBlockTrailers cuts data into blocks with valid trailers, so that fuzzing reaches the code behind the checksums.
func addBlockTrailers(data []byte, size int) []byte {
	blocks := make([]byte, divideRoundingUp(len(data), size)*size)
	copy(blocks, data)
	for index := range len(blocks) / size {
		putTrailer(blocks[index*size:][:size], uint32(index))
	}
	return blocks
}

func FuzzRemoveTrailer(f *testing.F) {
	f.Add(addTrailer([]byte("payload")))
	f.Fuzz(func(t *testing.T, unit []byte) {
		if payload, err := removeTrailer(unit, "unit"); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Equal(t, unit, addTrailer(payload))
		}
	})
}

func FuzzScanFrames(f *testing.F) {
	blocks := make([]byte, 2*blockSize)
	taggedLayout.encodeFrame(blocks, frameHeader{2, 1, blockSize}, make([]byte, blockSize), 0)
	f.Add(blocks)
	f.Fuzz(func(t *testing.T, data []byte) {
		frames, highestSequence, err := scanFrames(addBlockTrailers(data, blockSize), 0)
		require.NoError(t, err)
		for _, found := range frames {
			require.LessOrEqual(t, found.sequence, highestSequence)
			require.Less(t, len(found.copyPayload()), len(found.blocks))
		}
	})
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, 1<<31, true, []byte("base")), 2, false, nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		reencode := func(payload []byte) (encoded []byte, isWellFormed bool) {
			isWellFormed = decodeRecords(payload, func(_ int, key uint32, base bool, record []byte) {
				encoded = appendRecord(encoded, key, base, record)
			})
			return encoded, isWellFormed
		}
		canonical, _ := reencode(payload)
		require.LessOrEqual(t, len(canonical), len(payload))
		encoded, isWellFormed := reencode(canonical)
		require.True(t, isWellFormed)
		require.Equal(t, canonical, encoded)
	})
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(encodeManifest([]manifestEntry{{1, blockSize}, {4, defaultSegmentSize}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, err := decodeManifest(data); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Equal(t, data, encodeManifest(entries))
		}
	})
}

func FuzzDecodeIndexState(f *testing.F) {
	f.Add([]byte{9, 2, 1, 0, 30, 2, 5, 6, 1})
	f.Fuzz(func(t *testing.T, payload []byte) {
		state, err := decodeIndexState(addTrailer(payload), len(payload)%2 == 0)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		decoded, err := decodeIndexState(encodeIndexState(state, len(payload)%2 == 0), len(payload)%2 == 0)
		require.NoError(t, err)
		require.Equal(t, state, decoded)
	})
}

type readOnlyFile struct {
	File
	content io.ReaderAt
}

func (f readOnlyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.content.ReadAt(buffer, offset)
}

func FuzzReadRun(f *testing.F) {
	block := make([]byte, runBlockSize)
	block[runCountOffset] = runBlockCapacity
	f.Add(slices.Concat(block, block, block), uint64(0))
	f.Fuzz(func(t *testing.T, data []byte, hash uint64) {
		blockCount := uint64(len(data)/runBlockSize + 1)
		r := &run{runInfo: runInfo{entryCount: blockCount * runBlockLoad, blockCount: blockCount}}
		// The filter admits every hash.
		filter := addBlockTrailers(bytes.Repeat([]byte{0xff}, int(r.getFilterBlockCount())*runBlockSize), filterLineSize)
		blocks := addBlockTrailers(slices.Concat(filter, data, []byte{0}), runBlockSize)
		copy(blocks, filter)
		r.file = readOnlyFile{content: bytes.NewReader(blocks)}
		var entries []indexEntry
		for stream := newMergedStream([]*run{r}); ; {
			batch, err := stream.readBatch()
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
				return
			}
			if len(batch) == 0 {
				break
			}
			entries = append(entries, batch...)
		}
		values, err := r.findValues(hash, nil, make([]byte, lookupBlockCount*runBlockSize))
		require.NoError(t, err)
		for _, value := range values {
			require.Contains(t, entries, indexEntry{hash, value})
		}
	})
}

func FuzzDecodeCompactBlock(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1}, runBlockSize), uint32(1000), uint32(7))
	f.Fuzz(func(t *testing.T, data []byte, entryCount, maxValue uint32) {
		r := &run{runInfo: runInfo{entryCount: uint64(entryCount) + 1, values: valueRange{0, uint64(maxValue)}}, isCompact: true}
		if _, _, err := r.decodeCompactBlock(nil, slices.Concat(data, make([]byte, runBlockSize))[:runBlockSize], 0, 1<<63); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
