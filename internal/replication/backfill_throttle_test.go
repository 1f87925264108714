package replication

import (
	"testing"
	"time"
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
