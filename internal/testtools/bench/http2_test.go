package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// startHTTP2Server returns a connection to a TLS server that allows few streams and has the smallest window.
func startHTTP2Server(t *testing.T, handler http.HandlerFunc) (connection unaryConnection, server *httptest.Server, dialCount *atomic.Int32) {
	t.Helper()
	server, dialCount = httptest.NewUnstartedServer(handler), new(atomic.Int32)
	server.EnableHTTP2, server.Config.HTTP2 = true, &http.HTTP2Config{MaxConcurrentStreams: 4, MaxReceiveBufferPerConnection: 1 << 16}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			dialCount.Add(1)
		}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	tlsConfig := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	connection, err := (&ClientOptions{HTTPVersion: HTTP2}).dialJSON(client.NodeEndpoint{HTTP: server.URL}, "token", tlsConfig)
	require.NoError(t, err)
	t.Cleanup(connection.closeConnection)
	return connection, server, dialCount
}

func TestHTTP2ObeysTheStreamLimitAndBothWindows(t *testing.T) {
	const roundCount, roundSize = 10, 20
	response := `{"status": "confirmed"}` + strings.Repeat(" ", 3*receiveWindowSize/2/(roundCount*roundSize))
	connection, _, dialCount := startHTTP2Server(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte(response)) })
	<-startRead(connection) // The node's SETTINGS have arrived after this.
	deposit := &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: "us.a", Id: strings.Repeat("a", 1000)}}}
	results := make(chan *pb.Result, roundSize)
	for range roundCount {
		for range roundSize {
			connection.startOperation(deposit, "", func(result *pb.Result) { results <- result })
		}
		for range roundSize {
			result := <-results
			require.Equal(t, checker.Confirmed, checker.ParseResult(result), "%v", result)
		}
	}
	require.EqualValues(t, 1, dialCount.Load())
}

func TestHTTP2FailsOneAttemptAndDialsAgainWhenNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		respond           func(writer http.ResponseWriter, server *httptest.Server)
		expected          checker.Outcome
		expectedDialCount int32
	}{
		"reset stream":      {func(http.ResponseWriter, *httptest.Server) { panic(http.ErrAbortHandler) }, checker.Unknown, 1},
		"closed connection": {func(_ http.ResponseWriter, server *httptest.Server) { server.CloseClientConnections() }, checker.Unknown, 2},
		"large body": {func(writer http.ResponseWriter, _ *httptest.Server) {
			_, _ = writer.Write(make([]byte, maxResponseSize+1))
		}, checker.Invalid, 1},
		"GOAWAY": {func(writer http.ResponseWriter, _ *httptest.Server) {
			writer.Header().Set("Connection", "close")
			_, _ = writer.Write([]byte(`{"id": "us.a"}`))
		}, checker.Confirmed, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var server atomic.Pointer[httptest.Server]
			connection, started, dialCount := startHTTP2Server(t, func(writer http.ResponseWriter, _ *http.Request) {
				if first := server.Swap(nil); first != nil {
					test.respond(writer, first)
				} else {
					_, _ = writer.Write([]byte(`{"id": "us.a"}`))
				}
			})
			server.Store(started)
			require.Equal(t, test.expected, checker.ParseResult(<-startRead(connection)))
			require.Equal(t, "us.a", (<-startRead(connection)).GetAccount().GetId())
			require.Equal(t, test.expectedDialCount, dialCount.Load())
		})
	}
}
