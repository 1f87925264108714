package httpio

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestAmbiguousHTTP1RequestEndsItsConnection(t *testing.T) {
	const next = "POST /manual HTTP/1.1\r\nHost: a\r\n\r\n"
	f := startFixture(t, testLimits, false)
	padding := "Padding: " + string(generateBytes(2*readBufferSize)) + "\r\n"
	for _, text := range []string{
		"POST /manual HTTP/1.1\r\nHost: a\r\nContent-Length: 39\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"POST /manual HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n" + padding + "content-length: 39\r\n\r\n0\r\n\r\n",
		"POST /manual HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n",
		"POST /manual HTTP/1.1\r\n\r\n",
		"POST http://a/manual HTTP/1.1\r\n\r\n",
		"POST /manual HTTP/1.1\r\nHost: a b\r\n\r\n",
	} {
		connection := f.dialEndpoint(0)
		response, _ := f.exchangeText(connection, text+next) //nolint:bodyclose // exchangeText closes it.
		require.Equal(t, http.StatusBadRequest, response.StatusCode, text)
		f.requireClosed(connection)
		require.Empty(t, f.requests, text)
	}
}

func TestMalformedHTTP2RequestIsReset(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	for _, fields := range [][]string{
		{"content-length", "3"}, {"content-length", "1"}, {"content-length", "+2"}, {"content-length", "1", "content-length", "2"},
		{"transfer-encoding", "chunked"}, {"connection", "close"}, {"te", "gzip"}, {"note", "a\x00b"}, {"a b", "c"},
		{":status", "200"}, {":scheme", "https"}, {"note", "a", ":authority", "a"},
	} {
		require.NoError(t, client.WriteData(client.openStream("/manual", false, fields...), true, []byte("ab")))
		require.Equal(t, []string{"RST_STREAM PROTOCOL_ERROR"}, client.readUntilPingAnswer(), fields)
		require.Empty(t, f.requests, fields)
	}
	require.Zero(t, f.server.heldSize.Load())
	require.NoError(t, client.WriteData(client.openStream("/echo", false, "content-length", "2", "te", "trailers"), true, []byte("ab")))
	require.Equal(t, []string{"HEADERS 200", "DATA 2"}, client.readUntilPingAnswer())
}

func TestFrameForAnIdleOrClosedStreamIsAnError(t *testing.T) {
	f := startFixture(t, testLimits, false)
	for _, test := range []struct {
		expected string
		send     func(c *frameClient, closedID uint32)
	}{
		{"GOAWAY PROTOCOL_ERROR", func(c *frameClient, closedID uint32) { _ = c.WriteData(closedID+2, true, nil) }},
		{"GOAWAY PROTOCOL_ERROR", func(c *frameClient, closedID uint32) { _ = c.WriteRSTStream(closedID+2, http2.ErrCodeCancel) }},
		{"GOAWAY PROTOCOL_ERROR", func(c *frameClient, closedID uint32) { _ = c.WriteWindowUpdate(closedID+2, 1) }},
		{"RST_STREAM STREAM_CLOSED", func(c *frameClient, closedID uint32) { _ = c.WriteData(closedID, true, nil) }},
		{"GOAWAY STREAM_CLOSED", func(c *frameClient, closedID uint32) { c.nextID = closedID; c.openStream("/echo", true) }},
	} {
		client := f.dialHTTP2()
		closedID := client.openStream("/size/0", true)
		require.Equal(t, "HEADERS 200", client.readDescription())
		test.send(client, closedID)
		require.Equal(t, test.expected, client.readDescription())
	}
}

func TestIncompleteHTTP1HeaderIsRetryable(t *testing.T) {
	f := startFixture(t, testLimits, false)
	connection := f.dialEndpoint(0)
	_, err := io.WriteString(connection, "POST /echo HTTP/1.1\r\nHo")
	require.NoError(t, err)
	require.NoError(t, connection.CloseWrite())
	response, _ := f.exchangeText(&writeDiscarder{connection}, "") //nolint:bodyclose // exchangeText closes it.
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

// writeDiscarder lets exchangeText read from a connection whose sending side is closed.
type writeDiscarder struct{ net.Conn }

func (*writeDiscarder) Write(data []byte) (int, error) { return len(data), nil }

func TestWaitForABusyNodeCountsTowardNoReadTimeout(t *testing.T) {
	f := startFixture(t, Limits{Connections: 2 * minBusyConnectionCount, ConnectionsPerEndpoint: 2 * minBusyConnectionCount, HeldSize: testLimits.HeldSize}, false)
	connection := f.requireServed(f.dialEndpoint(0), anonymousRequest)
	served := f.server.listConnections()[0]
	served.endpoint.connectionCount.Add(minBusyConnectionCount)
	for range maxRunnableRequests {
		f.server.runnable <- struct{}{}
	}
	body := string(generateBytes(2 * readBufferSize))
	_, err := io.WriteString(connection, "POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 8192\r\n\r\n"+body)
	require.NoError(t, err)
	f.waitUntil(func() (isWaiting bool) {
		served.runLocked(func() { isWaiting = served.isReadingHeader && served.readTimeout == 0 })
		return isWaiting
	})
	f.advanceTime(BodyTimeout)
	<-f.server.runnable
	_, echo := f.exchangeText(connection, "") //nolint:bodyclose // exchangeText closes it.
	require.Equal(t, body, echo)
}

// FuzzHTTP1 checks that no input leaves anything held, or causes a panic.
func FuzzHTTP1(f *testing.F) {
	f.Add([]byte("POST /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: b\r\n\r\nGET /reject HTTP/1.0\r\n\r\n"))
	f.Add([]byte("POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\nab"))
	f.Fuzz(func(t *testing.T, input []byte) {
		if bytes.Contains(input, []byte("/size")) || bytes.Contains(input, []byte("/manual")) || bytes.Contains(input, []byte("/stream")) {
			t.Skip("the fixture needs a test to answer these paths, or a valid size")
		}
		fixture := startFixture(t, testLimits, false)
		connection := fixture.dialEndpoint(0)
		_, _ = connection.Write(input)
		_ = connection.CloseWrite()
		fixture.requireClosed(connection)
	})
}
