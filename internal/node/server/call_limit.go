package server

import (
	"context"
	"time"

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

// submitWithinLimit is executeRequest after a wait in the callQueue, unless maxUnaryCalls are in flight. The wait leaves
// a quarter of the timeout for the execution. A status or a freeze does not wait, since the backend always admits it.
func (s *service) submitWithinLimit(
	ctx context.Context, request *wire.Request, receiveTime time.Time, timeout time.Duration,
) (*wire.Response, error) {
	var hasSlot bool
	switch {
	case request.IsFreezeChange():
		hasSlot = s.queue.tryAcquireSlot(maxAcceptedCalls)
	case request.Operation == wire.Operation_STATUS:
		hasSlot = s.queue.tryAcquireSlot(maxUnaryCalls)
	case request.IsWrite() && s.queue.hasWriteReserve():
		hasSlot = s.queue.tryAcquireSlot(maxAcceptedCalls)
	default:
		hasSlot = s.queue.acquireSlot(ctx, receiveTime.Add(timeout*3/4))
	}
	if !hasSlot {
		return callLimitFailure, ConvertError(callLimitFailure)
	}
	s.queue.countRead(request, 1)
	defer s.queue.releaseSlotOf(request)
	if err := s.checkToken(getCallOptions(ctx)); err != nil {
		return nil, err
	}
	return s.executeRequest(ctx, request, receiveTime, timeout)
}

// delayRejection blocks so that the node sends about one rejection per rejectionInterval, but not beyond
// maxRejectionDelayShare of the timeout of the call that began at startTime.
//
// Rejecting a unary call costs most of the CPU time of executing it. Clients that retry without back-off would
// otherwise keep the node saturated with rejections alone (journal/retry-storms.md).
func (s *service) delayRejection(ctx context.Context, startTime time.Time, timeout time.Duration) {
	defer s.delayedRejectionCount.Add(-1)
	delayedCount := s.delayedRejectionCount.Add(1)
	if delayedCount+s.queue.getActiveCount() > maxOpenCalls {
		return
	}
	maxDelay := time.Duration(maxRejectionDelayShare*float64(min(timeout, DefaultTimeout))) - time.Since(startTime)
	select {
	case <-time.After(min(time.Duration(delayedCount)*rejectionInterval, maxDelay)):
	case <-ctx.Done():
	case <-s.stopping.Done():
	}
}
