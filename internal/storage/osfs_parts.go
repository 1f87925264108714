package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
)

// partSize is the most that one file of the operating system holds. It is below the 16 TiB of ext4, and above the size of every log that
// the releases before version.V6 can write.
const partSize = 12 << 40

func getPartName(name string, index int) string { return fmt.Sprintf("%s.part-%d", name, index) }

// splitFile is a File of any size. A log keeps its offsets when it deletes its start, so its sparse file can outgrow what the file system allows.
//
// The first part has the file's name, and each part but the last has partSize bytes. List returns the name of each part, and Remove and Rename
// take one part. The file's ID is that of the last part, which is the one that grows.
type splitFile struct {
	*osFile
	name string

	mutex sync.Mutex
	// later holds the parts after the first that are known to exist.
	later []*osFile
}

func (fs *OSFS) openSplitFile(name string, flags int) (File, error) {
	first, err := fs.openFile(name, flags)
	if err != nil {
		return nil, err
	}
	file := &splitFile{osFile: first, name: name}
	if first.initialSize == partSize {
		if _, err := file.Size(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

// getKnownPart returns the part at an index of at most len(f.later). The caller holds f.mutex.
func (f *splitFile) getKnownPart(index int) *osFile {
	if index == 0 {
		return f.osFile
	}
	return f.later[index-1]
}

// openNextPart appends to f.later. With isExtending, it durably creates a missing part. The caller holds f.mutex.
func (f *splitFile) openNextPart(isExtending bool) error {
	last, name := f.getKnownPart(len(f.later)), getPartName(f.name, len(f.later)+1)
	size, err := last.Size()
	if err != nil {
		return err
	}
	flags := os.O_CREATE
	if !isExtending {
		if flags = 0; size < partSize {
			return os.ErrNotExist
		}
	}
	next, err := f.fs.openFile(name, flags)
	if err != nil {
		return err
	}
	if f.later = append(f.later, next); !isExtending {
		return nil
	}
	return errors.Join(f.fs.SyncDirectory(), last.Truncate(partSize), last.Sync())
}

// getPart returns the part at index. With isExtending, it creates the missing parts up to that one.
func (f *splitFile) getPart(index int, isExtending bool) (*osFile, error) {
	if index == 0 {
		return f.osFile, nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.later) < index {
		if err := f.openNextPart(isExtending); err != nil {
			return nil, err
		}
	}
	return f.getKnownPart(index), nil
}

// accessParts calls access with the range of data that lies in each part.
func (f *splitFile) accessParts(data []byte, offset int64, isExtending bool, access func(*osFile, []byte, int64) (int, error)) (count int, _ error) {
	for count < len(data) {
		position := offset + int64(count)
		part, err := f.getPart(int(position/partSize), isExtending)
		if errors.Is(err, os.ErrNotExist) && !isExtending {
			return count, io.EOF
		} else if err != nil {
			return count, err
		}
		size, err := access(part, data[count:][:min(int64(len(data)-count), partSize-position%partSize)], position%partSize)
		if count += size; err != nil {
			return count, err
		}
	}
	return count, nil
}

func (f *splitFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.accessParts(buffer, offset, false, (*osFile).ReadAt)
}

func (f *splitFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.accessParts(data, offset, true, (*osFile).WriteAt)
}

// Size also finds the parts that another handle has added.
func (f *splitFile) Size() (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for {
		size, err := f.getKnownPart(len(f.later)).Size()
		if err == nil && size == partSize {
			if err = f.openNextPart(false); err == nil {
				continue
			} else if errors.Is(err, os.ErrNotExist) {
				err = nil
			}
		}
		return int64(len(f.later))*partSize + size, err
	}
}

func (f *splitFile) Truncate(size int64) error {
	index := int(max(size-1, 0) / partSize)
	part, err := f.getPart(index, true)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for count := len(f.later); count > index; count-- {
		if err := errors.Join(f.later[count-1].Close(), f.fs.Remove(getPartName(f.name, count))); err != nil {
			return err
		}
		f.later = f.later[:count-1]
	}
	return part.Truncate(size - int64(index)*partSize)
}

func (f *splitFile) PunchHole(offset, length int64) error {
	for position, end := offset, offset+length; position < end; {
		index, size := int(position/partSize), min(end-position, partSize-position%partSize)
		part, err := f.getPart(index, false)
		if err == nil {
			err = part.PunchHole(position%partSize, size)
		}
		if err != nil {
			return err
		}
		position += size
	}
	return nil
}

func (f *splitFile) getLastPart() *osFile {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getKnownPart(len(f.later))
}

// isDeleted requires that of every part. A copy to the file's name shares the remaining ones, so freeing those would damage it.
func (f *splitFile) isDeleted() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.osFile.isDeleted() && !slices.ContainsFunc(f.later, func(part *osFile) bool { return !part.isDeleted() })
}

func (f *splitFile) GetID() FileID { return f.getLastPart().GetID() }
func (f *splitFile) Sync() error   { return f.visitParts((*osFile).Sync) }
func (f *splitFile) Close() error  { return f.visitParts((*osFile).Close) }

// visitParts does not hold f.mutex during visit, which may block.
func (f *splitFile) visitParts(visit func(*osFile) error) error {
	f.mutex.Lock()
	parts := slices.Clone(f.later)
	f.mutex.Unlock()
	err := visit(f.osFile)
	for _, part := range parts {
		err = errors.Join(err, visit(part))
	}
	return err
}
