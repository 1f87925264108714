// Package httpio serves HTTP/1.1 and HTTP/2 with few packets and little CPU time per request, and bounds what clients can make a node hold.
//
// Each connection has one goroutine, which reads its requests and calls the Handler. A request has no goroutine, context or timer unless its
// Handler starts one. Sending never blocks: a responder writes all that a connection has been given in one system call. One periodic scan
// enforces every timeout. The parsers are those of net/http and x/net/http2. journal/cheap-requests.md compares this with their servers.
package httpio

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

// MaxHeaderSize is the limit on a request's header, in bytes.
const MaxHeaderSize = 32 << 10

// BodyTimeout is the time that a client has to send a body that is not streamed.
const BodyTimeout = 30 * time.Second

const (
	// headerTimeout applies to the TLS handshake with its wait for admission, to the HTTP/2 preface, to an HTTP/1.1 header, and to the
	// continuations of an HTTP/2 one.
	headerTimeout = 10 * time.Second
	// stallTimeout is how long a client may read nothing of the responses that wait for it.
	stallTimeout = time.Minute
	idleTimeout  = 2 * time.Minute
	scanInterval = time.Second
	// acceptRetryDelay follows a failed accept, as when the process has no descriptor left.
	acceptRetryDelay = 50 * time.Millisecond
)

// Endpoint is a TCP listener and the handler of its requests.
type Endpoint struct {
	Listener net.Listener
	Handler  Handler
	// IsGRPC selects HTTP/2 even without TLS, keeps idle connections open, and omits the Date and Content-Length headers.
	IsGRPC bool
}

// Options configures a Server.
type Options struct {
	Endpoints []Endpoint
	// TLS is nil for plaintext.
	TLS    *tls.Config
	Limits Limits
	Logger *slog.Logger
}

type endpoint struct {
	Endpoint
	tlsConfig *tls.Config
	// connectionCount changes under Server.mutex.
	connectionCount atomic.Int64
	// The lists hold *connection values, by whether a request has called MarkAuthenticated. Server.mutex guards them.
	unauthenticated, authenticated list.List
}

// Server serves its endpoints until Stop.
type Server struct {
	limits     Limits
	logger     *slog.Logger
	endpoints  []*endpoint
	responders []*responder
	handshakes handshakeQueue
	// runnable is a semaphore of maxRunnableRequests.
	runnable chan struct{}

	// stopping ends when Stop is called, and stopped when it returns.
	stopping, stopped  context.Context
	beginStop, endStop context.CancelFunc
	// open counts the accept loops and the connections.
	open sync.WaitGroup

	// uptime advances by scanInterval with each scan, so a pause of the process expires no timeout.
	uptime atomic.Int64
	date   atomic.Pointer[string]
	// heldSize is the sum of the connections' heldSize.
	heldSize   atomic.Int64
	isEvicting atomic.Bool

	mutex            sync.Mutex
	lastConnectionID uint64
}

// Start returns a running server, which closes the listeners when it stops.
func Start(options Options) *Server {
	s := &Server{limits: options.Limits, logger: options.Logger, runnable: make(chan struct{}, maxRunnableRequests)}
	s.stopping, s.beginStop = context.WithCancel(context.Background())
	s.stopped, s.endStop = context.WithCancel(context.Background())
	s.updateDate()
	for range runtime.GOMAXPROCS(0) {
		s.responders = append(s.responders, new(responder))
		s.responders[len(s.responders)-1].start(s.stopped)
	}
	s.handshakes.start(s.stopped, runtime.GOMAXPROCS(0), (*connection).startServing)
	for _, source := range options.Endpoints {
		e := &endpoint{Endpoint: source, tlsConfig: options.TLS.Clone()}
		if e.tlsConfig != nil {
			// Small records at the start of a connection would each take a packet.
			e.tlsConfig.DynamicRecordSizingDisabled, e.tlsConfig.NextProtos = true, []string{"h2", "http/1.1"}
		}
		s.endpoints = append(s.endpoints, e)
	}
	for _, e := range s.endpoints {
		s.open.Go(func() { s.acceptConnections(e) })
	}
	go timing.RunPeriodically(s.stopped, scanInterval, s.scanConnections)
	return s
}

// Stop refuses new requests and waits for the responses to those in flight. When ctx ends, it closes every connection. It is idempotent.
func (s *Server) Stop(ctx context.Context) {
	s.beginStop()
	for _, e := range s.endpoints {
		_ = e.Listener.Close() // Only a repeated call fails.
	}
	for _, c := range s.listConnections() {
		c.beginShutdown()
	}
	defer context.AfterFunc(ctx, func() {
		for _, c := range s.listConnections() {
			c.closeSocket()
		}
	})()
	s.open.Wait()
	s.endStop()
}

func (s *Server) acceptConnections(e *endpoint) {
	pacer := acceptPacer{listener: e.Listener.(*net.TCPListener), handshakes: &s.handshakes, coreCount: len(s.responders)}
	for {
		accepted, err := e.Listener.Accept()
		if err == nil {
			err = s.addConnection(e, accepted)
		}
		switch {
		case s.stopping.Err() != nil || errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.logger.Warn("cannot accept a client's connection", "address", e.Listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
		case e.tlsConfig != nil:
			pacer.waitAfterAccept(s.stopping)
		}
	}
}

func (s *Server) addConnection(e *endpoint, accepted net.Conn) error {
	c, err := newConnection(s, e, accepted)
	if err != nil {
		return err
	}
	for !s.tryRegister(c) {
		if victim := s.findEvictableConnection(e); victim != nil {
			victim.closeSocket()
		} else if !timing.WaitFor(s.stopping, acceptRetryDelay) {
			return errors.Join(net.ErrClosed, c.socket.Close())
		}
	}
	if e.tlsConfig == nil {
		c.startServing()
	} else {
		s.handshakes.add(c)
	}
	return nil
}

func (s *Server) listConnections() (connections []*connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.endpoints {
		for _, group := range []*list.List{&e.unauthenticated, &e.authenticated} {
			for element := group.Front(); element != nil; element = element.Next() {
				connections = append(connections, element.Value.(*connection))
			}
		}
	}
	return connections
}

func (s *Server) getUptime() time.Duration { return time.Duration(s.uptime.Load()) }

// hasElapsed reports whether at least timeout has passed since the uptime startTime, which lags by up to a scanInterval.
func (s *Server) hasElapsed(startTime, timeout time.Duration) bool {
	return s.getUptime()-startTime > timeout
}

func (s *Server) updateDate() { s.date.Store(new(time.Now().UTC().Format(http.TimeFormat))) }

func (s *Server) scanConnections() {
	s.uptime.Add(int64(scanInterval))
	s.updateDate()
	for _, c := range s.listConnections() {
		c.enforceTimeouts()
	}
}
