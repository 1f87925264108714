package storage

import (
	"encoding/binary"
	"math/bits"
)

// A run is an immutable file: a filter, then the entries sorted by hash, in blocks of:
//
//	entries (the low 40 bits of the value, the high 48 bits of the hash) | padding | entry count uint16 | trailer
//
// An entry's home block is its hash scaled to the number of home blocks. It is stored there or, if that block is full,
// in the next one with room. So a lookup needs no index in memory.
const (
	runBlockSize     = 512
	runEntrySize     = 11
	runCountOffset   = runBlockSize - trailerSize - 2
	runBlockCapacity = runCountOffset / runEntrySize
	// runBlockLoad is the mean number of entries per home block: 84% of the capacity.
	runBlockLoad = 38
	// lookupBlockCount is the number of blocks per read of a lookup. The second covers nearly all overflow.
	lookupBlockCount = 2
	// streamBlockCount is the number of blocks per write of a flush or merge.
	streamBlockCount = 256
	storedHashMask   = 1<<64 - 1<<(64-IndexHashBits)
)

// runInfo is the part of a run that the index state stores.
type runInfo struct {
	id         uint64
	level      uint64 // number of merges that its entries went through
	entryCount uint64
	blockCount uint64 // of entries, without the filter
	orders     orderRange
	values     valueRange // stored for a compact run only
}

type run struct {
	runInfo
	name      string
	seed      uint32
	file      File
	isCompact bool
	// limit is above all values of the run.
	limit uint64
	// probeCount is the number of lookups in the run since it was written or opened.
	probeCount uint64
	// excludedKeys has a bit for each key of the last Index.Prefetch that the filter does not admit.
	excludedKeys uint64
}

func (r *run) getHomeBlockCount() uint64 {
	if r.isCompact {
		return r.getCompactHomeBlockCount()
	}
	return divideRoundingUp(r.entryCount, runBlockLoad)
}

func getHomeBlock(hash, homeBlockCount uint64) uint64 {
	block, _ := bits.Mul64(hash, homeBlockCount)
	return block
}

// readBlocks reads as many blocks from firstBlock on as buffer holds and the run has.
func (r *run) readBlocks(buffer []byte, firstBlock uint64) ([]byte, error) {
	buffer = buffer[:min(uint64(len(buffer)), (r.blockCount-firstBlock)*runBlockSize)]
	return buffer, readBlocks(r.file, r.name, r.seed, buffer, r.getFilterBlockCount()+firstBlock, runBlockSize)
}

// getBlockEntries returns the encoded entries of the first block of blocks.
func (r *run) getBlockEntries(blocks []byte) ([]byte, error) {
	count := int(binary.LittleEndian.Uint16(blocks[runCountOffset:]))
	if count > runBlockCapacity {
		return nil, newCorruptError("a block of %s has %d entries, above the capacity %d", r.name, count, runBlockCapacity)
	}
	return blocks[:count*runEntrySize], nil
}

// ExpandIndexValue returns the highest value up to limit whose low 40 bits are stored, or stored if there is none.
func ExpandIndexValue(stored, limit uint64) uint64 {
	return stored + (limit-min(stored, limit))/MaxIndexSpan*MaxIndexSpan
}

func (r *run) decodeEntry(encoded []byte) indexEntry {
	value := ExpandIndexValue(binary.LittleEndian.Uint64(encoded)%MaxIndexSpan, r.limit)
	return indexEntry{binary.LittleEndian.Uint64(encoded[3:]) & storedHashMask, value}
}

// findValues appends the values stored under hash. buffer is scratch space of whole blocks.
func (r *run) findValues(hash uint64, values []uint64, buffer []byte) ([]uint64, error) {
	if r.isCompact {
		return r.findCompactValues(hash, values, buffer)
	}
	hash &= storedHashMask
	home := getHomeBlock(hash, r.getHomeBlockCount())
	isCandidate, err := r.mayContain(hash, home, buffer)
	if !isCandidate {
		return values, err
	}
	var blocks []byte
	for block := home; block < r.blockCount; block, blocks = block+1, blocks[runBlockSize:] {
		if len(blocks) == 0 {
			if blocks, err = r.readBlocks(buffer, block); err != nil {
				return values, err
			}
		}
		entries, err := r.getBlockEntries(blocks)
		if err != nil {
			return values, err
		}
		isFull := len(entries) == runBlockCapacity*runEntrySize
		for ; len(entries) > 0; entries = entries[runEntrySize:] {
			if entry := r.decodeEntry(entries); entry.hash > hash {
				return values, nil
			} else if entry.hash == hash {
				values = append(values, entry.value)
			}
		}
		if !isFull {
			break
		}
	}
	return values, nil
}
