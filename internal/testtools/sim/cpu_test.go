package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func TestProcessorQueuesWorkAndFreezesAfterItsQuota(t *testing.T) {
	t.Parallel()
	p := &processor{slowdown: 2, periodEnd: quotaPeriod}
	require.Equal(t, quota/2, p.addWork(0, quota/4))
	require.Equal(t, quota, p.addWork(0, quota/4))
	require.Equal(t, quotaPeriod-quota+2*time.Millisecond, p.addWork(quota, time.Millisecond))
	require.Equal(t, quota/2, p.getFreezeEnd(quota/2))
	require.Equal(t, quotaPeriod, p.getFreezeEnd(quota))
	require.Equal(t, quotaPeriod+1, p.getFreezeEnd(quotaPeriod+1))
}

func TestStallsTakeTheLostShare(t *testing.T) {
	t.Parallel()
	s := newSimulation(Options{Seed: 1})
	machine, sampleCount, stalledCount := &node{s: s}, 0, 0
	machine.repeatStalls(s.random, 0.3, func() bool { return true })
	for ; s.now < 5*time.Minute; s.runFor(time.Millisecond) {
		if sampleCount++; machine.pausedUntil > s.now {
			stalledCount++
		}
	}
	require.InDelta(t, 0.3, float64(stalledCount)/float64(sampleCount), 0.02)
}

func runWithCPUCosts(t *testing.T, rate float64, clientCount int) Result {
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	result := Run(Options{
		Seed: 1, Workload: spec, AccountCount: 2000, Rate: rate, NodeCount: 6, ShardCount: 2, IsSingleCore: true, ChargesCPU: true,
		ClientCount: clientCount, RouteToLeaders: clientCount > 0, Duration: 2 * time.Second, WarmUp: time.Second,
	})
	require.NoError(t, result.Err)
	return result
}

func TestUnaryWritesOfALightLoadWaitForNoRaftMessage(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	result := runWithCPUCosts(t, 1500, 0)
	require.Less(t, result.Metrics.LocalP50Millis, 12.0)
}

func TestManyClientsArePacedByTheLeadersLoad(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	result := runWithCPUCosts(t, 8000, 16)
	require.Less(t, result.Metrics.LocalP99Millis, 40.0)
}
