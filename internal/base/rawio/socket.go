//go:build linux && (amd64 || arm64)

package rawio

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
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
	reader *reader

	// readMutex guards the arguments and results of tryRead, which is bound once to save allocations in each Read.
	readMutex sync.Mutex
	tryRead   func(descriptor uintptr) bool
	buffer    []byte
	readCount int
	readErrno syscall.Errno
}

// WrapConnection returns a connection that uses raw system calls, if IsEnabled and connection is a TCP connection.
// The caller must set deadlines on the result, and close it.
func WrapConnection(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP || !IsEnabled() {
		return connection
	}
	reader, err := newReader(tcp)
	if err != nil {
		return connection
	}
	c := &rawConnection{Conn: connection, reader: reader}
	c.tryRead = func(descriptor uintptr) bool {
		c.readCount, c.readErrno = transferBytes(syscall.SYS_READ, descriptor, c.buffer)
		return c.readErrno != syscall.EAGAIN
	}
	return c
}

// PollInTurns is AdoptClientConnection for tcp, of which wrapped is the result of WrapConnection. Neither may be in use.
func PollInTurns(wrapped net.Conn, tcp *net.TCPConn) (net.Conn, ControlFunc, error) {
	if c, isRaw := wrapped.(*rawConnection); isRaw {
		c.reader.unregister()
	}
	return AdoptClientConnection(tcp)
}

func (c *rawConnection) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.buffer = buffer
	err := c.reader.read(c.tryRead)
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.readErrno != 0:
		return 0, newSocketError(c, "read", c.readErrno)
	case c.readCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return c.readCount, nil
}

func (c *rawConnection) SetReadDeadline(deadline time.Time) error {
	return c.reader.setDeadline(deadline)
}

func (c *rawConnection) SetDeadline(deadline time.Time) error {
	return cmp.Or(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *rawConnection) Close() error {
	c.reader.unregister()
	return c.Conn.Close()
}

func (c *rawConnection) Write(data []byte) (writtenCount int, err error) {
	var errno syscall.Errno
	err = c.reader.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && writtenCount < len(data); {
			var count int
			count, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[writtenCount:])
			writtenCount += count
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = newSocketError(c, "write", errno)
	}
	return writtenCount, err
}

// newSocketError returns the error that a net.TCPConn returns for cause.
func newSocketError(c net.Conn, operation string, cause error) error {
	if errno, isErrno := errors.AsType[syscall.Errno](cause); isErrno {
		cause = os.NewSyscallError(operation, errno)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
