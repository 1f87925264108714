// Package lateness judges a machine by what delays payments: the share of the time in which its timers, or the syncs that its
// acknowledgements wait for, are overdue. journal/slow-machines.md has the reasons for the values.
package lateness

import (
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// tickTolerance and syncTolerance are delays that healthy machines have too, and that make no payment late.
	tickTolerance, syncTolerance = 2 * time.Millisecond, 20 * time.Millisecond
	// All shares are means over windowPeriodCount periods.
	windowPeriodCount = 24
	// A node becomes slow once stalledPeriodCount of the last recentPeriodCount periods each had stalls of minPeriodShare, and its
	// window has stalls of slowShare. It recovers below recoveryShare. So no single stall makes it slow, however long.
	recentPeriodCount, stalledPeriodCount    = 8, 4
	minPeriodShare, slowShare, recoveryShare = 0.05, 0.03, 0.02
	// From a late share of harmfulShare, a slow machine delays the commits that wait for it as a follower too.
	harmfulShare = 0.1
	// From busyCPUShare of a core, the work for a process's packets can exhaust the CPU quota of a one-core machine. Its host then
	// freezes the machine for less than maxQuotaShare of the time.
	busyCPUShare, maxQuotaShare = 0.35, 0.25
	// A node is overloaded if overloadTickShare of about its last tickSmoothing ticks were late, as on a core that many processes
	// share. It is also after a tick that was late by overloadDelay, if the process has run for overloadCPUShare of that time.
	overloadTickShare, tickSmoothing = 0.5, 16
	overloadDelay, overloadCPUShare  = 100 * time.Millisecond, 0.125
	// A backoff is twice the last one if it starts within backoffResetPeriodCount of that one's end.
	minBackoffPeriodCount, maxBackoffPeriodCount, backoffResetPeriodCount = 120, 3840, 480
)

// Tick describes the time since a node's previous tick.
type Tick struct {
	// Delay is the time since this tick was due.
	Delay time.Duration
	// SyncAge is how long the running sync of the write-ahead log has taken, or 0.
	SyncAge time.Duration
	// CPUTime is what the process has used since its start.
	CPUTime time.Duration
}

// Meter measures one node.
//
// A leader is late partly because it has more work than a follower, and its successor would have the same work. So the Meter
// separates stalls, in which the process mostly did not run, from other delays. Only stalls make a node slow, but every delay counts
// against it as a successor. A host may also stall a machine only while it is busy. So a node that has given up leadership keeps
// reporting its lateness as a leader for a backoff, and leadership settles on the best replica instead of rotating.
type Meter struct {
	period time.Duration
	// tickTime, cpuTime and tickStall are those of the last tick.
	tickTime, cpuTime time.Duration
	tickStall         time.Duration
	isOverloaded      bool
	lateTickShare     float64
	current           sample
	// window holds the last complete periods, the oldest first.
	window [windowPeriodCount]sample
	// mean is that of window.
	mean   shares
	isSlow bool

	// leaderShare is reported until backoffEnd.
	leaderShare         float64
	backoff, backoffEnd time.Duration
}

// sample is one period. stallTime is a part of lateTime.
type sample struct{ duration, lateTime, stallTime, cpuTime time.Duration }

// shares holds the times of a sample as fractions of its duration.
type shares struct{ late, stall, cpu float64 }

func (s sample) getShares() shares {
	duration := float64(max(s.duration, 1))
	return shares{float64(s.lateTime) / duration, float64(s.stallTime) / duration, float64(s.cpuTime) / duration}
}

// computeMean weights all periods equally, so that a long stall counts as one period.
func computeMean(periods []sample) (mean shares) {
	count := float64(len(periods))
	for _, period := range periods {
		added := period.getShares()
		mean = shares{mean.late + added.late/count, mean.stall + added.stall/count, mean.cpu + added.cpu/count}
	}
	return mean
}

// NewMeter returns the Meter of a node that has been on time until now.
func NewMeter(period, now time.Duration) *Meter { return &Meter{period: period, tickTime: now} }

// ObserveTick reports whether the tick has ended a period, which may change every result.
func (m *Meter) ObserveTick(now time.Duration, tick Tick) (hasEndedPeriod bool) {
	elapsed, cpuTime := now-m.tickTime, tick.CPUTime-m.cpuTime
	lateTime := min(elapsed, max(0, tick.Delay-tickTolerance, tick.SyncAge-syncTolerance))
	m.tickTime, m.cpuTime, m.tickStall = now, tick.CPUTime, 0
	m.isOverloaded = m.lateTickShare >= overloadTickShare || tick.Delay >= overloadDelay && float64(cpuTime) >= overloadCPUShare*float64(elapsed)
	if m.lateTickShare -= m.lateTickShare / tickSmoothing; tick.Delay > tickTolerance {
		m.lateTickShare += 1.0 / tickSmoothing
	}
	m.current.duration += elapsed
	m.current.cpuTime += min(cpuTime, elapsed)
	if m.current.lateTime += lateTime; 2*cpuTime < elapsed {
		if m.current.stallTime += lateTime; tick.Delay > tickTolerance {
			m.tickStall = tick.Delay
		}
	}
	if m.current.duration < m.period {
		return false
	}
	copy(m.window[:], m.window[1:])
	m.window[windowPeriodCount-1], m.current = m.current, sample{}
	m.mean = computeMean(m.window[:])
	stalledCount, _ := m.summarizeStalledPeriods()
	m.isSlow = m.isSlow && m.mean.stall >= recoveryShare || stalledCount >= stalledPeriodCount && m.mean.stall >= slowShare
	return true
}

// summarizeStalledPeriods returns the number of recent periods with stalls, and their mean.
func (m *Meter) summarizeStalledPeriods() (count int, mean shares) {
	stalled := make([]sample, 0, recentPeriodCount)
	for _, period := range m.window[windowPeriodCount-recentPeriodCount:] {
		if period.getShares().stall >= minPeriodShare {
			stalled = append(stalled, period)
		}
	}
	return len(stalled), computeMean(stalled)
}

// GetTickStall returns the delay of the last tick if a stall has caused it, and otherwise 0.
func (m *Meter) GetTickStall() time.Duration { return m.tickStall }

// IsOverloaded reports whether load has delayed the last tick or most recent ones. An isolated freeze of the machine does not count.
func (m *Meter) IsOverloaded() bool { return m.isOverloaded }

// GetStallShare returns the share of the time that the node has lost to its machine.
func (m *Meter) GetStallShare() float64 { return m.mean.stall }

// IsStalling reports whether the node is slow, and its stalls continue.
func (m *Meter) IsStalling() bool {
	stalledCount, _ := m.summarizeStalledPeriods()
	return m.isSlow && stalledCount >= stalledPeriodCount
}

// IsBusy reports whether the node's own load may cause its recent stalls.
func (m *Meter) IsBusy() bool {
	_, stalled := m.summarizeStalledPeriods()
	return stalled.cpu >= busyCPUShare && stalled.stall < maxQuotaShare
}

// StartBackoff is called when the node gives up a group because it is late. The handovers of its other groups share the backoff.
func (m *Meter) StartBackoff() {
	if m.tickTime >= m.backoffEnd {
		if m.tickTime-m.backoffEnd > backoffResetPeriodCount*m.period {
			m.backoff = 0
		}
		m.backoff = min(max(2*m.backoff, minBackoffPeriodCount*m.period), maxBackoffPeriodCount*m.period)
		m.backoffEnd, m.leaderShare = m.tickTime+m.backoff, 0
	}
	// The window's mean trails a slowdown that has just begun.
	_, stalled := m.summarizeStalledPeriods()
	m.leaderShare = max(m.leaderShare, m.mean.late, stalled.late)
}

// BuildReport returns what the region's other nodes learn of this one.
func (m *Meter) BuildReport() *wire.Lateness {
	report := &wire.Lateness{LateShare: float32(m.mean.late), IsSlow: m.isSlow}
	if m.tickTime < m.backoffEnd {
		report.LeaderShare = float32(m.leaderShare)
	}
	return report
}

// PredictShare returns the late share that the node of report is expected to have as a leader. report may be nil.
func PredictShare(report *wire.Lateness) float64 {
	return float64(max(report.GetLateShare(), report.GetLeaderShare()))
}

// IsAvoided reports whether the node of report should lead only if no other can. report may be nil.
func IsAvoided(report *wire.Lateness) bool { return report.GetIsSlow() || report.GetLeaderShare() > 0 }

// IsHarmful reports whether the node of report is slow enough to tell an operator, or to be replaced. report may be nil.
func IsHarmful(report *wire.Lateness) bool {
	return report.GetIsSlow() && report.GetLateShare() >= harmfulShare
}

// IsClearlyWorse reports whether share exceeds other by more than the noise between equal machines.
func IsClearlyWorse(share, other float64) bool { return share >= 2*other+slowShare }
