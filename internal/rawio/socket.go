//go:build linux && (amd64 || arm64)

package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

const isSupported = true

// maxTransferSize bounds the time of a raw system call, which the scheduler cannot preempt.
const maxTransferSize = 256 << 10

// transferBytes makes one read or write system call on a non-blocking descriptor.
func transferBytes(number, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(number, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), maxTransferSize)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// readWhenReady waits in the network poller until source has data, and returns io.EOF at its end.
func readWhenReady(source syscall.RawConn, buffer []byte) (count int, err error) {
	var errno syscall.Errno
	err = source.Read(func(descriptor uintptr) bool {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return count, nil
}

// WriteNonblocking is syscall.Write for a non-blocking descriptor.
func WriteNonblocking(descriptor int, data []byte) (int, error) {
	count, errno := transferBytes(syscall.SYS_WRITE, uintptr(descriptor), data)
	if errno != 0 {
		return 0, errno
	}
	return count, nil
}

type rawConnection struct {
	net.Conn
	raw syscall.RawConn
}

// WrapConnection returns a connection that uses raw system calls, if IsEnabled and connection is a TCP connection.
func WrapConnection(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP && IsEnabled() {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &rawConnection{connection, raw}
		}
	}
	return connection
}

func (c *rawConnection) Read(buffer []byte) (int, error) {
	count, err := readWhenReady(c.raw, buffer)
	if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // Only a bare Errno lacks its operation.
		err = c.wrapError("read", errno)
	}
	return count, err
}

func (c *rawConnection) Write(data []byte) (writtenCount int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && writtenCount < len(data); {
			var count int
			count, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[writtenCount:])
			writtenCount += count
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = c.wrapError("write", errno)
	}
	return writtenCount, err
}

// wrapError returns the error that a net.TCPConn returns for errno.
func (c *rawConnection) wrapError(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}

type rawListener struct{ net.Listener }

// WrapListener applies WrapConnection to each accepted connection.
func WrapListener(listener net.Listener) net.Listener { return rawListener{listener} }

func (l rawListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return WrapConnection(connection), err
}
