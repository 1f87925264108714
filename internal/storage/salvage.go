package storage

import (
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
)

// LogBlockPayloadSize is the number of bytes of a Log that one damaged block loses.
const LogBlockPayloadSize = logBlockPayloadSize

// SalvageWAL is OpenWAL's recovery for a WAL with lost files or frames, and changes no file. It returns, per key, the last
// intact base record and the records after it up to the first lost frame, which may be an earlier state of that key.
func SalvageWAL(fs FS) (map[uint32][][]byte, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	frames := map[uint64]frame{}
	for _, name := range names {
		if !strings.HasPrefix(name, walPrefix) || strings.HasPrefix(name, walManifestName) {
			continue
		}
		content, _ := ReadContent(fs, name) // What cannot be read has no valid checksum.
		correctFrames(content, getNameSeed(name))
		found, _, err := scanFrames(content, getNameSeed(name))
		if err != nil {
			return nil, err
		}
		for _, f := range found {
			frames[f.sequence] = f
		}
	}
	collector, records := recordCollector{}, map[uint32][][]byte{}
	for _, sequence := range slices.Sorted(maps.Keys(frames)) {
		collector.addFrame(frames[sequence])
	}
	for key, found := range collector {
		if found.hasBase {
			lostSequence := found.start.sequence
			for frames[lostSequence].blocks != nil {
				lostSequence++
			}
			records[key] = found.listRecords(lostSequence)
		}
	}
	return records, nil
}

// SalvageFS opens the files of Logs on a damaged disk without changing them. Writes stay in memory, one flipped bit per
// block is corrected, and a missing or unreadable block fails only the reads that need it.
type SalvageFS struct {
	FS
	// IsLog selects those files. All others are passed through.
	IsLog func(name string) bool
}

// Create implements FS.
func (fs SalvageFS) Create(name string) (File, error) {
	if fs.IsLog(name) {
		return fs.Open(name)
	}
	return fs.FS.Create(name)
}

// Open implements FS.
func (fs SalvageFS) Open(name string) (File, error) {
	file, err := fs.FS.Open(name)
	if !fs.IsLog(name) || err != nil && !errors.Is(err, os.ErrNotExist) {
		return file, err
	}
	return &salvagedFile{stored: file, seed: getNameSeed(name), writtenBlocks: map[int64][]byte{}}, nil
}

// OpenStoredBlocks opens the full blocks in the file name as a Log, for which no LogState is known.
func (fs SalvageFS) OpenStoredBlocks(name string) (*Log, error) {
	info, err := fs.Stat(name)
	if err != nil {
		return nil, err
	}
	return OpenLog(fs, new(InlineScheduler), name, LogState{Length: uint64(info.Size) / blockSize * logBlockPayloadSize})
}

// salvagedFile is an unbounded file that is read and written in whole blocks.
type salvagedFile struct {
	stored File // nil if the file is missing
	seed   uint32
	// writtenBlocks is indexed by offset.
	writtenBlocks map[int64][]byte
}

func (f *salvagedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for block := range slices.Chunk(buffer, blockSize) {
		if clear(block); copy(block, f.writtenBlocks[offset]) == 0 && f.stored != nil {
			_, _ = f.stored.ReadAt(block, offset) // What cannot be read has no valid checksum.
			// The trailer's format version confirms a correction.
			seed := f.seed + uint32(offset/blockSize)
			if index, found := findFlippedBit(block, seed); found {
				if flipBit(block, index); verifyTrailer(block, seed) != nil {
					clear(block)
				}
			}
		}
		offset += blockSize
	}
	return len(buffer), nil
}

func (f *salvagedFile) WriteAt(data []byte, offset int64) (int, error) {
	for block := range slices.Chunk(slices.Clone(data), blockSize) {
		f.writtenBlocks[offset], offset = block, offset+blockSize
	}
	return len(data), nil
}

func (f *salvagedFile) Close() error {
	if f.stored == nil {
		return nil
	}
	return f.stored.Close()
}

func (*salvagedFile) PunchHole(int64, int64) error { return nil }

func (*salvagedFile) Sync() error          { return nil }
func (*salvagedFile) Truncate(int64) error { return nil }
func (*salvagedFile) Size() (int64, error) { return math.MaxInt64, nil }
func (f *salvagedFile) GetID() FileID      { return f }
