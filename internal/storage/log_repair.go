package storage

import (
	"errors"
	"fmt"
	"os"
)

// The functions here copy blocks between the replicas of a Log. A checksum depends only on the block's content, the
// file's name and the position, so replicas have identical blocks. start and end are file offsets.

// getLogFileSize returns the size of the full blocks of a log of length bytes.
func getLogFileSize(length uint64) int64 { return int64(length / logBlockPayloadSize * blockSize) }

// GetFileSize returns the size of the blocks that the state covers.
func (s LogState) GetFileSize() int64 { return getLogFileSize(s.Length) }

// CopyBlocks returns the log's full blocks from start to end, written or not. With an error, it returns the blocks
// before the one that failed.
func (l *Log) CopyBlocks(start, end int64) ([]byte, error) {
	memoryStart := l.active.start - uint64(len(l.sealed))*maxChunkSize
	return collectBlocks(start, min(end, getLogFileSize(l.GetLength())), func(block []byte, index uint64) error {
		if index*logBlockPayloadSize < memoryStart {
			return readBlocks(l.file, l.name, l.seed, block, index, blockSize)
		}
		return l.encodeBlock(block, index, l.Read)
	})
}

// CopyDeletedBlocks is CopyBlocks for the blocks before GetStart, whose content read returns.
func (l *Log) CopyDeletedBlocks(start, end int64, read func(offset uint64, length int) ([]byte, error)) ([]byte, error) {
	return collectBlocks(start, min(end, getLogFileSize(l.start)), func(block []byte, index uint64) error { return l.encodeBlock(block, index, read) })
}

func (l *Log) encodeBlock(block []byte, index uint64, read func(offset uint64, length int) ([]byte, error)) error {
	payload, err := read(index*logBlockPayloadSize, logBlockPayloadSize)
	copy(block, payload)
	putTrailer(block, l.seed+uint32(index))
	return err
}

// CopyClosedLogBlocks is Log.CopyBlocks for a log that is not open, and whose LogState has the given length.
func CopyClosedLogBlocks(fs FS, name string, length uint64, start, end int64) ([]byte, error) {
	file, err := fs.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	blocks, err := collectBlocks(start, min(end, getLogFileSize(length)), func(block []byte, index uint64) error {
		return readBlocks(file, name, getNameSeed(name), block, index, blockSize)
	})
	return blocks, errors.Join(err, file.Close())
}

func collectBlocks(start, end int64, readBlock func(block []byte, index uint64) error) ([]byte, error) {
	if start < 0 || start >= end || start%blockSize != 0 {
		return nil, nil
	}
	blocks := make([]byte, (end-start)/blockSize*blockSize)
	for offset := 0; offset < len(blocks); offset += blockSize {
		if err := readBlock(blocks[offset:][:blockSize], uint64(start+int64(offset))/blockSize); err != nil {
			return blocks[:offset], err
		}
	}
	return blocks, nil
}

// VerifyLogBlocks checks that blocks are whole, intact blocks of the log name, from start on.
func VerifyLogBlocks(name string, start int64, blocks []byte) error {
	if start < 0 || start%blockSize != 0 || len(blocks)%blockSize != 0 {
		return fmt.Errorf("%d bytes at offset %d of %s are not whole blocks of %d bytes", len(blocks), start, name, blockSize)
	}
	return verifyBlocks(name, getNameSeed(name), blocks, uint64(start/blockSize), blockSize)
}

// ReplaceLogBlocks durably writes blocks, which VerifyLogBlocks has accepted, and creates the file if it is missing. The
// log may be open. A torn write is harmless, because an intact block is overwritten with the same bytes. It blocks.
func ReplaceLogBlocks(fs FS, name string, start int64, blocks []byte) error {
	file, err := openOrCreate(fs, name)
	if err != nil {
		return err
	}
	return errors.Join(writeDurably(file, blocks, start), file.Close(), fs.SyncDirectory())
}

// findTruncation must precede each write, which would give a truncated file its full size again. It runs on LaneHistory.
func (l *Log) findTruncation() (*DamageError, error) {
	size, err := l.laneFile.Size()
	if err != nil || size >= l.laneSize {
		return nil, err
	}
	return FindDamage(newTruncationError(l.name, size, l.laneSize)), nil
}

// TakeTruncations returns the ranges that writes have found cut off since the last call. The file's size no longer shows them.
func (l *Log) TakeTruncations() (damages []*DamageError) {
	for _, damage := range l.truncations {
		if damage.Start = max(damage.Start, l.GetFileStart()); damage.Start < damage.End {
			damages = append(damages, damage)
		}
	}
	l.truncations = nil
	return damages
}

// FindLogDamages returns each run of damaged blocks from start to end in the file of the log name. It blocks.
func FindLogDamages(fs FS, name string, start, end int64) (damages []*DamageError, err error) {
	file, err := fs.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	block := make([]byte, blockSize)
	for offset := start; offset < end; offset += blockSize {
		err := readBlocks(file, name, getNameSeed(name), block, uint64(offset/blockSize), blockSize)
		switch damage := FindDamage(err); {
		case err == nil:
		case damage == nil:
			return nil, err
		case len(damages) > 0 && damages[len(damages)-1].End == offset:
			damages[len(damages)-1].End = damage.End
		default:
			damages = append(damages, damage)
		}
	}
	return damages, nil
}
