package transport

import (
	"net"
	"sync"
	"sync/atomic"
)

// maxBufferedOutput is the amount of ciphertext at which Write blocks to send it. It exceeds maxInlineBatchSize
// by more than the TLS overhead, so an inline batch never blocks.
const maxBufferedOutput = 2 * maxInlineBatchSize

// socket is the byte stream below TLS: one TCP connection, or several (stripe.go). After the handshake it buffers
// ciphertext, for two reasons: crypto/tls writes each 16 KiB record separately, and it cannot resume a partial write,
// which a non-blocking sender needs.
type socket struct {
	net.Conn // the first stream
	streams  []*tcpStream
	reader   stripeReader
	// received is set by every successful read, so a large frame on a slow link does not count as silence.
	received atomic.Bool

	mutex     sync.Mutex
	bytesSent *atomic.Uint64 // nil until startBuffering
	scheduler stripeScheduler
	output    []byte
	// segments divides output among the streams. They are written in order, since the peer reads them in order.
	segments []segment
}

type segment struct{ streamIndex, size int }

func newSocket(streams []*tcpStream) *socket {
	return &socket{Conn: streams[0], streams: streams, reader: stripeReader{streams: streams}}
}

// startBuffering ends the handshake's unbuffered mode. Later output is counted in bytesSent.
func (s *socket) startBuffering(bytesSent *atomic.Uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bytesSent = bytesSent
}

func (s *socket) Close() error { return closeStreams(s.streams) }

func (s *socket) Read(buffer []byte) (count int, err error) {
	if len(s.streams) == 1 {
		count, err = s.streams[0].reader.Read(buffer)
	} else {
		count, err = s.reader.Read(buffer)
	}
	if count > 0 {
		s.received.Store(true)
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.streams) == 1 {
		s.appendOutput(0, data)
	} else {
		s.appendChunks(data)
	}
	if s.bytesSent != nil && len(s.output) < maxBufferedOutput {
		return len(data), nil
	}
	return len(data), s.writeOutput(true)
}

func (s *socket) appendOutput(streamIndex int, data []byte) {
	if len(s.segments) == 0 || s.segments[len(s.segments)-1].streamIndex != streamIndex {
		s.segments = append(s.segments, segment{streamIndex: streamIndex})
	}
	s.segments[len(s.segments)-1].size += len(data)
	s.output = append(s.output, data...)
}

// flush blocks until the kernel has accepted all buffered output.
func (s *socket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeOutput(true)
}

// tryFlush writes without blocking and reports whether it sent all buffered output. If it did not, flush sends the
// rest or returns the error.
func (s *socket) tryFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeOutput(false) == nil && len(s.output) == 0
}

// writeOutput writes the segments up to the first error or partial write.
func (s *socket) writeOutput(mayBlock bool) (err error) {
	var byteCount, segmentCount int
	for ; segmentCount < len(s.segments) && err == nil; segmentCount++ {
		next, count := &s.segments[segmentCount], 0
		count, err = s.writeSegment(s.streams[next.streamIndex], s.output[byteCount:byteCount+next.size], mayBlock)
		if byteCount, next.size = byteCount+count, next.size-count; next.size > 0 {
			break
		}
	}
	if s.bytesSent != nil {
		s.bytesSent.Add(uint64(byteCount))
	}
	s.output = s.output[:copy(s.output, s.output[byteCount:])]
	s.segments = s.segments[:copy(s.segments, s.segments[segmentCount:])]
	return err
}

func (s *socket) writeSegment(stream *tcpStream, data []byte, mayBlock bool) (int, error) {
	switch {
	case len(s.streams) > 1:
		return stream.writeOrQueue(data, mayBlock)
	case mayBlock:
		return stream.Write(data)
	default:
		return stream.tryWrite(data)
	}
}
