package storage

import (
	"errors"
	"io"
	"os"
	"slices"
)

// FileRange is a written range of a file, in checksummed blocks of one size. It is empty for a file without data.
type FileRange struct {
	Name       string
	Start, End int64
	// blockSize is 0 for a file of WriteFile, which must hold content.
	blockSize int64
	content   string
	// fileID identifies the open file, which has at least minSize bytes.
	fileID  FileID
	minSize int64
	// deletedSize is the size of a Log's deleted prefix.
	deletedSize int64
	// firstSequence is, for a WAL segment, that of its first frame. It exposes the frames of an older copy of the file.
	firstSequence uint64
	// owner is the Log or run that has the file open.
	owner any
}

// Covers reports whether r, which was listed after earlier, still holds the bytes that earlier did.
func (r FileRange) Covers(earlier FileRange) bool {
	return r.isSameFile(earlier) && r.firstSequence == earlier.firstSequence && r.Start <= earlier.Start && earlier.End <= r.End
}

func (r FileRange) isSameFile(other FileRange) bool {
	return r.Name == other.Name && r.fileID == other.fileID && r.owner == other.owner && r.content == other.content
}

// ConfirmsDamage reports whether damage, which was found in earlier, still applies to r, which was listed later. The file may have been
// removed or recycled meanwhile. A deletion or truncation outlasts the recycling of a WAL segment.
func (r FileRange) ConfirmsDamage(earlier FileRange, damage *DamageError) bool {
	isTruncated := errors.Is(damage.cause, errTruncated) && r.Start <= earlier.Start
	return r.Covers(earlier) || r.isSameFile(earlier) && (damage.IsUnlinked() || isTruncated)
}

// CheckFile returns a DamageError if the file of r has been deleted, replaced or truncated. It reads no block. It blocks.
func (r FileRange) CheckFile(fs FS) error {
	if r.blockSize == 0 {
		content, err := ReadFile(fs, r.Name)
		if errors.Is(err, os.ErrNotExist) || err == nil && string(content) != r.content {
			err = newCorruptError("it has been deleted or replaced")
		}
		return locateReadError(err, r.Name, r.Start, r.End)
	}
	switch info, err := fs.Stat(r.Name); {
	case errors.Is(err, os.ErrNotExist), err == nil && info.ID != r.fileID:
		return &DamageError{r.Name, 0, r.minSize, errUnlinked}
	case err == nil && info.Size < r.minSize:
		return limitDamage(newTruncationError(r.Name, info.Size, r.minSize), r.deletedSize)
	default:
		return err
	}
}

// GetChunk returns the part of r in the chunk of the file that contains offset. chunkSize is a multiple of 4 KiB.
func (r FileRange) GetChunk(offset, chunkSize int64) FileRange {
	start := offset - offset%chunkSize
	r.Start, r.End = max(r.Start, start), min(r.End, start+chunkSize)
	return r
}

// RangeVerifier reads ranges from the device, past the page cache. Its zero value is ready for use on one lane.
type RangeVerifier struct{ buffer []byte }

// VerifyRange returns a DamageError if r is damaged. It blocks.
func (v *RangeVerifier) VerifyRange(fs FS, r FileRange) error {
	if err := r.CheckFile(fs); err != nil || r.blockSize == 0 {
		return err
	}
	err := v.readAndVerify(fs, r)
	switch {
	case err == nil || FindDamage(err) != nil:
		return err
	case errors.Is(err, os.ErrNotExist), errors.Is(err, io.EOF):
		return &DamageError{r.Name, r.Start, r.End, err}
	}
	return locateReadError(err, r.Name, r.Start, r.End)
}

func (v *RangeVerifier) readAndVerify(fs FS, r FileRange) (err error) {
	file, err := fs.OpenDirect(r.Name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	start := r.Start - r.Start%blockSize
	length := int(divideRoundingUp(r.End, blockSize)*blockSize - start)
	if len(v.buffer) < length {
		v.buffer = allocateAligned(length)
	}
	// The file may end between r.End and the aligned end.
	if count, err := file.ReadAt(v.buffer[:length], start); int64(count) < r.End-start {
		return err
	}
	blocks := v.buffer[r.Start-start : r.End-start]
	err = verifyBlocks(r.Name, getNameSeed(r.Name), blocks, uint64(r.Start/r.blockSize), int(r.blockSize))
	for ; err == nil && r.firstSequence > 0 && len(blocks) > 0; blocks = blocks[blockSize:] {
		if header, _ := decodeFrameHeader(blocks); header.sequence < r.firstSequence {
			err = newCorruptError("it has frame %d, expected frames from %d on", header.sequence, r.firstSequence)
		}
	}
	return err
}

// AppendRanges appends the written part of the log, unless RestoreFile is in progress. That of a log without blocks is empty, so
// that its deletion is found before a checkpoint depends on the file.
func (l *Log) AppendRanges(ranges []FileRange) []FileRange {
	if !l.hasFile.Load() || l.isRestoring {
		return ranges
	}
	start, size := getLogFileSize(l.start), getLogFileSize(l.writtenLength)
	if size <= start {
		start, size = 0, 0
	}
	return append(ranges, FileRange{
		Name: l.name, Start: start, End: size, blockSize: blockSize, fileID: l.file.GetID(), minSize: size, deletedSize: start, owner: l,
	})
}

// AppendRanges appends the filter and the entries of each durable run.
func (x *Index) AppendRanges(ranges []FileRange) []FileRange {
	for _, r := range x.runs {
		size := int64(r.getFilterBlockCount()+r.blockCount) * runBlockSize
		filter := FileRange{Name: r.name, fileID: r.file.GetID(), minSize: size, owner: r}
		entries := filter
		filter.End, filter.blockSize = int64(r.getHomeBlockCount())*filterLineSize, filterLineSize
		entries.Start, entries.End, entries.blockSize = int64(r.getFilterBlockCount())*runBlockSize, size, runBlockSize
		if !r.isCompact {
			ranges = append(ranges, filter)
		}
		ranges = append(ranges, entries)
	}
	return ranges
}

// AppendRanges appends the manifest and the durable frames of each segment that is not being superseded. Their
// verification must be scheduled on LaneBulk before the WAL's next call.
func (w *WAL) AppendRanges(ranges []FileRange) []FileRange {
	for _, s := range slices.Concat(w.live, w.spares) {
		if !s.isDamaged() {
			ranges = append(ranges, s.getRange())
		}
	}
	return append(ranges, FileRange{Name: walManifestName, End: 1, content: string(encodeManifest(w.manifest))})
}

func (s *segment) getRange() FileRange {
	return FileRange{
		Name: s.getName(), End: s.durableOffset, blockSize: blockSize, fileID: s.file.GetID(), minSize: s.durableSize, firstSequence: s.firstSequence,
	}
}
