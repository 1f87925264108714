package server

import (
	"errors"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

// inlineMethod has what a rejection must know of a request that it does not decode.
type inlineMethod struct {
	operation wire.Operation
	isWrite   bool
}

// inlineMethods run on their connection's goroutine. Each must only return the result of executeUnary, and have small messages.
var inlineMethods = map[string]*inlineMethod{
	"CreateAccount": {wire.Operation_OPEN, true}, "Deposit": {wire.Operation_DEPOSIT, true}, "Withdraw": {wire.Operation_WITHDRAW, true},
	"Transfer": {wire.Operation_TRANSFER, true}, "Refund": {wire.Operation_REFUND, true}, "CreateHold": {wire.Operation_HOLD, true},
	"AdjustHold": {wire.Operation_ADJUST_HOLD, true}, "CaptureHold": {wire.Operation_CAPTURE, true}, "VoidHold": {wire.Operation_VOID, true},
	"CreateTransaction": {wire.Operation_TRANSACTION, true},
	"GetAccount":        {wire.Operation_GET_ACCOUNT, false}, "GetPayment": {wire.Operation_GET_PAYMENT, false}, "GetHold": {wire.Operation_GET_HOLD, false},
}

// maxInlineBodySize keeps the decoding of a large request from delaying the others of its connection.
const maxInlineBodySize = 4 << 10

// errPending is what an inline method returns if its call will respond by itself.
var errPending = errors.New("the call has been submitted")

// inlineState is the part of a call that only an inline method uses. The call passes through invokeInline and submitInline, and then the
// tasks below, of which only resultTask is on the usual path.
type inlineState struct {
	submitted [1]*wire.Request
	response  *wire.Response
	render    func(*wire.Response) any
	timeout   time.Duration
	waiter    *callWaiter
	// maxResponseDelay is the httpio.Response.MaxDelay of the result.
	maxResponseDelay time.Duration
	// isInBackend is cleared by whoever releases the call's slot and responds: its result or its cancellation.
	isInBackend atomic.Bool
}

func (c *call) invokeInline(body []byte) {
	c.body, c.timeout = body, c.options.selectTimeout(c)
	if message, err := c.callMethod(c); !errors.Is(err, errPending) {
		c.protocol.sendResponse(message, err)
	}
}

// submitInline is executeCall without blocking. The call responds with the result of render.
func (c *call) submitInline(request *wire.Request, render func(*wire.Response) any) {
	c.submitted[0], c.render = request, render
	var hasSlot bool
	if hasSlot, c.waiter = c.service.requestSlot(c, request, c.receiveTime, c.timeout); hasSlot {
		c.submitToBackend()
	} else if c.waiter == nil {
		c.rejectInline(callLimitFailure)
	}
}

func (c *call) receiveSlot(hasSlot bool) {
	if hasSlot {
		c.request.Schedule(admissionTask{c})
	} else {
		c.request.Schedule(expiryTask{c})
	}
}

// admissionTask submits a call that has waited for its slot.
type admissionTask struct{ *call }

func (t admissionTask) Run() {
	defer t.recoverFromPanic()
	if err := t.service.checkToken(&t.options); err != nil {
		t.service.queue.releaseSlot()
		t.finishInline(nil, err)
		return
	}
	t.submitToBackend()
}

// expiryTask rejects a call whose wait has ended without a slot.
type expiryTask struct{ *call }

func (t expiryTask) Run() { t.rejectInline(callLimitFailure) }

func (c *call) submitToBackend() {
	c.service.queue.countRead(c.submitted[0], 1)
	c.submitted[0].TimeoutMs = roundUpToMilliseconds(c.timeout)
	c.isInBackend.Store(true)
	c.service.backend.Submit(c.submitted[:], c.receiveTime, func(_ int, response *wire.Response) {
		c.response = response
		c.request.Schedule(resultTask{c})
	})
}

// leaveBackend reports whether the caller must respond.
func (c *call) leaveBackend() bool {
	if !c.isInBackend.Swap(false) {
		return false
	}
	c.service.queue.releaseSlotOf(c.submitted[0])
	return true
}

// resultTask passes on the backend's response.
type resultTask struct{ *call }

func (t resultTask) Run() {
	defer t.recoverFromPanic()
	switch {
	case !t.leaveBackend():
	case isRejection(t.response.Code):
		t.rejectInline(t.response)
	default:
		t.finishInline(t.response, convertRequestError(t.submitted[0], t.response))
	}
}

// rejectInline responds after the delay of rejections.
func (c *call) rejectInline(rejection *wire.Response) {
	c.response = rejection
	c.service.scheduleRejection(c.request, rejectionTask{c}, c.receiveTime, c.timeout)
}

// rejectionTask ends the delay of a rejection.
type rejectionTask struct{ *call }

func (t rejectionTask) Run() {
	t.service.delayedRejectionCount.Add(-1)
	t.finishInline(t.response, ConvertError(t.response))
}

func (c *call) finishInline(response *wire.Response, err error) {
	if err = c.service.finishCall(c, c.submitted[0], response, err, c.receiveTime); err != nil {
		c.protocol.sendResponse(nil, err)
	} else {
		c.maxResponseDelay = c.service.pacer.GetResponseDelay(c.submitted[0])
		c.protocol.sendResponse(c.render(response), nil)
	}
}

func (c *call) cancelInline() {
	if c.waiter != nil {
		c.service.queue.cancelWait(c.waiter)
	}
	if c.leaveBackend() {
		c.finishInline(nil, errCanceled)
	}
}
