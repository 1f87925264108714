package server

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	"woodhaven.example/escrowdb/internal/node/httpio"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxUnaryCalls is the limit on a node's JSON requests and unary gRPC calls in flight.
	maxUnaryCalls = 1 << 13
	// The limits on a connection's gRPC streams and on a listener's connections must stay out of their reach. A call
	// above those waits in the client or in the accept queue, where no deadline of the node applies.
	maxStreamsPerConnection = 2 * maxUnaryCalls
	maxConnections          = 2 * maxUnaryCalls
	// maxAcceptedCalls bounds the calls in flight plus those in the callQueue. It leaves connections for health probes.
	maxAcceptedCalls = maxConnections * 63 / 64
	// reservedWriteCalls is the number of writes that need no slot while reads have over half of them. Reads may wait for their whole
	// timeout, as for the token of an unreachable region.
	reservedWriteCalls = maxUnaryCalls / 8
	// rejectionInterval is the delay of a rejection for each one that is being delayed.
	rejectionInterval = 500 * time.Microsecond
	// maxRejectionDelayShare leaves the rest of a call's timeout for its waits in the socket and the run queue. A timeout
	// above DefaultTimeout does not lengthen the delay.
	maxRejectionDelayShare = 0.4
	// maxOpenCalls bounds the calls in flight plus the delayed rejections, which each hold a connection or a stream.
	// Further rejections are sent at once.
	maxOpenCalls = maxConnections * 3 / 4
)

var callLimitFailure = wire.NewFailure(wire.Code_OVERLOADED, "the node has reached its limit of calls in flight; retry with the same ID")

// getMaxWait returns the longest wait in the callQueue, which leaves a quarter of the timeout for the execution.
func getMaxWait(timeout time.Duration) time.Duration { return timeout * 3 / 4 }

// requestSlot is that of the callQueue. A status or a freeze does not wait, since the backend always admits it.
func (s *service) requestSlot(receiver slotReceiver, request *wire.Request, receiveTime time.Time, timeout time.Duration) (bool, *callWaiter) {
	switch {
	case request.IsFreezeChange():
		return s.queue.tryAcquireSlot(maxAcceptedCalls), nil
	case request.Operation == wire.Operation_STATUS:
		return s.queue.tryAcquireSlot(maxUnaryCalls), nil
	case request.IsWrite() && s.queue.hasWriteReserve():
		return s.queue.tryAcquireSlot(maxAcceptedCalls), nil
	default:
		return s.queue.requestSlot(receiver, receiveTime.Add(getMaxWait(timeout)))
	}
}

// submitWithinLimit is executeRequest after requestSlot.
func (s *service) submitWithinLimit(
	ctx context.Context, request *wire.Request, receiveTime time.Time, timeout time.Duration,
) (*wire.Response, error) {
	result := make(slotChannel, 1)
	hasSlot, waiter := s.requestSlot(result, request, receiveTime, timeout)
	if waiter != nil {
		hasSlot = s.queue.waitForSlot(ctx, waiter, result)
	}
	if !hasSlot {
		return callLimitFailure, s.getLimitError()
	}
	s.queue.countRead(request, 1)
	defer s.queue.releaseSlotOf(request)
	if err := s.checkToken(getCallOptions(ctx)); err != nil {
		return nil, err
	}
	return s.executeRequest(ctx, request, receiveTime, timeout)
}

// beginRejectionDelay returns the delay with which the node sends about one rejection per rejectionInterval, but none beyond
// maxRejectionDelayShare of the timeout of the call that began at startTime. The caller must decrement delayedRejectionCount after it.
//
// Rejecting a unary call costs as many packets as executing it. Clients that retry without back-off would
// otherwise keep the node saturated with rejections alone (journal/retry-storms.md).
func (s *service) beginRejectionDelay(startTime time.Time, timeout time.Duration) time.Duration {
	delayedCount := s.delayedRejectionCount.Add(1)
	if delayedCount+s.queue.getActiveCount() > maxOpenCalls || s.stopping.Err() != nil {
		return 0
	}
	maxDelay := time.Duration(maxRejectionDelayShare*float64(min(timeout, DefaultTimeout))) - time.Since(startTime)
	return min(time.Duration(delayedCount)*rejectionInterval, maxDelay)
}

func (s *service) delayRejection(ctx context.Context, startTime time.Time, timeout time.Duration) {
	defer s.delayedRejectionCount.Add(-1)
	select {
	case <-time.After(s.beginRejectionDelay(startTime, timeout)):
	case <-ctx.Done():
	case <-s.stopping.Done():
	}
}

// limitError is the status of callLimitFailure with its encodings, which cost more than the rest of a rejection.
type limitError struct {
	status     *status.Status
	retryDelay time.Duration
	grpc, json *httpio.Response
}

func (e *limitError) Error() string              { return e.status.String() }
func (e *limitError) GRPCStatus() *status.Status { return e.status }

// getLimitError reuses the previous result while that has about the right retry delay.
func (s *service) getLimitError() *limitError {
	const retryDelayResolution = 50 * time.Millisecond
	retryDelay := s.queue.getRetryDelay()
	if last := s.lastLimitError.Load(); last != nil && (last.retryDelay-retryDelay).Abs() < retryDelayResolution {
		return last
	}
	err := addRetryInfo(ConvertError(callLimitFailure), retryDelay)
	next := &limitError{status.Convert(err), retryDelay, newStatusResponse(nil, nil, err).EncodeHeader(), convertErrorToResponse(err).EncodeHeader()}
	s.lastLimitError.Store(next)
	return next
}
