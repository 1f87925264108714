package server

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/config"
)

func (s *service) GetConfiguration(ctx context.Context, _ *pb.GetConfigurationRequest) (*pb.Configuration, error) {
	if err := getCallOptions(ctx).requireScope(config.ScopeAdmin); err != nil {
		return nil, err
	}
	return &pb.Configuration{Content: string(s.cluster.Load().Encode())}, nil
}

func (s *service) ApplyConfiguration(ctx context.Context, message *pb.Configuration) (*pb.ApplyConfigurationResponse, error) {
	if err := getCallOptions(ctx).requireScope(config.ScopeAdmin); err != nil {
		return nil, err
	}
	next, err := config.Parse([]byte(message.GetContent()))
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "content: %v", err)
	}
	if s.applyCluster == nil {
		return nil, status.Error(codes.FailedPrecondition, "this node has no configuration file")
	}
	if err := s.applyCluster(ctx, next); errors.Is(err, context.DeadlineExceeded) {
		return nil, status.Error(codes.DeadlineExceeded, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &pb.ApplyConfigurationResponse{}, nil
}
