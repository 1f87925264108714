//go:build linux && (amd64 || arm64)

package rawio

import (
	"io"
	"testing"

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
