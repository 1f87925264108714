package bench

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"woodhaven.example/escrowdb/client"
)

// startPool returns a pool of maxSize whose server completes a handshake for each element of handshakes, and the number that have begun.
func startPool(t *testing.T, maxSize int, handshakes <-chan struct{}) (*boundedPool, *atomic.Int32) {
	handshakeCount := new(atomic.Int32)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeCount.Add(1)
		select {
		case <-handshakes:
		case <-t.Context().Done():
		}
		return server.TLS, nil
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	options := ClientOptions{PoolSize: maxSize}
	connection, err := options.dialJSON(client.NodeEndpoint{HTTP: server.URL}, "token", server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	t.Cleanup(connection.closeConnection)
	return connection.(*jsonConnection).client.(*boundedPool), handshakeCount
}

func allowHandshakes(count int) <-chan struct{} {
	handshakes := make(chan struct{}, count)
	for range count {
		handshakes <- struct{}{}
	}
	return handshakes
}

func TestWaitingRequestsShareOneHandshakeAndTakeTheFirstIdleConnection(t *testing.T) {
	const waiterCount = 8
	pool, handshakeCount := startPool(t, 32, allowHandshakes(1))
	deadline := time.Now().Add(time.Minute)
	established, err := pool.acquireConnection(deadline)
	require.NoError(t, err)
	results := make(chan poolResult)
	for range waiterCount {
		go func() {
			connection, err := pool.acquireConnection(deadline)
			results <- poolResult{connection, err}
		}()
	}
	require.Eventually(t, func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return len(pool.waiters) == waiterCount && handshakeCount.Load() >= 2
	}, time.Minute, time.Millisecond)
	require.EqualValues(t, 2, handshakeCount.Load())
	for range waiterCount {
		pool.releaseConnection(established, true)
		require.Equal(t, poolResult{connection: established}, <-results)
	}
	pool.releaseConnection(established, true)
}

func TestRequestThatCannotGetAConnectionInTimeStaysUnsent(t *testing.T) {
	pool, handshakeCount := startPool(t, 2, allowHandshakes(3))
	pool.fillPool(2)
	first, second := pool.idle[0], pool.idle[1]
	pool.idle = nil
	_, err := pool.sendRequest(new(fasthttp.Request), new(fasthttp.Response), time.Now().Add(attemptTimeout))
	require.ErrorIs(t, err, fasthttp.ErrNoFreeConns)
	require.Empty(t, pool.waiters)
	require.EqualValues(t, 2, handshakeCount.Load())

	pool.releaseConnection(first, false)
	replacement, err := pool.acquireConnection(time.Now().Add(time.Minute))
	require.NoError(t, err)
	require.NotSame(t, first, replacement)
	pool.releaseConnection(replacement, true)
	pool.releaseConnection(second, true)
}

func TestEmptyPoolReportsARefusedConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	pool := &boundedPool{address: listener.Addr().String(), maxSize: 1}
	_, err = pool.acquireConnection(time.Now().Add(time.Minute))
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
