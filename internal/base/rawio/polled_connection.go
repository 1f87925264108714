//go:build linux && (amd64 || arm64)

package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// polledConnection is a TCP connection whose readiness comes from the turnPoller.
type polledConnection struct {
	poller                      *turnPoller
	descriptor                  int
	id                          int32
	localAddress, remoteAddress net.Addr
	input, output               direction
	// isDrained means that the last read has emptied the socket, so that the next one can wait without trying. input.mutex guards it.
	isDrained bool
	// isHungUp means that no further event will announce the end of the input.
	isHungUp, isClosed atomic.Bool

	// controlMutex keeps the descriptor open during control, and guards the fields below.
	controlMutex sync.Mutex
	// retainedSize bytes at the start of the socket's queue have already been returned, by retainedCount reads.
	retainedSize, retainedCount int
	// isBacklogged means that the last read has filled its buffer.
	isBacklogged bool
}

// The kernel counts retained input against the receive window by the size of its buffers, so these keep the window open.
const (
	maxRetainedSize  = 2 << 10
	maxRetainedCount = 4
)

// skippedInput receives the retained bytes again, and is never read.
var skippedInput [maxRetainedSize]byte

// direction lets one goroutine wait until it can read, or write.
type direction struct {
	// mutex is held during each Read or Write, and keeps the descriptor open.
	mutex sync.Mutex
	// wakeUp has an element after an event, a deadline or Close.
	wakeUp chan struct{}
	// deadline is a time since processStart, or 0 for none.
	deadline atomic.Int64
	// timer fires at timerDeadline, which is 0 if it has fired. It is reset only to fire earlier, since most deadlines are postponed.
	timer         *time.Timer
	timerDeadline atomic.Int64
}

var processStart = time.Now()

// moveToTurnPoller closes tcp, which removes its socket from the network poller, and returns a connection with another descriptor of it.
func moveToTurnPoller(tcp *net.TCPConn, raw syscall.RawConn) (net.Conn, ControlFunc, error) {
	defer tcp.Close()
	poller, err := getTurnPoller()
	if err != nil {
		return nil, nil, err
	}
	c := &polledConnection{poller: poller, localAddress: tcp.LocalAddr(), remoteAddress: tcp.RemoteAddr()}
	c.input.wakeUp, c.output.wakeUp = make(chan struct{}, 1), make(chan struct{}, 1)
	controlErr := raw.Control(func(descriptor uintptr) { c.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return nil, nil, err
	}
	if err := poller.register(c); err != nil {
		return nil, nil, errors.Join(err, unix.Close(c.descriptor))
	}
	return c, c.control, nil
}

func (d *direction) wake() {
	select {
	case d.wakeUp <- struct{}{}:
	default:
	}
}

// setDeadline wakes the waiter if its timer would fire too late.
func (d *direction) setDeadline(deadline time.Time) {
	if deadline.IsZero() {
		d.deadline.Store(0)
		return
	}
	offset := max(1, int64(deadline.Sub(processStart)))
	d.deadline.Store(offset)
	if armed := d.timerDeadline.Load(); armed == 0 || offset < armed {
		d.wake()
	}
}

func (d *direction) hasExpired() bool {
	deadline := d.deadline.Load()
	return deadline != 0 && int64(time.Since(processStart)) >= deadline
}

// waitForWakeUp may return early.
func (d *direction) waitForWakeUp() {
	if deadline, armed := d.deadline.Load(), d.timerDeadline.Load(); deadline != 0 && (armed == 0 || deadline < armed) {
		d.timerDeadline.Store(deadline)
		if delay := time.Duration(deadline) - time.Since(processStart); d.timer != nil {
			d.timer.Reset(delay)
		} else {
			d.timer = time.AfterFunc(delay, func() {
				d.timerDeadline.Store(0)
				d.wake()
			})
		}
	}
	<-d.wakeUp
}

// release waits for the Read or Write in progress.
func (d *direction) release() {
	d.wake()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
}

func (c *polledConnection) handleEvent(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.isHungUp.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		c.input.wake()
	}
	if events&^unix.EPOLLIN != 0 {
		c.output.wake()
	}
}

func (c *polledConnection) checkUsable(d *direction) error {
	switch {
	case c.isClosed.Load():
		return net.ErrClosed
	case d.hasExpired():
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *polledConnection) Read(buffer []byte) (int, error) {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	buffer = buffer[:min(len(buffer), maxTransferSize)]
	for {
		if err := c.checkUsable(&c.input); err != nil {
			return 0, newSocketError(c, "read", err)
		}
		if c.isDrained && !c.isHungUp.Load() {
			c.input.waitForWakeUp()
			c.isDrained = false
			continue
		}
		count, errno := c.receiveBytes(buffer)
		c.isDrained = count < len(buffer)
		switch {
		case errno == syscall.EAGAIN:
		case errno != 0:
			return 0, newSocketError(c, "read", errno)
		case count == 0 && len(buffer) > 0:
			return 0, io.EOF
		default:
			return count, nil
		}
	}
}

// receiveBytes is the read system call, except that small requests stay in the socket until after the next write.
//
// Linux sends a bare acknowledgement when a read empties the socket and two small segments are unacknowledged, as after a header and a
// body that were written separately. Otherwise the acknowledgement travels with the response.
func (c *polledConnection) receiveBytes(buffer []byte) (count int, errno syscall.Errno) {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	// Retained bytes would hide the end of the input.
	if c.isBacklogged || c.isHungUp.Load() || len(buffer) == 0 {
		c.releaseInputLocked()
		count, errno = transferBytes(syscall.SYS_READ, uintptr(c.descriptor), buffer)
		c.isBacklogged = count == len(buffer)
		return count, errno
	}
	vectors := [...]unix.Iovec{{Base: &skippedInput[0], Len: uint64(c.retainedSize)}, {Base: &buffer[0], Len: uint64(len(buffer))}}
	message := unix.Msghdr{Iov: &vectors[0], Iovlen: uint64(len(vectors))}
	size, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, uintptr(c.descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_PEEK)
	if errno != 0 || size == 0 {
		return 0, errno
	}
	if count = int(size) - c.retainedSize; count <= 0 {
		return 0, syscall.EAGAIN
	}
	c.retainedSize, c.retainedCount, c.isBacklogged = int(size), c.retainedCount+1, count == len(buffer)
	if c.retainedSize > maxRetainedSize || c.retainedCount > maxRetainedCount || c.isBacklogged {
		c.releaseInputLocked()
	}
	return count, 0
}

func (c *polledConnection) releaseInputLocked() {
	if c.retainedSize > 0 {
		// It fails only if the socket has lost its input.
		_, _, _ = syscall.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.descriptor), 0, uintptr(c.retainedSize), unix.MSG_TRUNC, 0, 0)
		c.retainedSize, c.retainedCount = 0, 0
	}
}

func (c *polledConnection) Write(data []byte) (writtenCount int, err error) {
	c.output.mutex.Lock()
	defer c.output.mutex.Unlock()
	for writtenCount < len(data) {
		if err := c.checkUsable(&c.output); err != nil {
			return writtenCount, newSocketError(c, "write", err)
		}
		var count int
		var errno syscall.Errno
		// After an error, the next checkUsable fails.
		_ = c.control(func(descriptor uintptr) {
			count, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[writtenCount:])
		})
		if writtenCount += count; errno == syscall.EAGAIN {
			c.output.waitForWakeUp()
		} else if errno != 0 {
			return writtenCount, newSocketError(c, "write", errno)
		}
	}
	return writtenCount, nil
}

func (c *polledConnection) Close() error {
	if c.isClosed.Swap(true) {
		return newSocketError(c, "close", net.ErrClosed)
	}
	c.poller.unregister(c)
	c.input.release()
	c.output.release()
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	// Closing a socket with unread input would reset it.
	c.releaseInputLocked()
	return os.NewSyscallError("close", unix.Close(c.descriptor))
}

// control counts as a write.
func (c *polledConnection) control(use func(descriptor uintptr)) error {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	use(uintptr(c.descriptor))
	c.releaseInputLocked()
	return nil
}

func (c *polledConnection) LocalAddr() net.Addr  { return c.localAddress }
func (c *polledConnection) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *polledConnection) SetReadDeadline(deadline time.Time) error {
	c.input.setDeadline(deadline)
	return nil
}

func (c *polledConnection) SetWriteDeadline(deadline time.Time) error {
	c.output.setDeadline(deadline)
	return nil
}

func (c *polledConnection) SetDeadline(deadline time.Time) error {
	c.input.setDeadline(deadline)
	c.output.setDeadline(deadline)
	return nil
}
