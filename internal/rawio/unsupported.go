//go:build !(linux && (amd64 || arm64))

package rawio

import (
	"net"
	"os"
	"syscall"
)

const isSupported = false

// WrapConnection returns connection.
func WrapConnection(connection net.Conn) net.Conn { return connection }

// WrapListener returns listener.
func WrapListener(listener net.Listener) net.Listener { return listener }

// WriteNonblocking is syscall.Write.
func WriteNonblocking(descriptor int, data []byte) (int, error) {
	return syscall.Write(descriptor, data)
}

// FileWriter writes on the calling goroutine.
type FileWriter struct{}

// StartFileWriter returns a FileWriter.
func StartFileWriter() (*FileWriter, error) { return new(FileWriter), nil }

// WriteAt is file.WriteAt.
func (*FileWriter) WriteAt(file *os.File, data []byte, offset int64) (int, error) {
	return file.WriteAt(data, offset)
}

// Close does nothing.
func (*FileWriter) Close() error { return nil }
