package server

import (
	"cmp"
	"context"
	"errors"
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
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertPlacementHint, s.converter.renderHint)
}

// submitHint is submitWithinLimit for a hint, which the leader first answers with a fence. A gRPC client with the Hint-Fence header gets
// that in a trailer. For any other, this node repeats the hint once a round trip has shown that the client still waited when the fence was
// issued. A hint has no ID, so one that the network or a pause has delayed would otherwise replace those that its client has sent since.
func (s *service) submitHint(ctx context.Context, request *wire.Request, receiveTime time.Time, timeout time.Duration) (*wire.Response, error) {
	options := getCallOptions(ctx)
	fence := options.hintFence
	isFencedByClient := fence != nil && options.call.isGRPC()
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
		}
		if err := probeClient(ctx, options.call, receiveTime.Add(timeout)); errors.Is(err, context.DeadlineExceeded) {
			return nil, status.Errorf(codes.DeadlineExceeded, "the hint was not posted within its timeout of %v", timeout)
		} else if errors.Is(err, httpio.ErrTooManyProbes) {
			return nil, status.Error(codes.Unavailable, "the hint was not posted, since other hints or leaders kept invalidating its fence")
		} else if err != nil {
			return nil, errCanceled
		}
		fence = new(response.HintFence)
	}
}

// probeClient returns nil if the client of source still waits. source is nil for a call from within this process.
func probeClient(ctx context.Context, source *call, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if source == nil {
		return ctx.Err()
	}
	return source.request.ProbeClient(ctx)
}

// ConvertPlacementHint converts to a SET_HINT request.
func (c *Converter) ConvertPlacementHint(source *pb.PlacementHint, target *wire.Request) error {
	target.Operation, target.Account = wire.Operation_SET_HINT, source.GetAccountId()
	cluster := c.getRunningCluster()
	region, found := cluster.FindCommittedRegion(cmp.Or(source.GetRegion(), c.cluster.Regions[c.region].Name))
	switch {
	case !found:
		return dependOnRegions(newFieldError("region", source.GetRegion(), "expected a region of the cluster"), cluster)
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
		AccountId: request.Account, Region: c.getRunningCluster().Regions[request.Hint.Region].Name,
		Amount: request.Hint.Amount, DurationSeconds: request.Hint.DurationSeconds,
	}
}
