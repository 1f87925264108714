package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// At gatewayLoadByteCost, a leader sustains about gatewayLoadCapacity deposits per second, with a read for each.
	gatewayLoadByteCost, gatewayLoadCapacity = 4 * time.Microsecond, 2500
	gatewayLoadClientCount                   = 40
	paymentRetryTimeout                      = 10 * time.Second
)

// retryPolicy returns the delay before the next attempt of a payment, and whether there is one.
type retryPolicy func(failure *wire.Response, failureCount int) (delay time.Duration, isRetried bool)

var retryPolicies = map[string]retryPolicy{
	"none": func(*wire.Response, int) (time.Duration, bool) { return 0, false },
	"back-off": func(failure *wire.Response, failureCount int) (time.Duration, bool) {
		return max(min(40*time.Millisecond<<min(failureCount-1, 3), 250*time.Millisecond), time.Duration(failure.RetryDelayMs)*time.Millisecond), true
	},
	"20ms": func(*wire.Response, int) (time.Duration, bool) { return 20 * time.Millisecond, true },
}

// gatewayLoad sends deposits and account reads through the gateways of us, at a rate that does not depend on the answers.
type gatewayLoad struct {
	apiFixture
	getRetryDelay retryPolicy
	// accountIDs has one account per shard.
	accountIDs []string
	startTime  time.Duration
	sentCount  int
	// confirmedCounts is indexed by the second of the answer, and latencies by that of the first attempt.
	confirmedCounts map[int]int
	latencies       map[int][]time.Duration
	// pendingCount requests are at the gateways now, and peakPendingCount were at most.
	pendingCount, peakPendingCount int
}

func startGatewayLoad(t *testing.T, shardCount, gatewayCount int, getRetryDelay retryPolicy) *gatewayLoad {
	return startGatewayLoadInRegions(t, 1, shardCount, gatewayCount, getRetryDelay)
}

func startGatewayLoadInRegions(t *testing.T, regionCount, shardCount, gatewayCount int, getRetryDelay retryPolicy) *gatewayLoad {
	s := newSimulation(Options{Seed: 1, GatewayCount: gatewayCount})
	s.scenario = drawScenario(s.random, s.options)
	s.scenario.topology.Regions = s.scenario.topology.Regions[:regionCount]
	s.scenario.cluster, s.scenario.tuning = newCluster(s.scenario.topology.Regions, shardCount, func() int { return 3 * (shardCount + 1) }), turn.NewSingleCoreTuning()
	s.scenario.tickInterval, s.scenario.batchDelay, s.scenario.localDelay, s.scenario.diskDelay = timing.TickInterval, 200*time.Microsecond, time.Millisecond, time.Millisecond
	s.drawGateways()
	s.startCluster()
	s.waitUntilRecovered()
	l := &gatewayLoad{apiFixture: apiFixture{s, t}, getRetryDelay: getRetryDelay, confirmedCounts: map[int]int{}, latencies: map[int][]time.Duration{}}
	for shard := range shardCount {
		l.accountIDs = append(l.accountIDs, findAccountOnShard(shard, shardCount))
		l.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD"}`, l.accountIDs[shard]))
	}
	s.runFor(time.Second)
	l.startTime = s.now
	return l
}

func (l *gatewayLoad) getSecond(now time.Duration) int { return int((now - l.startTime) / time.Second) }

func (l *gatewayLoad) sendToGateway(request *wire.Request, handle func(response *wire.Response)) {
	gateways := l.regions[regionUS].gateways
	request.Client = uint32(l.random.IntN(gatewayLoadClientCount))
	l.pendingCount++
	l.peakPendingCount = max(l.peakPendingCount, l.pendingCount)
	l.sendRequest(gateways[int(request.Client)%len(gateways)], request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
		l.pendingCount--
		handle(response)
	})
}

func (l *gatewayLoad) sendDeposit(shard int, paymentID string, sendTime time.Duration, failureCount int) {
	l.sendToGateway(&wire.Request{Operation: wire.Operation_DEPOSIT, Account: l.accountIDs[shard], PaymentId: paymentID, Amount: 1}, func(response *wire.Response) {
		if response.Code == wire.Code_OK {
			l.confirmedCounts[l.getSecond(l.now)]++
			l.latencies[l.getSecond(sendTime)] = append(l.latencies[l.getSecond(sendTime)], l.now-sendTime)
			return
		}
		require.Contains(l.t, []wire.Code{wire.Code_OVERLOADED, wire.Code_TIMEOUT}, response.Code)
		if delay, isRetried := l.getRetryDelay(response, failureCount+1); isRetried && l.now+delay < sendTime+paymentRetryTimeout {
			l.scheduleAfter(delay, func() { l.sendDeposit(shard, paymentID, sendTime, failureCount+1) })
		}
	})
}

// runShardRates sends each shard its rate of deposits, and as many reads, for secondCount seconds.
func (l *gatewayLoad) runShardRates(secondCount int, rates ...int) {
	const stepsPerSecond = 500
	for range secondCount * stepsPerSecond {
		for shard, rate := range rates {
			for range rate / stepsPerSecond {
				l.sentCount++
				l.sendDeposit(shard, fmt.Sprint("us.deposit-", l.sentCount), l.now, 0)
				l.sendToGateway(&wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: l.accountIDs[shard], AllowPendingCredits: true}, func(*wire.Response) {})
			}
		}
		l.runFor(time.Second / stepsPerSecond)
	}
}

// pauseShard pauses all replicas of a shard.
func (l *gatewayLoad) pauseShard(shard int, duration time.Duration) {
	for _, id := range l.regions[regionUS].placement[shard] {
		l.regions[regionUS].nodes[id.Index()].pausedUntil = l.now + duration
	}
}

func (l *gatewayLoad) logSeconds() {
	for second := range l.getSecond(l.now) {
		slices.Sort(l.latencies[second])
		l.t.Logf("second %d: %d confirmed, p50 %v ms", second, l.confirmedCounts[second], getQuantileMillis(l.latencies[second], 0.5))
	}
	l.t.Logf("%d calls repeated, %d expired at the leader", l.sumCounter("calls_repeated"), l.sumCounter("expired_calls"))
}

// requireOnTime requires that all of the count deposits of a second were confirmed, and half of them within onTimeLimit.
func (l *gatewayLoad) requireOnTime(second, count int) {
	require.Len(l.t, l.latencies[second], count)
	require.Less(l.t, slices.Sorted(slices.Values(l.latencies[second]))[count/2], onTimeLimit)
}

func TestOverloadedShardKeepsItsThroughput(t *testing.T) {
	t.Parallel()
	for name, policy := range retryPolicies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const surgeSeconds = 4
			l := startGatewayLoad(t, 1, 4, policy)
			l.scenario.byteCost = gatewayLoadByteCost
			l.runShardRates(surgeSeconds, 3*gatewayLoadCapacity)
			l.runShardRates(11, gatewayLoadCapacity/5)
			l.logSeconds()
			for second := 1; second < surgeSeconds; second++ {
				require.Greater(t, l.confirmedCounts[second], gatewayLoadCapacity*7/10, "second %d", second)
			}
			l.requireOnTime(surgeSeconds+9, gatewayLoadCapacity/5)
		})
	}
}

func TestShardRecoversFromAPauseAtModerateLoad(t *testing.T) {
	t.Parallel()
	for name, policy := range retryPolicies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startGatewayLoad(t, 1, 4, policy)
			l.scenario.byteCost = gatewayLoadByteCost
			l.runShardRates(1, gatewayLoadCapacity*2/5)
			l.pauseShard(0, 4*time.Second)
			l.runShardRates(12, gatewayLoadCapacity*2/5)
			l.logSeconds()
			l.requireOnTime(11, gatewayLoadCapacity*2/5)
		})
	}
}

func TestStalledShardLeavesItsGatewayToTheOthers(t *testing.T) {
	t.Parallel()
	// A node serves 8,192 unary calls at a time, and the stalled shard gets 12,000 within their timeout.
	const stalledRate, healthyRate, maxPendingCount = 3000, 500, 8192 / 2
	for name, policy := range retryPolicies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startGatewayLoad(t, 2, 1, policy)
			l.pauseShard(0, time.Minute)
			l.runShardRates(3, stalledRate, healthyRate)
			l.requireOnTime(1, healthyRate)
			require.Less(t, l.peakPendingCount, maxPendingCount)
		})
	}
}

func TestLeaderDropsTheCallsThatExpiredDuringItsPause(t *testing.T) {
	t.Parallel()
	l := startGatewayLoad(t, 1, 1, retryPolicies["none"])
	l.runShardRates(1, 500)
	l.runFor(100 * time.Millisecond)
	l.pauseShard(0, 4*time.Second)
	l.runShardRates(1, 500)
	l.runFor(5 * time.Second)
	response := l.callNode(l.regions[regionUS].gateways[0], &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: l.accountIDs[0]})
	require.Positive(t, l.sumCounter("expired_calls"))
	require.Equal(t, "500", response.Accounts[0].Balance)
}
