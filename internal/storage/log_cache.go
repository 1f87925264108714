package storage

// readCache holds the extents last read from a Log's file, most recently used first. A sequential scan occupies one
// entry, so several scans and random reads can interleave.
type readCache [8]extent

// moveToFront stores entry as the most recently used one, replacing the entry at index.
func (c *readCache) moveToFront(index int, entry extent) {
	copy(c[1:index+1], c[:index])
	c[0] = entry
}

// CountFileReads returns the number of reads from the file so far. It lets a caller pace its work without a clock.
func (l *Log) CountFileReads() int { return l.fileReadCount }

// EvictPrefix drops the bytes below offset from the page cache. A reader that needs them only once then reuses a few pages, which is faster
// in a virtual machine than touching new ones (journal/region-restart.md).
func (l *Log) EvictPrefix(offset uint64) {
	if l.fileReadCount == 0 {
		return // LaneHistory may not have set file yet.
	}
	EvictPrefix(l.file, getLogFileSize(offset))
}

// readFromFile returns a range that lies below writtenLength.
func (l *Log) readFromFile(start, end uint64) ([]byte, error) {
	if start == end {
		return nil, nil
	}
	if l.cache[0].contains(start, end) {
		return l.cache[0].getRange(start, end), nil
	}
	replacedIndex, readAhead := len(l.cache)-1, uint64(0)
	for index, entry := range l.cache {
		if entry.contains(start, end) {
			l.cache.moveToFront(index, entry)
			return entry.getRange(start, end), nil
		}
		// A read that continues an entry is taken for a scan, whose read-ahead doubles.
		if len(entry.data) > 0 && entry.contains(start, start) {
			replacedIndex, readAhead = index, min(2*uint64(len(entry.data)), maxChunkSize)
		}
	}
	firstBlock := start / logBlockPayloadSize
	endBlock := divideRoundingUp(min(max(end, start+readAhead), l.writtenLength), logBlockPayloadSize)
	blockCount := int(endBlock - firstBlock)
	l.fileReadCount++
	buffer := make([]byte, blockCount*blockSize)
	if err := readBlocks(l.file, l.name, l.seed, buffer, firstBlock, blockSize); err != nil {
		if readAhead > 0 { // The damage may lie past end.
			l.cache[replacedIndex] = extent{}
			return l.readFromFile(start, end)
		}
		return nil, err
	}
	for index := 1; index < blockCount; index++ {
		copy(buffer[index*logBlockPayloadSize:], buffer[index*blockSize:][:logBlockPayloadSize])
	}
	entry := extent{firstBlock * logBlockPayloadSize, buffer[:blockCount*logBlockPayloadSize]}
	if len(entry.data) <= 2*maxChunkSize {
		l.cache.moveToFront(replacedIndex, entry)
	}
	return entry.getRange(start, end), nil
}
