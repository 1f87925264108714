package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestHealthServiceReportsReadinessWithoutAToken(t *testing.T) {
	const serving, notServing = healthpb.HealthCheckResponse_SERVING, healthpb.HealthCheckResponse_NOT_SERVING
	backend := &fixedBackend{response: &wire.Response{Code: wire.Code_UNAVAILABLE}}
	f := startFixture(t, backend, nil)
	health := healthpb.NewHealthClient(f.connection)
	watch, err := health.Watch(t.Context(), new(healthpb.HealthCheckRequest))
	require.NoError(t, err)
	requireWatched := func(expected healthpb.HealthCheckResponse_ServingStatus) {
		response, err := watch.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, response.GetStatus())
	}
	requireWatched(notServing)
	for _, expected := range []healthpb.HealthCheckResponse_ServingStatus{serving, notServing, serving} {
		backend.setResponse(&wire.Response{Status: &pb.NodeStatus{Serving: expected == serving}})
		requireWatched(expected)
		listed, err := health.List(t.Context(), new(healthpb.HealthListRequest))
		require.NoError(t, err)
		for _, name := range []string{"", "escrowdb.v1.Ledger"} {
			response, err := health.Check(t.Context(), &healthpb.HealthCheckRequest{Service: name})
			require.NoError(t, err)
			require.Equal(t, expected, response.GetStatus())
			require.Equal(t, expected, listed.GetStatuses()[name].GetStatus())
		}
	}
	_, err = health.Check(t.Context(), &healthpb.HealthCheckRequest{Service: "other"})
	require.Equal(t, codes.NotFound, status.Code(err))
	_, err = f.client.GetStatus(t.Context(), new(pb.GetStatusRequest))
	require.Equal(t, codes.Unauthenticated, status.Code(err))

	f.server.Stop(t.Context())
	requireWatched(notServing)
	_, err = watch.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}
