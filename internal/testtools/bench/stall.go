package bench

import (
	"context"
	"fmt"
	"slices"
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
	mutex                        sync.Mutex
	lastHeartbeatAt, lastCPUTime time.Duration
	stalls                       []stallPeriod
}

type stallPeriod struct{ start, end, cpuTime time.Duration }

// isIdle reports whether the process used under half a core. Otherwise the SDK may have caused the stall, since one goroutine can
// stop the world.
func (p stallPeriod) isIdle() bool { return p.cpuTime < (p.end-p.start)/2 }

func (p stallPeriod) String() string {
	return fmt.Sprintf("from %v to %v with %v of CPU time (deductible: %t)", p.start, p.end, p.cpuTime, p.isIdle())
}

func startStallMonitor(ctx context.Context, runClock clock) *stallMonitor {
	monitor := &stallMonitor{lastHeartbeatAt: runClock.Now(), lastCPUTime: getProcessCPUTime()}
	go func() {
		for sleepFor(ctx, heartbeatInterval) {
			monitor.recordHeartbeat(runClock.Now(), getProcessCPUTime)
		}
	}()
	return monitor
}

// recordHeartbeat records that the process ran at now.
func (m *stallMonitor) recordHeartbeat(now time.Duration, getCPUTime func() time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	gap := now - m.lastHeartbeatAt
	if gap < heartbeatInterval {
		return
	}
	cpuTime := getCPUTime() - m.lastCPUTime
	if gap >= minStallDuration {
		m.stalls = append(m.stalls, stallPeriod{m.lastHeartbeatAt, now, cpuTime})
	}
	m.lastHeartbeatAt, m.lastCPUTime = now, m.lastCPUTime+cpuTime
}

func (m *stallMonitor) listStalls() []stallPeriod {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.stalls)
}

// computeDelay returns the time by which idle stalls can have delayed the sending of attempt, or the timestamp of its answer
// past the deadline. A stall between the sending and the deadline delays neither.
func (m *stallMonitor) computeDelay(attempt checker.Attempt) (delay time.Duration) {
	for _, stall := range m.listStalls() {
		if !stall.isIdle() {
			continue
		}
		start := max(stall.start, attempt.SentAt)
		if runningTime := start - attempt.SentAt - delay; runningTime >= minStallDuration {
			start = max(start, attempt.SentAt+delay+attempt.Timeout)
		}
		delay += max(min(stall.end, attempt.AnsweredAt)-start, 0)
	}
	return delay
}

// checkTotalDuration returns an error if idle stalls took over half of loadDuration, which leaves too few deadlines checked.
func (m *stallMonitor) checkTotalDuration(loadDuration time.Duration) error {
	var total time.Duration
	for _, stall := range m.listStalls() {
		if stall.isIdle() {
			total += stall.end - stall.start
		}
	}
	if total > loadDuration/2 {
		return fmt.Errorf("check-deadlines is set, but the generator was stalled for %v during a load of %v", total, loadDuration)
	}
	return nil
}
