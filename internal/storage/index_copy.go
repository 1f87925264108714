package storage

import (
	"fmt"
	"slices"
)

// ReadRunBlocks returns the next blocks of a run of a compact Index, for an IndexCopy. It returns none if the run is gone.
func (x *Index) ReadRunBlocks(runID, firstBlock uint64) ([]byte, error) {
	index := slices.IndexFunc(x.runs, func(r *run) bool { return r.id == runID })
	if index < 0 || firstBlock >= x.runs[index].blockCount {
		return nil, nil
	}
	return x.runs[index].readBlocks(make([]byte, streamBlockCount*runBlockSize), firstBlock)
}

// IndexCopy replaces the content of a compact Index with the runs of another. The Index stays usable meanwhile.
type IndexCopy struct {
	index  *Index
	source indexState
	// runs has the copies that have been started. The last has blockCount blocks, or will once isWriting is false.
	runs       []*run
	blockCount uint64
	isWriting  bool
}

// StartCopy starts a copy of the compact Index whose Checkpoint has returned state. It cancels the previous one.
func (x *Index) StartCopy(state []byte) (*IndexCopy, error) {
	source, err := decodeIndexState(state, true)
	if err != nil {
		return nil, fmt.Errorf("copy index %s: %w", x.prefix, err)
	}
	x.CancelCopy()
	x.copy = &IndexCopy{index: x, source: source}
	return x.copy, nil
}

// CancelCopy removes the files of the unfinished IndexCopy, if there is one. That must not be used afterwards.
func (x *Index) CancelCopy() {
	if x.copy != nil {
		x.retireRuns(x.copy.runs...)
		x.copy = nil
	}
}

// GetCoveredLimit returns that of the source.
func (c *IndexCopy) GetCoveredLimit() uint64 { return c.source.covered }

// FindMissingBlock returns the source's run and block that AddBlocks takes next. It returns false during a write, and after the last.
func (c *IndexCopy) FindMissingBlock() (runID, block uint64, found bool) {
	switch count := len(c.runs); {
	case c.isWriting:
	case count > 0 && c.blockCount < c.runs[count-1].blockCount:
		return c.source.runs[count-1].id, c.blockCount, true
	case count < len(c.source.runs):
		return c.source.runs[count].id, 0, true
	}
	return 0, 0, false
}

// AddBlocks takes over a result of the source's ReadRunBlocks, and reports whether it starts at the missing block.
func (c *IndexCopy) AddBlocks(runID, firstBlock uint64, blocks []byte) bool {
	if missingID, missingBlock, found := c.FindMissingBlock(); !found || runID != missingID || firstBlock != missingBlock || len(blocks) < runBlockSize {
		return false
	}
	if firstBlock == 0 {
		c.runs = append(c.runs, c.index.allocateRun(c.source.runs[len(c.runs)]))
	}
	output, fs := c.runs[len(c.runs)-1], c.index.fs
	c.blockCount, c.isWriting = min(firstBlock+uint64(len(blocks)/runBlockSize), output.blockCount), true
	blocks, isLast := blocks[:(c.blockCount-firstBlock)*runBlockSize], c.blockCount == output.blockCount
	c.index.scheduler.Schedule(LaneBulk, func() (err error) {
		if firstBlock == 0 {
			if output.file, err = fs.Create(output.name); err != nil {
				return err
			}
		}
		for index := range len(blocks) / runBlockSize {
			putTrailer(blocks[index*runBlockSize:][:runBlockSize], output.seed+uint32(firstBlock)+uint32(index))
		}
		if _, err = output.file.WriteAt(blocks, int64(firstBlock)*runBlockSize); err != nil || !isLast {
			return err
		}
		return (&runWriter{run: output}).finishRun(fs)
	}, func() { c.isWriting = false })
	return true
}

// TryFinish makes the Index drop its own entries and use the copy, if that is complete and no flush or merge is running.
func (c *IndexCopy) TryFinish() bool {
	x := c.index
	if _, _, isMissing := c.FindMissingBlock(); isMissing || c.isWriting || len(x.builds) > 0 {
		return false
	}
	x.retireRuns(x.runs...)
	for _, r := range c.runs {
		r.limit = c.source.covered
	}
	x.runs, x.active, x.covered, x.lastValue, x.copy = c.runs, &memtable{}, c.source.covered, c.source.covered, nil
	x.startMerges()
	x.continueUnpacedBuilds()
	return true
}
