package httpio

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	testTimeout     = 30 * time.Second
	maxTestBodySize = 3 << 20
)

var testLimits = Limits{Connections: 100, ConnectionsPerEndpoint: 100, StreamsPerConnection: 1000, HeldSize: 256 << 20}

// fixture serves two endpoints, the second for gRPC. A request with an Authorization header is authenticated.
//
//	/echo     responds with the request's body
//	/size/N   responds with N bytes
//	/reject   responds before the body
//	/manual   passes the request to the test
//	/stream   does so with a streamed body
//	any other path goes to standard
type fixture struct {
	t         *testing.T
	server    *Server
	addresses [2]string
	standard  http.ServeMux
	requests  chan *Request
	canceled  chan *Request
	// clientTLS is nil for plaintext.
	clientTLS *tls.Config
}

type testCall struct {
	fixture *fixture
	request *Request
}

func (c testCall) Cancel() { c.fixture.canceled <- c.request }

func (c testCall) HandleBody(body []byte, err error) {
	response := &Response{Status: http.StatusOK, Body: body, IsLast: true}
	if size, hasSize := strings.CutPrefix(c.request.Target, "/size/"); err != nil {
		response.Status, response.Body = http.StatusBadRequest, []byte(err.Error())
	} else if hasSize {
		count, _ := strconv.Atoi(size)
		response.Body = generateBytes(count)
	} else if c.request.Target == "/manual" {
		c.fixture.requests <- c.request
		return
	}
	_ = c.request.Send(response)
}

func generateBytes(size int) []byte {
	return bytes.Repeat([]byte("0123456789a"), size/11+1)[:size]
}

func (f *fixture) openCall(request *Request) Call {
	if len(request.GetHeader("Authorization")) > 0 {
		request.MarkAuthenticated()
	}
	switch strings.Split(request.Target+"/", "/")[1] {
	case "reject":
		_ = request.Send(&Response{Status: http.StatusUnauthorized, Header: []Field{{"Reason", "a\r\nInjected: b"}}, IsLast: true})
		return nil
	case "stream":
		request.IsStreamed = true
		f.requests <- request
	case "echo", "size", "manual":
		request.MaxBodySize = maxTestBodySize
	default:
		return ServeStandard(request, &f.standard)
	}
	return testCall{f, request}
}

// errorReporter fails the test for each line of a log.
type errorReporter struct{ t *testing.T }

func (r errorReporter) Write(line []byte) (int, error) {
	r.t.Errorf("%s", line)
	return len(line), nil
}

func startFixture(t *testing.T, limits Limits, usesTLS bool) *fixture {
	f := &fixture{t: t, requests: make(chan *Request, 2000), canceled: make(chan *Request, 2000)}
	options := Options{Limits: limits, Logger: slog.New(slog.NewTextHandler(errorReporter{t}, &slog.HandlerOptions{Level: slog.LevelError}))}
	if usesTLS {
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		options.TLS, f.clientTLS = certificateSource.TLS, certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	}
	for index := range f.addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		f.addresses[index] = listener.Addr().String()
		options.Endpoints = append(options.Endpoints, Endpoint{Listener: listener, Handler: f.openCall, IsGRPC: index == 1})
	}
	f.server = Start(options)
	t.Cleanup(func() {
		f.server.Stop(t.Context())
		require.Zero(t, f.server.heldSize.Load())
	})
	return f
}

// runWithEachClient runs test over TLS for both protocols, with the runtime's network poller and with that of package rawio.
func runWithEachClient(t *testing.T, test func(t *testing.T, f *fixture, client *http.Client, baseURL string)) {
	for _, processorCount := range []int{1, 2} {
		for _, major := range []int{1, 2} {
			t.Run("GOMAXPROCS="+strconv.Itoa(processorCount)+"/HTTP"+strconv.Itoa(major), func(t *testing.T) {
				defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
				f := startFixture(t, testLimits, true)
				transport := &http.Transport{TLSClientConfig: f.clientTLS.Clone(), ForceAttemptHTTP2: major == 2, ExpectContinueTimeout: testTimeout}
				defer transport.CloseIdleConnections()
				test(t, f, &http.Client{Transport: transport, Timeout: testTimeout}, "https://"+f.addresses[0])
			})
		}
	}
}

func (f *fixture) dialEndpoint(index int) *net.TCPConn {
	connection, err := net.Dial("tcp", f.addresses[index])
	require.NoError(f.t, err)
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	f.t.Cleanup(func() { connection.Close() })
	return connection.(*net.TCPConn)
}

// exchangeText sends text on connection, and returns the response with its body.
func (f *fixture) exchangeText(connection net.Conn, text string) (*http.Response, string) {
	_, err := io.WriteString(connection, text)
	require.NoError(f.t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response, string(body)
}

func (f *fixture) requireClosed(connection net.Conn) {
	f.t.Helper()
	_, err := io.Copy(io.Discard, connection)
	netErr, isNetError := errors.AsType[net.Error](err)
	require.False(f.t, isNetError && netErr.Timeout(), "the connection is still open")
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, time.Millisecond)
}

// advanceTime expires the timeouts up to duration.
func (f *fixture) advanceTime(duration time.Duration) {
	f.server.uptime.Add(int64(duration))
	f.server.scanConnections()
}

// frameClient speaks HTTP/2 frame by frame.
type frameClient struct {
	*http2.Framer
	t          *testing.T
	connection net.Conn
	nextID     uint32
}

func (f *fixture) dialHTTP2(settings ...http2.Setting) *frameClient {
	return f.dialHTTP2At(1, settings...)
}

func (f *fixture) dialHTTP2At(endpointIndex int, settings ...http2.Setting) *frameClient {
	connection := f.dialEndpoint(endpointIndex)
	c := &frameClient{Framer: http2.NewFramer(connection, connection), t: f.t, connection: connection, nextID: 1}
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	_, err := io.WriteString(connection, http2.ClientPreface)
	require.NoError(f.t, errors.Join(err, c.WriteSettings(settings...)))
	c.readUntilPingAnswer()
	return c
}

func encodeRequestHeader(path string) []byte {
	return appendFields(nil, []Field{{":method", "POST"}, {":scheme", "http"}, {":path", path}})
}

func (c *frameClient) openStream(path string, isLast bool, fields ...string) (streamID uint32) {
	block := encodeRequestHeader(path)
	for index := 0; index < len(fields); index += 2 {
		block = appendField(block, fields[index], fields[index+1])
	}
	streamID, c.nextID = c.nextID, c.nextID+2
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block, EndHeaders: true, EndStream: isLast}))
	return streamID
}

// readUntilPingAnswer describes the frames that precede the answer to a new ping, and all that the server has read before that.
func (c *frameClient) readUntilPingAnswer() (descriptions []string) {
	require.NoError(c.t, c.WritePing(false, [8]byte{1}))
	for {
		if description := c.readDescription(); description != "PING 1" {
			descriptions = append(descriptions, description)
		} else {
			return descriptions
		}
	}
}

// readDescription returns the next frame's type and its main value.
func (c *frameClient) readDescription() string {
	frame, err := c.ReadFrame()
	require.NoError(c.t, err)
	value := ""
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		value = frame.PseudoValue("status")
	case *http2.DataFrame:
		value = strconv.Itoa(len(frame.Data()))
	case *http2.PingFrame:
		value = strconv.Itoa(int(frame.Data[0]))
	case *http2.RSTStreamFrame:
		value = frame.ErrCode.String()
	case *http2.GoAwayFrame:
		value = frame.ErrCode.String()
	case *http2.WindowUpdateFrame:
		value = strconv.Itoa(int(frame.Increment))
	}
	return frame.Header().Type.String() + " " + value
}
