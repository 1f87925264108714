package transport

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSteadyTrafficStaysOnOneStreamAndABurstUsesAll(t *testing.T) {
	t.Parallel()
	var scheduler stripeScheduler
	now, used := time.Now(), map[int]bool{}
	for range 100 {
		now = now.Add(2 * time.Second * stripeSize / steadyBytesPerSecond)
		scheduler.startStripe(now)
		require.Zero(t, scheduler.streamIndex)
	}
	for range 2 * stripeCount {
		scheduler.startStripe(now)
		used[scheduler.streamIndex] = true
	}
	require.Len(t, used, stripeCount)
}

func TestStripedBurstArrivesInOrder(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	us, _ := fixture.startNode(usNode)
	_, inbox := fixture.startNode(euNode)
	require.NoError(t, us.getLink(euNode, bulkClass).dialPeer(t.Context(), false))
	require.Eventually(t, func() bool { return us.getLink(euNode, bulkClass).current.Load() != nil }, testTimeout, pollInterval)
	newPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1+index*499) }
	for index := range 250 {
		us.Send(euNode, true, newPayload(index))
		us.Flush()
	}
	for index := range 250 {
		require.True(t, bytes.Equal(newPayload(index), receiveMessage(t, inbox).payload), "index %d", index)
	}
}

func TestInvalidStreamsAreClosed(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	eu, _ := fixture.startNode(euNode)
	var streams []net.Conn
	// An index out of range, an incomplete socket with a duplicate, and a complete one that switches to a missing stream.
	for id, indexes := range [][]byte{{stripeCount}, {1, 1}, {0, 1, 2, 3, 4, 5, 6, 7}} {
		for _, index := range indexes {
			stream, err := net.Dial("tcp", fixture.cluster.GetNode(euNode).PeerAddress)
			require.NoError(t, err)
			t.Cleanup(func() { _ = stream.Close() })
			data := [preambleSize + chunkHeaderSize]byte{stripeMarker, index, byte(id), preambleSize: 0xff, 0xff}
			_, err = stream.Write(data[:])
			require.NoError(t, err)
			streams = append(streams, stream)
		}
	}
	for _, stream := range streams {
		require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
		_, err := io.ReadAll(stream)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	eu.assembler.mutex.Lock()
	defer eu.assembler.mutex.Unlock()
	require.Empty(t, eu.assembler.partial)
}
