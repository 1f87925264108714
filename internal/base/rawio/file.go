//go:build linux && (amd64 || arm64)

package rawio

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// closedDescriptor makes a system call fail with EBADF.
	closedDescriptor = ^uintptr(0)
	workingDirectory = ^uintptr(^unix.AT_FDCWD)
)

// File is like os.File for regular files and directories. If IsEnabled, no method keeps the processor while it waits for
// the disk. It has no finalizer.
type File struct {
	name     string
	isDirect bool

	mutex      sync.RWMutex // keeps Close from releasing descriptor during a call
	descriptor uintptr
}

// OpenFile is os.OpenFile. A new file gets the mode 0600.
func OpenFile(path string, flags int) (*File, error) {
	name, err := syscall.BytePtrFromString(path)
	var descriptor int
	if err == nil {
		descriptor, err = callBlocking(unix.SYS_OPENAT, workingDirectory, uintptr(unsafe.Pointer(name)), uintptr(flags|unix.O_CLOEXEC), 0o600)
	}
	if err != nil {
		return nil, wrapPathError("open", path, err)
	}
	return &File{name: path, isDirect: flags&unix.O_DIRECT != 0, descriptor: uintptr(descriptor)}, nil
}

// Name returns the path that was passed to OpenFile.
func (f *File) Name() string { return f.name }

// Fd returns the descriptor, which is valid until Close.
func (f *File) Fd() uintptr { return f.descriptor }

// call makes a system call whose first argument is the descriptor.
//
//go:uintptrescapes
func (f *File) call(operation string, number, a2, a3, a4 uintptr) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.descriptor == closedDescriptor {
		return 0, wrapPathError(operation, f.name, os.ErrClosed)
	}
	value, err := callBlocking(number, f.descriptor, a2, a3, a4)
	return value, wrapPathError(operation, f.name, err)
}

// Read implements io.Reader.
func (f *File) Read(buffer []byte) (int, error) {
	count, err := f.call("read", unix.SYS_READ, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	readCount := f.readCached(buffer, offset)
	for readCount < len(buffer) {
		rest := buffer[readCount:]
		count, err := f.call("read", unix.SYS_PREAD64, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), uintptr(offset)+uintptr(readCount))
		if err != nil {
			return readCount, err
		} else if count == 0 {
			return readCount, io.EOF
		}
		readCount += count
	}
	return readCount, nil
}

// readCached reads the prefix of buffer that the page cache holds, which saves the round trip to a thread. It leaves errors
// for the next read to report.
func (f *File) readCached(buffer []byte, offset int64) int {
	if f.isDirect || len(buffer) == 0 || offset < 0 || !IsEnabled() {
		return 0
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	vector := unix.Iovec{Base: &buffer[0], Len: uint64(min(len(buffer), maxTransferSize))}
	count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, f.descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	if errno == 0 {
		return int(count)
	}
	if errno == syscall.EAGAIN {
		return 0
	}
	// The file system lacks RWF_NOWAIT, as tmpfs does. A thread would slow every cached read of the event loop.
	readCount, _ := syscall.Pread(int(f.descriptor), buffer, offset)
	return max(readCount, 0)
}

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		rest, count := data[writtenCount:], 0
		count, err = f.call("write", unix.SYS_PWRITE64, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), uintptr(offset)+uintptr(writtenCount))
		if writtenCount += count; count == 0 && err == nil {
			err = wrapPathError("write", f.name, io.ErrShortWrite)
		}
	}
	return writtenCount, err
}

// Sync makes the data and metadata durable.
func (f *File) Sync() error {
	_, err := f.call("sync", unix.SYS_FSYNC, 0, 0, 0)
	return err
}

// SyncData makes the data and the size durable.
func (f *File) SyncData() error {
	_, err := f.call("fdatasync", unix.SYS_FDATASYNC, 0, 0, 0)
	return err
}

// WriteBack writes a range's dirty pages to the disk and waits for them. It does not make them durable.
func (f *File) WriteBack(offset, length int64) error {
	_, err := f.call("sync_file_range", unix.SYS_SYNC_FILE_RANGE, uintptr(offset), uintptr(length),
		unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	return err
}

// EvictPrefix advises the kernel to drop the clean pages of the first length bytes. A failure only leaves them cached.
func (f *File) EvictPrefix(length int64) {
	_, _ = f.call("fadvise", unix.SYS_FADVISE64, 0, uintptr(length), unix.FADV_DONTNEED)
}

// Truncate sets the size.
func (f *File) Truncate(size int64) error {
	_, err := f.call("truncate", unix.SYS_FTRUNCATE, uintptr(size), 0, 0)
	return err
}

// PunchHole frees the blocks of a range, which then reads as zeros.
func (f *File) PunchHole(offset, length int64) error {
	_, err := f.call("fallocate", unix.SYS_FALLOCATE, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, uintptr(offset), uintptr(length))
	return err
}

// GetInfo describes the open file.
func (f *File) GetInfo() (FileInfo, error) {
	var status syscall.Stat_t
	_, err := f.call("stat", unix.SYS_FSTAT, uintptr(unsafe.Pointer(&status)), 0, 0)
	return convertStatus(&status), err
}

// Close waits for the calls in progress. Closing a deleted file frees its blocks, so it can wait for the disk too.
func (f *File) Close() error {
	f.mutex.Lock()
	descriptor := f.descriptor
	f.descriptor = closedDescriptor
	f.mutex.Unlock()
	if descriptor == closedDescriptor {
		return wrapPathError("close", f.name, os.ErrClosed)
	}
	_, err := callBlocking(unix.SYS_CLOSE, descriptor, 0, 0, 0)
	return wrapPathError("close", f.name, err)
}

// GetInfo describes the file at path. It follows symbolic links.
func GetInfo(path string) (FileInfo, error) {
	var status syscall.Stat_t
	name, err := syscall.BytePtrFromString(path)
	if err == nil {
		_, err = callBlocking(unix.SYS_NEWFSTATAT, workingDirectory, uintptr(unsafe.Pointer(name)), uintptr(unsafe.Pointer(&status)), 0)
	}
	return convertStatus(&status), wrapPathError("stat", path, err)
}

func convertStatus(status *syscall.Stat_t) FileInfo {
	return FileInfo{
		ID: FileID{status.Dev, status.Ino}, Size: status.Size, IsDirectory: status.Mode&syscall.S_IFMT == syscall.S_IFDIR, IsDeleted: status.Nlink == 0,
	}
}

// Rename is os.Rename.
func Rename(oldPath, newPath string) error {
	oldName, oldErr := syscall.BytePtrFromString(oldPath)
	newName, err := syscall.BytePtrFromString(newPath)
	if err = errors.Join(oldErr, err); err == nil {
		_, err = callBlocking(unix.SYS_RENAMEAT, workingDirectory, uintptr(unsafe.Pointer(oldName)), workingDirectory, uintptr(unsafe.Pointer(newName)))
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// Remove deletes a file that is not a directory.
func Remove(path string) error {
	name, err := syscall.BytePtrFromString(path)
	if err == nil {
		_, err = callBlocking(unix.SYS_UNLINKAT, workingDirectory, uintptr(unsafe.Pointer(name)), 0, 0)
	}
	return wrapPathError("remove", path, err)
}

// readNames returns all remaining names of a directory, in no particular order.
func (f *File) readNames() (names []string, err error) {
	buffer := make([]byte, 8<<10)
	for {
		size, err := f.call("readdirent", unix.SYS_GETDENTS64, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0)
		if size == 0 {
			return names, err
		}
		_, _, names = syscall.ParseDirent(buffer[:size], -1, names)
	}
}

type outputWriter struct {
	file *os.File
	raw  syscall.RawConn
}

// WrapOutput returns a writer that gives up the processor while a write to output blocks, if IsEnabled and output is a file.
func WrapOutput(output io.Writer) io.Writer {
	if file, isFile := output.(*os.File); isFile && IsEnabled() {
		if raw, err := file.SyscallConn(); err == nil {
			return outputWriter{file, raw}
		}
	}
	return output
}

// Write leaves errors, SIGPIPE and the rest of a partial write to os.File.
func (w outputWriter) Write(data []byte) (count int, err error) {
	_ = w.raw.Control(func(descriptor uintptr) {
		count, _ = callBlocking(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0)
	})
	if count == len(data) {
		return count, nil
	}
	remainderCount, err := w.file.Write(data[count:])
	return count + remainderCount, err
}

func wrapPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: operation, Path: path, Err: err}
}
