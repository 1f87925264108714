package bench

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/checker"
)

func TestJSONAttemptDoesNotWaitForAConnectionAndIdleConnectionsClose(t *testing.T) {
	received, release, closed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		close(received)
		<-release
		_, _ = writer.Write([]byte(`{"id": "us.a"}`))
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			close(closed)
		}
	}
	server.Start()
	defer server.Close()
	connection, err := dialJSON(client.NodeEndpoint{HTTP: server.URL}, "token", nil)
	require.NoError(t, err)
	connection.(*jsonConnection).client.SetMaxConns(1)

	read := &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	first := make(chan *pb.Result, 1)
	go func() { first <- connection.executeOperation(ctx, read, "") }()
	<-received
	second := connection.executeOperation(ctx, read, "")
	close(release)
	require.Same(t, unsentResult, second)
	require.Equal(t, checker.Unknown, checker.ParseResult(second))
	require.Equal(t, "us.a", (<-first).GetAccount().GetId())
	select {
	case <-closed:
	case <-time.After(time.Minute):
		require.Fail(t, "the idle connection is still open")
	}
}
