package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

const (
	heartbeatInterval = 10 * time.Millisecond
	// minStallDuration is the shortest time between two heartbeats that counts as a stall. deadlineSlack covers shorter ones.
	minStallDuration = 100 * time.Millisecond
)

// stallMonitor records the periods in which this process did not run. In those, it can neither send a request nor
// timestamp an answer, whatever the cluster does. It is safe for concurrent use.
type stallMonitor struct {
	mutex           sync.Mutex
	lastHeartbeatAt time.Duration
	stalls          []stallPeriod
}

type stallPeriod struct{ start, end time.Duration }

func startStallMonitor(ctx context.Context, runClock clock) *stallMonitor {
	monitor := &stallMonitor{lastHeartbeatAt: runClock.Now()}
	go func() {
		for sleepFor(ctx, heartbeatInterval) {
			monitor.recordHeartbeat(runClock.Now())
		}
	}()
	return monitor
}

// recordHeartbeat records that the process ran at now.
func (m *stallMonitor) recordHeartbeat(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now-m.lastHeartbeatAt >= minStallDuration {
		m.stalls = append(m.stalls, stallPeriod{m.lastHeartbeatAt, now})
	}
	m.lastHeartbeatAt = max(m.lastHeartbeatAt, now)
}

// computeDelay returns the time by which stalls can have delayed the sending of attempt, or the timestamp of its answer
// past the deadline. A stall between the sending and the deadline delays neither.
func (m *stallMonitor) computeDelay(attempt checker.Attempt) (delay time.Duration) {
	m.recordHeartbeat(attempt.AnsweredAt) // After a stall, an answer can precede the next heartbeat.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, stall := range m.stalls {
		start := max(stall.start, attempt.SentAt)
		if runningTime := start - attempt.SentAt - delay; runningTime >= minStallDuration {
			start = max(start, attempt.SentAt+delay+attempt.Timeout)
		}
		delay += max(min(stall.end, attempt.AnsweredAt)-start, 0)
	}
	return delay
}

// checkTotalDuration returns an error if the stalls took over half of loadDuration, which leaves too few deadlines checked.
func (m *stallMonitor) checkTotalDuration(loadDuration time.Duration) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var total time.Duration
	for _, stall := range m.stalls {
		total += stall.end - stall.start
	}
	if total > loadDuration/2 {
		return fmt.Errorf("check-deadlines is set, but the generator was stalled for %v during a load of %v", total, loadDuration)
	}
	return nil
}
