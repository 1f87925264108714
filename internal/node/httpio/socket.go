package httpio

import (
	"errors"
	"net"
	"slices"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/rawio"
)

// keepAlive detects a client's machine that has gone. It costs an idle connection two packets a minute.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 5 * time.Second, Count: 4}

// socket is a TCP connection whose Write never blocks. What the kernel does not take waits in overflow, for a goroutine that writes it.
type socket struct {
	net.Conn
	owner   *connection
	control rawio.ControlFunc

	// tryWrite is bound once, to save an allocation in each Write. It removes what it has written from unwritten.
	tryWrite  func(descriptor uintptr)
	unwritten []byte
	writeErr  error

	// owner.mutex guards these. overflowSize includes the chunk that is being written.
	overflow     [][]byte
	overflowSize int
	// progressTime is the server's uptime when overflow began or last shrank, or when a scan found acknowledgedSize raised.
	progressTime     time.Duration
	acknowledgedSize uint64
}

// open takes ownership of accepted, also after an error. Before adoptLocked, the socket can only be inspected and closed.
func (s *socket) open(owner *connection, accepted net.Conn) error {
	raw, err := accepted.(*net.TCPConn).SyscallConn()
	if err != nil {
		return errors.Join(err, accepted.Close())
	}
	s.Conn, s.owner, s.control = accepted, owner, raw.Control
	return nil
}

// adoptLocked has the costs that a connection which is never served does not need.
func (s *socket) adoptLocked() error {
	tcp := s.Conn.(*net.TCPConn)
	_ = tcp.SetKeepAliveConfig(keepAlive) // If the client has already reset the connection, the first read reports it.
	adopted, control, err := rawio.AdoptClientConnection(tcp)
	if err != nil {
		return err
	}
	s.Conn, s.control = adopted, control
	s.tryWrite = func(descriptor uintptr) {
		for s.writeErr = nil; len(s.unwritten) > 0 && s.writeErr == nil; {
			var count int
			count, s.writeErr = rawio.WriteNonblocking(int(descriptor), s.unwritten)
			s.unwritten = s.unwritten[max(0, count):]
		}
	}
	return nil
}

// Write must not be called concurrently.
func (s *socket) Write(data []byte) (int, error) {
	c := s.owner
	c.mutex.Lock()
	isOverflowing := s.overflowSize > 0
	c.mutex.Unlock()
	rest := data
	if !isOverflowing {
		s.unwritten = data
		err := s.control(s.tryWrite)
		if rest, s.unwritten = s.unwritten, nil; err != nil {
			return 0, err
		} else if s.writeErr != nil && !errors.Is(s.writeErr, syscall.EAGAIN) && !errors.Is(s.writeErr, syscall.EINTR) {
			return 0, s.writeErr
		} else if len(rest) == 0 {
			return len(data), nil
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	if s.overflowSize == 0 {
		s.progressTime = c.server.getUptime()
		go s.writeOverflow()
	}
	// Each chunk has its own array, which is freed when its charge is.
	for chunk := range slices.Chunk(rest, 64<<10) {
		s.overflow = append(s.overflow, slices.Clone(chunk))
	}
	s.overflowSize += len(rest)
	c.addHeldSizeLocked(len(rest))
	return len(data), nil
}

func (s *socket) writeOverflow() {
	c := s.owner
	c.mutex.Lock()
	for len(s.overflow) > 0 {
		chunk := s.overflow[0]
		s.overflow[0], s.overflow = nil, s.overflow[1:]
		c.mutex.Unlock()
		if _, err := s.Conn.Write(chunk); err != nil {
			c.closeSocket()
		}
		c.mutex.Lock()
		if c.isClosed {
			s.overflow = nil
		}
		s.overflowSize, s.progressTime = s.overflowSize-len(chunk), c.server.getUptime()
		c.addHeldSizeLocked(-len(chunk))
		c.changed.Broadcast()
	}
	c.mutex.Unlock()
}

// isStalledLocked reports whether the client has read nothing of the overflow for stallTimeout. A blocked write does not show that, since
// Linux resumes it only once a third of the send buffer is free, which can be over 1 MB.
func (s *socket) isStalledLocked() bool {
	if s.overflowSize == 0 {
		return false
	}
	if size := getAcknowledgedSize(s.control); size > s.acknowledgedSize {
		s.acknowledgedSize, s.progressTime = size, s.owner.server.getUptime()
	}
	return s.owner.server.hasElapsed(s.progressTime, stallTimeout)
}

// SetWriteDeadline does nothing, since Write never blocks. TLS would set one that ends writeOverflow.
func (*socket) SetWriteDeadline(time.Time) error { return nil }

func (s *socket) closeWrite() (err error) {
	controlErr := s.control(func(descriptor uintptr) { err = syscall.Shutdown(int(descriptor), syscall.SHUT_WR) })
	return errors.Join(controlErr, err)
}
