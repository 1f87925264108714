//go:build !(linux && (amd64 || arm64))

package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

const isSupported = false

// WrapConnection returns connection.
func WrapConnection(connection net.Conn) net.Conn { return connection }

// PollInTurns is AdoptClientConnection.
func PollInTurns(_ net.Conn, tcp *net.TCPConn) (net.Conn, ControlFunc, error) {
	return AdoptClientConnection(tcp)
}

func moveToTurnPoller(tcp *net.TCPConn, raw syscall.RawConn) (net.Conn, ControlFunc, error) {
	return tcp, raw.Control, nil
}

// PollClients does nothing, since no connection is polled in turns.
func PollClients() {}

// WriteNonblocking is syscall.Write.
func WriteNonblocking(descriptor int, data []byte) (int, error) {
	return syscall.Write(descriptor, data)
}

// WrapOutput returns output.
func WrapOutput(output io.Writer) io.Writer { return output }

// File is an os.File.
type File struct{ *os.File }

// OpenFile is os.OpenFile. A new file gets the mode 0600.
func OpenFile(path string, flags int) (*File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return &File{file}, nil
}

// SyncData is Sync, which uses F_FULLFSYNC on macOS.
func (f *File) SyncData() error { return f.Sync() }

// WriteBack leaves the timing of writes to the operating system.
func (*File) WriteBack(int64, int64) error { return nil }

// EvictPrefix leaves the page cache to the operating system.
func (*File) EvictPrefix(int64) {}

// PunchHole returns errors.ErrUnsupported.
func (*File) PunchHole(int64, int64) error { return errors.ErrUnsupported }

// GetInfo describes the open file.
func (f *File) GetInfo() (FileInfo, error) { return convertInfo(f.Stat()) }

func (f *File) readNames() ([]string, error) { return f.Readdirnames(0) }

// GetInfo describes the file at path. It follows symbolic links.
func GetInfo(path string) (FileInfo, error) { return convertInfo(os.Stat(path)) }

func convertInfo(info os.FileInfo, err error) (FileInfo, error) {
	if err != nil {
		return FileInfo{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return FileInfo{ID: FileID{uint64(status.Dev), status.Ino}, Size: info.Size(), IsDirectory: info.IsDir(), IsDeleted: status.Nlink == 0}, nil
}

// Rename is os.Rename.
func Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove is os.Remove.
func Remove(path string) error { return os.Remove(path) }
