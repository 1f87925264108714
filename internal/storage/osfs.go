package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"woodhaven.example/escrowdb/internal/base/rawio"
)

// OSFS is an FS on a directory of the operating system. It is safe for concurrent use.
type OSFS struct {
	// OnNewDirectory, if set, is called before the first use of a directory that replaces a deleted one. No calls overlap.
	OnNewDirectory func() error

	path string
	// directories ends with the current directory. The earlier ones stay open until Close, since a sync may still use them.
	directoryMutex sync.Mutex
	directories    []*rawio.File
	directoryID    FileID

	mutex sync.Mutex
	files map[*osFile]struct{} // nil after Close
}

// NewOSFS opens directory, creating it if necessary.
func NewOSFS(directory string) (*OSFS, error) {
	fs := &OSFS{path: directory, files: map[*osFile]struct{}{}}
	if _, err := fs.openDirectory(); err != nil {
		return nil, err
	}
	return fs, nil
}

// openDirectory returns the directory at fs.path. It creates one if that has been deleted, so that the open files can be copied to it.
func (fs *OSFS) openDirectory() (*rawio.File, error) {
	fs.directoryMutex.Lock()
	defer fs.directoryMutex.Unlock()
	if fs.isClosed() {
		return nil, fmt.Errorf("open %s: %w", fs.path, os.ErrClosed)
	}
	info, err := rawio.GetInfo(fs.path)
	switch {
	case err == nil && fs.directoryID == info.ID:
		return fs.directories[len(fs.directories)-1], nil
	case err == nil || errors.Is(err, os.ErrNotExist):
		err = createDirectory(filepath.Clean(fs.path))
	}
	if err == nil && fs.OnNewDirectory != nil {
		err = fs.OnNewDirectory()
	}
	if err != nil {
		return nil, err
	}
	handle, err := rawio.OpenFile(fs.path, os.O_RDONLY|syscall.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	if info, err = handle.GetInfo(); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	fs.directories, fs.directoryID = append(fs.directories, handle), info.ID
	return handle, nil
}

func (fs *OSFS) isClosed() bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.files == nil
}

// createDirectory durably creates path and its missing parents.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Create implements FS.
func (fs *OSFS) Create(name string) (File, error) {
	if _, err := fs.openDirectory(); err != nil {
		return nil, err
	}
	return fs.openSplitFile(name, os.O_CREATE|os.O_TRUNC)
}

// Open implements FS.
func (fs *OSFS) Open(name string) (File, error) {
	return fs.openSplitFile(name, 0)
}

// OpenDirect implements FS. It falls back to Open on a file system that rejects direct I/O.
func (fs *OSFS) OpenDirect(name string) (File, error) {
	file, err := fs.openFile(name, directFlags)
	if errors.Is(err, syscall.EINVAL) {
		return fs.Open(name)
	} else if err != nil {
		return nil, err
	}
	return file, nil
}

func (fs *OSFS) openFile(name string, flags int) (*osFile, error) {
	handle, err := rawio.OpenFile(fs.getPath(name), os.O_RDWR|flags)
	if err != nil {
		return nil, err
	}
	info, err := handle.GetInfo()
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.files == nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", name, os.ErrClosed), handle.Close())
	}
	file := &osFile{File: handle, fs: fs, id: info.ID, initialSize: info.Size, writesThrough: flags&syscall.O_DSYNC != 0}
	fs.files[file] = struct{}{}
	return file, nil
}

// Stat implements FS.
func (fs *OSFS) Stat(name string) (FileInfo, error) {
	info, err := rawio.GetInfo(fs.getPath(name))
	if err != nil {
		return FileInfo{}, err
	}
	size := info.Size
	for index := 1; info.Size == partSize; index++ {
		next, err := rawio.GetInfo(fs.getPath(getPartName(name, index)))
		if errors.Is(err, os.ErrNotExist) {
			break
		} else if err != nil {
			return FileInfo{}, err
		}
		info, size = next, size+next.Size
	}
	return FileInfo{info.ID, size}, nil
}

// Rename implements FS.
func (fs *OSFS) Rename(oldName, newName string) error {
	return rawio.Rename(fs.getPath(oldName), fs.getPath(newName))
}

// Remove implements FS.
func (fs *OSFS) Remove(name string) error {
	return rawio.Remove(fs.getPath(name))
}

// List implements FS. It omits subdirectories, such as lost+found.
func (fs *OSFS) List() ([]string, error) {
	if _, err := fs.openDirectory(); err != nil {
		return nil, err
	}
	names, err := rawio.ListDirectory(fs.path)
	return slices.DeleteFunc(names, func(name string) bool {
		info, err := rawio.GetInfo(fs.getPath(name))
		return err == nil && info.IsDirectory
	}), err
}

// SyncDirectory implements FS.
func (fs *OSFS) SyncDirectory() error {
	directory, err := fs.openDirectory()
	if err != nil {
		return err
	}
	return directory.Sync()
}

// Close closes the directory and every file that is still open. Later calls do nothing.
func (fs *OSFS) Close() (err error) {
	fs.directoryMutex.Lock()
	defer fs.directoryMutex.Unlock()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.files == nil {
		return nil
	}
	for _, directory := range fs.directories {
		err = errors.Join(err, directory.Close())
	}
	for file := range fs.files {
		err = errors.Join(err, file.closeHandle())
	}
	fs.files = nil
	return err
}

func (fs *OSFS) getPath(name string) string {
	return filepath.Join(fs.path, name)
}

type osFile struct {
	*rawio.File
	fs            *OSFS
	id            FileID
	initialSize   int64
	writesThrough bool // opened with O_DSYNC: every write is durable when it returns

	mutex   sync.RWMutex // keeps Close from unmapping during a read
	mapping []byte
}

// mapPrefix implements prefixMapper.
func (file *osFile) mapPrefix(length int64) error {
	mapping, err := syscall.Mmap(int(file.Fd()), 0, int(length), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return &os.PathError{Op: "mmap", Path: file.Name(), Err: err}
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.mapping = mapping
	return nil
}

func (file *osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file.mutex.RLock()
	defer file.mutex.RUnlock()
	isMapped := offset >= 0 && offset < int64(len(file.mapping)) && len(buffer) <= len(file.mapping[offset:])
	if isMapped && readMapped(func() { copy(buffer, file.mapping[offset:]) }) {
		return len(buffer), nil
	}
	return file.File.ReadAt(buffer, offset) // After a fault, the system call returns its cause.
}

// writebackSize is the largest piece of a buffered write that the disk gets at once.
const writebackSize = 256 << 10

// WriteAt sends buffered writes to the disk at once, piece by piece. Left in the page cache, they would all reach the
// disk at the next sync, and the commits of the write-ahead log would queue behind them.
func (file *osFile) WriteAt(data []byte, offset int64) (written int, err error) {
	if file.writesThrough {
		return file.File.WriteAt(data, offset)
	}
	for piece := range slices.Chunk(data, writebackSize) {
		count, err := file.File.WriteAt(piece, offset+int64(written))
		if err == nil {
			err = ignoreUnsupported(file.WriteBack(offset+int64(written), int64(count)))
		}
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (file *osFile) Sync() error {
	if file.writesThrough {
		return nil
	}
	return file.SyncData()
}

func (file *osFile) Truncate(size int64) error {
	if err := file.File.Truncate(size); err != nil || !file.writesThrough {
		return err
	}
	return file.SyncData() // O_DSYNC does not cover truncation.
}

func (file *osFile) Size() (int64, error) {
	info, err := file.GetInfo()
	return info.Size, err
}

func (file *osFile) isDeleted() bool {
	info, err := file.GetInfo()
	return err == nil && info.IsDeleted
}

func (file *osFile) GetID() FileID { return file.id }

func (file *osFile) Close() error {
	file.fs.mutex.Lock()
	delete(file.fs.files, file)
	file.fs.mutex.Unlock()
	return file.closeHandle()
}

func (file *osFile) closeHandle() error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	var err error
	if file.mapping != nil {
		err = syscall.Munmap(file.mapping)
		file.mapping = nil
	}
	return errors.Join(err, file.File.Close())
}

// ignoreUnsupported takes the error of a system call that no guarantee depends on. It drops those by which a kernel, a sandbox or a file system
// declines the call, and keeps those of the disk, which the next sync might not report again.
func ignoreUnsupported(err error) error {
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ESPIPE) {
		return nil
	}
	return err
}
