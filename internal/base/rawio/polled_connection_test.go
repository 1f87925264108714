//go:build linux && (amd64 || arm64)

package rawio

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRequestInTwoSegmentsGetsNoBareAcknowledgement(t *testing.T) {
	client, server := connectPairWith(t, adoptConnection)
	countBareSegments := func() int {
		info, err := unix.GetsockoptTCPInfo(server.(*polledConnection).descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		require.NoError(t, err)
		return int(info.Segs_out - info.Data_segs_out)
	}
	const requestCount = 100
	initialCount := countBareSegments()
	for index := range requestCount {
		// Equal sizes would make the kernel take one for the segment size.
		header, body := generateBytes(40+index%7), generateBytes(20+index%5)
		for _, part := range [][]byte{header, body} {
			_, err := client.Write(part)
			require.NoError(t, err)
		}
		request := make([]byte, 512)
		size, err := io.ReadAtLeast(server, request, len(header)+len(body))
		require.NoError(t, err)
		require.Equal(t, append(header, body...), request[:size])
		_, err = server.Write([]byte{1})
		require.NoError(t, err)
		_, err = client.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	require.Less(t, countBareSegments()-initialCount, requestCount/4)

	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	_, err = server.Read(make([]byte, 2))
	require.NoError(t, err)
	require.NoError(t, server.Close())
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF, "retained input must not cause a reset")
}

func TestLoadedPollerSleepsAndPollClientsTakesItsTurn(t *testing.T) {
	const connectionCount = 32
	var clients []net.Conn
	var readCount atomic.Int64
	for range connectionCount {
		client, server := connectPairWith(t, adoptConnection)
		clients = append(clients, client)
		go func() {
			for buffer := make([]byte, 8); ; readCount.Add(1) {
				if _, err := server.Read(buffer); err != nil {
					return
				}
			}
		}()
	}
	// A round counts if the poller's own turn has not delivered the input first.
	for deadline, roundCount := time.Now().Add(time.Minute), 0; roundCount < 10; time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "PollClients has delivered the input of only %d rounds", roundCount)
		expected := readCount.Load() + connectionCount
		for _, client := range clients {
			_, err := client.Write([]byte{1})
			require.NoError(t, err)
		}
		isUnread := readCount.Load() == expected-connectionCount
		if PollClients(); isUnread && readCount.Load() == expected {
			roundCount++
		}
	}
}
