package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackfillThrottleFollowsCommitLatency(t *testing.T) {
	var throttle backfillThrottle
	var now time.Duration
	for _, phase := range []struct {
		name              string
		latency, duration time.Duration
		expectedDivisor   int
	}{
		{"fast commits", 5 * time.Millisecond, time.Second, 1},
		{"one stall", 400 * time.Millisecond, 400 * time.Millisecond, 2},
		{"congestion", 50 * time.Millisecond, 500 * time.Millisecond, maxBackfillDivisor},
		{"lasting congestion", 50 * time.Millisecond, time.Minute, maxBackfillDivisor},
		{"recovery", 5 * time.Millisecond, 1500 * time.Millisecond, 1},
	} {
		for end := now + phase.duration; now < end; now += phase.latency {
			throttle.observeCommit(phase.latency, now+phase.latency)
		}
		if divisor := throttle.getDivisor(); divisor != phase.expectedDivisor {
			t.Errorf("after %s: divisor = %d, expected %d", phase.name, divisor, phase.expectedDivisor)
		}
	}
}

func TestLatencyOfASlowDiskDoesNotThrottleBackfill(t *testing.T) {
	var throttle backfillThrottle
	throttle.observeCommit(15*time.Millisecond, 0)
	for now := throttlePeriod; now < time.Second; now += throttlePeriod {
		throttle.observeCommit(25*time.Millisecond, now)
	}
	require.Equal(t, 1, throttle.getDivisor())
	throttle.observeCommit(100*time.Millisecond, 2*time.Second)
	require.Equal(t, 2, throttle.getDivisor())
}
