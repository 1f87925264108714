package storage

import (
	"errors"
	"io"
	"os"
)

// FileRange is a written range of a file, in checksummed blocks of one size.
type FileRange struct {
	Name       string
	Start, End int64
	// blockSize is 0 for a file of WriteFile, which is verified as a whole.
	blockSize int64
	// generation is comparable. It changes whenever bytes of the range may have been overwritten or removed.
	generation any
}

// Covers reports whether r, which was listed after earlier, still holds the bytes that earlier did.
func (r FileRange) Covers(earlier FileRange) bool {
	return r.Name == earlier.Name && r.generation == earlier.generation && r.Start <= earlier.Start && earlier.End <= r.End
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
	if r.blockSize == 0 {
		_, err := ReadFile(fs, r.Name)
		return err
	}
	file, err := fs.OpenDirect(r.Name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if size, err := file.Size(); err != nil {
		return err
	} else if size < r.End {
		return io.EOF
	}
	start := r.Start - r.Start%blockSize
	length := int(divideRoundingUp(r.End, blockSize)*blockSize - start)
	if len(v.buffer) < length {
		v.buffer = allocateAligned(length)
	}
	// The file may end between r.End and the aligned end.
	if count, err := file.ReadAt(v.buffer[:length], start); int64(count) < r.End-start {
		return err
	}
	return verifyBlocks(r.Name, getNameSeed(r.Name), v.buffer[r.Start-start:r.End-start], uint64(r.Start/r.blockSize), int(r.blockSize))
}

// AppendRanges appends the written part of the log.
func (l *Log) AppendRanges(ranges []FileRange) []FileRange {
	if l.writtenLength == 0 {
		return ranges
	}
	return append(ranges, FileRange{l.name, 0, getLogFileSize(l.writtenLength), blockSize, l})
}

// AppendRanges appends the filter and the entries of each durable run.
func (x *Index) AppendRanges(ranges []FileRange) []FileRange {
	for _, r := range x.runs {
		entriesStart := int64(r.getFilterBlockCount()) * runBlockSize
		ranges = append(ranges,
			FileRange{r.name, 0, int64(r.getHomeBlockCount()) * filterLineSize, filterLineSize, r},
			FileRange{r.name, entriesStart, entriesStart + int64(r.blockCount)*runBlockSize, runBlockSize, r})
	}
	return ranges
}

// AppendRanges appends the manifest and the durable frames of the live segments. They must be verified on LaneBulk.
func (w *WAL) AppendRanges(ranges []FileRange) []FileRange {
	for _, s := range w.live {
		if s.scrubStart < s.scrubEnd {
			ranges = append(ranges, FileRange{s.getName(), s.scrubStart, s.scrubEnd, blockSize, s.recycleCount})
		}
	}
	return append(ranges, FileRange{Name: walManifestName, End: 1})
}
