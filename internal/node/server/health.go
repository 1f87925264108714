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
	if cause := nodeStatus.GetWithdrawalCause(); cause != "" {
		return errors.New("the gateway is withdrawn, and still answers requests: " + cause)
	}
	if err == nil && nodeStatus.GetServing() && !s.hasCurrentConfiguration() {
		return errOutdatedConfiguration
	}
	if err == nil && !nodeStatus.GetServing() {
		return errors.New("the node is loading its shards, has a failed disk, or knows no leader in its region")
	}
	return err
}

// healthService implements grpc.health.v1.Health. Unlike the server in grpc-go, it probes only when it is asked.
type healthService struct {
	healthpb.UnimplementedHealthServer
	service *service

	// All Watch streams share one goroutine that probes. watched is nil while it does not run.
	mutex        sync.Mutex
	watcherCount int
	watched      *watchedStatus
}

// watchedStatus is an element of the list of changes. Its status is UNKNOWN before the first probe.
type watchedStatus struct {
	status healthpb.HealthCheckResponse_ServingStatus
	// replaced is closed once next is set.
	replaced chan struct{}
	next     *watchedStatus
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

// addWatcher returns the current status. The caller must call removeWatcher.
func (h *healthService) addWatcher() *watchedStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.watcherCount++; h.watched == nil {
		h.watched = &watchedStatus{replaced: make(chan struct{})}
		go h.probeWhileWatched(h.watched)
	}
	return h.watched
}

func (h *healthService) removeWatcher() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.watcherCount--
}

// probeWhileWatched wakes the streams only when the status changes.
func (h *healthService) probeWhileWatched(current *watchedStatus) {
	for ticks := time.Tick(healthWatchInterval); current != nil; <-ticks {
		probed := h.probeHealth(h.service.stopping).GetStatus()
		h.mutex.Lock()
		if h.watcherCount == 0 {
			h.watched = nil
		} else if probed != current.status {
			h.watched = &watchedStatus{status: probed, replaced: make(chan struct{})}
			current.next = h.watched
			close(current.replaced)
		}
		current = h.watched
		h.mutex.Unlock()
	}
}

// Watch ends when the node stops, so that it does not delay a graceful stop.
func (h *healthService) Watch(request *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	current, finalStatus := &watchedStatus{status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}, healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	if slices.Contains(healthServiceNames, request.GetService()) {
		current, finalStatus = h.addWatcher(), healthpb.HealthCheckResponse_NOT_SERVING
		defer h.removeWatcher()
	}
	for {
		if current.status != healthpb.HealthCheckResponse_UNKNOWN {
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: current.status}); err != nil {
				return err
			}
		}
		select {
		case <-current.replaced:
			current = current.next
		case <-h.service.stopping.Done():
			if current.status != finalStatus {
				_ = stream.Send(&healthpb.HealthCheckResponse{Status: finalStatus}) // The stream fails either way.
			}
			return status.Error(codes.Unavailable, "the node is stopping")
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
