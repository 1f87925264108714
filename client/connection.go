package client

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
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
	// lookupTimeout precedes connectTimeout. By default, a resolver asks up to three name servers twice, and waits 5 s for each.
	lookupTimeout = 30 * time.Second
	// idleTimeout is how long a connection without a stream or a call stays open.
	idleTimeout      = 5 * time.Second
	windowSize       = 16 << 20
	socketBufferSize = 256 << 10
	maxResponseSize  = 64 << 20
)

// connection is the gRPC channel to one address, which may be that of a node or of a proxy. It implements grpc.ClientConnInterface.
type connection struct {
	pb.LedgerClient
	address     string
	dialOptions []grpc.DialOption
	// channel changes under mutex, and not once isClosed.
	channel  atomic.Pointer[channel]
	mutex    sync.Mutex
	isClosed bool
	transferCounters
	// transferCount is the number of unary calls whose response has begun and not ended.
	transferCount atomic.Int64
	// serialNumber is that of the certificate in the last TLS handshake.
	serialNumber atomic.Pointer[string]
}

// channel is a gRPC channel with its open sockets. After a GOAWAY there are several, and the Execute stream stays on an old one.
type channel struct {
	*grpc.ClientConn
	// sockets has keys of type *socket.
	sockets sync.Map
	// probedStream becomes the node's next stream, unless it is nil.
	probedStream atomic.Pointer[probedStream]
}

// newConnection connects to address. Unless regionName is "", a node of another region rejects every call.
func newConnection(address, regionName string, endpoints *Endpoints, revoked *revocationSet) (*connection, error) {
	c := &connection{address: address}
	transport, err := c.newTransportCredentials(address, endpoints, revoked)
	if err != nil {
		return nil, err
	}
	c.dialOptions = []grpc.DialOption{
		grpc.WithTransportCredentials(observingCredentials{transport}),
		grpc.WithPerRPCCredentials(bearerToken(endpoints.Token)),
		grpc.WithPerRPCCredentials(expectedRegion(regionName)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: initialBackoff, Multiplier: 2, Jitter: 0.2, MaxDelay: maxBackoff},
			MinConnectTimeout: lookupTimeout + connectTimeout,
		}),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithStaticStreamWindowSize(windowSize),
		grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithReadBufferSize(socketBufferSize),
		grpc.WithWriteBufferSize(socketBufferSize),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseSize)),
	}
	first, err := c.newChannel()
	if err != nil {
		return nil, err
	}
	c.channel.Store(first)
	c.LedgerClient = pb.NewLedgerClient(c)
	return c, nil
}

func (c *connection) newChannel() (created *channel, err error) {
	created = new(channel)
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		plain, err := dialAddress(ctx, net.DefaultResolver, address)
		if err != nil {
			return nil, err
		}
		return newSocket(plain, &c.transferCounters, &created.sockets), nil
	})
	created.ClientConn, err = grpc.NewClient("passthrough:///"+c.address, append(slices.Clip(c.dialOptions), dialer)...)
	return created, err
}

func (c *connection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.channel.Load().NewStream(ctx, description, method, options...)
}

// Invoke is that of gRPC, but maintains transferCount.
func (c *connection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	stream, err := c.NewStream(ctx, new(grpc.StreamDesc), method, options...)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(request); err != nil {
		return err
	}
	_, _ = stream.Header() // RecvMsg returns the status.
	c.transferCount.Add(1)
	defer c.transferCount.Add(-1)
	return stream.RecvMsg(response)
}

// replaceChannel makes next the channel, and closes the previous one with its calls.
func (c *connection) replaceChannel(next *channel) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		next = c.channel.Swap(next)
	}
	_ = next.close() // It fails only if the channel is closed already.
}

func (c *connection) close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	return c.channel.Load().close()
}

// markProbe precedes each probe.
func (c *connection) markProbe() {
	for open := range c.channel.Load().sockets.Range {
		open.(*socket).markProbe()
	}
}

// resetSockets makes gRPC dial again. After a power loss, TCP would take minutes to time out an old socket, and
// gRPC's keepalive interval is at least 10 s.
func (c *connection) resetSockets() { c.channel.Load().closeSockets() }

func (c *channel) closeSockets() {
	for open := range c.sockets.Range {
		_ = open.(*socket).Close() // It fails only if gRPC has closed the socket already.
	}
}

func (c *channel) close() error {
	// A graceful close would wait for a node that has stopped reading.
	c.closeSockets()
	return c.Close()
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
