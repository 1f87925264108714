package storage

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A compact run has no Bloom filter, and is memory-mapped whole. Its blocks are:
//
//	first hash uint48 | entries | padding | entry count uint15, overflow flag | trailer
//
// An entry is the Rice code of the distance from the previous hash, and then its value less the run's lowest. A merge of n runs
// shortens the distances by as many bits as it adds to the values, so an entry takes 49 - log2(entries per value) bits.
const (
	compactHashBits      = IndexHashBits - 1
	compactHeaderBits    = 48
	compactBlockBits     = runCountOffset * 8
	compactOverflowFlag  = 1 << 15
	compactLoadPercent   = 95
	maxBitsPerRead       = 56
	compactRunLevelCount = 4
	// maxCompactRunCount bounds the runs of a compact Index while its merges lag.
	maxCompactRunCount = 12
)

// valueRange has the lowest and the highest value of a compact run.
type valueRange struct{ minimum, maximum uint64 }

// getFieldWidths returns the number of bits that a compact run stores verbatim of a distance and of a value.
func (r *runInfo) getFieldWidths() (distanceBits, valueBits uint64) {
	return uint64(bits.Len64((1<<compactHashBits)/r.entryCount) - 1), uint64(bits.Len64(r.values.maximum - r.values.minimum))
}

func (r *runInfo) getCompactHomeBlockCount() uint64 {
	distanceBits, valueBits := r.getFieldWidths()
	// The unary part of a distance averages its mean, in units of 2^distanceBits, less about 7/16.
	sixteenthsPerEntry := 16*(distanceBits+1+valueBits) + (16<<compactHashBits)/r.entryCount>>distanceBits - 7
	return divideRoundingUp(r.entryCount*sixteenthsPerEntry, 16*(compactBlockBits-compactHeaderBits)*compactLoadPercent/100)
}

// loadBits returns at least maxBitsPerRead bits of block from the bit position on.
func loadBits(block []byte, position uint64) uint64 {
	return binary.LittleEndian.Uint64(block[position/8:]) >> (position % 8)
}

func storeBits(block []byte, position, value uint64) {
	target := block[position/8:]
	binary.LittleEndian.PutUint64(target, binary.LittleEndian.Uint64(target)|value<<(position%8))
}

// decodeCompactBlock appends the entries of block whose shortened hashes are from minHash to maxHash. It also reports whether the
// next block may have more of those.
func (r *run) decodeCompactBlock(entries []indexEntry, block []byte, minHash, maxHash uint64) (_ []indexEntry, isContinued bool, _ error) {
	distanceBits, valueBits := r.getFieldWidths()
	count := binary.LittleEndian.Uint16(block[runCountOffset:])
	hash, position := loadBits(block, 0)&(1<<compactHeaderBits-1), uint64(compactHeaderBits)
	for range count &^ compactOverflowFlag {
		start := position
		for position < compactBlockBits && loadBits(block, position)&(1<<maxBitsPerRead-1) == 0 {
			position += maxBitsPerRead
		}
		if position < compactBlockBits {
			position += uint64(bits.TrailingZeros64(loadBits(block, position)))
		}
		if position+1+distanceBits+valueBits > compactBlockBits {
			return entries, false, newCorruptError("the entries of a block of %s exceed its size", r.name)
		}
		if hash += (position-start)<<distanceBits | loadBits(block, position+1)&(1<<distanceBits-1); hash > maxHash {
			return entries, false, nil
		}
		if position += 1 + distanceBits; hash >= minHash {
			entries = append(entries, indexEntry{hash << (64 - compactHashBits), r.values.minimum + loadBits(block, position)&(1<<valueBits-1)})
		}
		position += valueBits
	}
	return entries, count&compactOverflowFlag != 0, nil
}

// findCompactValues is findValues for a compact run.
func (r *run) findCompactValues(hash uint64, values []uint64, buffer []byte) (_ []uint64, err error) {
	hash >>= 64 - compactHashBits
	var found []indexEntry
	index := getHomeBlock(hash<<(64-compactHashBits), r.getHomeBlockCount())
	for isContinued := true; isContinued && index < r.blockCount && err == nil; index++ {
		if _, err = r.readBlocks(buffer[:runBlockSize], index); err == nil {
			found, isContinued, err = r.decodeCompactBlock(found, buffer[:runBlockSize], hash, hash)
		}
	}
	for _, entry := range found {
		values = append(values, entry.value)
	}
	return values, err
}

// addCompactEntries is addEntries for a compact run.
func (w *runWriter) addCompactEntries(entries []indexEntry) error {
	distanceBits, valueBits := w.run.getFieldWidths()
	homeBlockCount, block := w.run.getHomeBlockCount(), w.blocks.getBlock()
	for _, entry := range entries {
		hash := entry.hash >> (64 - compactHashBits)
		home := getHomeBlock(hash<<(64-compactHashBits), homeBlockCount)
		for w.blocks.index < home || (w.entryCount > 0 && w.position+(hash-w.lastHash)>>distanceBits+1+distanceBits+valueBits > compactBlockBits) {
			if w.blocks.index >= home {
				w.entryCount |= compactOverflowFlag
			}
			if err := w.finishBlock(); err != nil {
				return err
			}
			block = w.blocks.getBlock()
		}
		if w.entryCount == 0 {
			storeBits(block, 0, hash)
			w.position, w.lastHash = compactHeaderBits, hash
		}
		distance := hash - w.lastHash
		w.position += distance >> distanceBits
		storeBits(block, w.position, distance&(1<<distanceBits-1)<<1|1)
		storeBits(block, w.position+1+distanceBits, entry.value-w.run.values.minimum)
		w.position, w.lastHash, w.entryCount = w.position+1+distanceBits+valueBits, hash, w.entryCount+1
	}
	return nil
}

// startCompactMerge merges the newest runs, so that each run exceeds the sum of the later ones by a ratio. That ratio grows with
// the entry count, so that at most compactRunLevelCount runs remain.
func (x *Index) startCompactMerge() {
	var totalCount, laterCount uint64
	for _, r := range x.runs {
		totalCount += r.entryCount
	}
	unit, ratio := uint64(x.memtableEntries), uint64(2)
	for float64(unit)*math.Pow(float64(ratio), compactRunLevelCount-1) < float64(totalCount) {
		ratio++
	}
	start := len(x.runs)
	for index, r := range slices.Backward(x.runs) {
		if x.isMerging(r) {
			break
		}
		if laterCount > 0 && r.entryCount <= ratio*max(laterCount, unit) {
			start = index
		}
		laterCount += r.entryCount
	}
	if start < len(x.runs) {
		x.startMerge(x.runs[start:], 0)
	}
}

// IsBusy reports whether the inserts into a compact Index must wait for its flushes or merges.
func (x *Index) IsBusy() bool { return len(x.flushing) > 0 || len(x.runs) >= maxCompactRunCount }
