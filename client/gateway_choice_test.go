package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestClientsWithoutRoutesUseEveryGateway(t *testing.T) {
	const clientCount = 300
	var clientCounts [3]int
	for seed := range clientCount {
		clientCounts[newSeededGatewayClient(len(clientCounts), seed, time.Unix(1, 0)).route.selector.selectGateway("", nil).index]++
	}
	require.Greater(t, slices.Min(clientCounts[:]), clientCount/4, "client counts %v", clientCounts)
}

func TestClientReturnsToAGatewayThatServesAgain(t *testing.T) {
	now := time.Unix(1, 0)
	c := newGatewayClient(2, now)
	recovering, other := c.route.getPair()
	recovering.adoptAdvice(&pb.ResultBatch{NotServing: true})
	probeCount := 0
	runFor := func(duration time.Duration, advice *pb.ResultBatch) {
		for range duration / routeInterval {
			now = now.Add(routeInterval)
			if c.route.update(now); recovering.isProbeActive {
				probeCount++
				recovering.adoptAdvice(advice)
				recovering.takeAnswered(nil, nil)
			}
		}
	}
	runFor(10*time.Second, &pb.ResultBatch{NotServing: true})
	require.Nil(t, c.route.selector.selectGateway("", other))
	require.LessOrEqual(t, probeCount, 15)
	runFor(2*time.Second, new(pb.ResultBatch))
	require.True(t, c.route.selector.selectGateway("", other) == recovering, "the gateway must be the standby again")
}

// A stream's first answer can wait behind the handshakes of other clients.
func TestSlowFirstAnswerDoesNotDelayTheDetectionOfAPause(t *testing.T) {
	for _, isGateway := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newGatewayClient(2, time.Now())
			target, _ := c.route.getPair()
			target.isGateway = isGateway
			sendWrite := func() attempt {
				now := time.Now()
				write := &operation{writeID: "us.k", call: &call{ctx: t.Context(), startTime: now, deadline: now.Add(time.Hour)}}
				require.True(t, target.enqueueOperations([]*operation{write}, now))
				sent, _ := target.takeUnsent(nil, now)
				return sent[0]
			}
			target.handleStreamStart()
			target.takeUnsent(nil, time.Now())
			time.Sleep(300 * time.Millisecond)
			target.takeAnswered(nil, nil)

			sent := sendWrite()
			time.Sleep(5 * time.Millisecond)
			target.takeAnswered([]*pb.Result{{Tag: sent.tag}}, nil)

			sendWrite()
			pauseTime := time.Now()
			for target.isResponsive() {
				time.Sleep(tickInterval)
				target.takeUnsent(nil, time.Now())
				target.checkSilence()
			}
			expected := map[bool]time.Duration{false: 210 * time.Millisecond, true: 100 * time.Millisecond}[isGateway]
			require.Equal(t, expected, time.Since(pauseTime), "isGateway %v", isGateway)
		})
	}
}
