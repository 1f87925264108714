package client

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/http2"
)

// stubConn reads from reader, and discards what is written.
type stubConn struct {
	net.Conn
	reader io.Reader
}

func (c stubConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
func (stubConn) Write(data []byte) (int, error)    { return len(data), nil }
func (stubConn) SetReadDeadline(time.Time) error   { return nil }

func TestOnlyResponsesToEarlierRequestsCanDelayAProbe(t *testing.T) {
	for _, wrapReader := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader} {
		var input bytes.Buffer
		var counters transferCounters
		observed := newSocket(stubConn{reader: wrapReader(&input)}, &counters, new(sync.Map))
		observer := newFrameObserver(observed, observed)
		_, err := io.WriteString(observer, http2.ClientPreface)
		require.NoError(t, err)
		requests, responses := http2.NewFramer(observer, nil), http2.NewFramer(&input, nil)
		for _, streamID := range []uint32{1, 3, 5} {
			observed.markProbe()
			require.NoError(t, requests.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte{0x82}}))
		}
		require.NoError(t, responses.WriteWindowUpdate(1, 100))
		require.NoError(t, responses.WriteData(1, false, make([]byte, 7)))
		require.NoError(t, responses.WritePing(false, [8]byte{}))
		require.NoError(t, responses.WriteData(5, true, make([]byte, 500)))
		require.NoError(t, responses.WriteData(3, true, make([]byte, 9000)))
		totalSize, err := io.Copy(io.Discard, observer)
		require.NoError(t, err)
		require.EqualValues(t, totalSize, counters.receivedSize.Load())
		require.EqualValues(t, 9007, counters.precedingSize.Load())
	}
}

func TestIncompleteTLSRecordIsProgress(t *testing.T) {
	var counters transferCounters
	observed := newSocket(stubConn{reader: iotest.OneByteReader(bytes.NewReader(make([]byte, 100)))}, &counters, new(sync.Map))
	_, err := io.ReadFull(observed, make([]byte, 100))
	require.NoError(t, err)
	require.EqualValues(t, 99, counters.precedingSize.Load())
}

// newSlowResolver returns a resolver that answers every query for IPv4 with addresses, after delay.
func newSlowResolver(delay time.Duration, addresses ...[4]byte) *net.Resolver {
	const lengthSize = 2
	answerQuery := func(server net.Conn) {
		defer server.Close()
		buffer := make([]byte, 512)
		size, err := server.Read(buffer)
		var message dnsmessage.Message
		if err != nil || message.Unpack(buffer[lengthSize:size]) != nil {
			return
		}
		message.Response, message.RecursionAvailable = true, true
		for _, address := range addresses {
			if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address}})
			}
		}
		answer, _ := message.Pack()
		time.Sleep(delay)
		_, _ = server.Write(append([]byte{0, byte(len(answer))}, answer...))
	}
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server)
		return undatedConn{client}, nil
	}}
}

// undatedConn ignores the timeout of the machine's resolv.conf.
type undatedConn struct{ net.Conn }

func (undatedConn) SetDeadline(time.Time) error { return nil }

func TestDialOutlastsASlowLookupAndTriesEachAddress(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	resolver := newSlowResolver(connectTimeout+100*time.Millisecond, [4]byte{127, 0, 0, 1})
	plain, err := dialAddress(t.Context(), resolver, "db1.example.test.:"+port)
	require.NoError(t, err)
	require.NoError(t, plain.Close())

	plain, err = dialFirstReachable(t.Context(), []string{"127.0.0.2", "127.0.0.1"}, port)
	require.NoError(t, err)
	require.NoError(t, plain.Close())
}

// newUnconnected returns a connection that never has a socket.
func newUnconnected() *connection {
	created := new(connection)
	created.channel.Store(new(channel))
	return created
}
