// Package rawio makes a node's system calls without involving the Go scheduler.
//
// Each ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs plus the timer slack.
// With GOMAXPROCS 1 it also moves the scheduler to another thread during every synced write. Those context switches end
// only if both the sockets and the files avoid ordinary system calls.
//
// The idle monitor thread polls only every 10 ms, so an ordinary system call that blocks can then keep the only processor
// for 20 ms. A running node must therefore use this package for files (journal/driver-wake-ups.md).
package rawio

import (
	"bytes"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"syscall"
)

// IsEnabled reports whether GOMAXPROCS is 1 on a supported system, and ESCROWDB_RAW_IO is not 0.
func IsEnabled() bool {
	return isSupported && runtime.GOMAXPROCS(0) == 1 && os.Getenv("ESCROWDB_RAW_IO") != "0"
}

// ControlFunc is syscall.RawConn.Control.
type ControlFunc func(use func(descriptor uintptr)) error

// AdoptClientConnection returns tcp, or if IsEnabled, a replacement that uses raw system calls and is polled in turns. It takes
// ownership of tcp, also after an error.
func AdoptClientConnection(tcp *net.TCPConn) (net.Conn, ControlFunc, error) {
	raw, err := tcp.SyscallConn()
	switch {
	case err != nil:
		return nil, nil, errors.Join(err, tcp.Close())
	case IsEnabled():
		return moveToTurnPoller(tcp, raw)
	}
	return tcp, raw.Control, nil
}

// FileID identifies a file. An inode number alone does not, since the files of a volume and of its snapshot have the same ones.
type FileID struct{ Device, Inode uint64 }

// FileInfo describes a file.
type FileInfo struct {
	ID          FileID
	Size        int64
	IsDirectory bool
	// IsDeleted means that an open file has no name left.
	IsDeleted bool
}

// ReadFile is os.ReadFile.
func ReadFile(path string) ([]byte, error) {
	file, err := OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	// Each read costs a round trip to a thread, so the first one should get everything.
	content := bytes.NewBuffer(make([]byte, 0, 32<<10))
	_, err = content.ReadFrom(file)
	return content.Bytes(), errors.Join(err, file.Close())
}

// ListDirectory returns the sorted names of the files and subdirectories in path.
func ListDirectory(path string) ([]string, error) {
	directory, err := OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	names, err := directory.readNames()
	slices.Sort(names)
	return names, errors.Join(err, directory.Close())
}
