package transport

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/rawio"
)

// The test is not parallel, since it changes GOMAXPROCS.
func TestPolledConnectionOfAGatewayCarriesAnySizeAndSeesItsEnd(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fixture, gatewayNode := newSizedFixture(t, 4), usNode+3
	fixture.cluster.GetNode(gatewayNode).Gateway = true
	leader, leaderInbox := fixture.startNode(usNode)
	gateway, gatewayInbox := fixture.startNode(gatewayNode)
	for _, size := range []int{1, 100, 3 << 10, readBufferSize, 8 << 20, 1} {
		text := strings.Repeat("a", size)
		sendNow(gateway, usNode, text)
		require.True(t, text == string(receiveMessage(t, leaderInbox).payload), "call of %d bytes", size)
		sendNow(leader, gatewayNode, text)
		require.True(t, text == string(receiveMessage(t, gatewayInbox).payload), "reply of %d bytes", size)
	}
	accepted := leader.getLink(gatewayNode, liveClass).current.Load()
	isMoved := accepted.socket.streams[0].tcp.SetNoDelay(true) != nil
	require.Equal(t, rawio.IsEnabled(), isMoved, "the socket must leave the runtime's poller")
	gateway.Close()
	require.Eventually(t, accepted.isClosed.Load, testTimeout, pollInterval)
}
