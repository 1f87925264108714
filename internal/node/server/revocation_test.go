package server

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestMessageAfterRevocationIsRejectedByEveryMethod(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Code: wire.Code_UNAVAILABLE}}
	f := startFixture(t, backend, nil)
	for _, method := range f.listMethods(t) {
		if method.Parent().FullName() == "grpc.health.v1.Health" {
			continue
		}
		header, revoke := f.addAdminToken()
		stream := f.openStream(t, method, header)
		// The server reads a connection's headers in order, so it has accepted the stream when it answers a later call.
		_, err := f.client.GetConfiguration(withAuthorization(t.Context(), header), new(pb.GetConfigurationRequest))
		require.NoError(t, err)
		revoke()
		_, _ = stream.SendMsg(&emptypb.Empty{}), stream.CloseSend()
		require.Equal(t, codes.Unauthenticated, status.Code(stream.RecvMsg(&emptypb.Empty{})), method.FullName())
	}
	require.Nil(t, backend.getLastRequest())
}

func TestTokenThatExpiresInTheCallQueueExecutesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, cluster := newFixedService(t.Context(), wire.Code_OK), newTestCluster()
		header := http.Header{authorizationHeader: {"Bearer " + cluster.AddToken("expiring", config.ScopeWrite)}}
		cluster.Tokens[0].ExpireTime = time.Now().Add(100 * time.Millisecond)
		s.cluster.Store(cluster)
		ctx, err := s.parseHeaders(t.Context(), header.Values, false)
		require.NoError(t, err)
		s.queue.setAdmission(1, time.Millisecond)
		require.True(t, s.queue.tryAcquireSlot(1))
		time.AfterFunc(200*time.Millisecond, s.queue.releaseSlot)
		_, err = s.Deposit(ctx, &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 1})
		require.Equal(t, codes.Unauthenticated, status.Code(err))
		require.Nil(t, s.backend.(*fixedBackend).getLastRequest())
	})
}

func TestRevokedCertificateEndsTheReuseOfReportConnections(t *testing.T) {
	var connectionCount atomic.Int64
	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, http.StatusOK, []byte("{}")) }))
	peer.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	peer.Start()
	defer peer.Close()
	f := startFixture(t, &fixedBackend{response: &wire.Response{Status: new(pb.NodeStatus)}}, nil)
	f.updateTokens(func(cluster *config.Cluster) {
		node := &cluster.Regions[1].Nodes[0]
		node.HTTPAddress, node.GRPCAddress = peer.Listener.Addr().String(), peer.Listener.Addr().String()
	})
	for expectedCount := range int64(2) {
		f.sendHTTP(t, "GET /console/api/cluster", "")
		require.Equal(t, expectedCount+1, connectionCount.Load())
		f.updateTokens(func(cluster *config.Cluster) { cluster.RevokedCertificates = []string{"serial"} })
	}
}

func TestVersionCheckNeedsNoSlot(t *testing.T) {
	f := startFixture(t, make(manualBackend), nil)
	for f.server.service.queue.tryAcquireSlot(maxAcceptedCalls) {
	}
	ctx := metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.readHeader), version.CheckHeader, "true")
	answer, err := f.client.GetStatus(ctx, new(pb.GetStatusRequest))
	require.NoError(t, err)
	requireProtoEqual(t, &pb.NodeStatus{Name: "us-1", Regions: []string{"us", "eu"}, Version: &pb.NodeVersion{ClusterVersion: version.Latest}}, answer)
}

// laggingBackend is that of a node whose clock is behind the cluster's.
type laggingBackend struct {
	Backend
	lag atomic.Int64
}

func (b *laggingBackend) GetClockLag() time.Duration { return time.Duration(b.lag.Load()) }

func TestTokenExpiresByTheClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, cluster, backend := newFixedService(t.Context(), wire.Code_OK), newTestCluster(), new(laggingBackend)
		header := http.Header{authorizationHeader: {"Bearer " + cluster.AddToken("expiring", config.ScopeWrite)}}
		cluster.Tokens[0].ExpireTime, s.backend = time.Now().Add(time.Hour), backend
		s.cluster.Store(cluster)
		s.announceReload()
		ctx, err := s.parseHeaders(t.Context(), header.Values, false)
		require.NoError(t, err)
		var isStreamEnded atomic.Bool
		go s.watchToken(ctx, func() { isStreamEnded.Store(true) })
		time.Sleep(time.Minute)
		require.False(t, isStreamEnded.Load())

		backend.lag.Store(int64(time.Hour))
		_, err = s.parseHeaders(t.Context(), header.Values, false)
		require.Equal(t, codes.Unauthenticated, status.Code(err))
		require.ErrorIs(t, s.authorizeCall(ctx, config.ScopeRead), errTokenRevoked)
		time.Sleep(2 * time.Second)
		require.True(t, isStreamEnded.Load())
	})
}

func TestEditOfAValidTokenEndsItsStreamWithARetryableError(t *testing.T) {
	f := startFixture(t, new(fixedBackend), nil)
	header, _ := f.addAdminToken()
	stream, err := f.client.Execute(withAuthorization(t.Context(), header))
	require.NoError(t, err)
	require.NoError(t, stream.Send(new(pb.OperationBatch)))
	_, err = stream.Recv()
	require.NoError(t, err)
	f.updateTokens(func(cluster *config.Cluster) { cluster.Tokens[len(cluster.Tokens)-1].Name = "renamed" })
	_, err = stream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}
