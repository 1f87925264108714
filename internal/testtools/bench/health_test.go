package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func waitForHealth(t *testing.T, isUnhealthy func() bool, expected bool) {
	t.Helper()
	require.Eventually(t, func() bool { return isUnhealthy() == expected }, time.Minute, time.Millisecond)
}

func TestGRPCClientFollowsTheHealthStream(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, healthServer := grpc.NewServer(), health.NewServer()
	healthpb.RegisterHealthServer(server, healthServer)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection := newHTTP2Connection(listener.Addr().String(), nil, grpcCodec{}, "token")
	connection.watchesHealth = true
	defer connection.closeConnection()
	results := make(chan *pb.Result)
	connection.startOperation(&pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{}}}, "", func(result *pb.Result) { results <- result })
	require.Contains(t, (<-results).GetError().GetMessage(), "unknown service")
	const serving, notServing = healthpb.HealthCheckResponse_SERVING, healthpb.HealthCheckResponse_NOT_SERVING
	for _, status := range []healthpb.HealthCheckResponse_ServingStatus{notServing, serving, notServing} {
		healthServer.SetServingStatus("", status)
		waitForHealth(t, connection.isUnhealthy, status == notServing)
	}
	server.Stop() // The client must try the node again.
	waitForHealth(t, connection.isUnhealthy, false)
}

func TestJSONClientsShareOneReadinessPoller(t *testing.T) {
	var isReady atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/readyz" || !isReady.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	r := &run{readinessPollers: map[string]*readinessPoller{}}
	defer r.stopReadinessPollers()
	poller := r.getReadinessPoller(client.NodeEndpoint{HTTP: server.URL}, nil)
	require.Same(t, poller, r.getReadinessPoller(client.NodeEndpoint{HTTP: server.URL}, nil))
	waitForHealth(t, poller.hasFailed.Load, true)
	isReady.Store(true)
	waitForHealth(t, poller.hasFailed.Load, false)
}

func TestClientChoosesAnUnhealthyNodeOnlyIfAllAre(t *testing.T) {
	var hasFailed [2]atomic.Bool
	member := &unaryClient{clock: clock{time.Now()}, nodes: []*unaryNode{{isUnhealthy: hasFailed[0].Load}, {isUnhealthy: hasFailed[1].Load}}}
	member.nodes[1].inFlightCount.Store(1000)
	hasFailed[0].Store(true)
	require.Same(t, member.nodes[1], member.chooseNode())
	hasFailed[1].Store(true)
	require.Same(t, member.nodes[0], member.chooseNode())
}
