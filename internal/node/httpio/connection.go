package httpio

import (
	"bufio"
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	readBufferSize = 4 << 10
	// maxReadsWithoutYield keeps a connection that always has input from delaying the node's other goroutines.
	maxReadsWithoutYield = 4
	// maxUnsentSize is the size of unsent output above which a connection reads no further requests.
	maxUnsentSize = 1 << 20
	// maxPooledSize is the largest output buffer that is reused.
	maxPooledSize = 256 << 10
	// lingerTimeout and maxLingerSize bound the input that is discarded after the last response. Closing a socket with unread
	// input resets it, so a client that reads only after it has sent everything would never see that response.
	lingerTimeout = 2 * time.Second
	maxLingerSize = 64 << 20
)

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// connection has the state that HTTP/1.1 and HTTP/2 share.
type connection struct {
	server          *Server
	endpoint        *endpoint
	responder       *responder
	id              uint64
	socket          socket
	acceptTime      time.Time
	isAuthenticated atomic.Bool
	// Server.mutex guards element, and handshakeQueue.mutex handshakeElement.
	element, handshakeElement *list.Element
	// stream is socket, or the TLS connection on it.
	stream io.ReadWriter

	// These belong to the connection's goroutine.
	reader *bufio.Reader
	header header
	// readLimit is the number of bytes that reader may still take.
	readLimit     int64
	fullReadCount int
	// readErr is that of the last read. The parsers of net/http can report the truncated input as malformed instead.
	readErr error
	// rawHeader gets what reader takes while isRecordingHeader is set.
	rawHeader         []byte
	isRecordingHeader bool

	mutex sync.Mutex
	// changed is signaled when a request ends, when output leaves, and when the connection closes.
	changed sync.Cond
	// http2 is nil for HTTP/1.1.
	http2 *http2Connection
	// output waits for the responder, and is nil if there is none. flushingSize is the size of the earlier output that the responder is writing.
	output       *[]byte
	flushingSize int
	// isDelayed means that output has only responses with a MaxDelay, and that its flush is not yet scheduled.
	isDelayed bool
	// openCount is the number of requests that have not ended.
	openCount, heldSize int
	// readTimeout, unless it is 0, runs from readStart. Both times are the server's uptime.
	readTimeout, readStart, lastActiveTime time.Duration
	// isShuttingDown means that the connection ends with its open requests, and isLingering that it reads no further ones.
	isServing, isShuttingDown, isLingering, isClosed bool
	// isReadingHeader means that an HTTP/1.1 request has begun, and is not yet in openCount. Interrupting it would answer it with 400.
	isReadingHeader bool
}

func newConnection(s *Server, e *endpoint, accepted net.Conn) (*connection, error) {
	c := &connection{
		server: s, endpoint: e, acceptTime: time.Now(), readLimit: math.MaxInt64,
		readTimeout: headerTimeout, readStart: s.getUptime(), lastActiveTime: s.getUptime(),
	}
	c.changed.L, c.stream = &c.mutex, &c.socket
	return c, c.socket.open(c, accepted)
}

// startServing returns false if the client has already gone, or the process has no descriptor left.
func (c *connection) startServing() bool {
	if c.endpoint.tlsConfig != nil {
		if _, isHungUp := inspectSocket(c.socket.control); isHungUp {
			c.closeSocket()
			return false
		}
	}
	c.mutex.Lock()
	isServing := !c.isClosed && c.socket.adoptLocked() == nil
	c.isServing = isServing
	c.mutex.Unlock()
	if isServing {
		go c.serve()
	} else {
		c.closeSocket()
	}
	return isServing
}

func (c *connection) serve() {
	defer c.closeSocket()
	defer c.closeAfterPanic()
	isHTTP2 := c.endpoint.IsGRPC
	if c.endpoint.tlsConfig != nil {
		meter := &handshakeMeter{socket: &c.socket}
		secured := tls.Server(meter, c.endpoint.tlsConfig)
		err := secured.Handshake()
		if meter.isFinished = true; err != nil {
			c.server.logger.Debug("TLS handshake with a client failed", "client", c.socket.RemoteAddr(), "error", err)
			if recordErr, found := errors.AsType[tls.RecordHeaderError](err); found && recordErr.Conn != nil {
				c.rejectHTTP1(400, "this port expects TLS; use https")
				c.finishOutput(true)
			}
			return
		}
		c.stream, isHTTP2 = secured, isHTTP2 || secured.ConnectionState().NegotiatedProtocol == "h2"
	}
	c.reader = bufio.NewReaderSize(c, readBufferSize)
	if !isHTTP2 && c.endpoint.tlsConfig == nil {
		// A client with prior knowledge starts with the preface. serveHTTP1 meets any error again.
		start, _ := c.reader.Peek(len("PRI "))
		isHTTP2 = string(start) == "PRI "
	}
	if isHTTP2 {
		c.serveHTTP2()
		c.finishOutput(true)
	} else {
		c.finishOutput(c.serveHTTP1())
	}
}

// closeAfterPanic must be deferred. It limits a panic to the connection, so whatever can panic under c.mutex must defer the unlock.
func (c *connection) closeAfterPanic() {
	if failure := recover(); failure != nil {
		c.server.logger.Error("a client's request caused a panic", "panic", failure, "stack", string(debug.Stack()))
		c.closeSocket()
	}
}

// runLocked calls work under c.mutex.
func (c *connection) runLocked(work func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	work()
}

// Read is the source of c.reader.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.readLimit <= 0 {
		return 0, io.EOF
	}
	if c.fullReadCount >= maxReadsWithoutYield {
		c.fullReadCount = 0
		runtime.Gosched()
	}
	size, err := c.stream.Read(buffer[:min(int64(len(buffer)), c.readLimit)])
	if c.readLimit, c.readErr = c.readLimit-int64(size), err; c.isRecordingHeader {
		c.rawHeader = append(c.rawHeader, buffer[:size]...)
	}
	if size == len(buffer) && size <= readBufferSize {
		c.fullReadCount++
	}
	c.server.handshakes.readCount.Add(1)
	return size, err
}

// openRequestLocked returns a request for c.header.
func (c *connection) openRequestLocked(method, target string) *Request {
	c.openCount++
	request := &Request{Method: method, Target: target, connection: c}
	request.addChargeLocked(request.getBaseCharge())
	return request
}

func (c *connection) addHeldSizeLocked(change int) {
	if change != 0 && !c.isClosed {
		c.heldSize += change
		c.server.addHeldSize(change)
	}
}

func (c *connection) getHeldSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heldSize
}

// getOutputLocked returns the buffer to append to, and schedules its flush.
func (c *connection) getOutputLocked() *[]byte {
	if c.output == nil {
		c.output = outputPool.Get().(*[]byte)
		c.responder.addConnection(c)
	}
	c.endDelayLocked()
	return c.output
}

func (c *connection) getUnsentSizeLocked() int {
	if c.output == nil {
		return c.socket.overflowSize + c.flushingSize
	}
	return c.socket.overflowSize + c.flushingSize + len(*c.output)
}

// waitForClientLocked blocks while the client leaves too much output unread.
func (c *connection) waitForClientLocked() {
	for c.getUnsentSizeLocked() > maxUnsentSize && !c.isClosed {
		c.changed.Wait()
	}
}

// flushOutput is called only by the responder.
func (c *connection) flushOutput() {
	defer c.closeAfterPanic()
	c.mutex.Lock()
	output := c.output
	c.output, c.flushingSize = nil, len(*output)
	c.mutex.Unlock()
	if _, err := c.stream.Write(*output); err != nil {
		c.closeSocket()
	}
	if *output = (*output)[:0]; cap(*output) <= maxPooledSize {
		outputPool.Put(output)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flushingSize = 0
	c.changed.Broadcast()
}

// finishOutput returns once the client has the output, as far as the node can tell.
func (c *connection) finishOutput(expectsInput bool) {
	c.mutex.Lock()
	c.isLingering, c.readTimeout = true, 0
	for c.getUnsentSizeLocked() > 0 && !c.isClosed {
		c.changed.Wait()
	}
	c.mutex.Unlock()
	// If one of these calls fails, the connection closes early, which is all that they try to avoid.
	if secured, isTLS := c.stream.(*tls.Conn); isTLS {
		_ = secured.CloseWrite()
	}
	if expectsInput {
		_ = c.socket.closeWrite()
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, &c.socket, maxLingerSize)
	}
}

// closeSocket discards the output. The connection's goroutine then cancels the open requests. It is idempotent.
func (c *connection) closeSocket() {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.addHeldSizeLocked(-c.heldSize)
	c.isClosed = true
	c.changed.Broadcast()
	c.mutex.Unlock()
	if !wasClosed {
		_ = c.socket.Close() // The descriptor is released in any case.
		c.server.handshakes.remove(c)
		c.server.unregister(c)
	}
}

func (c *connection) setReadTimeout(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setReadTimeoutLocked(timeout)
}

func (c *connection) setReadTimeoutLocked(timeout time.Duration) {
	c.readTimeout, c.readStart = timeout, c.server.getUptime()
}

// interruptReadLocked makes the current read and all later ones fail.
func (c *connection) interruptReadLocked() {
	if !c.isLingering {
		_ = c.socket.SetReadDeadline(time.Unix(1, 0)) // After an error the socket is closed, which has the same effect.
	}
}

func (c *connection) interruptIfFinishedLocked() {
	if c.isShuttingDown && c.openCount == 0 && !c.isReadingHeader && (c.http2 == nil || len(c.http2.streams) == 0) {
		c.interruptReadLocked()
	}
}

// beginShutdown ends the connection after the responses to its open requests.
func (c *connection) beginShutdown() {
	c.mutex.Lock()
	isServing := c.isServing
	if !c.isLingering && c.http2 != nil {
		c.http2.sendGoAwayLocked(0)
	}
	c.isShuttingDown = true
	c.interruptIfFinishedLocked()
	c.mutex.Unlock()
	if !isServing {
		c.closeSocket()
	}
}

func (c *connection) isIdleFor(duration time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.openCount == 0 && c.heldSize == 0 && c.server.hasElapsed(c.lastActiveTime, duration)
}

func (c *connection) enforceTimeouts() {
	defer c.closeAfterPanic()
	c.mutex.Lock()
	isLate := c.readTimeout > 0 && c.server.hasElapsed(c.readStart, c.readTimeout)
	if isLate {
		c.interruptReadLocked()
	}
	mustClose := isLate && !c.isServing || c.socket.isStalledLocked()
	http2 := c.http2
	c.mutex.Unlock()
	switch {
	case mustClose:
		c.closeSocket()
	case !c.endpoint.IsGRPC && c.isIdleFor(idleTimeout):
		c.beginShutdown()
	case http2 != nil:
		http2.enforceTimeouts()
	}
}
