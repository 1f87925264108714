package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPeriod ends a period of 100 writes, slowCount of them slow.
func (a *admission) runPeriod(pendingCount, slowCount int) {
	for index := range 100 {
		if index < slowCount {
			a.observeWrite(time.Second)
		} else {
			a.observeWrite(time.Millisecond)
		}
	}
	a.admitRequest(pendingCount)
	a.updateLimit(a.periodEnd)
}

func TestAdmissionIgnoresPartitions(t *testing.T) {
	a := admission{limit: maxPendingCalls}
	for range 50 {
		a.runPeriod(5000, 80)
	}
	require.Equal(t, maxPendingCalls, a.limit)
}

func TestAdmissionLeavesRoomAfterAnElection(t *testing.T) {
	a := admission{limit: maxPendingCalls}
	a.runPeriod(5000, 100)
	require.True(t, a.admitRequest(2000))
}

func TestAdmissionFollowsCapacity(t *testing.T) {
	const capacityPerSecond = 50_000
	a := admission{limit: maxPendingCalls}
	for period := range 100 {
		pendingCount := min(a.limit, 40_000)
		latency := time.Duration(pendingCount) * time.Second / capacityPerSecond
		if period > 20 {
			require.InEpsilon(t, overloadLatency, latency, 0.25)
		}
		a.observeWrite(latency)
		a.admitRequest(pendingCount)
		a.updateLimit(a.periodEnd)
	}
	for range 10 {
		a.runPeriod(100, 0)
	}
	require.Equal(t, maxPendingCalls, a.limit)
}

func TestOverloadLowersTargetUnlessUsualLatencyIsHigh(t *testing.T) {
	for slowCount, expectedTarget := range map[int]time.Duration{0: overloadLatency, 20: targetLatency} {
		a := admission{limit: maxPendingCalls}
		for range 100 {
			a.runPeriod(100, slowCount)
		}
		a.runPeriod(maxPendingCalls, 100)
		require.Equal(t, expectedTarget, a.getTarget())
		for range overloadPeriod / admissionPeriod {
			a.runPeriod(100, slowCount)
		}
		require.Equal(t, targetLatency, a.getTarget())
	}
}

func TestAdmissionIgnoresBlockedCalls(t *testing.T) {
	a := admission{limit: minPendingCalls, blockedCount: 1000}
	require.True(t, a.admitRequest(1000+minPendingCalls-1))
	require.False(t, a.admitRequest(1000+minPendingCalls))
	a.blockedCount = maxPendingCalls
	require.False(t, a.admitRequest(maxPendingCalls))
}

func TestAdmissionLetsLightLoadThroughSlowDisk(t *testing.T) {
	a := admission{limit: maxPendingCalls}
	for range 50 {
		a.runPeriod(10, 100)
	}
	require.Equal(t, minPendingCalls, a.limit)
	for range 10 {
		a.runPeriod(a.limit, 0)
	}
	require.Equal(t, maxPendingCalls, a.limit)
}
