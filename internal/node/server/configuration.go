package server

import (
	"context"
	"errors"
	"strconv"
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
	ctx context.Context, request *pb.ListConfigurationChangesRequest,
) (*pb.ListConfigurationChangesResponse, error) {
	if err := s.authorizeCall(ctx, config.ScopeRead); err != nil {
		return nil, err
	}
	response, changes := new(pb.ListConfigurationChangesResponse), s.cluster.Load().History
	if token := request.GetPageToken(); token != "" {
		offset, err := strconv.ParseUint(token, 10, 48)
		if err != nil {
			return nil, newFieldError("page_token", token, "expected the next_page_token of an earlier response")
		}
		var nextOffset int64
		if changes, nextOffset, err = s.olderHistory.ReadPage(int64(offset)); err != nil {
			return nil, status.Errorf(codes.Unavailable, "read the older changes: %v", err)
		} else if nextOffset > 0 {
			response.NextPageToken = strconv.FormatInt(nextOffset, 10)
		}
	} else if len(changes) == config.MaxHistoryLength {
		response.NextPageToken = "0"
	}
	for _, change := range changes {
		response.Changes = append(response.Changes, &pb.ConfigurationChange{
			Id: change.ID, Version: change.Version, Time: timestamppb.New(time.UnixMilli(change.UnixMilliseconds)),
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
	applyCluster := s.applyCluster
	if getCallOptions(ctx).relaysMemberships {
		applyCluster = s.relayCluster
	}
	if applyCluster == nil {
		return nil, status.Error(codes.FailedPrecondition, "this node has no configuration file")
	}
	if err := applyCluster(ctx, next, getCallOptions(ctx).tokenName); err != nil {
		return nil, convertConfigurationError(err)
	}
	return &pb.ApplyConfigurationResponse{}, nil
}

func convertConfigurationError(err error) error {
	var cause pb.ErrorCause
	code := codes.FailedPrecondition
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
