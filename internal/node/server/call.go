package server

import (
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"woodhaven.example/escrowdb/internal/node/httpio"
)

// method is a method of a gRPC service. Exactly one of unary and stream is set.
type method struct {
	implementation any
	unary          grpc.MethodHandler
	stream         grpc.StreamHandler
	// isPublic means that the method needs no token. isDiagnostic is that of authenticateRequest.
	isPublic, isDiagnostic bool
	// inline is the method's value in inlineMethods, or nil.
	inline *inlineMethod
	// schema is that of the request of a unary method of the Ledger service, or nil.
	schema *messageSchema
}

// protocol is the part of a call that differs between gRPC and JSON.
type protocol interface {
	decodeRequest(body []byte, message any) error
	// sendResponse ends the request with err, or else with message.
	sendResponse(message any, err error)
}

// call is one request to a method.
//
// A call of an inline method has no goroutine or context, and a timer only while it waits: it is submitted from its connection's goroutine,
// and answered from the responder's. Any other call runs on a goroutine of its own (journal/cheap-requests.md).
type call struct {
	// An inline method gets the call as its context, which never ends.
	context.Context //nolint:containedctx // It only supplies Done and Err.
	service         *service
	request         *httpio.Request
	method          *method
	protocol        protocol
	options         callOptions
	// deadline is zero unless the client has sent a gRPC timeout.
	deadline, receiveTime time.Time
	// header and trailer are added to the response.
	header, trailer []httpio.Field
	body            []byte

	inlineState

	mutex         sync.Mutex
	isCanceled    bool
	cancelContext context.CancelFunc
}

// open authenticates the call and parses its header, before the body is read.
func (c *call) open(s *service, request *httpio.Request, method *method, protocol protocol) error {
	c.Context, c.service, c.request, c.method, c.protocol = context.Background(), s, request, method, protocol
	c.options.call, c.options.client = c, uint32(request.GetConnectionID()%maxConnections)
	if method != nil && method.isPublic {
		return nil
	}
	err := s.authenticateRequest(request.GetHeader, &c.options, method != nil && method.isDiagnostic)
	if c.options.isAuthenticated() {
		request.MarkAuthenticated()
	}
	return err
}

// isGRPC returns false for a nil call.
func (c *call) isGRPC() bool {
	if c == nil {
		return false
	}
	_, isGRPC := c.protocol.(*grpcCall)
	return isGRPC
}

func (c *call) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

func (c *call) Value(key any) any {
	if key == (callOptionsKey{}) {
		return &c.options
	}
	return nil
}

// invokeUnary runs the method. body is valid only until it returns.
func (c *call) invokeUnary(body []byte) {
	c.receiveTime = c.request.GetReceiveTime()
	if c.method.inline != nil && len(body) <= maxInlineBodySize {
		c.invokeInline(body)
		return
	}
	c.body = append(c.body, body...)
	c.request.AddCharge(len(body)) // The decoded message has copies of the strings.
	c.runBlocking(c.callMethod)
}

func (c *call) callMethod(ctx context.Context) (any, error) {
	return c.method.unary(c.method.implementation, ctx, c.decodeBody, nil)
}

// decodeBody drops the body, so that a waiting call does not retain it.
func (c *call) decodeBody(message any) error {
	body := c.body
	c.body = nil
	return c.service.decodeSlots.runDecoder(len(body), func() error { return c.protocol.decodeRequest(body, message) })
}

// runBlocking responds with the result of work, which runs on a new goroutine with a context that ends with the call.
func (c *call) runBlocking(work func(ctx context.Context) (any, error)) {
	ctx := context.WithValue(context.Background(), callOptionsKey{}, &c.options)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.deadline.IsZero() {
		ctx, c.cancelContext = context.WithCancel(ctx)
	} else {
		ctx, c.cancelContext = context.WithDeadline(ctx, c.deadline)
	}
	if c.isCanceled {
		c.cancelContext()
	}
	go func() {
		defer c.cancelContext()
		defer c.recoverFromPanic()
		c.protocol.sendResponse(work(ctx))
	}()
}

// recoverFromPanic must be deferred.
func (c *call) recoverFromPanic() {
	if failure := recover(); failure != nil {
		c.protocol.sendResponse(nil, c.service.reportPanic(c.request.Target, failure))
	}
}

// reportPanic returns the client's error. It must be called by a deferred function.
func (s *service) reportPanic(target string, failure any) error {
	s.logger.Error("a client's request caused a panic", "target", target, "panic", failure, "stack", string(debug.Stack()))
	return status.Error(codes.Internal, "the request failed inside the node, whose log has the cause")
}

// addCharge is httpio.Request.AddCharge. It does nothing for a nil call.
func (c *call) addCharge(size int) {
	if c != nil && size != 0 {
		c.request.AddCharge(size)
	}
}

// Cancel implements httpio.Call.
func (c *call) Cancel() {
	c.mutex.Lock()
	if c.isCanceled = true; c.cancelContext != nil {
		c.cancelContext()
	}
	c.mutex.Unlock()
	c.cancelInline()
}

var errCanceled = status.FromContextError(context.Canceled).Err()

// convertBodyError returns the status for a body that has not arrived whole, and is not too large. A late one says nothing about an earlier attempt.
func convertBodyError(err error) error {
	switch {
	case errors.Is(err, httpio.ErrCanceled):
		return errCanceled
	case errors.Is(err, httpio.ErrBodyTimeout):
		return status.Errorf(codes.Unavailable, "the request's body has not arrived within %v; retry with the same ID", httpio.BodyTimeout)
	}
	return status.Errorf(codes.InvalidArgument, "invalid request body: %v", err)
}
