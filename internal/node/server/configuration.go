package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

func (s *service) GetConfiguration(ctx context.Context, _ *pb.GetConfigurationRequest) (*pb.Configuration, error) {
	if err := s.authorizeCall(ctx, config.ScopeAdmin); err != nil {
		return nil, err
	}
	return &pb.Configuration{Content: string(s.cluster.Load().Encode())}, nil
}

func (s *service) ListConfigurationChanges(
	ctx context.Context, _ *pb.ListConfigurationChangesRequest,
) (*pb.ListConfigurationChangesResponse, error) {
	if err := s.authorizeCall(ctx, config.ScopeRead); err != nil {
		return nil, err
	}
	response := new(pb.ListConfigurationChangesResponse)
	for _, change := range s.cluster.Load().History {
		response.Changes = append(response.Changes, &pb.ConfigurationChange{
			Version: change.Version, Time: timestamppb.New(time.UnixMilli(change.UnixMilliseconds)),
			TokenName: change.TokenName, Description: change.Description,
		})
	}
	return response, nil
}

func (s *service) ApplyConfiguration(ctx context.Context, message *pb.Configuration) (*pb.ApplyConfigurationResponse, error) {
	if err := s.authorizeCall(ctx, config.ScopeAdmin); err != nil {
		return nil, err
	}
	next, err := config.Parse([]byte(message.GetContent()))
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "content: %v", err)
	}
	if s.applyCluster == nil {
		return nil, status.Error(codes.FailedPrecondition, "this node has no configuration file")
	}
	if err := s.applyCluster(ctx, next, getCallOptions(ctx).tokenName); err != nil {
		return nil, convertConfigurationError(err)
	}
	return &pb.ApplyConfigurationResponse{}, nil
}

func convertConfigurationError(err error) error {
	code, cause := codes.FailedPrecondition, pb.ErrorCause_cause_unspecified
	if errors.Is(err, context.DeadlineExceeded) {
		code = codes.DeadlineExceeded
	}
	switch {
	case errors.Is(err, config.ErrFileLocked):
		cause = pb.ErrorCause_file_locked
	case errors.Is(err, config.ErrLastAdmin):
		cause = pb.ErrorCause_last_admin_token
	case errors.Is(err, config.ErrConcurrentChange):
		cause = pb.ErrorCause_concurrent_change
	default:
		return status.Error(code, err.Error())
	}
	return &detailedError{code, err.Error(), &pb.ErrorDetails{Cause: cause}}
}
