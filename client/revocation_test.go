package client

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

type statusServer struct {
	pb.UnimplementedLedgerServer
	callCount atomic.Int64
	status    pb.NodeStatus
}

func (s *statusServer) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.NodeStatus, error) {
	s.callCount.Add(1)
	return &s.status, nil
}

// Execute keeps the stream open, since its end would cancel the client's unary calls to the node.
func (*statusServer) Execute(stream grpc.BidiStreamingServer[pb.OperationBatch, pb.ResultBatch]) error {
	<-stream.Context().Done()
	return nil
}

// The first server stands for a host that keeps using a leaked key, and the second reports its revocation.
func TestRevokedCertificateIsRefused(t *testing.T) {
	directory, cluster := filepath.Join(t.TempDir(), "credentials"), configtest.NewCluster(1, 3, 3, "us")
	require.NoError(t, credentials.Generate(directory, cluster))
	authority, err := credentials.ReadCACertificate(directory)
	require.NoError(t, err)
	var servers [2]statusServer
	var nodes []NodeEndpoint
	for index, name := range []string{"us-1", "us-2"} {
		path := filepath.Join(directory, "nodes", name+".pem")
		certificate, err := tls.LoadX509KeyPair(path, path)
		require.NoError(t, err)
		if index == 0 {
			servers[1].status.RevokedCertificates = []string{credentials.FormatSerialNumber(certificate.Leaf)}
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer(grpc.Creds(grpccredentials.NewServerTLSFromCert(&certificate)))
		pb.RegisterLedgerServer(server, &servers[index])
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		nodes = append(nodes, NodeEndpoint{Name: name, HTTP: "https://unused", GRPC: listener.Addr().String()})
	}
	endpoints := &Endpoints{CACertificate: string(authority), Regions: map[string]RegionEndpoints{"us": {Nodes: nodes}}}
	getStatus := func(ctx context.Context, node pb.LedgerClient) error {
		_, err := node.GetStatus(ctx, new(pb.GetStatusRequest))
		return err
	}

	c, err := New(endpoints, Options{Region: "us", DisableLeaderRouting: true, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	leaked := c.getNodes()[0].connection
	require.NoError(t, getStatus(t.Context(), leaked))
	require.True(t, c.refreshLeaders(c.getNodes()[1], map[string]*node{}))
	callCount := servers[0].callCount.Load()
	require.Error(t, getStatus(t.Context(), leaked))

	// A failover region's client starts after the home client has learned of the revocation.
	c.endpoints.Regions["eu"], c.options.FailoverRegions = RegionEndpoints{Nodes: nodes[:1]}, []string{"eu"}
	regions := newFailover(c)
	regions.selectRegion(len(regions.regions), 1)
	defer func() { require.NoError(t, regions.clients[1].closeRegion()) }()
	require.ErrorContains(t, getStatus(t.Context(), regions.clients[1].getNodes()[0].connection), "is revoked")

	outdatedErr := CallNode(t.Context(), endpoints, nodes[0].GRPC, getStatus)
	knownbugs.ExpectFailure(t, "k26-revoked-key-impersonates-node", func(t require.TestingT) { require.Error(t, outdatedErr) })
	require.Equal(t, callCount, servers[0].callCount.Swap(callCount)-1, "only the call with the outdated endpoints has arrived")

	endpoints.RevokedCertificates = servers[1].status.RevokedCertificates
	require.ErrorContains(t, CallNode(t.Context(), endpoints, nodes[0].GRPC, getStatus), "is revoked")
	require.NoError(t, CallNode(t.Context(), endpoints, nodes[1].GRPC, getStatus))
	require.Equal(t, callCount, servers[0].callCount.Load())
}
