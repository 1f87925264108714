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

// stallPeriod is a range of the run's clock.
type stallPeriod struct{ Start, End time.Duration }

// stall is a period in which a process did not run. sharedParts lists those in which the reference process did not run either.
type stall struct {
	stallPeriod
	sharedParts []stallPeriod
}

func (s stall) getSharedDuration() (total time.Duration) {
	for _, part := range s.sharedParts {
		total += part.End - part.Start
	}
	return total
}

func (s stall) String() string {
	return fmt.Sprintf("from %v to %v, and the reference process for %v of that", s.Start, s.End, s.getSharedDuration())
}

// stallMonitor records the periods in which this process did not run. In those, it can neither send a request nor timestamp an
// answer, whatever the cluster does. The SDK can cause such a stall, so only the part that a separate process shares is blamed on
// the machine. It is safe for concurrent use.
type stallMonitor struct {
	mutex           sync.Mutex
	lastHeartbeatAt time.Duration
	stalls          []stall
	// listReferenceStalls returns the stalls of the reference process so far. err is its first error.
	listReferenceStalls func() ([]stallPeriod, error)
	err                 error
}

// startStallMonitor starts a reference process and the heartbeats, which end with ctx.
func startStallMonitor(ctx context.Context, runClock clock) (*stallMonitor, error) {
	reference, err := startReferenceProcess(ctx, runClock)
	if err != nil {
		return nil, fmt.Errorf("start the reference process of check-deadlines: %w", err)
	}
	monitor := &stallMonitor{lastHeartbeatAt: runClock.Now(), listReferenceStalls: reference.listStalls}
	go monitor.recordHeartbeats(ctx, runClock)
	return monitor, nil
}

func (m *stallMonitor) recordHeartbeats(ctx context.Context, runClock clock) {
	for sleepFor(ctx, heartbeatInterval) {
		m.recordHeartbeat(runClock.Now())
	}
}

// recordHeartbeat records that the process ran at now.
func (m *stallMonitor) recordHeartbeat(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	own := stall{stallPeriod: stallPeriod{m.lastHeartbeatAt, now}}
	if m.lastHeartbeatAt = max(m.lastHeartbeatAt, now); own.End-own.Start < minStallDuration {
		return
	}
	var references []stallPeriod
	if m.listReferenceStalls != nil && m.err == nil {
		references, m.err = m.listReferenceStalls()
	}
	for _, reference := range references {
		if shared := (stallPeriod{max(own.Start, reference.Start), min(own.End, reference.End)}); shared.Start < shared.End {
			own.sharedParts = append(own.sharedParts, shared)
		}
	}
	m.stalls = append(m.stalls, own)
}

func (m *stallMonitor) listStalls() []stall {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.stalls)
}

// computeDelay returns the time by which shared stalls can have delayed the sending of attempt, or the timestamp of its answer
// past the deadline. A stall between the sending and the deadline delays neither.
func (m *stallMonitor) computeDelay(attempt checker.Attempt) (delay time.Duration) {
	for _, own := range m.listStalls() {
		for _, shared := range own.sharedParts {
			start := max(shared.Start, attempt.SentAt)
			if runningTime := start - attempt.SentAt - delay; runningTime >= minStallDuration {
				start = max(start, attempt.SentAt+delay+attempt.Timeout)
			}
			delay += max(min(shared.End, attempt.AnsweredAt)-start, 0)
		}
	}
	return delay
}

// checkTotalDuration returns an error if the reference process has failed, or if shared stalls took over half of loadDuration, which
// leaves too few deadlines checked.
func (m *stallMonitor) checkTotalDuration(loadDuration time.Duration) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var total time.Duration
	for _, own := range m.stalls {
		total += own.getSharedDuration()
	}
	if total > loadDuration/2 {
		return fmt.Errorf("check-deadlines is set, but the machine was stalled for %v during a load of %v", total, loadDuration)
	}
	return m.err
}

// MachineStalls measures the periods in which the machine has run neither this process nor a separate, idle one.
type MachineStalls struct {
	monitor  *stallMonitor
	runClock clock
}

// WatchMachineStalls measures until ctx ends.
func WatchMachineStalls(ctx context.Context) (*MachineStalls, error) {
	runClock := clock{time.Now()}
	monitor, err := startStallMonitor(ctx, runClock)
	return &MachineStalls{monitor, runClock}, err
}

// GetRunningTime returns the time since startTime, less the machine's stalls in it.
func (m *MachineStalls) GetRunningTime(startTime time.Time) time.Duration {
	start, now := startTime.Sub(m.runClock.epoch), m.runClock.Now()
	m.monitor.recordHeartbeat(now)
	runningTime := now - start
	for _, own := range m.monitor.listStalls() {
		for _, shared := range own.sharedParts {
			runningTime -= max(min(shared.End, now)-max(shared.Start, start), 0)
		}
	}
	return runningTime
}
