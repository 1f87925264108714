package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
)

func sendNow(transport *Transport, to config.NodeID, text string) {
	transport.Send(to, false, []byte(text))
	transport.Flush()
}

func countConnectionsInUse(transport *Transport) int {
	return len(slices.DeleteFunc(transport.listConnections(), (*connection).isStandby))
}

func TestMessagesOfAnySizeArriveIntact(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	us, _ := fixture.startNode(usNode)
	_, inbox := fixture.startNode(euNode)
	random, totalSize := rand.NewChaCha8([32]byte{1}), 0
	for _, size := range []int{1, tlsRecordSize - 1, maxInlineBatchSize - frameHeaderSize, maxInlineBatchSize, MaxPayloadSize, 7} {
		payload := make([]byte, size)
		_, _ = random.Read(payload)
		us.Send(euNode, size > tlsRecordSize, payload)
		us.Flush()
		received := receiveMessage(t, inbox)
		require.Equal(t, usNode, received.from)
		require.True(t, bytes.Equal(payload, received.payload), "size %d", size)
		totalSize += size
	}
	require.Eventually(t, func() bool { return us.GetStatistics().WANBytesSent > uint64(totalSize) }, testTimeout, pollInterval)

	us.Send(euNode, true, make([]byte, MaxPayloadSize+1))
	us.Send(config.NewNodeID(5, 0), false, []byte("unknown node"))
	require.EqualValues(t, 2, us.GetStatistics().DroppedMessageCount)
	require.Zero(t, us.GetStatistics().LANBytesSent)
}

func TestSimultaneousDialsConvergeOnOneConnection(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	us, usInbox := fixture.startNode(usNode)
	eu, euInbox := fixture.startNode(euNode)
	require.Eventually(t, func() bool {
		us.Send(euNode, false, []byte("to eu"))
		eu.Send(usNode, false, []byte("to us"))
		us.Flush()
		eu.Flush()
		return len(usInbox) > 10 && len(euInbox) > 10 && countConnectionsInUse(us) == 1 && countConnectionsInUse(eu) == 1
	}, testTimeout, pollInterval)
	require.Equal(t, message{euNode, []byte("to us")}, <-usInbox)
}

func TestKeepalivesPreserveAnUnusedConnection(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	us, _ := fixture.startNode(usNode)
	_, inbox := fixture.startNode(euNode)
	sendNow(us, euNode, "first")
	receiveMessage(t, inbox)
	require.Never(t, func() bool { return len(us.listConnections()) == 0 || len(inbox) > 0 },
		(silenceTickCount+4)*maintenanceInterval, pollInterval)
}

func TestUnusedConnectionOfALargeRegionStaysOpenWithoutKeepalives(t *testing.T) {
	t.Parallel()
	fixture, neighbor := newSizedFixture(t, 32), config.NewNodeID(0, 1)
	us, _ := fixture.startNode(usNode)
	receiver, inbox := fixture.startNode(neighbor)
	sendNow(us, neighbor, "first")
	receiveMessage(t, inbox)
	connections := append(us.listConnections(), receiver.listConnections()...)
	runTicks := func(count int) {
		for range count {
			for _, connection := range connections {
				connection.checkLiveness(true)
			}
		}
	}
	runTicks(dormantTickCount + 2*silenceTickCount)
	for _, connection := range connections {
		require.False(t, connection.isClosed.Load())
		require.Greater(t, connection.ticksSinceSend.Load(), int64(silenceTickCount))
	}
	sendNow(us, neighbor, "second")
	require.Equal(t, "second", string(receiveMessage(t, inbox).payload))
}

func TestSilentPartitionIsDetectedAndHeals(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	proxy := fixture.addProxy()
	us, _ := fixture.startNode(usNode)
	_, inbox := fixture.startNode(euNode)
	sendNow(us, euNode, "before")
	require.Equal(t, "before", string(receiveMessage(t, inbox).payload))

	proxy.partitioned.Store(true)
	initialCount := proxy.acceptedCount.Load()
	require.Eventually(t, func() bool {
		sendNow(us, euNode, "during")
		return proxy.acceptedCount.Load() >= initialCount+3 && us.GetStatistics().DroppedMessageCount > 0
	}, testTimeout, pollInterval)
	require.Empty(t, inbox)

	proxy.partitioned.Store(false)
	healTime := time.Now()
	require.Eventually(t, func() bool {
		sendNow(us, euNode, "after")
		return len(inbox) > 0
	}, testTimeout, pollInterval)
	t.Logf("first delivery %v after the heal", time.Since(healTime))
}

func TestStalledBulkReceiverBoundsTheQueueAndDoesNotDelayLiveTraffic(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	us, _ := fixture.startNode(usNode)
	inbox, release := make(chan message, 1<<10), make(chan struct{})
	fixture.startWithOptions(fixture.newOptions(euNode, func(from config.NodeID, payload []byte) {
		inbox <- message{from, payload}
		if len(payload) > tlsRecordSize {
			<-release
		}
	}))
	defer close(release)
	payload := make([]byte, 100<<10)
	us.Send(euNode, true, payload)
	us.Flush()
	receiveMessage(t, inbox)
	const maxStreamBufferSize = 40 << 20 // the kernel's buffers at both ends, and the backlog
	for range (2*bulkQueueLimit + stripeCount*maxStreamBufferSize) / len(payload) {
		us.Send(euNode, true, payload)
		us.Flush()
	}
	require.Positive(t, us.GetStatistics().DroppedMessageCount)
	require.LessOrEqual(t, us.classes[bulkClass].queuedSize.Load(), int64(bulkQueueLimit))
	sendNow(us, euNode, "live")
	// If the stall outlasts the connection's timeout, a new connection delivers one more bulk message, and stalls too.
	received := receiveMessage(t, inbox).payload
	for deadline := time.Now().Add(testTimeout); len(received) == len(payload) && time.Now().Before(deadline); {
		received = receiveMessage(t, inbox).payload
	}
	require.Equal(t, "live", string(received))
}

func TestPartialWritesPreserveConcurrentSendersMessages(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	us, _ := fixture.startNode(usNode)
	_, inbox := fixture.startNode(euNode)
	sendNow(us, euNode, "connect")
	receiveMessage(t, inbox)
	require.NoError(t, us.getLink(euNode, liveClass).current.Load().socket.streams[0].control(func(descriptor uintptr) {
		require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 32<<10))
	}))
	const senderCount, messageCount, size = 4, 10, 100 << 10
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			for index := range messageCount {
				sendNow(us, euNode, string(bytes.Repeat([]byte{byte(sender*messageCount + index)}, size)))
			}
		})
	}
	senders.Wait()
	seen := map[byte]bool{}
	for range senderCount * messageCount {
		payload := receiveMessage(t, inbox).payload
		require.Equal(t, size, bytes.Count(payload, payload[:1]))
		seen[payload[0]] = true
	}
	require.Len(t, seen, senderCount*messageCount)
}

func TestAnotherClusterIDIsRejected(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	_, inbox := fixture.startNode(euNode)
	options, other := fixture.newOptions(usNode, func(config.NodeID, []byte) {}), *fixture.cluster
	other.ID, options.Cluster = "other-cluster", &other
	us := fixture.startWithOptions(options)
	require.ErrorContains(t, us.getLink(euNode, liveClass).dialPeer(t.Context(), false), "no application protocol")
	require.Empty(t, inbox)
}

// BenchmarkRoundTrip sends a 200-byte message to each of four peers and waits for the echoes. It reports the CPU
// time of both ends per message.
func BenchmarkRoundTrip(b *testing.B) {
	fixture := newFixture(b)
	origin, replies := fixture.startNode(usNode)
	peers := []config.NodeID{1, 2, euNode, euNode + 1}
	for _, peer := range peers {
		transport, inbox := fixture.startNode(peer)
		go func() {
			for {
				select {
				case received := <-inbox:
					transport.Send(received.from, false, received.payload)
					transport.Flush()
				case <-b.Context().Done():
					return
				}
			}
		}()
	}
	readCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	payload, start := make([]byte, 200), readCPUTime()
	for b.Loop() {
		for _, peer := range peers {
			origin.Send(peer, false, payload)
		}
		origin.Flush()
		for range peers {
			<-replies
		}
	}
	b.ReportMetric(float64(readCPUTime()-start)/float64(2*len(peers)*b.N), "cpu-ns/message")
}

func TestEmptyQueueAcceptsEveryMessageOfOneFlush(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	us, _ := fixture.startNode(usNode)
	_, inbox := fixture.startNode(euNode)
	const messageCount = 6
	payload := make([]byte, liveQueueLimit/4)
	for range messageCount {
		us.Send(euNode, false, payload)
	}
	us.Flush()
	require.Zero(t, us.GetStatistics().DroppedMessageCount)
	for range messageCount {
		require.Len(t, receiveMessage(t, inbox).payload, len(payload))
	}
}
