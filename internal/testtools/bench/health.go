package bench

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/client"
)

// healthInterval is the time between two requests for /readyz, their timeout, and the delay before a Watch that has ended is repeated.
const healthInterval = time.Second

// readinessPoller is the load balancer of all JSON clients of a generator, for one node.
type readinessPoller struct {
	hasFailed   atomic.Bool
	stopPolling context.CancelFunc
}

// getReadinessPoller starts the poller of node at the first call.
func (r *run) getReadinessPoller(node client.NodeEndpoint, tlsConfig *tls.Config) *readinessPoller {
	if r.readinessPollers[node.HTTP] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		r.readinessPollers[node.HTTP] = &readinessPoller{stopPolling: cancel}
		go r.readinessPollers[node.HTTP].pollReadiness(ctx, strings.TrimSuffix(node.HTTP, "/")+"/readyz", tlsConfig)
	}
	return r.readinessPollers[node.HTTP]
}

func (r *run) stopReadinessPollers() {
	for _, poller := range r.readinessPollers {
		poller.stopPolling()
	}
}

func (p *readinessPoller) pollReadiness(ctx context.Context, url string, tlsConfig *tls.Config) {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: healthInterval}
	defer httpClient.CloseIdleConnections()
	for ticks := time.Tick(healthInterval); ; {
		p.hasFailed.Store(!fetchReadiness(ctx, httpClient, url))
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func fetchReadiness(ctx context.Context, httpClient *http.Client, url string) (isReady bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxResponseSize))
	return err == nil && response.StatusCode == http.StatusOK
}

// healthWatch is a session's stream of grpc.health.v1.Health/Watch. It is not in http2Session.streams, since it must not delay a drain.
type healthWatch struct {
	// streamID is 0 without a stream.
	streamID atomic.Uint32
	// Only the reader uses unparsed.
	unparsed []byte
}

// isUnhealthy reports whether the last status on an open socket was another than SERVING.
func (c *http2Connection) isUnhealthy() bool { return c.unhealthySession.Load() != nil }

func (s *http2Session) startWatchLocked() {
	if !s.watchesHealth || s.isClosed || s.isDraining {
		return
	}
	s.watch.streamID.Store(s.nextStreamID)
	s.writeStreamLocked(append([]hpack.HeaderField{
		{Name: ":method", Value: http.MethodPost}, {Name: ":path", Value: healthpb.Health_Watch_FullMethodName},
		{Name: "content-type", Value: "application/grpc"}, {Name: "te", Value: "trailers"},
	}, s.commonFields...), make([]byte, grpcPrefixSize)) // The empty request names the whole server.
}

// receiveWatchFrame takes any frame of the stream of s.watch.
func (s *http2Session) receiveWatchFrame(frame http2.Frame) {
	watch, hasEnded := &s.watch, false
	switch frame := frame.(type) {
	case *http2.DataFrame:
		watch.unparsed, hasEnded = append(watch.unparsed, frame.Data()...), frame.StreamEnded()
	case *http2.MetaHeadersFrame:
		hasEnded = frame.StreamEnded()
	case *http2.RSTStreamFrame:
		hasEnded = true
	}
	for len(watch.unparsed) >= grpcPrefixSize {
		end := grpcPrefixSize + int(binary.BigEndian.Uint32(watch.unparsed[1:]))
		if len(watch.unparsed) < end {
			break
		}
		var response healthpb.HealthCheckResponse
		if proto.Unmarshal(watch.unparsed[grpcPrefixSize:end], &response) == nil && response.GetStatus() == healthpb.HealthCheckResponse_SERVING {
			s.unhealthySession.CompareAndSwap(s, nil)
		} else {
			s.unhealthySession.Store(s)
		}
		watch.unparsed = watch.unparsed[end:]
	}
	if hasEnded {
		watch.unparsed = nil
		watch.streamID.Store(0)
		time.AfterFunc(healthInterval, func() { s.updateState(s.startWatchLocked) })
	}
}
