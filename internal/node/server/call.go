package server

import (
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"woodhaven.example/escrowdb/internal/node/httpio"
	"woodhaven.example/escrowdb/internal/wire"
)

// inlineMethods run on their connection's goroutine. Each must only return the result of executeUnary, and have small messages.
var inlineMethods = []string{
	"Transfer", "GetAccount", "GetPayment", "CreateAccount", "Deposit", "Withdraw", "Refund",
	"CreateHold", "AdjustHold", "CaptureHold", "VoidHold", "GetHold",
}

// maxInlineBodySize keeps the decoding of a large request from delaying the others of its connection.
const maxInlineBodySize = 4 << 10

// errPending is what an inline method returns if its call will respond by itself.
var errPending = errors.New("the call has been submitted")

// method is a method of a gRPC service. Exactly one of unary and stream is set.
type method struct {
	implementation any
	unary          grpc.MethodHandler
	stream         grpc.StreamHandler
	// isPublic means that the method needs no token.
	isPublic, isInline bool
}

// protocol is the part of a call that differs between gRPC and JSON.
type protocol interface {
	decodeRequest(body []byte, message any) error
	// sendResponse ends the request with err, or else with message.
	sendResponse(message any, err error)
}

// call is one request to a method.
//
// A call of an inline method that finds a free slot has no goroutine, timer or context: it is submitted from its connection's goroutine and
// answered from the responder's. Any other call, and one that has to wait, runs on a goroutine of its own (journal/cheap-requests.md).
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

	// These describe an inline call. Whoever clears hasSlot responds.
	submitted [1]*wire.Request
	response  *wire.Response
	render    func(*wire.Response) any
	timeout   time.Duration
	hasSlot   atomic.Bool

	mutex         sync.Mutex
	isCanceled    bool
	cancelContext context.CancelFunc
}

// open authenticates the call and parses its header, before the body is read.
func (c *call) open(s *service, request *httpio.Request, method *method, protocol protocol) error {
	c.Context, c.service, c.request, c.method, c.protocol = context.Background(), s, request, method, protocol
	c.options.call = c
	if method != nil && method.isPublic {
		return nil
	}
	err := s.parseOptions(request.GetHeader, &c.options)
	if c.options.isAuthenticated() {
		request.MarkAuthenticated()
	}
	return err
}

func (c *call) isGRPC() bool {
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
	if !c.method.isInline || len(body) > maxInlineBodySize {
		c.body = append(c.body, body...)
		c.runBlocking(c.callMethod)
		return
	}
	c.body = body
	if message, err := c.callMethod(c); !errors.Is(err, errPending) {
		c.protocol.sendResponse(message, err)
	}
}

func (c *call) callMethod(ctx context.Context) (any, error) {
	return c.method.unary(c.method.implementation, ctx, c.decodeBody, nil)
}

// decodeBody drops the body, so that a waiting call does not retain it.
func (c *call) decodeBody(message any) error {
	body := c.body
	c.body = nil
	return c.protocol.decodeRequest(body, message)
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
		c.service.logger.Error("a client's request caused a panic", "target", c.request.Target, "panic", failure, "stack", string(debug.Stack()))
		c.protocol.sendResponse(nil, status.Error(codes.Internal, "the request failed inside the node, whose log has the cause"))
	}
}

// submitInline is executeCall without blocking. It responds with the result of render.
func (c *call) submitInline(request *wire.Request, render func(*wire.Response) any) {
	s := c.service
	c.submitted[0], c.render, c.timeout = request, render, c.options.selectTimeout(c)
	if !s.queue.tryAcquireFreeSlot(request) {
		c.runBlocking(func(ctx context.Context) (any, error) {
			return c.renderResult(s.executeCall(ctx, request, c.receiveTime, c.timeout))
		})
		return
	}
	c.hasSlot.Store(true)
	request.TimeoutMs = roundUpToMilliseconds(c.timeout)
	s.backend.Submit(c.submitted[:], c.receiveTime, func(_ int, response *wire.Response) {
		c.response = response
		c.request.Schedule(c)
	})
}

func (c *call) renderResult(response *wire.Response, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	return c.render(response), nil
}

// releaseSlot reports whether the call had its slot.
func (c *call) releaseSlot() bool {
	if !c.hasSlot.Swap(false) {
		return false
	}
	c.service.queue.releaseSlotOf(c.submitted[0])
	return true
}

// Run implements httpio.Task. It answers an inline call.
func (c *call) Run() {
	defer c.recoverFromPanic()
	if !c.releaseSlot() {
		return
	}
	if isRejection(c.response.Code) {
		c.runBlocking(c.finishInline)
	} else {
		c.protocol.sendResponse(c.finishInline(c))
	}
}

func (c *call) finishInline(ctx context.Context) (any, error) {
	request := c.submitted[0]
	return c.renderResult(c.response, c.service.finishCall(ctx, request, c.response, convertRequestError(request, c.response), c.receiveTime, c.timeout))
}

// Cancel implements httpio.Call.
func (c *call) Cancel() {
	c.mutex.Lock()
	if c.isCanceled = true; c.cancelContext != nil {
		c.cancelContext()
	}
	c.mutex.Unlock()
	if c.releaseSlot() {
		c.protocol.sendResponse(nil, c.service.finishCall(c, c.submitted[0], nil, errCanceled, c.receiveTime, c.timeout))
	}
}

var errCanceled = status.FromContextError(context.Canceled).Err()

// convertBodyError returns the status for a body that has not arrived whole, and is not too large.
func convertBodyError(err error) error {
	if errors.Is(err, httpio.ErrCanceled) {
		return errCanceled
	}
	return status.Errorf(codes.InvalidArgument, "invalid request body: expected the whole body within %v", httpio.BodyTimeout)
}
