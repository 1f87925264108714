package httpio

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// requireChargeCoversBuffers compares the charge with the arrays that the streams of the only connection refer to.
func (f *fixture) requireChargeCoversBuffers() {
	f.t.Helper()
	c := f.server.listConnections()[0]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expectedSize := 0
	for _, request := range c.http2.streams {
		expectedSize += requestCharge + cap(request.input.data) + cap(request.unsentBody.data)
	}
	require.GreaterOrEqual(f.t, c.heldSize, expectedSize)
}

func TestRemainderOfAnInputDoesNotRetainItsArray(t *testing.T) {
	const messageSize = streamWindowSize / 2
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	streamID := client.openStream("/stream", false)
	request := <-f.requests
	for chunk := range slices.Chunk(generateBytes(messageSize+1), maxFrameSize) {
		require.NoError(t, client.WriteData(streamID, false, chunk))
	}
	client.readUntilPingAnswer()
	f.requireChargeCoversBuffers()
	message, err := request.ReadExactly(messageSize)
	require.NoError(t, err)
	require.Less(t, cap(request.input.data), 100, "the remaining byte must have left the array of %d bytes", len(message))
	f.requireChargeCoversBuffers()
}

func TestUnsentRemainderOfAResponseStaysCharged(t *testing.T) {
	const responseSize = 60_000
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize})
	streamID := client.openStream("/size/"+strconv.Itoa(responseSize), true)
	require.NoError(t, client.WriteWindowUpdate(streamID, responseSize/2))
	client.readUntilPingAnswer()
	require.GreaterOrEqual(t, int(f.server.heldSize.Load()), responseSize+requestCharge)
	require.NoError(t, client.WriteWindowUpdate(streamID, responseSize/2-1))
	client.readUntilPingAnswer()
	require.InDelta(t, requestCharge, f.server.heldSize.Load(), 100, "the last byte must have left the array, and the stream stays charged")
}

func TestRequestThatIsCanceledBeforeItsBodyEnds(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	require.NoError(t, client.WriteRSTStream(client.openStream("/echo", false), http2.ErrCodeCancel))
	require.Empty(t, client.readUntilPingAnswer())
	require.Zero(t, f.server.heldSize.Load())
}

func TestHTTP1BodyIsChargedAsItArrives(t *testing.T) {
	f := startFixture(t, testLimits, false)
	for header, body := range map[string]string{
		"Transfer-Encoding: chunked": "1\r\na\r\n0\r\n\r\n", "Content-Length: " + strconv.Itoa(maxTestBodySize): string(generateBytes(maxTestBodySize)),
	} {
		connection := f.dialEndpoint(0)
		_, err := io.WriteString(connection, "POST /size/1 HTTP/1.1\r\nHost: a\r\n"+header+"\r\n\r\n")
		require.NoError(t, err)
		f.waitUntil(func() bool { return f.server.heldSize.Load() >= requestCharge+minBodyReadSize })
		require.Less(t, int(f.server.heldSize.Load()), 2*requestCharge, header)
		f.requireServed(connection, body)
		f.waitUntil(func() bool { return f.server.heldSize.Load() == 0 })
	}
}

// TestChargeReturnsToZeroAfterRandomFrames also cancels streams in every state, and reads responses in part.
func TestChargeReturnsToZeroAfterRandomFrames(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := startFixture(t, testLimits, false)
		client := f.dialHTTP2At(random.IntN(2), http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(random.IntN(3) * 1000)})
		streamIDs := []uint32{client.openStream("/echo", false)}
		for range 200 {
			switch streamID := streamIDs[random.IntN(len(streamIDs))]; random.IntN(8) {
			case 0, 1:
				streamIDs = append(streamIDs, client.openStream([]string{"/echo", "/size/50000", "/reject"}[random.IntN(3)], random.IntN(3) == 0))
			case 2, 3, 4:
				require.NoError(t, client.WriteData(streamID, random.IntN(4) == 0, generateBytes(random.IntN(maxFrameSize))))
			case 5:
				require.NoError(t, client.WriteWindowUpdate(streamID*uint32(random.IntN(2)), uint32(1+random.IntN(40_000))))
			case 6:
				require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
			default:
				client.readUntilPingAnswer()
				f.requireChargeCoversBuffers()
			}
		}
		for _, streamID := range streamIDs {
			require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
		}
		client.readUntilPingAnswer()
		f.waitUntil(func() bool { return f.server.listConnections()[0].isIdleFor(-time.Second) })
	}
}

func TestClientThatReadsSlowlyStaysConnected(t *testing.T) {
	const responseSize, readSize = 20 << 20, 128 << 10
	f := startFixture(t, testLimits, false)
	connection := f.dialEndpoint(0)
	require.NoError(t, connection.SetReadBuffer(readSize/4))
	_, err := io.WriteString(connection, "GET /size/"+strconv.Itoa(responseSize)+" HTTP/1.1\r\nHost: a\r\n\r\n")
	require.NoError(t, err)
	f.waitUntil(func() bool { return f.server.heldSize.Load() > responseSize/2 })
	for range 6 {
		// This is more than the receive buffer had, so the client has acknowledged new data.
		_, err := io.CopyN(io.Discard, connection, readSize)
		require.NoError(t, err)
		f.advanceTime(stallTimeout * 2 / 3)
		require.Len(t, f.server.listConnections(), 1)
	}
}

func TestConcurrentProbesShareTheirPings(t *testing.T) {
	const probeCount = 100
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	results := make(chan error, probeCount)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var request *Request
	for range probeCount {
		client.openStream("/manual", true)
		request = <-f.requests
		require.ErrorIs(t, request.ProbeClient(ended), context.Canceled)
	}
	require.Equal(t, []string{"PING 0"}, client.readUntilPingAnswer())
	require.NoError(t, client.WritePing(true, [8]byte{7: 1}))
	require.Equal(t, []string{"PING 0"}, client.readUntilPingAnswer(), "the later probes need a ping that follows their start")

	go func() { results <- request.ProbeClient(t.Context()) }()
	f.waitUntil(func() (isWaiting bool) {
		request.connection.runLocked(func() { isWaiting = request.connection.http2.hasWaitingProbe })
		return isWaiting
	})
	require.NoError(t, client.WritePing(true, [8]byte{7: 2}))
	require.Equal(t, []string{"PING 0"}, client.readUntilPingAnswer())
	require.Empty(t, results)
	require.NoError(t, client.WritePing(true, [8]byte{7: 3}))
	require.NoError(t, <-results)
}

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	for name, causePanic := range map[string]func(*frameClient, *Request){
		"in a task": func(_ *frameClient, request *Request) { request.Schedule(taskFunc(func() { panic("test") })) },
		"under the mutex": func(client *frameClient, request *Request) {
			// A condition variable panics once it has been copied.
			request.connection.runLocked(func() { request.inputChanged = copyUsedCondition() })
			_ = client.WriteData(request.streamID, true, []byte{1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, testLimits, false)
			f.server.logger = slog.New(slog.DiscardHandler)
			other, client := f.dialHTTP2(), f.dialHTTP2()
			client.openStream("/stream", false)
			causePanic(client, <-f.requests)
			f.requireClosed(client.connection)
			f.advanceTime(scanInterval)
			other.openStream("/size/0", true)
			require.Equal(t, "HEADERS "+strconv.Itoa(http.StatusOK), other.readDescription())
		})
	}
}

func copyUsedCondition() *sync.Cond {
	used, copied := new(sync.Cond), new(sync.Cond)
	used.Signal()
	reflect.ValueOf(copied).Elem().Set(reflect.ValueOf(used).Elem())
	return copied
}
