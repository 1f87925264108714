package memfs

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"

	"woodhaven.example/escrowdb/internal/storage"
)

const sectorSize = 512

var zeroSector [sectorSize]byte

// inode holds a file's current content, and what is needed to undo each change since the last sync.
type inode struct {
	data     []byte
	unsynced []undoRecord
	// unwritten has, by offset, what the disk has of each sector whose write a failed sync has dropped.
	unwritten map[int][]byte
}

type undoRecord struct {
	isTruncation bool
	start, end   int // the range written; for a truncation, start is the new size
	oldSize      int
	oldData      []byte // the previous content from start on, as far as it existed
}

func (n *inode) resize(size int) {
	if size > cap(n.data) { // append grows by a quarter, and would copy a write-ahead log's segment four times over.
		n.data = append(make([]byte, 0, 1<<bits.Len(uint(size-1))), n.data...)
	}
	n.data = append(n.data[:min(size, len(n.data))], make([]byte, max(size-len(n.data), 0))...)
}

func (n *inode) copyRange(start, end int) []byte {
	return slices.Clone(n.data[min(start, len(n.data)):min(end, len(n.data))])
}

func (n *inode) write(data []byte, start int) {
	end := start + len(data)
	n.unsynced = append(n.unsynced, undoRecord{start: start, end: end, oldSize: len(n.data), oldData: n.copyRange(start, end)})
	n.resize(max(end, len(n.data)))
	copy(n.data[start:], data)
}

// dropWrites marks the unsynced writes as clean without storing them, as Linux does after a failed fsync.
func (n *inode) dropWrites() {
	stored := slices.Clone(n.data)
	for _, undo := range slices.Backward(n.unsynced) {
		if start := min(undo.start, len(stored)); !undo.isTruncation {
			clear(stored[start:min(undo.end, len(stored))])
			copy(stored[start:], undo.oldData)
		}
	}
	if n.unwritten == nil {
		n.unwritten = map[int][]byte{}
	}
	n.visitUnsyncedSectors(func(offset int) {
		if _, isUnwritten := n.unwritten[offset]; !isUnwritten && offset < len(stored) {
			n.unwritten[offset] = stored[offset:min(offset+sectorSize, len(stored))]
		}
	})
	n.unsynced = nil
}

func (n *inode) visitUnsyncedSectors(visit func(offset int)) {
	for _, undo := range n.unsynced {
		for offset := undo.start - undo.start%sectorSize; offset < undo.end; offset += sectorSize {
			visit(offset)
		}
	}
}

// evictCache makes the reads of dropped writes return what the disk has.
func (n *inode) evictCache() {
	for offset, stored := range n.unwritten {
		copy(n.data[min(offset, len(n.data)):], stored)
	}
	n.unwritten = nil
}

func (n *inode) truncate(size int) {
	n.unsynced = append(n.unsynced, undoRecord{
		isTruncation: true, start: size, oldSize: len(n.data), oldData: n.copyRange(size, len(n.data)),
	})
	n.resize(size)
}

func (n *inode) crash(random *rand.Rand) {
	for _, undo := range slices.Backward(n.unsynced) {
		// The share of the change that is lost: none, all, or some sectors.
		lossProbability := [...]float64{0, 1, 0.5, 0.1}[random.IntN(4)]
		isLost := func() bool { return random.Float64() < lossProbability }
		if undo.isTruncation {
			if isLost() {
				n.resize(undo.oldSize)
				copy(n.data[min(undo.start, undo.oldSize):], undo.oldData)
			}
			continue
		}
		for start, writeEnd := undo.start, min(undo.end, len(n.data)); start < writeEnd; {
			end := min(start-start%sectorSize+sectorSize, writeEnd)
			if isLost() {
				clear(n.data[start:end])
				copy(n.data[start:end], undo.oldData[min(start-undo.start, len(undo.oldData)):])
			}
			start = end
		}
		if undo.end > undo.oldSize && len(n.data) == undo.end && isLost() {
			size := undo.oldSize
			if !isLost() {
				size = max(size, random.IntN(undo.end)/sectorSize*sectorSize)
			}
			n.resize(size)
		}
	}
	n.unsynced = nil
	n.evictCache()
}

type file struct {
	fs         *FS
	node       *inode
	crashCount int
	isClosed   bool
}

func (f *file) checkOpen() error {
	if f.isClosed || f.crashCount != f.fs.crashCount {
		return os.ErrClosed
	}
	return nil
}

// checkModification checks an operation that needs a file size of at least size.
func (f *file) checkModification(size int64) error {
	if err := f.checkOpen(); err != nil {
		return err
	}
	return f.fs.checkModification(size > int64(len(f.node.data)))
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.checkOpen(); err != nil {
		return 0, err
	}
	count := copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.checkModification(offset + int64(len(data))); err != nil || len(data) == 0 {
		return 0, err
	}
	f.node.write(data, int(offset))
	return len(data), nil
}

func (f *file) Truncate(size int64) error {
	if err := f.checkModification(size); err != nil {
		return err
	}
	f.node.truncate(int(size))
	return nil
}

// PunchHole skips the leading sectors that are zero already. A log punches its whole prefix at every deletion, and is not synced
// unless it has grown, so undo records of the whole range would accumulate without bound.
func (f *file) PunchHole(offset, length int64) error {
	end := min(offset+length, int64(len(f.node.data)))
	for offset < end && bytes.HasPrefix(zeroSector[:], f.node.data[offset:min(offset+sectorSize, end)]) {
		offset += sectorSize
	}
	_, err := f.WriteAt(make([]byte, max(0, end-offset)), min(offset, end))
	return err
}

func (f *file) Sync() error {
	if err := f.checkModification(0); err != nil {
		if f.fs.DropsUnsyncedWrites && errors.Is(err, ErrInjected) {
			f.node.dropWrites()
		}
		return err
	}
	if len(f.node.unwritten) > 0 {
		f.node.visitUnsyncedSectors(func(offset int) { delete(f.node.unwritten, offset) })
	}
	f.node.unsynced = nil
	return nil
}

func (f *file) Size() (int64, error) {
	return int64(len(f.node.data)), f.checkOpen()
}

func (f *file) GetID() storage.FileID { return f.node }

func (f *file) Close() error {
	err := f.checkOpen()
	f.isClosed = true
	return err
}
