package storage

import (
	"math"
	"slices"
)

const (
	// Runs of one level are merged into one run of the next: probedFanIn of them if the oldest has had a probe per
	// entriesPerProbe of its entries, and otherwise idleFanIn. A merge only saves probes, and new time-ordered IDs need none.
	probedFanIn     = 4
	idleFanIn       = 16
	entriesPerProbe = 8
	// mergeBatchSize is the number of entries that a merger or a memtableReader produces at a time.
	mergeBatchSize = 1024
	// mergeReadBlockCount is small, because hashes are uniform and so all inputs of a merge read in the same step.
	mergeReadBlockCount = 16
)

// entryStream yields entries in hash order, in batches. A batch is valid until the next call; an empty one is the end.
type entryStream interface {
	readBatch() ([]indexEntry, error)
}

// runReader streams a run.
type runReader struct {
	run       *run
	nextBlock uint64
	buffer    []byte
	batch     []indexEntry
}

func (r *runReader) readBatch() ([]indexEntry, error) {
	if r.buffer == nil {
		blockCount := min(r.run.blockCount, mergeReadBlockCount)
		r.buffer, r.batch = make([]byte, blockCount*runBlockSize), make([]indexEntry, 0, blockCount*runBlockCapacity)
	}
	r.batch = r.batch[:0]
	for len(r.batch) == 0 && r.nextBlock < r.run.blockCount {
		blocks, err := r.run.readBlocks(r.buffer, r.nextBlock)
		if err != nil {
			return nil, err
		}
		for ; len(blocks) > 0; blocks, r.nextBlock = blocks[runBlockSize:], r.nextBlock+1 {
			if err := r.addBlock(blocks[:runBlockSize]); err != nil {
				return nil, err
			}
		}
	}
	return r.batch, nil
}

func (r *runReader) addBlock(block []byte) (err error) {
	if r.run.isCompact {
		r.batch, _, err = r.run.decodeCompactBlock(r.batch, block, 0, math.MaxUint64)
		return err
	}
	entries, err := r.run.getBlockEntries(block)
	for ; len(entries) > 0; entries = entries[runEntrySize:] {
		r.batch = append(r.batch, r.run.decodeEntry(entries))
	}
	return err
}

// merger merges two streams.
type merger struct {
	inputs  [2]entryStream
	pending [2][]indexEntry
	batch   []indexEntry
}

// newMergedStream returns a binary tree of mergers over runs.
func newMergedStream(runs []*run) entryStream {
	if len(runs) == 1 {
		return &runReader{run: runs[0]}
	}
	middle := len(runs) / 2
	return &merger{inputs: [2]entryStream{newMergedStream(runs[:middle]), newMergedStream(runs[middle:])}}
}

func (m *merger) readBatch() (batch []indexEntry, err error) {
	for side, input := range m.inputs {
		if len(m.pending[side]) == 0 {
			if m.pending[side], err = input.readBatch(); err != nil {
				return nil, err
			}
		}
	}
	for side := range m.pending {
		if len(m.pending[1-side]) == 0 {
			batch, m.pending[side] = m.pending[side], nil
			return batch, nil
		}
	}
	left, right := m.pending[0], m.pending[1]
	size := min(len(left)+len(right), mergeBatchSize)
	m.batch = slices.Grow(m.batch[:0], size)
	batch = m.batch[:size]
	leftIndex, rightIndex := 0, 0
	for leftIndex < len(left) && rightIndex < len(right) && leftIndex+rightIndex < size {
		// The comparison is unpredictable, so it selects by index instead of branching.
		candidates := [2]indexEntry{left[leftIndex], right[rightIndex]}
		side := 0
		if candidates[1].hash < candidates[0].hash {
			side = 1
		}
		batch[leftIndex+rightIndex] = candidates[side]
		leftIndex, rightIndex = leftIndex+1-side, rightIndex+side
	}
	m.pending = [2][]indexEntry{left[leftIndex:], right[rightIndex:]}
	return batch[:leftIndex+rightIndex], nil
}

// startMerges starts a merge on each level that has enough runs and no merge in progress.
func (x *Index) startMerges() {
	if x.isCompact {
		x.startCompactMerge()
		return
	}
	for start, oldest := range x.runs {
		end, level := start+idleFanIn, oldest.level
		if oldest.probeCount*entriesPerProbe >= oldest.entryCount {
			end = start + probedFanIn
		}
		if (start > 0 && x.runs[start-1].level == level) || end > len(x.runs) || x.runs[end-1].level != level {
			continue
		}
		if slices.ContainsFunc(x.builds, func(build *runBuild) bool { return build.output.level == level+1 }) {
			continue
		}
		x.startMerge(x.runs[start:end], level+1)
	}
}

func (x *Index) startMerge(inputs []*run, level uint64) {
	info := runInfo{level: level, values: valueRange{inputs[0].values.minimum, inputs[len(inputs)-1].values.maximum}}
	for _, input := range inputs {
		info.entryCount += input.entryCount
		info.orders.merge(input.orders)
	}
	x.builds = append(x.builds, &runBuild{inputs: slices.Clone(inputs), output: x.allocateRun(info), stream: newMergedStream(inputs)})
}

func (x *Index) isMerging(r *run) bool {
	return slices.ContainsFunc(x.builds, func(build *runBuild) bool { return slices.Contains(build.inputs, r) })
}
