package httpio

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
)

const (
	// minBusyConnectionCount is the number of open connections from which requests can fill the run queue.
	minBusyConnectionCount = 1 << 10
	// maxRunnableRequests limits the requests that have been read and wait in the run queue to be parsed.
	maxRunnableRequests = 64
	// minBodyReadSize is the least room for a read of a body, unless less is missing.
	minBodyReadSize = 512
	// maxSkippedBodySize is the largest unwanted body that is read to keep its connection open.
	maxSkippedBodySize = 256 << 10
)

func (e *endpoint) isBusy() bool { return e.connectionCount.Load() >= minBusyConnectionCount }

// yieldIfBusy keeps new requests from delaying the node's other work.
//
// Goroutines have no priorities. If thousands of connections become readable at once, answers and the event loop wait in the
// run queue behind the parsing of their requests. So at a busy endpoint, a request waits for a semaphore instead, and that
// wait counts toward its timeout (journal/retry-storms.md).
func (c *connection) yieldIfBusy() {
	if c.endpoint.isBusy() {
		c.setReadTimeout(0) // The client is not at fault for this wait.
		c.server.runnable <- struct{}{}
		runtime.Gosched()
		<-c.server.runnable
		c.setReadTimeout(headerTimeout)
	}
}

// serveHTTP1 returns once the last request has ended. It reports whether the client may still be sending.
func (c *connection) serveHTTP1() (expectsInput bool) {
	var previous *Request
	for {
		c.readLimit = MaxHeaderSize + readBufferSize
		err := c.waitForRequestLine()
		if !c.finishHTTP1Request(previous, err != nil) {
			return err == nil
		}
		c.yieldIfBusy()
		source, err := c.readHTTP1Header()
		if err != nil {
			c.rejectHTTP1Header()
			return true
		}
		c.readLimit = math.MaxInt64
		var isComplete bool
		if previous, isComplete = c.serveHTTP1Request(source); !isComplete {
			c.finishHTTP1Request(previous, false)
			return true
		}
	}
}

// rejectHTTP1Header answers a header that has not arrived whole with a retryable status, since an earlier attempt may have been executed.
func (c *connection) rejectHTTP1Header() {
	switch {
	case c.readLimit <= 0:
		c.rejectHTTP1(http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the request's header exceeds the limit of %d bytes", MaxHeaderSize))
	case c.readErr != nil:
		c.rejectHTTP1(http.StatusServiceUnavailable, fmt.Sprintf("the request's header has not arrived whole within %v; retry with the same ID", headerTimeout))
	default:
		c.rejectHTTP1(http.StatusBadRequest, "expected a well-formed HTTP/1.1 request header, with Host and at most one of Content-Length and Transfer-Encoding")
	}
}

// waitForRequestLine skips the empty lines that some clients send after a body (RFC 9112, section 2.2).
func (c *connection) waitForRequestLine() error {
	for {
		if next, err := c.reader.Peek(1); err != nil || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = c.reader.Discard(1) // The byte is buffered.
	}
}

// finishHTTP1Request waits until request, which may be nil, has ended. It reports whether another can follow.
func (c *connection) finishHTTP1Request(request *Request, isHungUp bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request != nil && request.call != nil && isHungUp {
		call := request.call
		c.mutex.Unlock()
		call.Cancel()
		c.mutex.Lock()
	}
	for c.openCount > 0 && !c.isClosed {
		c.changed.Wait()
	}
	c.waitForClientLocked()
	c.setReadTimeoutLocked(headerTimeout)
	c.isReadingHeader = !isHungUp && !c.isClosed && !c.isShuttingDown
	return c.isReadingHeader
}

// serveHTTP1Request returns without waiting for the response, and reports whether it has read the whole request.
func (c *connection) serveHTTP1Request(source *http.Request) (request *Request, isComplete bool) {
	target := source.RequestURI
	if !strings.HasPrefix(target, "/") {
		target = source.URL.RequestURI()
	}
	c.mutex.Lock()
	request, c.isReadingHeader = c.openRequestLocked(source.Method, target), false
	request.isHTTP10 = source.ProtoMinor == 0
	expectsContinue := !request.isHTTP10 && request.expectsContinue()
	// This applies to a response that precedes the body.
	isBodySkippable := !expectsContinue && source.ContentLength >= 0 && source.ContentLength <= maxSkippedBodySize
	request.closesConnection = source.Close || !isBodySkippable
	c.setReadTimeoutLocked(BodyTimeout)
	c.mutex.Unlock()

	call := c.endpoint.Handler(request)
	c.header.reset()
	var body []byte
	var err error
	switch {
	case call != nil:
		body, err = c.readHTTP1Body(request, source, expectsContinue)
	case !isBodySkippable:
		return request, false
	default:
		_, err = io.Copy(io.Discard, source.Body)
	}

	c.mutex.Lock()
	if c.readTimeout = 0; call != nil && !request.isEnded {
		request.call, request.closesConnection = call, source.Close || err != nil
	}
	c.mutex.Unlock()
	if call != nil {
		call.HandleBody(body, err)
	}
	return request, err == nil
}

func (c *connection) readHTTP1Body(request *Request, source *http.Request, expectsContinue bool) (body []byte, err error) {
	size := source.ContentLength
	if size > int64(request.MaxBodySize) {
		return nil, ErrBodyTooLarge
	}
	if size >= 0 && size <= int64(c.reader.Buffered()) {
		// These calls cannot fail, and the bytes stay in the buffer until the next read.
		body, _ = c.reader.Peek(int(size))
		_, _ = c.reader.Discard(int(size))
		return body, nil
	}
	if size < 0 {
		size = int64(request.MaxBodySize)
	}
	if expectsContinue {
		c.runLocked(func() {
			output := c.getOutputLocked()
			*output = append(*output, "HTTP/1.1 100 Continue\r\n\r\n"...)
		})
	}
	// The charge grows with the bytes that have arrived. One more byte than size shows the end of the body, or its excess.
	var input heldBuffer
	defer c.runLocked(func() { input.discard(c) })
	for err == nil && len(input.data) <= request.MaxBodySize {
		c.runLocked(func() { input.reserve(c, min(minBodyReadSize, int(size)+1-len(input.data)), int(size)+1) })
		var count int
		count, err = source.Body.Read(input.data[len(input.data):cap(input.data)])
		input.data = input.data[:len(input.data)+count]
	}
	switch {
	case len(input.data) > request.MaxBodySize:
		return input.data, ErrBodyTooLarge
	case errors.Is(err, io.EOF):
		return input.data, nil
	case errors.Is(c.readErr, os.ErrDeadlineExceeded):
		return nil, ErrBodyTimeout
	case c.readErr != nil:
		return nil, ErrCanceled
	}
	return nil, err
}

// rejectHTTP1 answers input that is no request.
func (c *connection) rejectHTTP1(status int, message string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendHTTP1Locked(&Request{closesConnection: true}, &Response{
		Status: status, Header: []Field{{"Content-Type", "text/plain; charset=utf-8"}}, Body: []byte(message + "\n"), IsLast: true,
	})
}

// allowsBody reports whether a response with status has a body, unless it answers HEAD.
func allowsBody(status int) bool {
	return status != http.StatusNoContent && status != http.StatusNotModified
}

func (c *connection) sendHTTP1Locked(request *Request, part *Response) {
	output := c.getOutputLocked()
	data := *output
	if !request.hasSentHeader {
		request.isChunked = !part.IsLast && !request.isHTTP10
		if request.closesConnection || !part.IsLast && request.isHTTP10 {
			c.isShuttingDown = true
		}
		data = c.appendHTTP1Header(data, request, part)
	}
	switch {
	case request.Method == http.MethodHead:
	case !request.isChunked:
		data = append(data, part.Body...)
	default:
		if len(part.Body) > 0 {
			data = append(append(fmt.Appendf(data, "%x\r\n", len(part.Body)), part.Body...), "\r\n"...)
		}
		if part.IsLast {
			data = append(data, "0\r\n\r\n"...)
		}
	}
	*output = data
}

func (c *connection) appendHTTP1Header(data []byte, request *Request, part *Response) []byte {
	data = append(strconv.AppendInt(append(data, statusLinePrefix[request.sentPrefixSize:]...), int64(part.Status), 10), ' ')
	data = append(append(append(data, http.StatusText(part.Status)...), "\r\nDate: "...), *c.server.date.Load()...)
	for _, field := range part.Header {
		data = appendFieldValue(append(append(append(data, "\r\n"...), field.Name...), ": "...), field.Value)
	}
	if request.isChunked {
		data = append(data, "\r\nTransfer-Encoding: chunked"...)
	} else if part.IsLast && allowsBody(part.Status) {
		data = strconv.AppendInt(append(data, "\r\nContent-Length: "...), int64(len(part.Body)), 10)
	}
	if c.isShuttingDown {
		data = append(data, "\r\nConnection: close"...)
	} else if request.isHTTP10 {
		data = append(data, "\r\nConnection: keep-alive"...)
	}
	return append(data, "\r\n\r\n"...)
}

// appendFieldValue keeps a value from ending its line, and keeps its length.
func appendFieldValue(data []byte, value string) []byte {
	data = append(data, value...)
	for index := len(data) - len(value); index < len(data); index++ {
		if data[index] == '\r' || data[index] == '\n' {
			data[index] = ' '
		}
	}
	return data
}
