package pace

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

const roundInterval, loadDuration = 6 * time.Millisecond, 8 * time.Second

// sendBatches sends a batch of each size on a stream of its own every timing.MaxBatchInterval for loadDuration, while the node has
// state. It returns the last advice for each.
func sendBatches(pacer *Pacer, state NodeState, sizes ...int) []Advice {
	streams, advice := make([]Stream, len(sizes)), make([]Advice, len(sizes))
	for now := time.Duration(0); now < loadDuration; now += timing.MaxBatchInterval {
		if now%period == 0 {
			pacer.SetNodeState(state)
		}
		pacer.ObserveBatch(new(Stream), 1, now) // A stream with one batch is not busy.
		for index, size := range sizes {
			advice[index] = pacer.ObserveBatch(&streams[index], size, now)
		}
	}
	return advice
}

func TestBatchIntervalOfALoadedNodeGrowsWithTheBusyStreams(t *testing.T) {
	for streamCount, expected := range map[int]struct{ leader, follower time.Duration }{
		1:   {roundInterval, roundInterval},
		4:   {2 * roundInterval, roundInterval},
		8:   {maxLeaderInterval, 8 * intervalPerStream},
		100: {timing.MaxBatchInterval, timing.MaxBatchInterval},
	} {
		for isLeader, interval := range map[bool]time.Duration{true: expected.leader, false: expected.follower} {
			pacer, state := new(Pacer), NodeState{RoundInterval: roundInterval, IsLeader: isLeader, Utilization: 0.7}
			for _, advice := range sendBatches(pacer, state, slices.Repeat([]int{1}, streamCount)...) {
				require.Equal(t, interval, advice.BatchInterval, "%d streams, isLeader %v", streamCount, isLeader)
			}
			require.Equal(t, roundInterval, pacer.ObserveBatch(new(Stream), 1, loadDuration+period).BatchInterval, "after an idle period")
		}
	}
}

func TestBatchIntervalFollowsTheUtilization(t *testing.T) {
	for utilization, expected := range map[float64]struct{ leader, gateway time.Duration }{
		0.25: {timing.MaxBatchInterval / maxReliefFactor, 0}, 0.6: {17333 * time.Microsecond, 6 * time.Millisecond}, 1.3: {timing.MaxBatchInterval, timing.MaxBatchInterval},
	} {
		sizes := slices.Repeat([]int{1}, 64)
		leader := sendBatches(new(Pacer), NodeState{RoundInterval: roundInterval, IsLeader: true, Utilization: utilization}, sizes...)
		require.InDelta(t, expected.leader, leader[0].BatchInterval, float64(time.Microsecond), "leader at %v", utilization)
		gateway := sendBatches(new(Pacer), NodeState{IsGateway: true, Utilization: utilization}, sizes...)
		require.InDelta(t, expected.gateway, gateway[0].BatchInterval, float64(time.Microsecond), "gateway at %v", utilization)
	}
}

func TestNewStreamsGetTheLoadedIntervalUntilTheLoadIsMeasured(t *testing.T) {
	pacer, streams := new(Pacer), make([]Stream, 16)
	require.Equal(t, roundInterval, sendBatches(pacer, NodeState{RoundInterval: roundInterval, IsLeader: true, Utilization: 0.1}, 1, 1)[0].BatchInterval)
	var advice Advice
	for index := range busyBatchCount * len(streams) {
		advice = pacer.ObserveBatch(&streams[index%len(streams)], 1, loadDuration)
	}
	require.Equal(t, timing.MaxBatchInterval, advice.BatchInterval)
}

func TestNodeWithoutARoundIntervalAsksForNothing(t *testing.T) {
	require.Equal(t, make([]Advice, 20), sendBatches(new(Pacer), NodeState{}, slices.Repeat([]int{1}, 20)...))
}

func TestLoadedLeaderSendsOnlyMinorStreamsToGateways(t *testing.T) {
	countAdvised := func(state NodeState, sizes ...int) int {
		return len(slices.DeleteFunc(sendBatches(new(Pacer), state, sizes...), func(advice Advice) bool { return !advice.PrefersGateways }))
	}
	loaded, fleet := NodeState{IsLeader: true, Utilization: 0.5}, slices.Repeat([]int{2}, 20)
	require.Zero(t, countAdvised(loaded, 30))
	require.Zero(t, countAdvised(loaded, 30, 30, 30, 30))
	require.Equal(t, len(fleet), countAdvised(loaded, fleet...))
	require.Equal(t, len(fleet), countAdvised(loaded, append(fleet, 30)...), "the heavy stream stays")
	require.Zero(t, countAdvised(NodeState{IsLeader: true, Utilization: 0.3}, fleet...))
	require.Zero(t, countAdvised(NodeState{IsGateway: true, Utilization: 0.9}, fleet...))
}

func TestLoadIsTheShareOfTheFullByteRate(t *testing.T) {
	var meter LoadMeter
	for index, step := range []struct {
		byteCount    int
		expectedLoad float64
	}{{fullLoadByteRate / 4, 0.25}, {3 * fullLoadByteRate, 1}, {0, 0}} {
		now := time.Duration(index+1) * time.Second
		meter.AddBytes(step.byteCount)
		load, isDue := meter.FinishPeriod(now)
		require.True(t, isDue)
		require.InDelta(t, step.expectedLoad, load, 1e-9)
		_, isDue = meter.FinishPeriod(now + period - 1)
		require.False(t, isDue)
	}
}

func TestUrgentResultsDependOnTheRole(t *testing.T) {
	read, write := &wire.Request{Operation: wire.Operation_GET_ACCOUNT}, &wire.Request{PaymentId: "us.k"}
	leader, gateway := &Advice{BatchInterval: roundInterval}, &Advice{BatchInterval: roundInterval, NodeState: NodeState{IsGateway: true}}
	for _, advice := range []*Advice{leader, gateway} {
		require.True(t, advice.IsUrgent(write, &wire.Response{}, false))
		require.Equal(t, advice == leader, advice.IsUrgent(read, &wire.Response{}, true))
		require.False(t, advice.IsUrgent(read, &wire.Response{}, false))
		require.Equal(t, advice == gateway, advice.IsUrgent(write, &wire.Response{CrossRegion: true}, false))
		require.Equal(t, advice == gateway, advice.IsUrgent(&wire.Request{Operation: wire.Operation_GET_PAYMENT, PaymentId: "us.k"}, &wire.Response{}, false))
	}
}
