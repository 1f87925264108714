package bench

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/servertiming"
)

const (
	// These are the values of HTTP/2 until the node's SETTINGS arrive.
	initialWindowSize      = 65_535
	initialHeaderTableSize = 4096
	// initialStreamLimit is the lowest that RFC 9113 recommends to servers.
	initialStreamLimit = 100
	// receiveWindowSize is large, so that few packets carry a WINDOW_UPDATE.
	receiveWindowSize = 16 * maxResponseSize
	maxHeaderListSize = 32 << 10
	// handshakeTimeout is the node's.
	handshakeTimeout = 10 * time.Second
)

// http2Codec converts between operations and the messages of one Interface.
type http2Codec interface {
	// encodeRequest appends the request's header fields to fields. body is nil for a request without one.
	encodeRequest(fields []hpack.HeaderField, operation *pb.Operation) (allFields []hpack.HeaderField, body []byte, err error)
	// decodeResponse takes the response's header fields and trailers.
	decodeResponse(fields []hpack.HeaderField, body []byte, isRead bool) *pb.Result
	// These are the same for GetGatewayRoutes.
	encodeRoutesRequest(fields []hpack.HeaderField, clientID uint64) (allFields []hpack.HeaderField, body []byte, err error)
	decodeRoutes(body []byte) (*pb.GatewayRoutes, error)
}

// http2Connection sends the requests of one client to one node, and dials again after its socket has closed. Without TLS
// it uses HTTP/2 with prior knowledge. Requests above the node's limit on streams wait.
//
// It uses the framer of x/net, because the clients of grpc-go and net/http take three goroutine switches per request,
// and net/http sends a request's headers and body in separate packets. See journal/client-fleet.md.
type http2Connection struct {
	address string
	// tlsConfig is nil for a connection without TLS.
	tlsConfig *tls.Config
	codec     http2Codec
	// commonFields follow the codec's fields in every request.
	commonFields []hpack.HeaderField
	dialer       pacedDialer
	// With watchesHealth, each session has a healthWatch. unhealthySession is nil, or the open one whose node is not serving.
	watchesHealth    bool
	unhealthySession atomic.Pointer[http2Session]

	// mutex also guards the state of the sessions.
	mutex sync.Mutex
	// changed wakes the writer.
	changed sync.Cond
	unsent  []*http2Call
	// session is nil while no writer runs.
	session *http2Session
}

// http2Call is one request and its response.
type http2Call struct {
	// operation is nil in a call of GetGatewayRoutes for clientID. Its done gets nil once body is complete.
	operation        *pb.Operation
	clientID         uint64
	consistencyToken string
	done             func(*pb.Result)
	timer            *time.Timer
	isFinished       atomic.Bool
	startTime        time.Time
	// sendDelay runs from startTime until the request is encoded.
	sendDelay time.Duration
	// Only the reader uses the response's fields and body.
	fields []hpack.HeaderField
	body   []byte
}

func (c *http2Call) finishCall(result *pb.Result) {
	if !c.isFinished.Swap(true) {
		c.timer.Stop()
		c.done(result)
	}
}

// http2Session is the state of one socket, which has a writer and a reader goroutine.
type http2Session struct {
	*http2Connection
	socket net.Conn
	// framer writes to output, which the writer sends outside the mutex.
	framer       *http2.Framer
	output       bytes.Buffer
	encoder      *hpack.Encoder
	headerBlock  bytes.Buffer
	fieldBuffer  []hpack.HeaderField
	streams      map[uint32]*http2Call
	nextStreamID uint32
	streamLimit  int
	sendWindow   int
	watch        healthWatch
	// isDraining means that the session takes no more calls, and isClosed that it has failed all of its own.
	isDraining, isClosed bool
}

// maxRequestBodySize is far above the body of any operation of a workload, and below the smallest frame size and a
// stream's initial window.
const maxRequestBodySize = 4096

func newHTTP2Connection(address string, tlsConfig *tls.Config, codec http2Codec, bearerToken string) *http2Connection {
	scheme := "http"
	if tlsConfig != nil {
		scheme, tlsConfig.NextProtos = "https", []string{http2.NextProtoTLS}
		tlsConfig.ServerName, _, _ = net.SplitHostPort(address)
	}
	connection := &http2Connection{address: address, tlsConfig: tlsConfig, codec: codec, commonFields: []hpack.HeaderField{
		{Name: ":scheme", Value: scheme}, {Name: ":authority", Value: address}, {Name: "authorization", Value: "Bearer " + bearerToken},
	}}
	connection.changed.L = &connection.mutex
	return connection
}

func (c *http2Connection) startOperation(operation *pb.Operation, consistencyToken string, done func(*pb.Result)) {
	c.startCall(&http2Call{operation: operation, consistencyToken: consistencyToken, done: done})
}

func (c *http2Connection) fetchRoutes(clientID uint64) (*pb.GatewayRoutes, error) {
	failures := make(chan *pb.Result, 1)
	call := &http2Call{clientID: clientID, done: func(failure *pb.Result) { failures <- failure }}
	c.startCall(call)
	if failure := <-failures; failure != nil {
		return nil, errors.New(failure.GetError().GetMessage())
	}
	return c.codec.decodeRoutes(call.body)
}

func (c *http2Connection) startCall(call *http2Call) {
	call.startTime = time.Now()
	// The node ends the stream at its own timeout, so the client need not reset it.
	call.timer = time.AfterFunc(attemptTimeout+responseGrace, func() {
		if !call.isFinished.Swap(true) {
			call.done(newErrorResult(codes.DeadlineExceeded, context.DeadlineExceeded))
		}
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.unsent) > 0 && c.unsent[0].isFinished.Load() {
		c.unsent = c.unsent[1:]
	}
	c.unsent = append(c.unsent, call)
	c.wakeWriterLocked()
}

// wakeWriterLocked starts a session if calls wait and there is none.
func (c *http2Connection) wakeWriterLocked() {
	if c.session == nil && len(c.unsent) > 0 {
		c.session = &http2Session{
			http2Connection: c, streams: map[uint32]*http2Call{}, nextStreamID: 1, streamLimit: initialStreamLimit, sendWindow: initialWindowSize,
		}
		go c.session.runWriter()
	}
	c.changed.Broadcast()
}

func (c *http2Connection) closeConnection() {
	c.mutex.Lock()
	session := c.session
	c.mutex.Unlock()
	if session != nil {
		session.closeSession(net.ErrClosed)
	}
}

// closeSession fails the session's calls, and the unsent ones unless another session has taken over.
func (s *http2Session) closeSession(cause error) {
	var failed []*http2Call
	s.mutex.Lock()
	if s.session == s {
		failed, s.unsent, s.session = s.unsent, nil, nil
	}
	for _, call := range s.streams {
		failed = append(failed, call)
	}
	clear(s.streams)
	s.isClosed = true
	s.changed.Broadcast()
	s.mutex.Unlock()
	result := newErrorResult(codes.Unavailable, fmt.Errorf("HTTP/2 to %s: %w", s.address, cause))
	for _, call := range failed {
		call.finishCall(result)
	}
}

// drainLocked leaves the unsent calls to a new session.
func (s *http2Session) drainLocked() {
	if s.isDraining = true; s.session == s {
		s.session = nil
	}
	s.wakeWriterLocked()
}

func (s *http2Session) runWriter() {
	socket, err := s.dialer.dialNode(s.address, attemptTimeout)
	if err != nil {
		s.closeSession(err)
		return
	}
	defer socket.Close()
	if s.socket = socket; s.tlsConfig != nil {
		ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
		encrypted := tls.Client(socket, s.tlsConfig)
		s.socket, err = encrypted, encrypted.HandshakeContext(ctx)
		if cancel(); err != nil {
			s.closeSession(err)
			return
		}
	}
	s.framer, s.encoder = http2.NewFramer(&s.output, nil), hpack.NewEncoder(&s.headerBlock)
	s.output.WriteString(http2.ClientPreface)
	// A write to a bytes.Buffer fails only for invalid arguments.
	_ = s.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowSize})
	_ = s.framer.WriteWindowUpdate(0, receiveWindowSize)
	s.updateState(s.startWatchLocked)
	go func() {
		s.closeSession(s.readFrames())
		s.unhealthySession.CompareAndSwap(s, nil) // Only a request makes the connection dial again.
	}()
	for content := s.takeOutput(nil); err == nil && content != nil; content = s.takeOutput(content) {
		if _, err = s.socket.Write(content); err != nil {
			s.closeSession(err)
		}
	}
}

// takeOutput blocks until there are frames to send, and copies them to buffer. It returns nil once the session has ended.
func (s *http2Session) takeOutput(buffer []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; !s.isClosed && (!s.isDraining || len(s.streams) > 0); s.changed.Wait() {
		for !s.isDraining && len(s.unsent) > 0 && len(s.streams) < s.getCallLimit() && s.sendWindow >= maxRequestBodySize {
			call := s.unsent[0]
			s.unsent[0], s.unsent = nil, s.unsent[1:]
			if !call.isFinished.Load() {
				s.writeRequestLocked(call)
			}
		}
		if s.output.Len() > 0 {
			return append(buffer[:0], s.output.Next(s.output.Len())...)
		}
	}
	return nil
}

func (s *http2Session) encodeCall(call *http2Call) ([]hpack.HeaderField, []byte, error) {
	if call.operation == nil {
		return s.codec.encodeRoutesRequest(s.fieldBuffer[:0], call.clientID)
	}
	return s.codec.encodeRequest(s.fieldBuffer[:0], call.operation)
}

func (s *http2Session) writeRequestLocked(call *http2Call) {
	fields, body, err := s.encodeCall(call)
	if err == nil && len(body) > maxRequestBodySize {
		err = fmt.Errorf("request body has %d bytes, the limit is %d", len(body), maxRequestBodySize)
	}
	if err != nil {
		go call.finishCall(newErrorResult(codes.InvalidArgument, err))
		return
	}
	s.fieldBuffer = fields
	s.fieldBuffer = append(s.fieldBuffer, s.commonFields...)
	if call.consistencyToken != "" {
		s.fieldBuffer = append(s.fieldBuffer, hpack.HeaderField{Name: "consistency-token", Value: call.consistencyToken, Sensitive: true})
	}
	s.streams[s.nextStreamID], call.sendDelay = call, time.Since(call.startTime)
	s.writeStreamLocked(s.fieldBuffer, body)
}

// getCallLimit leaves a stream for the healthWatch.
func (s *http2Session) getCallLimit() int {
	if s.watchesHealth {
		return s.streamLimit - 1
	}
	return s.streamLimit
}

// writeStreamLocked writes a whole request as the stream nextStreamID.
func (s *http2Session) writeStreamLocked(fields []hpack.HeaderField, body []byte) {
	s.headerBlock.Reset()
	for _, isPseudo := range []bool{true, false} {
		for _, field := range fields {
			if field.IsPseudo() == isPseudo {
				_ = s.encoder.WriteField(field)
			}
		}
	}
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: s.nextStreamID, BlockFragment: s.headerBlock.Bytes(), EndHeaders: true, EndStream: body == nil,
	})
	if body != nil {
		_ = s.framer.WriteData(s.nextStreamID, true, body)
	}
	s.sendWindow -= len(body)
	if s.nextStreamID += 2; s.nextStreamID > math.MaxInt32 {
		s.drainLocked()
	}
}

func (s *http2Session) readFrames() error {
	framer := http2.NewFramer(io.Discard, bufio.NewReader(s.socket))
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(initialHeaderTableSize, nil), maxHeaderListSize
	framer.SetReuseFrames()
	for receivedSize := uint32(0); ; {
		frame, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		if streamID := frame.Header().StreamID; streamID != 0 && streamID == s.watch.streamID.Load() {
			s.receiveWatchFrame(frame)
		}
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			s.receiveResponsePart(frame.StreamID, frame.Fields, nil, frame.StreamEnded())
		case *http2.DataFrame:
			s.receiveResponsePart(frame.StreamID, nil, frame.Data(), frame.StreamEnded())
			if receivedSize += frame.Length; receivedSize >= receiveWindowSize/2 {
				s.updateState(func() { _ = s.framer.WriteWindowUpdate(0, receivedSize) })
				receivedSize = 0
			}
		case *http2.RSTStreamFrame:
			if call := s.findCall(frame.StreamID, true); call != nil {
				call.finishCall(newErrorResult(codes.Unavailable, fmt.Errorf("the node reset the stream with %v", frame.ErrCode)))
			}
		default:
			s.updateState(func() { s.handleControlFrameLocked(frame) })
		}
	}
}

func (s *http2Session) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if update(); s.output.Len() > 0 || len(s.unsent) > 0 || s.isDraining {
		s.changed.Broadcast()
	}
}

func (s *http2Session) handleControlFrameLocked(frame http2.Frame) {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if frame.IsAck() {
			return
		}
		if limit, found := frame.Value(http2.SettingMaxConcurrentStreams); found {
			s.streamLimit = int(limit)
		} else if s.streamLimit == initialStreamLimit {
			s.streamLimit = math.MaxInt
		}
		if size, found := frame.Value(http2.SettingHeaderTableSize); found {
			s.encoder.SetMaxDynamicTableSize(size)
		}
		_ = s.framer.WriteSettingsAck()
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = s.framer.WritePing(true, frame.Data)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			s.sendWindow += int(frame.Increment)
		}
	case *http2.GoAwayFrame:
		for streamID, call := range s.streams {
			if streamID > frame.LastStreamID {
				delete(s.streams, streamID)
				go call.finishCall(newErrorResult(codes.Unavailable, errors.New("the node is closing the connection")))
			}
		}
		s.drainLocked()
	}
}

// findCall returns nil for an unknown stream. With hasEnded it also frees the stream.
func (s *http2Session) findCall(streamID uint32, hasEnded bool) (call *http2Call) {
	s.updateState(func() {
		if call = s.streams[streamID]; hasEnded {
			delete(s.streams, streamID)
		}
	})
	return call
}

func (s *http2Session) receiveResponsePart(streamID uint32, fields []hpack.HeaderField, data []byte, hasEnded bool) {
	call := s.findCall(streamID, hasEnded)
	if call == nil || call.isFinished.Load() {
		return
	}
	call.fields, call.body = append(call.fields, fields...), append(call.body, data...)
	switch {
	case len(call.body) > maxResponseSize:
		call.finishCall(newErrorResult(codes.Internal, fmt.Errorf("response exceeds %d bytes", maxResponseSize)))
	case hasEnded && call.operation == nil:
		call.finishCall(nil)
	case hasEnded:
		result := s.codec.decodeResponse(call.fields, call.body, call.operation.GetGetAccount() != nil)
		call.finishCall(addTiming(result, findHeaderValue(call.fields, servertiming.Header), call.sendDelay))
	}
}

// findHeaderValue returns the value of the last field called name, or "".
func findHeaderValue(fields []hpack.HeaderField, name string) (value string) {
	for _, field := range fields {
		if field.Name == name {
			value = field.Value
		}
	}
	return value
}
