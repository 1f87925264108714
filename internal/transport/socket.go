package transport

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	readBufferSize = 32 << 10
	// maxBufferedOutput is the amount of ciphertext at which Write blocks to send it. It exceeds maxInlineBatchSize
	// by more than the TLS overhead, so an inline batch never blocks.
	maxBufferedOutput = 2 * maxInlineBatchSize
)

// socket is the TCP connection below TLS. After the handshake it buffers ciphertext, for two reasons: crypto/tls
// writes each 16 KiB record separately, and it cannot resume a partial write, which a non-blocking sender needs.
type socket struct {
	net.Conn
	raw    syscall.RawConn
	reader *bufio.Reader
	// received is set by every successful read, so a large frame on a slow link does not count as silence.
	received atomic.Bool

	mutex     sync.Mutex
	bytesSent *atomic.Uint64 // nil until startBuffering
	output    []byte
}

// newSocket takes ownership of connection.
func newSocket(connection net.Conn) (*socket, error) {
	tcp, ok := connection.(*net.TCPConn)
	if !ok {
		return nil, errors.Join(fmt.Errorf("connection is a %T, expected TCP", connection), connection.Close())
	}
	raw, err := tcp.SyscallConn()
	// With a zero linger time, Close resets the connection and the kernel discards its stale output.
	if err = errors.Join(err, tcp.SetLinger(0)); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &socket{Conn: connection, raw: raw, reader: bufio.NewReaderSize(connection, readBufferSize)}, nil
}

// isConnected reports whether the peer has not reset the connection.
func (s *socket) isConnected() (connected bool) {
	err := s.raw.Control(func(descriptor uintptr) {
		_, err := syscall.Getpeername(int(descriptor))
		connected = err == nil
	})
	return connected && err == nil
}

// startBuffering ends the handshake's unbuffered mode. Later output is counted in bytesSent.
func (s *socket) startBuffering(bytesSent *atomic.Uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bytesSent = bytesSent
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.reader.Read(buffer)
	if count > 0 {
		s.received.Store(true)
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.bytesSent == nil {
		return s.Conn.Write(data)
	}
	s.output = append(s.output, data...)
	if len(s.output) < maxBufferedOutput {
		return len(data), nil
	}
	return len(data), s.flushLocked()
}

// flush blocks until the kernel has accepted all buffered output.
func (s *socket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushLocked()
}

func (s *socket) flushLocked() error {
	count, err := s.Conn.Write(s.output)
	s.consumeOutput(count)
	return err
}

// tryFlush makes one non-blocking write and reports whether it sent all buffered output. If it did not, flush sends
// the rest or returns the error.
func (s *socket) tryFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.raw.Write(func(descriptor uintptr) bool {
		if count, err := syscall.Write(int(descriptor), s.output); err == nil {
			s.consumeOutput(count)
		}
		return true
	})
	return err == nil && len(s.output) == 0
}

func (s *socket) consumeOutput(count int) {
	s.bytesSent.Add(uint64(count))
	s.output = s.output[:copy(s.output, s.output[count:])]
}
