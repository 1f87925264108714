package storage

import (
	"encoding/binary"
)

// blockWriter fills consecutive blocks of one size, adds their trailers and writes them in batches.
type blockWriter struct {
	run       *run
	blockSize int
	index     uint64 // of the current block, counted from the start of the file
	buffer    []byte
	offset    int // of the current block in buffer
}

func newBlockWriter(r *run, size int, firstBlock uint64) blockWriter {
	bufferSize := int(min(r.getHomeBlockCount(), streamBlockCount*runBlockSize/uint64(size))) * size
	return blockWriter{run: r, blockSize: size, index: firstBlock, buffer: make([]byte, bufferSize)}
}

// getBlock returns the current block, which starts out zeroed.
func (w *blockWriter) getBlock() []byte {
	return w.buffer[w.offset : w.offset+w.blockSize]
}

func (w *blockWriter) finishBlock() error {
	putTrailer(w.getBlock(), w.run.seed+uint32(w.index))
	w.index++
	w.offset += w.blockSize
	if w.offset < len(w.buffer) {
		return nil
	}
	return w.writeBuffer()
}

// advanceTo finishes the blocks before index.
func (w *blockWriter) advanceTo(index uint64) error {
	for w.index < index {
		if err := w.finishBlock(); err != nil {
			return err
		}
	}
	return nil
}

func (w *blockWriter) writeBuffer() error {
	_, err := w.run.file.WriteAt(w.buffer[:w.offset], int64(w.index)*int64(w.blockSize)-int64(w.offset))
	clear(w.buffer)
	w.offset = 0
	return err
}

// runWriter writes a run from entries in hash order. It is owned by LaneBulk.
type runWriter struct {
	run        *run
	filter     blockWriter
	blocks     blockWriter
	entryCount int // in the current block
	// position is the next bit in the current block of a compact run, and lastHash the hash before it.
	position, lastHash uint64
}

func newRunWriter(fs FS, r *run) (*runWriter, error) {
	file, err := fs.Create(r.name)
	if err != nil {
		return nil, err
	}
	r.file = file
	return &runWriter{
		run:    r,
		filter: newBlockWriter(r, filterLineSize, 0),
		blocks: newBlockWriter(r, runBlockSize, r.getFilterBlockCount()),
	}, nil
}

func (w *runWriter) addEntries(entries []indexEntry) error {
	if w.run.isCompact {
		return w.addCompactEntries(entries)
	}
	homeBlockCount, firstBlock := w.run.getHomeBlockCount(), w.run.getFilterBlockCount()
	line, block := w.filter.getBlock(), w.blocks.getBlock()
	for _, entry := range entries {
		entry.hash &= storedHashMask
		home := getHomeBlock(entry.hash, homeBlockCount)
		if w.filter.index < home {
			if err := w.filter.advanceTo(home); err != nil {
				return err
			}
			line = w.filter.getBlock()
		}
		for w.blocks.index < firstBlock+home || w.entryCount == runBlockCapacity {
			if err := w.finishBlock(); err != nil {
				return err
			}
			block = w.blocks.getBlock()
		}
		for probe := range filterProbeCount {
			byteIndex, mask := getFilterBit(entry.hash, probe)
			line[byteIndex] |= mask
		}
		encoded := block[w.entryCount*runEntrySize:][:runEntrySize]
		binary.LittleEndian.PutUint32(encoded, uint32(entry.value))
		binary.LittleEndian.PutUint64(encoded[3:], entry.hash|entry.value%MaxIndexSpan>>24)
		w.entryCount++
	}
	return nil
}

func (w *runWriter) finishBlock() error {
	binary.LittleEndian.PutUint16(w.blocks.getBlock()[runCountOffset:], uint16(w.entryCount))
	w.entryCount = 0
	return w.blocks.finishBlock()
}

// writeRemainder writes the buffered blocks. Home blocks after the last entry are omitted.
func (w *runWriter) writeRemainder() error {
	steps := []func() error{w.finishBlock, w.blocks.writeBuffer}
	if !w.run.isCompact {
		steps = append(steps, func() error { return w.filter.advanceTo(w.run.getHomeBlockCount()) }, w.filter.writeBuffer)
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	w.run.blockCount = w.blocks.index - w.run.getFilterBlockCount()
	return nil
}

// finishRun makes the written run durable, directory entry included, and ready for lookups.
func (w *runWriter) finishRun(fs FS) error {
	if err := w.run.file.Sync(); err != nil {
		return err
	}
	if err := fs.SyncDirectory(); err != nil {
		return err
	}
	return w.run.mapFilter()
}
