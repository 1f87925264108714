package server

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestHintThatOutwaitedItsTimeoutInTheSocketIsNotExecuted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	_, err = client.Write([]byte{0})
	require.NoError(t, err)
	time.Sleep(100 * time.Millisecond)

	connection := &queueingConnection{Conn: socket, listener: newQueueingListener(nil)}
	for timeout, expected := range map[time.Duration]codes.Code{20 * time.Millisecond: codes.DeadlineExceeded, time.Minute: codes.OK} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, connection.LocalAddr())
		ctx = context.WithValue(ctx, callOptionsKey{}, &callOptions{scope: config.ScopeWrite, timeout: timeout})
		_, err := newFixedService(t.Context(), wire.Code_OK).SetPlacementHint(ctx, &pb.PlacementHint{AccountId: "us.a"})
		require.Equal(t, expected, status.Code(err))
	}
}
