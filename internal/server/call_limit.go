package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// maxUnaryCalls is the limit on a node's JSON requests and unary gRPC calls in flight.
	maxUnaryCalls = 1 << 13
	// The limits on a connection's gRPC streams and on a listener's connections must stay out of their reach. A call
	// above those waits in the client or in the accept queue, where no deadline of the node applies.
	maxStreamsPerConnection = 2 * maxUnaryCalls
	maxConnections          = 2 * maxUnaryCalls
)

// runCall runs call, or returns a retryable error if maxUnaryCalls are in flight.
func (s *service) runCall(call func()) error {
	defer s.callCount.Add(-1)
	if s.callCount.Add(1) > maxUnaryCalls {
		return status.Errorf(codes.ResourceExhausted, "the node has %d calls in flight; retry with the same ID", maxUnaryCalls)
	}
	call()
	return nil
}

func (s *service) interceptUnary(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (response any, err error) {
	if rejection := s.runCall(func() { response, err = handler(ctx, request) }); rejection != nil {
		return nil, rejection
	}
	return response, err
}
