package transport

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/rawio"
)

const (
	readBufferSize = 32 << 10
	// maxBacklogLength is the number of writes, of about stripeSize at most, that a stream holds for the kernel.
	maxBacklogLength = 16
	// localKeepaliveIdleTime replaces tcpKeepalive.Idle within the region, where a node may have hundreds of unused streams.
	localKeepaliveIdleTime = 5 * time.Minute
)

// tcpKeepalive keeps an unused stream in the tables of firewalls, and lets it outlast 8 hours of partition. Unlike a
// keepalive frame, a lost TCP keepalive starts no retransmission back-off. Linux allows a Count of at most 127.
var tcpKeepalive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 4 * time.Minute, Count: 127}

// tcpStream is one TCP connection of a socket.
type tcpStream struct {
	net.Conn
	tcp     *net.TCPConn
	control rawio.ControlFunc
	reader  *bufio.Reader
	backlog chan []byte
	// writeOnce makes one write system call.
	writeOnce func(descriptor int, data []byte) (int, error)
	// backlogLength includes the write in progress. writeBacklog runs while it is positive.
	backlogLength atomic.Int64
}

// newTCPStream takes ownership of connection.
func newTCPStream(connection net.Conn) (*tcpStream, error) {
	tcp, ok := connection.(*net.TCPConn)
	if !ok {
		return nil, errors.Join(fmt.Errorf("connection is a %T, expected TCP", connection), connection.Close())
	}
	raw, err := tcp.SyscallConn()
	if err == nil {
		// With a zero linger time, Close resets the connection and the kernel discards its stale output.
		err = errors.Join(tcp.SetLinger(0), tcp.SetKeepAliveConfig(tcpKeepalive), growReceiveBuffer(raw))
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	writeOnce := syscall.Write
	if rawio.IsEnabled() {
		writeOnce = rawio.WriteNonblocking
	}
	stream := &tcpStream{
		Conn: rawio.WrapConnection(connection), tcp: tcp, control: raw.Control, backlog: make(chan []byte, maxBacklogLength), writeOnce: writeOnce,
	}
	stream.reader = bufio.NewReaderSize(stream, readBufferSize)
	return stream, nil
}

// pollInTurns makes the stream's packets wake nothing on a busy node with one core. The stream must not be in use. An error closes it.
func (s *tcpStream) pollInTurns() error {
	polled, control, err := rawio.PollInTurns(s.Conn, s.tcp)
	if err == nil {
		s.Conn, s.control = polled, control
	}
	return err
}

// isConnected reports whether the peer has not reset the connection.
func (s *tcpStream) isConnected() (connected bool) {
	err := s.control(func(descriptor uintptr) {
		_, err := syscall.Getpeername(int(descriptor))
		connected = err == nil
	})
	return connected && err == nil
}

// tryWrite makes one non-blocking write. It leaves a socket error for the next blocking write to report.
func (s *tcpStream) tryWrite(data []byte) (count int, err error) {
	err = s.control(func(descriptor uintptr) { count, _ = s.writeOnce(int(descriptor), data) })
	return max(count, 0), err
}

// writeOrQueue adds what the kernel does not take to the backlog. A new stream's send buffer is smaller than a stripe, so
// blocking on it would leave the other streams idle.
func (s *tcpStream) writeOrQueue(data []byte, mayBlock bool) (count int, err error) {
	switch length := s.backlogLength.Load(); {
	case length == 0:
		if count, err = s.tryWrite(data); err != nil || count == len(data) {
			return count, err
		}
	case length >= maxBacklogLength && !mayBlock:
		return 0, nil
	}
	if s.backlogLength.Add(1) == 1 {
		go s.writeBacklog()
	}
	s.backlog <- slices.Clone(data[count:])
	return len(data), nil
}

func (s *tcpStream) writeBacklog() {
	for more := true; more; more = s.backlogLength.Add(-1) > 0 {
		if _, err := s.Write(<-s.backlog); err != nil {
			_ = s.Close()
		}
	}
}

func closeStreams(streams []*tcpStream) (err error) {
	for _, stream := range streams {
		if stream != nil {
			err = errors.Join(err, stream.Close())
		}
	}
	return err
}
