package replica

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestCallsOfOneTurnAboveTheTransportLimitAreAllAnswered(t *testing.T) {
	const callCount, callSize, transportLimit = 1100, 64 << 10, 64 << 20
	cluster := newFuzzCluster()
	cluster.startHosts(t)
	answerCount, padding := 0, strings.Repeat("x", callSize)
	for index := range callCount {
		request := &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us." + strconv.Itoa(index), Currency: padding, TimeoutMs: 500}
		cluster.hosts[1].Submit(request, index, func(_ int, response *wire.Response) {
			require.Equal(t, wire.Code_NOT_FOUND, response.Code)
			answerCount++
		})
	}
	cluster.runTurns(t, 20, func(message fuzzMessage) { require.Less(t, len(message.payload), transportLimit/8) })
	require.Equal(t, callCount, answerCount)
}
