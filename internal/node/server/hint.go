package server

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/httpio"
	"woodhaven.example/escrowdb/internal/wire"
)

// The default and the limit of a placement hint's duration.
const (
	DefaultHintSeconds = 24 * 60 * 60
	MaxHintSeconds     = 30 * DefaultHintSeconds
)

func (s *service) SetPlacementHint(ctx context.Context, message *pb.PlacementHint) (*pb.PlacementHint, error) {
	// A hint has no ID. One that waited out a pause of this node would replace the hints that its client has sent since.
	options := getCallOptions(ctx)
	if timeout := options.selectTimeout(ctx); options.call != nil && options.call.request.MeasureSocketDelay() > timeout {
		return nil, s.metrics.countRejection(status.Errorf(codes.DeadlineExceeded, "the hint waited in the node's socket for over its timeout of %v", timeout))
	}
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertPlacementHint, s.converter.renderHint)
}

// submitHint is submitWithinLimit for a hint, which the leader first answers with a fence. A gRPC client with the Hint-Fence header gets
// that in a trailer. For any other, this node repeats the hint unless the call has ended.
func (s *service) submitHint(ctx context.Context, request *wire.Request, receiveTime time.Time, timeout time.Duration) (*wire.Response, error) {
	options := getCallOptions(ctx)
	fence := options.hintFence
	isFencedByClient := fence != nil && options.call != nil && options.call.isGRPC()
	if !isFencedByClient {
		fence = new(uint64)
	}
	for {
		attempt := proto.CloneOf(request) // The core may still refer to an earlier one.
		attempt.Hint.Fence = fence
		response, err := s.submitWithinLimit(ctx, attempt, receiveTime, timeout)
		switch {
		case err != nil || response.HintFence == 0:
			return response, err
		case isFencedByClient:
			options.call.trailer = append(options.call.trailer, httpio.Field{Name: hintFenceHeader, Value: strconv.FormatUint(response.HintFence, 10)})
			return response, nil
		case ctx.Err() != nil:
			return nil, status.FromContextError(ctx.Err()).Err()
		case time.Since(receiveTime) >= timeout:
			return nil, status.Errorf(codes.DeadlineExceeded, "the hint was not posted within its timeout of %v", timeout)
		}
		fence = new(response.HintFence)
	}
}

// ConvertPlacementHint converts to a SET_HINT request.
func (c *Converter) ConvertPlacementHint(source *pb.PlacementHint, target *wire.Request) error {
	target.Operation, target.Account = wire.Operation_SET_HINT, source.GetAccountId()
	region, found := c.cluster.FindRegion(cmp.Or(source.GetRegion(), c.cluster.Regions[c.region].Name))
	switch {
	case !found:
		return newFieldError("region", source.GetRegion(), "expected a region of the cluster")
	case source.GetAmount() < 0:
		return newFieldError("amount", source.GetAmount(), "must not be negative")
	case source.GetDurationSeconds() > MaxHintSeconds:
		return newFieldError("duration_seconds", source.GetDurationSeconds(), "the limit is %d", MaxHintSeconds)
	}
	target.Hint = &wire.Hint{
		Region: uint32(region), Amount: source.GetAmount(), DurationSeconds: cmp.Or(source.GetDurationSeconds(), DefaultHintSeconds),
	}
	return c.validateID("account_id", target.Account)
}

func (c *Converter) renderHint(request *wire.Request, _ *wire.Response) *pb.PlacementHint {
	return &pb.PlacementHint{
		AccountId: request.Account, Region: c.cluster.Regions[request.Hint.Region].Name,
		Amount: request.Hint.Amount, DurationSeconds: request.Hint.DurationSeconds,
	}
}
