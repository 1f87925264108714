package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func (s *service) ReadStream(ctx context.Context, message *pb.ReadStreamRequest) (*pb.ReadStreamResponse, error) {
	convert := func(message *pb.ReadStreamRequest, target *wire.Request) error {
		if cluster := s.converter.getRunningCluster(); int(message.GetShard()) >= cluster.ShardCount || int(message.GetOrigin()) >= len(cluster.Regions) {
			return status.Errorf(codes.InvalidArgument, "shard is %d and origin is %d, expected less than %d and %d",
				message.GetShard(), message.GetOrigin(), cluster.ShardCount, len(cluster.Regions))
		}
		target.Operation, target.Stream = wire.Operation_READ_STREAM, message
		return nil
	}
	render := func(_ *wire.Request, response *wire.Response) *pb.ReadStreamResponse { return response.GetStream() }
	return executeUnary(ctx, s, config.ScopeAdmin, message, convert, render)
}
