package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

const roundInterval = 6 * time.Millisecond

// sendBatches sends a batch on each stream every timing.MaxBatchInterval for one second from startTime, and returns the last advice for each.
func sendBatches(pacer *Pacer, streams []Stream, startTime time.Duration) []Advice {
	advice := make([]Advice, len(streams))
	for now := startTime; now < startTime+time.Second; now += timing.MaxBatchInterval {
		pacer.ObserveBatch(new(Stream), now) // A stream with one batch is not busy.
		for index := range streams {
			advice[index] = pacer.ObserveBatch(&streams[index], now)
		}
	}
	return advice
}

func TestBatchIntervalGrowsWithTheBusyStreams(t *testing.T) {
	for streamCount, expected := range map[int]struct{ leader, follower time.Duration }{
		1:   {roundInterval, roundInterval},
		4:   {2 * roundInterval, roundInterval},
		8:   {maxLeaderInterval, 8 * intervalPerStream},
		100: {timing.MaxBatchInterval, timing.MaxBatchInterval},
	} {
		for isLeader, interval := range map[bool]time.Duration{true: expected.leader, false: expected.follower} {
			pacer, streams := Pacer{state: NodeState{RoundInterval: roundInterval, IsLeader: isLeader}}, make([]Stream, streamCount)
			for _, advice := range sendBatches(&pacer, streams, 0) {
				require.Equal(t, Advice{BatchInterval: interval}, advice, "%d streams, isLeader %v", streamCount, isLeader)
			}
			require.Equal(t, roundInterval, pacer.ObserveBatch(&streams[0], time.Second+period).BatchInterval, "after an idle period")
		}
	}
}

func TestPacerWithoutNodeStateAsksForNothing(t *testing.T) {
	require.Equal(t, make([]Advice, 20), sendBatches(new(Pacer), make([]Stream, 20), 0))
}

func TestExcessStreamsAreSpreadOverTheFollowersUntilASlotIsFree(t *testing.T) {
	pacer := Pacer{state: NodeState{RoundInterval: roundInterval, IsLeader: true, SpareFollowers: []string{"us-2", "us-3"}}}
	direct, excess := make([]Stream, directStreamCount), make([]Stream, 6)
	for _, advice := range sendBatches(&pacer, direct, 0) {
		require.Empty(t, advice.Redirect)
	}
	counts := map[string]int{}
	for index := range excess {
		redirect := pacer.ObserveBatch(&excess[index], time.Second).Redirect
		require.Equal(t, redirect, pacer.ObserveBatch(&excess[index], time.Second).Redirect, "a stream keeps its follower")
		counts[redirect]++
	}
	require.Equal(t, map[string]int{"us-2": 3, "us-3": 3}, counts)

	sendBatches(&pacer, direct[1:], time.Second)
	require.Empty(t, pacer.ObserveBatch(&excess[0], 2*time.Second).Redirect)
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

func TestOnlyLocalWritesAndFirstResultsAreUrgent(t *testing.T) {
	read, write := &wire.Request{Operation: wire.Operation_GET_PAYMENT, PaymentId: "us.k"}, &wire.Request{PaymentId: "us.k"}
	require.True(t, IsUrgent(write, &wire.Response{}, false))
	require.True(t, IsUrgent(read, &wire.Response{}, true))
	require.False(t, IsUrgent(read, &wire.Response{}, false))
	require.False(t, IsUrgent(write, &wire.Response{CrossRegion: true}, false))
}
