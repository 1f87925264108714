// Package server serves the client API over gRPC and JSON. It authenticates and validates each request, converts it to
// a wire.Request, and passes it to a Backend.
//
// To add a route: declare it in ledger.proto and api/openapi.yaml, add a Convert method in convert.go and a method in
// service.go. For the Execute stream, add a case to ConvertOperation too. A frequent method belongs in inlineMethods.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/node/httpio"
	"woodhaven.example/escrowdb/internal/wire"
)

// Backend executes validated requests.
type Backend interface {
	// Submit never blocks. It calls done exactly once per request, by their deadline: receiveTime plus the timeout_ms that
	// they share. That is usually on the node's event loop, so done must be very cheap and never block. The caller must not
	// modify requests and responses afterwards, nor read timeout_ms.
	Submit(requests []*wire.Request, receiveTime time.Time, done func(index int, response *wire.Response))
}

// Options configures a Server.
type Options struct {
	Cluster *config.Cluster
	Node    config.NodeID
	Backend Backend
	// TLS applies to both listeners. Nil means plaintext.
	TLS *tls.Config
	// NodeTLS verifies the API listeners of other nodes, from which the web console collects reports.
	NodeTLS *tls.Config
	// ApplyCluster stores and adopts the next configuration, for the ApplyConfiguration route. RelayCluster replaces it for a call with
	// config.RelayHeader.
	ApplyCluster, RelayCluster func(ctx context.Context, next *config.Cluster, tokenName string) error
	// OlderHistory has the changes before those of the configuration.
	OlderHistory config.OlderHistory
	// Pacer advises the clients of the Execute streams. Nil asks for nothing.
	Pacer *pace.Pacer
	// Stalls, if set, corrects the latencies in the metrics.
	Stalls *StallLog
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Server serves the API on a pair of listeners.
type Server struct {
	service     *service
	transport   *httpio.Server
	nodeTLS     *tls.Config
	stopStreams context.CancelFunc
}

// Start serves the API on both listeners until Stop, which closes them.
func Start(o Options, httpListener, grpcListener net.Listener) (*Server, error) {
	if o.Cluster == nil || o.Backend == nil {
		return nil, errors.New("server options Cluster and Backend must not be nil")
	}
	if o.Cluster.GetNode(o.Node) == nil {
		return nil, fmt.Errorf("server option Node is %d, which is not in the cluster", o.Node)
	}
	if o.Logger == nil {
		o.Logger = slog.Default()
	}
	limits, err := readLimits()
	if err != nil {
		return nil, err
	}
	stopping, stopStreams := context.WithCancel(context.Background())
	service := &service{
		converter:    NewConverter(o.Cluster, o.Node.Region()),
		backend:      o.Backend,
		applyCluster: o.ApplyCluster, relayCluster: o.RelayCluster, olderHistory: o.OlderHistory,
		stopping:    stopping,
		node:        o.Node,
		startTime:   time.Now(),
		metrics:     newRequestMetrics(),
		logger:      o.Logger,
		decodeSlots: newDecodeSlots(),
		pacer:       cmp.Or(o.Pacer, new(pace.Pacer)),
	}
	service.slowRequests.logger = o.Logger
	service.metrics.stalls = o.Stalls
	service.cluster.Store(o.Cluster)
	service.converter.running, service.converter.isGateway = &service.cluster, o.Cluster.IsGateway(o.Node)
	service.reportClient.Store(newReportClient(o.NodeTLS))
	service.announceReload()
	grpcRouter := newGRPCRouter(service)
	transport := httpio.Start(httpio.Options{TLS: o.TLS, Limits: limits, Logger: o.Logger, Endpoints: []httpio.Endpoint{
		{Listener: httpListener, Handler: newJSONRouter(service, grpcRouter.methods, o.TLS).openCall},
		{Listener: grpcListener, Handler: grpcRouter.openCall, IsGRPC: true},
	}})
	return &Server{service: service, transport: transport, nodeTLS: o.NodeTLS, stopStreams: stopStreams}, nil
}

// SetCluster switches to a successor of the running configuration, and ends the streams whose tokens it lacks.
func (s *Server) SetCluster(cluster *config.Cluster) {
	if previous := s.service.cluster.Swap(cluster); !slices.Equal(previous.RevokedCertificates, cluster.RevokedCertificates) {
		// Closing a TLS connection writes to it, and the caller may be the event loop.
		go s.service.reportClient.Swap(newReportClient(s.nodeTLS)).CloseIdleConnections()
	}
	s.service.announceReload()
}

// SetAdmission reports how many requests the Backend admits at once, and how long its writes take. It is cheap.
func (s *Server) SetAdmission(limit int, writeLatency time.Duration) {
	s.service.queue.setAdmission(limit, writeLatency)
}

// Stop refuses new requests and waits for the responses to those in flight. When ctx ends, it closes every connection.
// Stop the Backend afterwards. It is safe to call Stop more than once.
func (s *Server) Stop(ctx context.Context) {
	s.stopStreams()
	s.transport.Stop(ctx)
	s.service.reportClient.Load().CloseIdleConnections()
}
