package server

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

func newTestCluster() *config.Cluster {
	return &config.Cluster{ID: "test", ShardCount: 1, ClusterVersion: version.Latest, Regions: []config.Region{
		{Name: "us", Nodes: []config.Node{{Name: "us-1"}}},
		{Name: "eu", Nodes: []config.Node{{Name: "eu-1"}}},
	}}
}

// fixedBackend answers every request with one response, and records the last request.
type fixedBackend struct {
	mutex       sync.Mutex
	response    *wire.Response
	lastRequest *wire.Request
}

func (b *fixedBackend) Submit(requests []*wire.Request, _ time.Time, done func(int, *wire.Response)) {
	b.mutex.Lock()
	b.lastRequest = requests[len(requests)-1]
	response := b.response
	b.mutex.Unlock()
	for index := range requests {
		done(index, response)
	}
}

func (b *fixedBackend) setResponse(response *wire.Response) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.response = response
}

func (b *fixedBackend) getLastRequest() *wire.Request {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.lastRequest
}

// manualBackend passes each Submit call to the test, which completes it.
type manualBackend chan submission

type submission struct {
	requests    []*wire.Request
	receiveTime time.Time
	done        func(int, *wire.Response)
}

func (b manualBackend) Submit(requests []*wire.Request, receiveTime time.Time, done func(int, *wire.Response)) {
	b <- submission{requests, receiveTime, done}
}

func (s submission) confirmAll() {
	for index := range s.requests {
		s.done(index, &wire.Response{Timestamp: 1})
	}
}

type fixture struct {
	server      *Server
	httpAddress string
	grpcAddress string
	httpURL     string
	httpClient  *http.Client
	connection  *grpc.ClientConn
	client      pb.LedgerClient
	readHeader  string
	writeHeader string
}

func startFixture(t testing.TB, backend Backend, tlsConfig *tls.Config) *fixture {
	cluster := newTestCluster()
	f := &fixture{
		readHeader:  "Bearer " + cluster.AddToken("reader", config.ScopeRead),
		writeHeader: "Bearer " + cluster.AddToken("writer", config.ScopeWrite),
	}
	httpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	grpcListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f.httpAddress, f.grpcAddress = httpListener.Addr().String(), grpcListener.Addr().String()
	f.httpURL, f.httpClient = "http://"+f.httpAddress, http.DefaultClient
	f.server, err = Start(Options{Cluster: cluster, Backend: backend, TLS: tlsConfig}, httpListener, grpcListener)
	require.NoError(t, err)
	f.connection, err = grpc.NewClient(f.grpcAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy())
	require.NoError(t, err)
	f.client = pb.NewLedgerClient(f.connection)
	t.Cleanup(func() {
		f.connection.Close()
		f.server.Stop(t.Context())
	})
	return f
}

// startTLSFixture returns a fixture whose JSON requests use HTTP/2. Its gRPC client does not work.
func startTLSFixture(t testing.TB, backend Backend) *fixture {
	certificateSource := httptest.NewUnstartedServer(nil)
	certificateSource.EnableHTTP2 = true
	certificateSource.StartTLS()
	t.Cleanup(certificateSource.Close)
	f := startFixture(t, backend, certificateSource.TLS)
	f.httpURL, f.httpClient = "https://"+f.httpAddress, certificateSource.Client()
	return f
}

// makeListenerBusy opens as many connections as make a node deduct a request's wait in its socket.
func (f *fixture) makeListenerBusy(t *testing.T) {
	for range 1024 {
		connection, err := net.Dial("tcp", f.httpAddress)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
	}
}

// sendHTTP sends route, such as "GET /healthz", with the write token. headers are pairs of name and value.
func (f *fixture) sendHTTP(t *testing.T, route, body string, headers ...string) (httpStatus int, responseBody string) {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, f.httpURL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // curl's default
	request.Header.Set(authorizationHeader, f.writeHeader)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := f.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

func withAuthorization(ctx context.Context, header string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, authorizationHeader, header)
}

func requireProtoEqual(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	require.True(t, proto.Equal(expected, actual), "expected: %v\nactual:   %v", expected, actual)
}
