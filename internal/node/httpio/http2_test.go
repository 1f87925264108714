package httpio

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestResponseObeysTheClientsWindows(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10}, http2.Setting{ID: http2.SettingHeaderTableSize})
	streamID := client.openStream("/size/70000", true)
	require.Equal(t, []string{"HEADERS 200", "DATA 10"}, client.readUntilPingAnswer())
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 15}))
	require.Equal(t, []string{"SETTINGS ", "DATA 5"}, client.readUntilPingAnswer())
	require.NoError(t, client.WriteWindowUpdate(streamID, 1<<20))
	require.Equal(t, []string{"DATA 16384", "DATA 16384", "DATA 16384", "DATA 16368"}, client.readUntilPingAnswer())
	require.NoError(t, client.WriteWindowUpdate(0, 1<<20))
	require.Equal(t, []string{"DATA 4465"}, client.readUntilPingAnswer())
	require.Zero(t, f.server.heldSize.Load())
}

func TestStreamedBodyIsGrantedAsItIsRead(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	streamID := client.openStream("/stream", false)
	request := <-f.requests
	sendBytes := func(size int) {
		for chunk := range slices.Chunk(generateBytes(size), maxFrameSize) {
			require.NoError(t, client.WriteData(streamID, false, chunk))
		}
	}
	sendBytes(streamWindowSize)
	require.Empty(t, client.readUntilPingAnswer())
	results := make(chan []byte)
	go func() {
		data, _ := request.ReadExactly(streamWindowSize + 7)
		results <- data
	}()
	require.Equal(t, "WINDOW_UPDATE 7", client.readDescription())
	sendBytes(7)
	require.Equal(t, append(generateBytes(streamWindowSize), generateBytes(7)...), <-results)
	require.Equal(t, "WINDOW_UPDATE 1048576", client.readDescription())
	require.NoError(t, client.WriteData(streamID, true, []byte{1}))
	_, err := request.ReadExactly(2)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	streamID = client.openStream("/stream", false)
	request = <-f.requests
	sendBytes(streamWindowSize + 1)
	require.Equal(t, "RST_STREAM FLOW_CONTROL_ERROR", client.readDescription())
	_, err = request.ReadExactly(1)
	require.ErrorIs(t, err, ErrCanceled)
}

func TestBodyAfterAnEarlyResponseIsDiscardedBeforeItsStreamIsReset(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2At(0)
	finishedID := client.openStream("/reject", false)
	client.openStream("/reject", false)
	for range streamWindowSize/2/maxFrameSize + 1 {
		require.NoError(t, client.WriteData(finishedID, false, make([]byte, maxFrameSize)))
	}
	require.NoError(t, client.WriteData(finishedID, true, nil))
	require.Equal(t, []string{"HEADERS 401", "HEADERS 401", "WINDOW_UPDATE 540672"}, client.readUntilPingAnswer())
	f.advanceTime(lingerTimeout)
	require.Equal(t, []string{"RST_STREAM NO_ERROR"}, client.readUntilPingAnswer())
	require.Zero(t, f.server.heldSize.Load())
}

func TestBandwidthPingIsAnsweredWithLaterOutput(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	require.NoError(t, client.WriteWindowUpdate(0, 1<<20))
	exchange := func(path string, frameCount int) (descriptions []string) {
		client.openStream(path, true)
		for range frameCount {
			descriptions = append(descriptions, client.readDescription())
		}
		return descriptions
	}
	for _, payload := range bandwidthPings {
		require.NoError(t, client.WritePing(false, payload))
		require.Equal(t, []string{"HEADERS 200", "DATA 100"}, exchange("/size/100", 2))
		f.advanceTime(maxPingDelay)
		require.True(t, strings.HasPrefix(client.readDescription(), "PING"))
	}
	require.NoError(t, client.WritePing(false, bandwidthPings[0]))
	require.Equal(t, []string{"PING 2"}, client.readUntilPingAnswer(), "a keepalive is answered at once, and in order")
	require.NoError(t, client.WritePing(false, bandwidthPings[0]))
	require.Equal(t, []string{"HEADERS 200", "DATA 16384", "DATA 16384", "PING 2"}, exchange("/size/32768", 4))
}

func TestTasksOfOneTurnShareOneWrite(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	const requestCount = 20
	var requests []*Request
	for range requestCount {
		client.openStream("/manual", true)
		requests = append(requests, <-f.requests)
	}
	isBlocked, isQueued := make(chan struct{}), make(chan struct{})
	requests[0].Schedule(taskFunc(func() {
		close(isBlocked)
		<-isQueued
	}))
	<-isBlocked // Otherwise the responder could take some of the tasks with this one.
	for _, request := range requests {
		request.Schedule(taskFunc(func() { _ = request.Send(&Response{Status: http.StatusOK, Body: []byte{1}, IsLast: true}) }))
	}
	close(isQueued)
	size, err := client.connection.Read(make([]byte, 4096))
	require.NoError(t, err)
	require.Equal(t, requestCount*2*(frameHeaderSize+1), size)
}

type taskFunc func()

func (f taskFunc) Run() { f() }

func TestInvalidFramesEndTheirStreamOrConnection(t *testing.T) {
	limits := testLimits
	limits.StreamsPerConnection = 1
	f := startFixture(t, limits, false)
	for expected, send := range map[string]func(c *frameClient){
		"RST_STREAM PROTOCOL_ERROR":     func(c *frameClient) { c.openStream("/echo", true, ":path", "/echo") },
		"RST_STREAM REFUSED_STREAM":     func(c *frameClient) { _, _ = c.openStream("/echo", false), c.openStream("/echo", false) },
		"RST_STREAM STREAM_CLOSED":      func(c *frameClient) { _ = c.WriteData(c.openStream("/manual", true), true, nil) },
		"RST_STREAM FLOW_CONTROL_ERROR": func(c *frameClient) { _ = c.WriteWindowUpdate(c.openStream("/echo", false), 1<<31-1) },
		"HEADERS 431":                   func(c *frameClient) { c.openStream("/echo", true, make([]string, 2*MaxHeaderSize/32)...) },
		"GOAWAY PROTOCOL_ERROR":         func(c *frameClient) { c.nextID = 2; c.openStream("/echo", true) },
		"GOAWAY FRAME_SIZE_ERROR":       func(c *frameClient) { _ = c.WriteData(1, false, make([]byte, maxFrameSize+1)) },
		"GOAWAY FLOW_CONTROL_ERROR":     func(c *frameClient) { _ = c.WriteWindowUpdate(0, 1<<31-1) },
		"GOAWAY COMPRESSION_ERROR": func(c *frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xfe}, EndHeaders: true})
		},
		"GOAWAY ENHANCE_YOUR_CALM": func(c *frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for range MaxHeaderSize / 2 {
				_ = c.WriteContinuation(1, false, nil)
			}
		},
	} {
		client := f.dialHTTP2()
		send(client)
		require.Equal(t, expected, client.readDescription())
	}
}

func TestUnfinishedHTTP2HeaderTimesOut(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	block := encodeRequestHeader("/reject")
	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true}))
	require.NoError(t, client.WriteContinuation(1, true, block))
	require.Equal(t, "HEADERS 401", client.readDescription())
	f.advanceTime(headerTimeout)
	require.Empty(t, client.readUntilPingAnswer(), "a finished header must leave no timeout")

	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: block}))
	f.waitUntil(func() bool {
		f.advanceTime(headerTimeout)
		return len(f.server.listConnections()) == 0
	})
}

// FuzzHTTP2 checks that no input leaves anything held, or causes a panic.
func FuzzHTTP2(f *testing.F) {
	header := encodeRequestHeader("/echo")
	opening := append(appendFrameHeader(nil, http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, len(header)), header...)
	f.Add(append(appendFrameHeader(slices.Clip(opening), http2.FrameData, http2.FlagDataEndStream, 1, 2), 1, 2))
	f.Add(append(appendFrameHeader(slices.Clip(opening), http2.FrameRSTStream, 0, 1, 4), 0, 0, 0, 8))
	f.Add(append(appendFrameHeader(nil, http2.FrameSettings, 0, 0, 6), append([]byte{0, 4, 0, 0, 0, 0}, opening...)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		fixture := startFixture(t, testLimits, false)
		connection := fixture.dialEndpoint(1)
		_, _ = connection.Write(append([]byte(http2.ClientPreface), input...))
		_ = connection.CloseWrite()
		fixture.requireClosed(connection)
	})
}
