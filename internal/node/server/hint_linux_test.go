package server

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"woodhaven.example/escrowdb/internal/wire"
)

const (
	hintPath = "/v1/accounts/us.a/placement-hints"
	// hintTimeout is that of a hint that must time out.
	hintTimeout = 200 * time.Millisecond
)

// fencingBackend answers a hint without a fence with one, and confirms any other.
type fencingBackend chan *wire.Request

func startFencingBackend(t *testing.T) (*fixture, fencingBackend) {
	submissions, posted := make(manualBackend), make(fencingBackend, 1)
	go func() {
		for {
			select {
			case <-t.Context().Done():
				return
			case next := <-submissions:
				if next.requests[0].Hint.GetFence() == 0 {
					next.done(0, &wire.Response{HintFence: 7})
				} else {
					posted <- next.requests[0]
					next.confirmAll()
				}
			}
		}
	}()
	return startFixture(t, submissions, nil), posted
}

func dialJSON(t *testing.T, f *fixture) *net.TCPConn {
	connection, err := net.Dial("tcp", f.httpAddress)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection.(*net.TCPConn)
}

func controlSocket(t *testing.T, connection *net.TCPConn, control func(descriptor int) error) {
	raw, err := connection.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) { require.NoError(t, control(int(descriptor))) }))
}

// A client whose packets are delayed may have given up, and sent later hints on another path.
func TestHintOverHTTP1IsPostedOnlyIfItsClientIsStillThere(t *testing.T) {
	f, posted := startFencingBackend(t)
	connection := dialJSON(t, f)
	responses := bufio.NewReader(connection)
	sendHint := func(timeout time.Duration) {
		_, err := fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: %s\r\nRequest-Timeout: %s\r\nContent-Length: 2\r\n\r\n{}", hintPath, f.writeHeader, timeout)
		require.NoError(t, err)
	}
	readStatus := func() int {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	sendHint(time.Minute)
	require.Equal(t, http.StatusOK, readStatus())
	require.EqualValues(t, 7, (<-posted).Hint.GetFence())

	// The filter drops every packet to the client, which therefore acknowledges nothing.
	controlSocket(t, connection, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	})
	sendHint(hintTimeout)
	time.Sleep(3 * hintTimeout) // The client cannot see the response before it ends the partition.
	controlSocket(t, connection, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	})
	require.Equal(t, http.StatusGatewayTimeout, readStatus())
	require.Empty(t, posted)
}

func TestHintOverHTTP2IsPostedOnlyIfItsClientStillWaits(t *testing.T) {
	f, posted := startFencingBackend(t)
	connection := dialJSON(t, f)
	_, err := io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer, block := http2.NewFramer(connection, connection), new(bytes.Buffer)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	require.NoError(t, framer.WriteSettings())
	encoder := hpack.NewEncoder(block)
	// sendHint returns the status of the response, or "" for none. It calls handlePing for each ping of the node.
	sendHint := func(streamID uint32, timeout time.Duration, handlePing func(payload [8]byte) (awaitsResponse bool)) string {
		block.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", hintPath}, {"authorization", f.writeHeader}, {"request-timeout", timeout.String()}} {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
		require.NoError(t, framer.WriteData(streamID, true, []byte("{}")))
		for {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			if ping, isPing := frame.(*http2.PingFrame); isPing && !handlePing(ping.Data) {
				return ""
			} else if header, isHeader := frame.(*http2.MetaHeadersFrame); isHeader {
				return header.PseudoValue("status")
			}
		}
	}
	require.Empty(t, sendHint(1, time.Minute, func(payload [8]byte) bool {
		require.NoError(t, framer.WriteRSTStream(1, http2.ErrCodeCancel)) // The network has delayed this.
		require.NoError(t, framer.WritePing(true, payload))
		return false
	}))
	var latePayload [8]byte
	require.Equal(t, "504", sendHint(3, hintTimeout, func(payload [8]byte) bool {
		latePayload = payload
		return true
	}))
	require.NoError(t, framer.WritePing(true, latePayload))
	require.Empty(t, posted)
	require.Equal(t, "200", sendHint(5, time.Minute, func(payload [8]byte) bool {
		require.NoError(t, framer.WritePing(true, payload))
		return true
	}))
	require.EqualValues(t, 7, (<-posted).Hint.GetFence())
}
