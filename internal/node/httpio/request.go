package httpio

import (
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
)

// Handler is called on the connection's goroutine once a request's header has arrived, and must not block. It either returns nil, which
// discards the body, or sets MaxBodySize or IsStreamed. Every request must be ended, by a Response with IsLast or by Abort.
type Handler func(request *Request) Call

// Call receives the events of a request. Its methods must not block.
type Call interface {
	// HandleBody is called once, unless the request is streamed. body is valid only during the call. After an error it is incomplete.
	HandleBody(body []byte, err error)
	// Cancel reports that the client has reset the stream, or closed at least its side of the connection. It can run at any time after
	// the Handler has returned, even beside HandleBody.
	Cancel()
}

// The errors of a request's body.
var (
	ErrBodyTooLarge = errors.New("the request's body exceeds its limit")
	// ErrBodyTimeout, like ErrCanceled, can be the fault of the network or the node.
	ErrBodyTimeout = errors.New("the request's body has not arrived in time")
	ErrCanceled    = errors.New("the client has canceled the request")
)

// Field is a line of a header or a trailer.
type Field struct{ Name, Value string }

// Response is a part of a response. Send copies it.
type Response struct {
	// Status and Header are used only in the first part.
	Status int
	Header []Field
	Body   []byte
	// Trailer is used only in the last part, and only by HTTP/2.
	Trailer []Field
	IsLast  bool
	// MaxDelay is how long the part may wait for the response to another open request of its connection, to share its packet.
	MaxDelay time.Duration

	// encodedHeader is Header in HPACK, or nil.
	encodedHeader []byte
}

// EncodeHeader returns r, whose Header must no longer change. It makes a response that is sent many times cheaper.
func (r *Response) EncodeHeader() *Response {
	r.encodedHeader = appendFields(nil, r.Header)
	return r
}

// Request is one exchange on a connection. Its methods are safe for concurrent use.
type Request struct {
	// Target is the path and the query as the client has sent them.
	Method, Target string
	// MaxBodySize is the limit on the body for Call.HandleBody.
	MaxBodySize int
	// IsStreamed replaces Call.HandleBody with ReadExactly. It needs HTTP/2.
	IsStreamed bool

	// connection.mutex guards the other fields.
	connection *connection
	call       Call
	// charge is the request's part of connection.heldSize, without its buffers.
	charge int
	// isEnded means that the handler has sent everything, and isCanceled that nothing more can be sent.
	hasSentHeader, isEnded, isCanceled bool

	// input has been received, but not yet read.
	input heldBuffer

	// HTTP/1.1 only.
	isChunked, isHTTP10, closesConnection bool
	// sentPrefixSize is the part of statusLinePrefix that ProbeClient has sent.
	sentPrefixSize uint8

	// HTTP/2 only.
	streamID uint32
	// awaitsBody means that HandleBody has yet to be called.
	awaitsBody, isInputClosed, isBlocked bool
	// isLingering means that the response is complete, and the rest of the body is discarded.
	isLingering               bool
	sendWindow, receiveWindow int
	// missingSize is what the body lacks of its Content-Length, if hasContentLength.
	missingSize      int64
	hasContentLength bool
	// neededSize of input must arrive before the handler can go on.
	neededSize   int
	inputChanged *sync.Cond
	// unsentBody and unsentTrailer wait for flow control.
	unsentBody    heldBuffer
	unsentTrailer []Field
	// waitStart is the server's uptime when the request began to wait for its body or to linger, or when unsentBody last shrank.
	waitStart time.Duration
}

// header holds the fields of the request that a connection's goroutine is opening.
type header struct{ names, values []string }

func (h *header) reset() {
	clear(h.names)
	clear(h.values)
	h.names, h.values = h.names[:0], h.values[:0]
}

func (h *header) add(name, value string) {
	h.names, h.values = append(h.names, name), append(h.values, value)
}

// GetHeader returns the values of the fields with name, in any case. Only the Handler may call it, and must not retain the slice.
func (r *Request) GetHeader(name string) (values []string) {
	h := &r.connection.header
	for index, candidate := range h.names {
		if len(candidate) != len(name) || !strings.EqualFold(candidate, name) {
			continue
		}
		if values == nil {
			values = h.values[index : index+1 : index+1]
		} else {
			values = append(values, h.values[index])
		}
	}
	return values
}

// expectsContinue reports whether the client waits for the status 100 before it sends its body. It is as restricted as GetHeader.
func (r *Request) expectsContinue() bool {
	return httpguts.HeaderValuesContainsToken(r.GetHeader("Expect"), "100-continue")
}

// GetConnectionID returns a positive number that no other connection of the server has.
func (r *Request) GetConnectionID() uint64 { return r.connection.id }

// MarkAuthenticated makes the request's connection one of the last to be evicted at a limit.
func (r *Request) MarkAuthenticated() {
	if c := r.connection; !c.isAuthenticated.Load() {
		c.server.markAuthenticated(c)
	}
}

// GetReceiveTime returns when a request that has just been read reached the node. Unless its endpoint is busy, that is about now.
func (r *Request) GetReceiveTime() time.Time {
	if !r.connection.endpoint.isBusy() {
		return time.Now()
	}
	delay, _ := inspectSocket(r.connection.socket.control)
	return time.Now().Add(-delay)
}

// AddCharge counts size more bytes toward Limits.HeldSize, for memory that the handler holds, until the request ends. A negative size takes back
// an earlier one.
func (r *Request) AddCharge(size int) {
	r.connection.mutex.Lock()
	defer r.connection.mutex.Unlock()
	if !r.isEnded {
		r.addChargeLocked(size)
	}
}

func (r *Request) addChargeLocked(size int) {
	r.charge += size
	r.connection.addHeldSizeLocked(size)
}

// getBaseCharge returns the charge for r itself, which a stream that outlives its request keeps.
func (r *Request) getBaseCharge() int { return requestCharge + len(r.Method) + len(r.Target) }

// Schedule runs task soon, on the goroutine that writes to the request's connection. It is cheap.
func (r *Request) Schedule(task Task) {
	r.connection.responder.addTask(connectionTask{r.connection, task})
}

// Send queues a part of the response without blocking. It returns ErrCanceled if the part is discarded.
func (r *Request) Send(part *Response) error {
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.isEnded {
		return ErrCanceled
	}
	if part.IsLast {
		defer r.endLocked()
	}
	if r.isCanceled || c.isClosed {
		return ErrCanceled
	}
	switch {
	case c.http2 == nil:
		c.sendHTTP1Locked(r, part)
	case part.MaxDelay > 0 && c.openCount > 1:
		c.sendDelayedLocked(r, part)
	default:
		c.http2.sendLocked(r, part)
	}
	r.hasSentHeader = true
	return nil
}

// HasSentHeader reports whether Send has taken a part.
func (r *Request) HasSentHeader() bool {
	r.connection.mutex.Lock()
	defer r.connection.mutex.Unlock()
	return r.hasSentHeader
}

// Abort ends the request so that its client cannot take the response for complete.
func (r *Request) Abort() {
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.isEnded {
		return
	}
	if c.http2 != nil {
		c.http2.abortLocked(r)
	} else {
		c.isShuttingDown = true
	}
	r.endLocked()
}

func (r *Request) endLocked() {
	c := r.connection
	r.isEnded, r.awaitsBody, r.call = true, false, nil
	r.discardInputLocked()
	r.addChargeLocked(-r.charge)
	c.openCount--
	c.lastActiveTime = c.server.getUptime()
	c.interruptIfFinishedLocked()
	c.changed.Broadcast()
}

func (r *Request) discardInputLocked() {
	if r.input.discard(r.connection); r.inputChanged != nil {
		r.inputChanged.Broadcast()
	}
}

// WaitForClient blocks while more than maxUnsentSize of the response waits for the client to read it.
func (r *Request) WaitForClient(maxUnsentSize int) error {
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !r.isCanceled && !r.isEnded && !c.isClosed {
		if len(r.unsentBody.data)+c.getUnsentSizeLocked() <= maxUnsentSize {
			return nil
		}
		c.changed.Wait()
	}
	return ErrCanceled
}

// ReadExactly blocks until it can return the next size bytes of a streamed body, which the caller must charge or drop before it blocks. Only one goroutine may call it.
// At the end of the body it returns io.EOF, or io.ErrUnexpectedEOF if some bytes are left.
func (r *Request) ReadExactly(size int) ([]byte, error) {
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.inputChanged == nil {
		r.inputChanged = sync.NewCond(&c.mutex)
	}
	for r.neededSize = size; len(r.input.data) < size; r.inputChanged.Wait() {
		switch {
		case r.isCanceled || r.isEnded:
			return nil, ErrCanceled
		case r.isInputClosed && len(r.input.data) == 0:
			return nil, io.EOF
		case r.isInputClosed:
			return nil, io.ErrUnexpectedEOF
		}
		c.http2.extendWindowLocked(r)
	}
	data := r.input.data[:size:size]
	r.input.consume(c, size)
	r.neededSize = 0
	c.http2.extendWindowLocked(r)
	return data, nil
}
