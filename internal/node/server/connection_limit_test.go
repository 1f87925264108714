package server

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// pipeListener accepts a new connection at once, and keeps the client's end.
type pipeListener struct {
	net.Listener
	clients []net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	client, socket := net.Pipe()
	l.clients = append(l.clients, client)
	return socket, nil
}

func (l *pipeListener) Close() error { return nil }

func TestConnectionAtTheLimitEvictsOnlyUnauthenticatedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes, startTime := new(pipeListener), time.Now()
		listener := newLimitedListener(pipes, 2)
		acceptConnection := func(isAuthenticated bool) net.Conn {
			connection, err := listener.Accept()
			require.NoError(t, err)
			if isAuthenticated {
				markConnectionAuthenticated(addPeerToContext(t.Context(), connection))
			}
			return connection
		}
		first := acceptConnection(true)
		acceptConnection(false)
		acceptConnection(true)
		require.Equal(t, authenticationGracePeriod, time.Since(startTime))
		_, err := pipes.clients[1].Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)

		time.AfterFunc(time.Hour, func() { first.Close() })
		acceptConnection(true)
		require.Equal(t, authenticationGracePeriod+time.Hour, time.Since(startTime))
		time.AfterFunc(time.Hour, func() { listener.Close() })
		_, err = listener.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
	})
}

func TestValidTokenProtectsAGRPCConnection(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: &wire.Response{Status: new(pb.NodeStatus)}}, nil)
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := newLimitedListener(socket, 2)
	go func() { _ = f.server.grpcServer.Serve(listener) }()
	connection, err := grpc.NewClient(socket.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()
	countEvictable := func() int {
		listener.mutex.Lock()
		defer listener.mutex.Unlock()
		return listener.unauthenticated.Len()
	}
	_, err = healthpb.NewHealthClient(connection).Check(t.Context(), new(healthpb.HealthCheckRequest))
	require.NoError(t, err)
	require.Equal(t, 1, countEvictable())
	_, err = pb.NewLedgerClient(connection).GetStatus(withAuthorization(t.Context(), f.readHeader), new(pb.GetStatusRequest))
	require.NoError(t, err)
	require.Zero(t, countEvictable())
}
