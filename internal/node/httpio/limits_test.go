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
	anonymousRequest     = "GET /echo HTTP/1.1\r\n\r\n"
	authenticatedRequest = "GET /echo HTTP/1.1\r\nAuthorization: a\r\n\r\n"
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
			_, _ = io.WriteString(connection, "GET /size/40000000 HTTP/1.1\r\nAuthorization: a\r\n\r\n")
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
	_, err := io.WriteString(connection, strings.Repeat("GET /size/100000 HTTP/1.1\r\n\r\n", requestCount))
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
	_, err := io.WriteString(partial, "POST /echo HTTP/1.1\r\nContent-Length: 2\r\n\r\na")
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
	for readRate, expectedRate := range map[int64]int{0: maxHandshakeRate, 1500: 500, 30_000: minHandshakeRate} {
		synctest.Test(t, func(t *testing.T) {
			const connectionCount = 5000
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var queue handshakeQueue
			for id := range uint64(connectionCount) {
				queue.add(&connection{id: id})
			}
			admitted := make(chan uint64, connectionCount)
			queue.start(ctx, 1, func(c *connection) bool {
				// Every other client has gone, which costs no handshake.
				if c.id%2 == 1 {
					admitted <- c.id
				}
				return c.id%2 == 1
			})
			signal(queue.isWaiting)
			for range 500 {
				queue.readCount.Add(readRate / 500)
				time.Sleep(2 * time.Millisecond)
			}
			require.InDelta(t, expectedRate+handshakeBurst, len(admitted), 8)
			require.EqualValues(t, connectionCount-1, <-admitted)
		})
	}
}

func TestStormOfConnectionsSlowsTheirAcceptance(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	synctest.Test(t, func(t *testing.T) {
		pacer := acceptPacer{listener: listener, coreCount: 1}
		for _, step := range []struct {
			queueLength int
			expected    time.Duration
		}{{stormQueueLength - 1, 0}, {stormQueueLength, time.Second}, {stormQueueLength / 2, time.Second}, {stormQueueLength/2 - 1, 0}} {
			startTime := time.Now()
			for range stormAcceptRate {
				pacer.waitAfterAccept(step.queueLength)
			}
			require.InDelta(t, step.expected, time.Since(startTime), float64(admissionStep), "%d wait", step.queueLength)
		}
	})
}
