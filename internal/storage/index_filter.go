package storage

// A run starts with a Bloom filter that has one line per home block, for the entries of that home block. A line is one
// cache line with its own trailer: 12 bits per entry on average. The filter is memory-mapped, so ruling out a run
// takes no system call, and its pages remain reclaimable page cache.
const (
	filterLineSize   = 64
	filterBitCount   = (filterLineSize - trailerSize) * 8
	filterProbeCount = 4
	// filterProbeBits bits of the remixed hash select each probe's bit. The hash's high bits select the line.
	filterProbeBits  = 10
	filterMultiplier = 0x9e3779b97f4a7c15
)

// getFilterBit returns the position in a line of one probe of hash.
func getFilterBit(hash uint64, probe int) (byteIndex uint64, mask byte) {
	remixed := hash >> (64 - IndexHashBits) * filterMultiplier
	bit := remixed << (probe * filterProbeBits) >> (64 - filterProbeBits) * filterBitCount >> filterProbeBits
	return bit / 8, 1 << (bit % 8)
}

// getFilterBlockCount returns the number of blocks that the filter occupies before the first block of entries.
func (r *run) getFilterBlockCount() uint64 {
	if r.isCompact {
		return 0
	}
	return divideRoundingUp(r.getHomeBlockCount(), runBlockSize/filterLineSize)
}

func (r *run) mapFilter() error {
	blockCount := r.getFilterBlockCount()
	if r.isCompact {
		blockCount = r.blockCount
	}
	if mapper, canMap := r.file.(prefixMapper); canMap {
		return mapper.mapPrefix(int64(blockCount) * runBlockSize)
	}
	return nil
}

// mayContain reports whether the filter admits hash, whose home block is home. buffer is scratch space.
func (r *run) mayContain(hash, home uint64, buffer []byte) (bool, error) {
	line := buffer[:filterLineSize]
	if err := readBlocks(r.file, r.name, r.seed, line, home, filterLineSize); err != nil {
		return false, err
	}
	return admitsHash(line, hash), nil
}

// admitsHash reports whether all probes of hash are set in line. The bits are unpredictable, so it does not branch on them.
func admitsHash(line []byte, hash uint64) bool {
	var missingBits byte
	for probe := range filterProbeCount {
		byteIndex, mask := getFilterBit(hash, probe)
		missingBits |= mask &^ line[byteIndex]
	}
	return missingBits == 0
}
