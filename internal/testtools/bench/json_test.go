package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

var accountRead = &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}}

func startRead(connection unaryConnection) <-chan *pb.Result {
	results := make(chan *pb.Result, 1)
	connection.startOperation(accountRead, "", func(result *pb.Result) { results <- result })
	return results
}

func TestJSONReadIsSentOnceAndAnOversizedAnswerIsInvalid(t *testing.T) {
	for name, test := range map[string]struct {
		respond  func(writer http.ResponseWriter)
		expected checker.Outcome
	}{
		"closed connection": {func(http.ResponseWriter) { panic(http.ErrAbortHandler) }, checker.Unknown},
		"large body":        {func(writer http.ResponseWriter) { _, _ = writer.Write(make([]byte, maxResponseSize+1)) }, checker.Invalid},
		"large header":      {func(writer http.ResponseWriter) { writer.Header().Set("Large", strings.Repeat("a", 1<<16)) }, checker.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				requestCount.Add(1)
				test.respond(writer)
			}))
			defer server.Close()
			connection, err := new(ClientOptions).dialJSON(client.NodeEndpoint{HTTP: server.URL}, "token", server.Client().Transport.(*http.Transport).TLSClientConfig)
			require.NoError(t, err)
			require.Equal(t, test.expected, checker.ParseResult(<-startRead(connection)))
			require.EqualValues(t, 1, requestCount.Load())
		})
	}
}

func TestDialerRepeatsARefusalUntilTheRedialDelayHasPassed(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	var dialer pacedDialer
	address := server.Listener.Addr().String()
	dialer.refusalTime.Store(new(time.Now().Add(time.Hour)))
	_, err := dialer.dialNode(address, time.Minute)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	oldRefusalTime := time.Now().Add(-redialDelay)
	dialer.refusalTime.Store(&oldRefusalTime)
	connection, err := dialer.dialNode(address, time.Minute)
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()

	require.NoError(t, server.Listener.Close())
	_, err = dialer.dialNode(address, time.Minute)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.True(t, dialer.refusalTime.Load().After(oldRefusalTime))
}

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
	connection, err := new(ClientOptions).dialJSON(client.NodeEndpoint{HTTP: server.URL}, "token", nil)
	require.NoError(t, err)
	connection.(*jsonConnection).client.(*unboundedPool).SetMaxConns(1)
	connection.(*jsonConnection).client.(*unboundedPool).MaxIdleConnDuration = 100 * time.Millisecond

	first := startRead(connection)
	<-received
	second := <-startRead(connection)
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
