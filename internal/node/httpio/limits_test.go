package httpio

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

const (
	anonymousRequest     = "GET /echo HTTP/1.1\r\nHost: a\r\n\r\n"
	authenticatedRequest = "GET /echo HTTP/1.1\r\nHost: a\r\nAuthorization: a\r\n\r\n"
)

func (f *fixture) requireServed(connection net.Conn, text string) net.Conn {
	f.t.Helper()
	response, _ := f.exchangeText(connection, text) //nolint:bodyclose // exchangeText closes it.
	require.Equal(f.t, http.StatusOK, response.StatusCode)
	return connection
}

func TestConnectionAtTheLimitEvictsAnUnauthenticatedOneAndThenAnIdleOne(t *testing.T) {
	t.Parallel()
	limits := testLimits
	limits.Connections = 3
	f := startFixture(t, limits, false)
	busy := f.dialHTTP2()
	busy.openStream("/manual", true, "authorization", "a")
	idle := f.requireServed(f.dialEndpoint(0), authenticatedRequest)
	anonymous := f.requireServed(f.dialEndpoint(0), anonymousRequest)
	f.advanceTime(minEvictedIdleTime)
	time.Sleep(authenticationGracePeriod)
	recent := f.requireServed(f.dialEndpoint(0), authenticatedRequest)
	f.requireClosed(anonymous)
	f.requireServed(f.dialEndpoint(0), authenticatedRequest)
	f.requireClosed(idle)
	f.requireServed(recent, authenticatedRequest)
	require.Empty(t, busy.readUntilPingAnswer())
}

func TestClientThatHoldsTheMostIsClosedAtTheLimit(t *testing.T) {
	for name, holdMemory := range map[string]func(f *fixture) net.Conn{
		"unread socket": func(f *fixture) net.Conn {
			connection := f.dialEndpoint(0)
			_, _ = io.WriteString(connection, "GET /size/40000000 HTTP/1.1\r\nHost: a\r\nAuthorization: a\r\n\r\n")
			return connection
		},
		"closed window": func(f *fixture) net.Conn {
			client := f.dialHTTP2()
			client.openStream("/size/3000000", true, "authorization", "a")
			return client.connection
		},
		"waiting streams": func(f *fixture) net.Conn {
			client := f.dialHTTP2()
			for range 2<<20/requestCharge - 1 {
				client.openStream("/echo", false, "authorization", "a")
			}
			return client.connection
		},
		"unfinished bodies": func(f *fixture) net.Conn {
			client := f.dialHTTP2()
			for range 2<<20/(requestCharge+maxFrameSize) + 1 {
				_ = client.WriteData(client.openStream("/echo", false), false, make([]byte, maxFrameSize))
			}
			return client.connection
		},
	} {
		t.Run(name, func(t *testing.T) {
			limits := testLimits
			limits.HeldSize = 2 << 20
			f := startFixture(t, limits, false)
			modest := f.dialHTTP2()
			modest.openStream("/manual", true, "authorization", "a")
			<-f.requests
			connection := holdMemory(f)
			f.waitUntil(func() bool {
				f.server.mutex.Lock()
				defer f.server.mutex.Unlock()
				return f.server.lastConnectionID == 2 && f.server.endpoints[0].connectionCount.Load()+f.server.endpoints[1].connectionCount.Load() == 1
			})
			f.requireClosed(connection)
			require.Empty(t, modest.readUntilPingAnswer())
		})
	}
}

func TestConnectionStopsReadingWhileItsClientDoesNot(t *testing.T) {
	f := startFixture(t, testLimits, false)
	connection := f.dialEndpoint(0)
	const responseSize, requestCount = 100_000, 1000
	_, err := io.WriteString(connection, strings.Repeat("GET /size/100000 HTTP/1.1\r\nHost: a\r\n\r\n", requestCount))
	require.NoError(t, err)
	f.waitUntil(func() bool { return f.server.heldSize.Load() > maxUnsentSize-responseSize })
	require.Never(t, func() bool { return f.server.heldSize.Load() > maxUnsentSize+2*responseSize }, 100*time.Millisecond, time.Millisecond)
	f.waitUntil(func() bool {
		f.advanceTime(stallTimeout)
		return f.server.heldSize.Load() == 0
	})
	size, _ := io.Copy(io.Discard, connection)
	require.Less(t, size, int64(requestCount*responseSize/2))
}

func TestTimeoutsEndWhatAClientLeavesUnfinished(t *testing.T) {
	f := startFixture(t, testLimits, false)
	idle, silent, partial := f.requireServed(f.dialEndpoint(0), anonymousRequest), f.dialEndpoint(0), f.dialEndpoint(0)
	_, err := io.WriteString(partial, "POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\na")
	require.NoError(t, err)
	f.waitUntil(func() bool { return f.server.heldSize.Load() > requestCharge })
	client := f.dialHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize})
	client.openStream("/echo", false)
	require.Empty(t, client.readUntilPingAnswer())

	f.advanceTime(headerTimeout)
	f.requireClosed(silent)
	require.Empty(t, client.readUntilPingAnswer())
	f.advanceTime(BodyTimeout - headerTimeout)
	response, _ := f.exchangeText(partial, "") //nolint:bodyclose // exchangeText closes it.
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Equal(t, "HEADERS 400", client.readDescription())
	f.advanceTime(stallTimeout)
	require.Equal(t, "RST_STREAM CANCEL", client.readDescription())
	f.requireServed(idle, anonymousRequest)
	f.waitUntil(func() bool { return f.server.heldSize.Load() == 0 })
	f.advanceTime(idleTimeout)
	f.requireClosed(idle)
	require.Empty(t, client.readUntilPingAnswer(), "a gRPC connection stays open")
}

func TestHandshakesGetWhatRequestsLeaveAndTheNewestGoesFirst(t *testing.T) {
	for _, c := range []struct {
		readRate      int64
		handshakeTime time.Duration
		expectedRate  int
	}{{0, 0, maxHandshakeRate}, {1000, 0, 167}, {30_000, 0, minHandshakeRate}, {0, 4 * nominalHandshakeTime, maxHandshakeRate / 4}} {
		synctest.Test(t, func(t *testing.T) {
			const connectionCount = 5000
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var queue handshakeQueue
			for id := range uint64(connectionCount) {
				queue.add(&connection{id: id})
			}
			admitted := make(chan uint64, connectionCount)
			queue.start(ctx, 1, func(next *connection) bool {
				// Every other client has gone, which costs no handshake.
				if next.id%2 == 1 {
					admitted <- next.id
					queue.observeDuration(c.handshakeTime)
				}
				return next.id%2 == 1
			})
			signal(queue.isWaiting)
			time.Sleep(time.Microsecond) // No read coincides with a step.
			for range 1000 {
				queue.readCount.Add(c.readRate / 1000)
				time.Sleep(time.Millisecond)
			}
			require.InDelta(t, c.expectedRate+handshakeBurst, len(admitted), handshakeBurst)
			require.EqualValues(t, connectionCount-1, <-admitted)
		})
	}
}

func TestStormOfConnectionsIsAcceptedAtTheRateOfHandshakes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	synctest.Test(t, func(t *testing.T) {
		queue := handshakeQueue{hasMoved: make(chan struct{}, 1)}
		pacer := acceptPacer{listener: listener.(*net.TCPListener), handshakes: &queue, coreCount: 1}
		for _, step := range []struct {
			queueLength int
			expected    time.Duration
		}{{stormQueueLength - 1, 0}, {stormQueueLength, admissionStep}, {stormQueueLength / 2, admissionStep}, {stormQueueLength/2 - 1, 0}} {
			for queue.waiting.Init(); queue.getLength() < step.queueLength; {
				queue.add(new(connection))
			}
			startTime, move := time.Now(), time.AfterFunc(admissionStep, func() { signal(queue.hasMoved) })
			pacer.waitAfterAccept(t.Context())
			move.Stop()
			require.Equal(t, step.expected, time.Since(startTime), "%d wait", step.queueLength)
		}
	})
}
