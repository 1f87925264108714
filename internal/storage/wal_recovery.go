package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
)

// FormatWAL durably creates an empty WAL, replacing any existing one. It blocks.
func FormatWAL(fs FS, o WALOptions) error {
	if err := removeUnlisted(fs, walPrefix, nil); err != nil {
		return err
	}
	// No old segment may reappear next to the new manifest, nor the old manifest next to the new segment.
	if err := fs.SyncDirectory(); err != nil {
		return err
	}
	first := newSegment(manifestEntry{1, min(o.getSegmentSize(), firstSegmentSize)})
	if err := first.create(fs, encodeManifest([]manifestEntry{first.manifestEntry})); err != nil {
		return err
	}
	return first.file.Close()
}

// OpenWAL recovers a WAL and returns, per key, its last base record and the records after it, all of them durable. A
// torn last frame is erased, and so is a damaged one, which IsTailUncertain reports.
// The error wraps os.ErrNotExist if fs has no WAL, and ErrCorrupt if a segment or a
// needed frame is damaged or missing.
func OpenWAL(fs FS, s Scheduler, o WALOptions) (*WAL, map[uint32][][]byte, error) {
	w := &WAL{
		fs: fs, scheduler: s, segmentSize: o.getSegmentSize(), layout: untaggedLayout,
		bases: map[uint32]baseRecord{}, basePositions: map[uint32]recordPosition{},
	}
	records, err := w.recoverState(o)
	if err != nil {
		for _, opened := range w.live {
			if opened.file != nil {
				err = errors.Join(err, opened.file.Close())
			}
		}
		return nil, nil, fmt.Errorf("open write-ahead log: %w", err)
	}
	return w, records, nil
}

func (w *WAL) recoverState(o WALOptions) (map[uint32][][]byte, error) {
	var err error
	if w.manifest, err = readManifest(w.fs); err != nil {
		return nil, err
	}
	w.nextSegmentID = w.manifest[len(w.manifest)-1].id + 1

	frames := map[uint64]frame{}
	contents := make([][]byte, len(w.manifest))
	listed := map[string]bool{walManifestName: true, uncertainTailName: true}
	for index, entry := range w.manifest {
		listed[entry.getName()] = true
		if contents[index], err = w.loadSegment(entry, frames); err != nil {
			return nil, err
		}
	}
	// w.sequence is now the highest sequence of any valid block. Only that frame may be incomplete.
	if _, isComplete := frames[w.sequence]; !isComplete && w.sequence > 0 {
		w.sequence--
	}
	records, err := w.replayFrames(frames)
	if err == nil {
		err = w.checkUnreadableBlocks(contents, frames[w.sequence].firstSequence)
	}
	if err != nil {
		for _, loaded := range w.live {
			if failure := confirmUnreadable(w.fs, loaded.getName(), loaded.unreadableOffsets); failure != nil {
				return nil, failure
			}
		}
	}
	if err == nil && o.CheckRecords != nil {
		err = o.CheckRecords(records)
	}
	if err == nil {
		err = w.recordUncertainTail(contents, frames[w.sequence].firstSequence, o.ExpectsFiller != nil && o.ExpectsFiller(records))
	}
	if err != nil {
		return nil, err
	}
	for index, loaded := range w.live {
		if err := loaded.prepareForWriting(w.fs, contents[index], w.sequence); err != nil {
			return nil, err
		}
		if err := loaded.rewriteFrame(frames[w.sequence]); err != nil {
			return nil, err
		}
	}
	// The manifest must be durable before the segments that it omits are removed.
	if err := w.fs.SyncDirectory(); err != nil {
		return nil, err
	}
	if err := removeUnlisted(w.fs, walPrefix, listed); err != nil {
		return nil, err
	}
	// Unneeded segments sort first, and the next commit recycles them.
	slices.SortStableFunc(w.live, func(a, b *segment) int { return cmp.Compare(a.lastSequence, b.lastSequence) })
	return records, nil
}

func readManifest(fs FS) ([]manifestEntry, error) {
	data, err := readCorrectedManifest(fs)
	if errors.Is(err, syscall.EIO) {
		return nil, cmp.Or(confirmUnreadable(fs, walManifestName, []int64{0}), newCorruptError("%v", err))
	}
	if errors.Is(err, os.ErrNotExist) {
		names, listErr := fs.List()
		if listErr != nil {
			return nil, listErr
		}
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, walPrefix) && !isLeftByFormat(fs, name) }) {
			return nil, newCorruptError("file %s is missing", walManifestName)
		}
	}
	if err != nil {
		return nil, err
	}
	return decodeManifest(data)
}

// isLeftByFormat reports whether an interrupted FormatWAL can have left the file name. Such a file has no frame.
func isLeftByFormat(fs FS, name string) bool {
	if name != (manifestEntry{id: 1}).getName() {
		return name == walManifestName+".tmp"
	}
	content, err := ReadContent(fs, name)
	for sector := range slices.Chunk(content, sectorSize) {
		if !bytes.HasPrefix(fillerSector, sector) && slices.ContainsFunc(sector, func(value byte) bool { return value != 0 }) {
			return false
		}
	}
	return err == nil
}

// loadSegment adds a segment to w.live and its complete frames to frames, and returns its content.
func (w *WAL) loadSegment(entry manifestEntry, frames map[uint64]frame) ([]byte, error) {
	file, _, err := openRequired(w.fs, entry.getName(), entry.preparedSize)
	if err != nil {
		return nil, err
	}
	// After a process crash, the page cache can hold a frame that was never synced.
	content, err := readAll(file, entry.getName())
	loaded := newSegment(entry)
	if errors.Is(err, syscall.EIO) && len(content) > 0 {
		content, err = loaded.readAroundErrors(w.fs, len(content))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	loaded.size, loaded.durableSize = int64(len(content)), int64(len(content))
	loaded.correctedBits = correctFrames(content, loaded.seed)
	w.correctedBitCount += len(loaded.correctedBits)
	found, highestSequence, err := scanFrames(content, loaded.seed)
	if err != nil {
		return nil, fmt.Errorf("file %s: %w", entry.getName(), err)
	}
	w.sequence = max(w.sequence, highestSequence)
	for _, f := range found {
		frames[f.sequence], loaded.firstSequence = f, found[0].sequence
		if f.sequence > loaded.lastSequence {
			loaded.lastSequence, loaded.writeOffset, loaded.durableOffset = f.sequence, f.endOffset, f.endOffset
		}
	}
	w.live = append(w.live, loaded)
	return content, nil
}

func (w *WAL) replayFrames(frames map[uint64]frame) (map[uint32][][]byte, error) {
	records := map[uint32][][]byte{}
	if w.sequence == 0 {
		return records, nil
	}
	firstSequence := w.sequence
	if last, exists := frames[w.sequence]; exists {
		firstSequence = last.firstSequence
	}
	collector := recordCollector{}
	for sequence := firstSequence; sequence <= w.sequence; sequence++ {
		f, exists := frames[sequence]
		if !exists {
			return nil, newCorruptError("frame %d is damaged or missing, but a later frame exists", sequence)
		}
		if !collector.addFrame(f) {
			return nil, newCorruptError("frame %d has a malformed record", sequence)
		}
	}
	for key, found := range collector {
		if found.start.sequence < firstSequence {
			return nil, newCorruptError("key %d needs frame %d, but the log starts at frame %d", key, found.start.sequence, firstSequence)
		}
		records[key] = found.listRecords(w.sequence + 1)
		w.trackRecord(key, true, len(records[key][0]), found.start.sequence)
	}
	return records, nil
}

// rewriteFrame stores last again if it is in s. After a failed sync, a cache returns a frame that the disk lacks, and later syncs succeed
// without it. The WAL stops at that failure, so only its last frame can be in that state.
func (s *segment) rewriteFrame(last frame) error {
	if len(last.blocks) == 0 || s.lastSequence != last.sequence {
		return nil
	}
	blocks := allocateAligned(len(last.blocks))
	copy(blocks, last.blocks)
	return writeDurably(s.file, blocks, last.endOffset-int64(len(blocks)))
}

// prepareForWriting opens the segment and durably writes filler over every block that claims a sequence above lastSequence.
// Otherwise sectors of a later torn write could complete the dropped frame. It also overwrites all blocks after the frame lastSequence, and
// the invalid ones, of which the device then remaps those that were unreadable.
func (s *segment) prepareForWriting(fs FS, content []byte, lastSequence uint64) error {
	file, err := fs.OpenDirect(s.getName())
	if err != nil {
		return err
	}
	s.file = file
	isTorn := func(offset int) bool {
		if offset+blockSize > len(content) || isFiller(content[offset:][:blockSize]) {
			return false
		}
		header, _ := decodeFrameHeader(content[offset:])
		return header.sequence > lastSequence || s.lastSequence == lastSequence && int64(offset) >= s.writeOffset ||
			verifyTrailer(content[offset:][:blockSize], s.seed+uint32(offset/blockSize)) != nil
	}
	for start := 0; start < len(content); start += blockSize {
		end := start
		for isTorn(end) {
			end += blockSize
		}
		if end > start {
			if err := writeFiller(file, int64(start), int64(end)); err != nil {
				return err
			}
			start = end
		}
		if block := content[min(start, len(content)):]; len(block) >= blockSize && getBlockLayout(block) != taggedLayout && !isFiller(block[:blockSize]) {
			s.hasUntaggedBlocks = true
		}
	}
	return s.storeCorrections(content)
}
