package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

// blockedReadLoad is a stream of reads at one gateway, each of its own client, whose token no cut reaches within timeout.
type blockedReadLoad struct {
	*gatewayLoad
	ratePerSecond int
	timeout       time.Duration
	isSession     bool
}

func (l *blockedReadLoad) newRead() *wire.Request {
	request := &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: l.accountIDs[0]}
	if l.isSession {
		request.Session = new(wire.SessionRead)
	}
	return request
}

// measureReads runs the load for duration, and returns the sorted latencies of 10 reads per second without a token. A failure counts as infinite.
func (l *blockedReadLoad) measureReads(duration time.Duration) (latencies []time.Duration) {
	const stepsPerSecond, stepsPerMeasuredRead = 500, 50
	gateway := l.regions[regionUS].gateways[0]
	futureToken := token.Position{Origin: l.scenario.cluster.GetTokenOrigin(regionEU), Timestamp: math.MaxInt64 / 2}.String()
	for step := range int(duration * stepsPerSecond / time.Second) {
		for range l.ratePerSecond / stepsPerSecond {
			l.sentCount++
			request := l.newRead()
			request.ConsistencyToken, request.Client = futureToken, uint32(l.sentCount)
			l.sendRequest(gateway, request, l.timeout, func(_ checker.Attempt, response *wire.Response) {
				require.Contains(l.t, []wire.Code{wire.Code_TIMEOUT, wire.Code_OVERLOADED}, response.Code, response.Message)
			})
		}
		if step%stepsPerMeasuredRead == 0 {
			index, sendTime := len(latencies), l.now
			latencies = append(latencies, math.MaxInt64)
			l.sendRequest(gateway, l.newRead(), server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
				if response.Code == wire.Code_OK {
					latencies[index] = l.now - sendTime
				}
			})
		}
		l.runFor(time.Second / stepsPerSecond)
	}
	return slices.Sorted(slices.Values(latencies))
}

func TestDeadFollowerDoesNotLimitTheSessionWindow(t *testing.T) {
	t.Parallel()
	for index := 1; index < config.ReplicaCount; index++ {
		t.Run(fmt.Sprint("replica ", index), func(t *testing.T) {
			t.Parallel()
			l := &blockedReadLoad{startGatewayLoadInRegions(t, 2, 1, 1, nil), 1000, server.DefaultTimeout, true}
			l.measureReads(time.Second)
			l.regions[regionUS].nodes[l.regions[regionUS].placement[0][index].Index()].cutPower()
			latencies := l.measureReads(5 * time.Second)
			require.Zero(t, l.sumCounter("calls_queued"))
			require.Less(t, latencies[len(latencies)/2], onTimeLimit)
			require.Less(t, slices.Max(latencies), 150*time.Millisecond)
		})
	}
}

func TestWindowRecoversFromAPauseWhileCallsTimeOut(t *testing.T) {
	t.Parallel()
	for timeout, ratePerSecond := range map[time.Duration]int{140 * time.Millisecond: 3000, 500 * time.Millisecond: 1000, server.DefaultTimeout: 1000} {
		t.Run(timeout.String(), func(t *testing.T) {
			t.Parallel()
			l := &blockedReadLoad{startGatewayLoadInRegions(t, 2, 1, 1, nil), ratePerSecond, timeout, false}
			l.measureReads(time.Second)
			l.regions[regionUS].nodes[l.regions[regionUS].placement[0][0].Index()].pausedUntil = l.now + 400*time.Millisecond
			l.measureReads(1500 * time.Millisecond)
			require.Positive(t, l.sumCounter("calls_queued"))
			require.Less(t, slices.Max(l.measureReads(time.Second)), onTimeLimit)
		})
	}
}
