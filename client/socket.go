package client

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/credentials"
)

// These are from RFC 9113.
const (
	clientPrefaceSize = 24
	frameHeaderSize   = 9
	frameTypeData     = 0
	frameTypeHeaders  = 1
	streamIDMask      = 1<<31 - 1
)

// transferCounters sums the bytes from all sockets of a connection.
type transferCounters struct {
	receivedSize atomic.Uint64
	// precedingSize counts only those behind which the answer to the last probe may be queued.
	precedingSize atomic.Uint64
}

// socket tells a slow link from a silent node. The answer to a probe can queue behind a large response, but only behind one to a request that
// preceded the probe. All other bytes say nothing about the node: a proxy sends its own control frames, and the responses of other nodes.
type socket struct {
	net.Conn
	// raw is nil unless Conn is a socket of the kernel.
	raw         syscall.RawConn
	counters    *transferCounters
	openSockets *sync.Map
	// lastStreamID is that of the newest request, and probeStreamID its value at the last probe.
	lastStreamID, probeStreamID atomic.Uint32

	// Only the reading goroutine uses the other fields. dataStreamID is that of the last DATA frame.
	dataStreamID uint32
	// undeliveredSize is that of the last read, until TLS has returned plaintext.
	undeliveredSize int
}

// newSocket is a key of openSockets until it is closed.
func newSocket(plain net.Conn, counters *transferCounters, openSockets *sync.Map) *socket {
	created := &socket{Conn: plain, counters: counters, openSockets: openSockets}
	if kernelSocket, isKernelSocket := plain.(syscall.Conn); isKernelSocket {
		created.raw, _ = kernelSocket.SyscallConn() // It fails only for a nil connection.
	}
	openSockets.Store(created, nil)
	return created
}

func (s *socket) Read(buffer []byte) (size int, err error) {
	// On a slow link, one TLS record takes longer than the silence timeout. An incomplete one probably continues the last response.
	s.countData(s.undeliveredSize)
	s.undeliveredSize, err = s.Conn.Read(buffer)
	s.counters.receivedSize.Add(uint64(s.undeliveredSize))
	return s.undeliveredSize, err
}

func (s *socket) Write(data []byte) (int, error) {
	size, err := s.Conn.Write(data)
	if s.raw != nil {
		delayAcknowledgements(s.raw)
	}
	return size, err
}

func (s *socket) Close() error {
	s.openSockets.Delete(s)
	return s.Conn.Close()
}

func (s *socket) markProbe() { s.probeStreamID.Store(s.lastStreamID.Load()) }

func (s *socket) countData(size int) {
	if size > 0 && s.dataStreamID <= s.probeStreamID.Load() {
		s.counters.precedingSize.Add(uint64(size))
	}
}

// observingCredentials puts a frameObserver above the TLS session, if any, of each socket.
type observingCredentials struct {
	credentials.TransportCredentials
}

func (c observingCredentials) ClientHandshake(ctx context.Context, authority string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	session, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, plain)
	if err != nil {
		return nil, nil, err
	}
	return newFrameObserver(session, plain.(*socket)), info, nil
}

func (c observingCredentials) Clone() credentials.TransportCredentials {
	return observingCredentials{c.TransportCredentials.Clone()}
}

// frameObserver reports the HTTP/2 frames of a session to its socket.
type frameObserver struct {
	net.Conn
	socket         *socket
	received, sent frameScanner
	hasReceived    bool
}

func newFrameObserver(session net.Conn, observed *socket) *frameObserver {
	return &frameObserver{Conn: session, socket: observed, sent: frameScanner{remainingSize: clientPrefaceSize}}
}

func (o *frameObserver) Read(buffer []byte) (int, error) {
	o.socket.undeliveredSize = 0
	size, err := o.Conn.Read(buffer)
	if size > 0 && !o.hasReceived {
		o.hasReceived = true
		_ = o.SetReadDeadline(time.Time{}) // That of dialAddress covers only the handshakes.
	}
	o.received.scanFrames(buffer[:size], frameTypeData, func(streamID uint32, size int) {
		o.socket.dataStreamID = streamID
		o.socket.countData(size)
	})
	return size, err
}

func (o *frameObserver) Write(data []byte) (int, error) {
	o.sent.scanFrames(data, frameTypeHeaders, func(streamID uint32, _ int) { o.socket.lastStreamID.Store(streamID) })
	return o.Conn.Write(data)
}

// frameScanner follows the frames of one direction without buffering their payloads.
type frameScanner struct {
	header     [frameHeaderSize]byte
	headerSize int
	// remainingSize is that of the payload which follows header.
	remainingSize int
}

// scanFrames takes the next bytes, and calls visit for each part of the payload of a frame of frameType.
func (s *frameScanner) scanFrames(data []byte, frameType byte, visit func(streamID uint32, size int)) {
	for len(data) > 0 {
		size := min(len(data), s.remainingSize)
		if size == 0 {
			size = copy(s.header[s.headerSize:], data)
			if s.headerSize += size; s.headerSize == frameHeaderSize {
				s.headerSize, s.remainingSize = 0, int(binary.BigEndian.Uint32(s.header[:])>>8)
			}
		} else if s.remainingSize -= size; s.header[3] == frameType {
			visit(binary.BigEndian.Uint32(s.header[5:])&streamIDMask, size)
		}
		data = data[size:]
	}
}
