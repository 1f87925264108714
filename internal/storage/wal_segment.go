package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	walPrefix       = "wal."
	walManifestName = walPrefix + "manifest"
	// firstSegmentSize keeps formatting fast. Full-size segments are prepared in the background.
	firstSegmentSize = 1 << 20
	// preparationWriteSize bounds the time for which preparation delays a commit on the same device.
	preparationWriteSize = 256 << 10
	maxSpareCount        = recentSegmentCount + 2
	// maxRecycledGrowth is the multiple of the segment size above which a grown segment is removed, not recycled.
	maxRecycledGrowth = 4
	manifestEntrySize = 16
)

// manifestEntry describes a segment file. A segment is listed before its first frame is written.
type manifestEntry struct {
	id           uint64
	preparedSize int64
}

func (e manifestEntry) getName() string {
	return fmt.Sprintf("%s%06d", walPrefix, e.id)
}

func encodeManifest(entries []manifestEntry) []byte {
	var data []byte
	for _, entry := range entries {
		data = binary.LittleEndian.AppendUint64(data, entry.id)
		data = binary.LittleEndian.AppendUint64(data, uint64(entry.preparedSize))
	}
	return data
}

func decodeManifest(data []byte) ([]manifestEntry, error) {
	if len(data) == 0 || len(data)%manifestEntrySize != 0 {
		return nil, newCorruptError("%s has %d bytes, expected a positive multiple of %d", walManifestName, len(data), manifestEntrySize)
	}
	var entries []manifestEntry
	for encoded := range slices.Chunk(data, manifestEntrySize) {
		entry := manifestEntry{binary.LittleEndian.Uint64(encoded), int64(binary.LittleEndian.Uint64(encoded[8:]))}
		if len(entries) > 0 && entry.id <= entries[len(entries)-1].id {
			return nil, newCorruptError("%s lists segment %d out of order", walManifestName, entry.id)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

type segment struct {
	manifestEntry
	file        File
	seed        uint32
	size        int64
	writeOffset int64
	// firstSequence and lastSequence are those of the frames since the segment was last recycled.
	firstSequence, lastSequence uint64
	// durableOffset and durableSize are writeOffset and size as of the last finished commit.
	durableOffset, durableSize int64
	// hasUntaggedBlocks keeps a spare from taking frames until it is overwritten with filler.
	hasUntaggedBlocks bool
	// onSuperseded is set for a damaged segment, and is called once the manifest no longer lists it.
	onSuperseded func()
	// correctedBits lists the bits that recovery has corrected.
	correctedBits []int
	// unreadableOffsets lists, sorted, the blocks that recovery could not read.
	unreadableOffsets []int64
}

func newSegment(entry manifestEntry) *segment {
	return &segment{manifestEntry: entry, seed: getNameSeed(entry.getName()), size: entry.preparedSize, durableSize: entry.preparedSize}
}

func (s *segment) isDamaged() bool { return s.onSuperseded != nil }

// create writes the segment's file full of filler, leaves it open, and then stores manifest, which lists it.
func (s *segment) create(fs FS, manifest []byte) error {
	file, err := fs.Create(s.getName())
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	if s.file, err = fs.OpenDirect(s.getName()); err != nil {
		return err
	}
	if err = writeFiller(s.file, 0, s.size); err == nil {
		err = fs.SyncDirectory()
	}
	if err == nil {
		err = WriteFile(fs, walManifestName, manifest)
	}
	if err != nil {
		return errors.Join(err, s.file.Close())
	}
	return nil
}

// allocateFrame reserves size bytes for a frame. If they do not fit and no spare is ready, the current segment grows.
// Its last block stays unused, so that filler follows every frame, and no frame gives a truncated file its full size again.
func (w *WAL) allocateFrame(sequence uint64, size int64) (target *segment, offset int64) {
	target = w.live[len(w.live)-1]
	isFull := target.writeOffset+size >= target.size && target.writeOffset > 0
	if index := w.findReadySpare(); (isFull || target.isDamaged()) && index >= 0 {
		target = w.spares[index]
		w.spares = slices.Delete(w.spares, index, index+1)
		w.live = append(w.live, target)
	}
	if offset = target.writeOffset; offset == 0 {
		target.firstSequence = sequence
	}
	target.writeOffset += size
	if target.writeOffset+blockSize > target.size {
		target.size = target.writeOffset + min(w.segmentSize, preparationWriteSize)
	}
	target.lastSequence, target.hasUntaggedBlocks = sequence, target.hasUntaggedBlocks || w.layout == untaggedLayout
	return target, offset
}

// prepareSpare starts to create a segment once the current one is half full or damaged, and has no successor.
func (w *WAL) prepareSpare() {
	current := w.live[len(w.live)-1]
	if w.isPreparing || len(w.spares) > 0 || 2*current.writeOffset < current.size && !current.isDamaged() {
		return
	}
	spare := newSegment(manifestEntry{w.nextSegmentID, w.segmentSize})
	w.nextSegmentID++
	w.isPreparing = true
	w.manifest = append(w.manifest, spare.manifestEntry)
	manifest := encodeManifest(w.manifest)
	w.scheduler.Schedule(LaneBulk, func() error { return spare.create(w.fs, manifest) }, func() {
		w.isPreparing = false
		w.spares = append(w.spares, spare)
	})
}

// recycleSegments turns the segments that hold only frames below firstSequence into spares, or removes them.
func (w *WAL) recycleSegments(firstSequence uint64) {
	for len(w.live) > 1 && w.live[0].lastSequence < firstSequence {
		unused := w.live[0]
		w.live = slices.Delete(w.live, 0, 1)
		isReusable := !unused.isDamaged() && unused.size >= w.segmentSize && unused.size <= maxRecycledGrowth*w.segmentSize
		if isReusable && len(w.spares) < maxSpareCount {
			unused.writeOffset, unused.durableOffset, unused.firstSequence = 0, 0, 0
			w.spares = append(w.spares, unused)
			w.eraseSpare(unused)
		} else {
			w.removeSegment(unused)
		}
	}
}

// findReadySpare returns an index into w.spares, or -1.
func (w *WAL) findReadySpare() int {
	return slices.IndexFunc(w.spares, func(spare *segment) bool { return !spare.hasUntaggedBlocks })
}

func (w *WAL) eraseSpare(spare *segment) {
	if spare.hasUntaggedBlocks {
		end := spare.size - spare.size%blockSize
		w.scheduler.Schedule(LaneBulk, func() error { return writeFiller(spare.file, 0, end) }, func() { spare.hasUntaggedBlocks = false })
	}
}

func (w *WAL) removeSegment(unused *segment) {
	w.manifest = slices.DeleteFunc(w.manifest, func(entry manifestEntry) bool { return entry.id == unused.id })
	manifest := encodeManifest(w.manifest)
	w.scheduler.Schedule(LaneBulk, func() error {
		if err := WriteFile(w.fs, walManifestName, manifest); err != nil {
			return err
		}
		return errors.Join(unused.file.Close(), removeIfPresent(w.fs, unused.getName()))
	}, unused.onSuperseded)
}
