package client

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
)

const (
	// connectTimeout is how long a socket may give no answer, at its start or past the silence timeout, before it is replaced.
	connectTimeout = 3 * time.Second
	// idleTimeout is how long a connection without a stream or a call stays open.
	idleTimeout      = 5 * time.Second
	windowSize       = 16 << 20
	socketBufferSize = 256 << 10
	maxResponseSize  = 64 << 20
)

// connection is the gRPC channel to one node.
type connection struct {
	pb.LedgerClient
	channel *grpc.ClientConn
	socket  atomic.Pointer[net.Conn]
	// receivedSize counts the bytes from all sockets.
	receivedSize atomic.Uint64
	// serialNumber is that of the certificate in the last TLS handshake.
	serialNumber atomic.Pointer[string]
}

// newConnection connects to address. Unless regionName is "", a node of another region rejects every call.
func newConnection(address, regionName string, endpoints *Endpoints, revoked *revocationSet) (*connection, error) {
	c := &connection{}
	transport, err := c.newTransportCredentials(address, endpoints, revoked)
	if err != nil {
		return nil, err
	}
	c.channel, err = grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transport),
		grpc.WithPerRPCCredentials(bearerToken(endpoints.Token)),
		grpc.WithPerRPCCredentials(expectedRegion(regionName)),
		grpc.WithContextDialer(c.dialSocket),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: initialBackoff, Multiplier: 2, Jitter: 0.2, MaxDelay: maxBackoff},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithStaticStreamWindowSize(windowSize),
		grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithReadBufferSize(socketBufferSize),
		grpc.WithWriteBufferSize(socketBufferSize),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseSize)),
	)
	if err != nil {
		return nil, err
	}
	c.LedgerClient = pb.NewLedgerClient(c.channel)
	return c, nil
}

func (c *connection) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c.socket.Store(&socket)
	return countingSocket{socket, &c.receivedSize}, nil
}

type countingSocket struct {
	net.Conn
	receivedSize *atomic.Uint64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	s.receivedSize.Add(uint64(size))
	return size, err
}

// resetSocket makes gRPC dial again. After a power loss, TCP would take minutes to time out the old socket, and
// gRPC's keepalive interval is at least 10 s.
func (c *connection) resetSocket() {
	if socket := c.socket.Swap(nil); socket != nil {
		_ = (*socket).Close() // It fails only if gRPC has closed the socket already.
	}
}

func (c *connection) close() error {
	// A graceful close would wait for a node that has stopped reading.
	c.resetSocket()
	return c.channel.Close()
}

// usesTLS is true unless address is a loopback address and its node's HTTP URL is not https. An address that the
// endpoints do not list follows the nodes that they do.
func (e *Endpoints) usesTLS(address string) bool {
	anyUsesTLS := false
	for _, region := range e.Regions {
		for _, node := range region.Nodes {
			isHTTPS := strings.HasPrefix(node.HTTP, "https://")
			if node.GRPC == address {
				return isHTTPS || !config.IsLoopback(address)
			}
			anyUsesTLS = anyUsesTLS || isHTTPS
		}
	}
	return anyUsesTLS || !config.IsLoopback(address)
}

func (c *connection) newTransportCredentials(address string, endpoints *Endpoints, revoked *revocationSet) (credentials.TransportCredentials, error) {
	if !endpoints.usesTLS(address) {
		return insecure.NewCredentials(), nil
	}
	tlsConfig, err := endpoints.newTLSConfig(revoked, &c.serialNumber)
	return credentials.NewTLS(tlsConfig), err
}

// bearerToken adds the Authorization header to every call.
type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

// RequireTransportSecurity is false because loopback connections may have no TLS; all others always do.
func (bearerToken) RequireTransportSecurity() bool { return false }

// expectedRegion adds the Expected-Region header to every call, since an address of the endpoints may now belong to another region.
type expectedRegion string

func (r expectedRegion) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	// Such a label is no region of the cluster, and may be invalid as metadata.
	if isName := ids.ValidateName(string(r)) == nil; !isName {
		return map[string]string{}, nil
	}
	return map[string]string{"expected-region": string(r)}, nil
}

func (expectedRegion) RequireTransportSecurity() bool { return false }
