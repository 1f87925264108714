package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const healthWatchInterval = 250 * time.Millisecond

// healthServiceNames have the node's readiness as their status. The empty name stands for the whole server.
var healthServiceNames = []string{"", pb.Ledger_ServiceDesc.ServiceName}

// checkReadiness returns the reason why the node should get no requests, or nil. One shard without a leader is no such
// reason: every node would fail the check, and a load balancer would stop the other shards too.
func (s *service) checkReadiness(ctx context.Context) error {
	if s.stopping.Err() != nil {
		return errors.New("the node is stopping")
	}
	nodeStatus, err := s.probeStatus(ctx)
	if err == nil && !nodeStatus.GetServing() {
		return errors.New("the node is loading its shards, has a failed disk, or knows no leader in its region")
	}
	return err
}

// healthService implements grpc.health.v1.Health. Unlike the server in grpc-go, it probes only when it is asked.
type healthService struct {
	healthpb.UnimplementedHealthServer
	service *service

	// All Watch streams share one probe per interval.
	mutex         sync.Mutex
	watchedStatus healthpb.HealthCheckResponse_ServingStatus
	lastProbeTime time.Time
}

func (h *healthService) probeHealth(ctx context.Context) *healthpb.HealthCheckResponse {
	if h.service.checkReadiness(ctx) != nil {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
}

func (h *healthService) Check(ctx context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if !slices.Contains(healthServiceNames, request.GetService()) {
		return nil, status.Errorf(codes.NotFound, "unknown service %s: expected one of %q", quoteValue(request.GetService()), healthServiceNames)
	}
	return h.probeHealth(ctx), nil
}

func (h *healthService) List(ctx context.Context, _ *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	health, statuses := h.probeHealth(ctx), map[string]*healthpb.HealthCheckResponse{}
	for _, name := range healthServiceNames {
		statuses[name] = health
	}
	return &healthpb.HealthListResponse{Statuses: statuses}, nil
}

func (h *healthService) getWatchedStatus(serviceName string) healthpb.HealthCheckResponse_ServingStatus {
	if !slices.Contains(healthServiceNames, serviceName) {
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.lastProbeTime) >= healthWatchInterval || h.service.stopping.Err() != nil {
		h.watchedStatus, h.lastProbeTime = h.probeHealth(h.service.stopping).GetStatus(), time.Now()
	}
	return h.watchedStatus
}

// Watch ends when the node stops, so that it does not delay a graceful stop.
func (h *healthService) Watch(request *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	for sent := healthpb.HealthCheckResponse_UNKNOWN; ; {
		isStopping := h.service.stopping.Err() != nil
		if current := h.getWatchedStatus(request.GetService()); current != sent {
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
			sent = current
		}
		if isStopping {
			return status.Error(codes.Unavailable, "the node is stopping")
		}
		select {
		case <-time.After(healthWatchInterval):
		case <-h.service.stopping.Done():
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
