package pace

import "time"

// fullLoadByteRate is the volume of Raft entries, per second, from which a node counts as fully loaded.
const fullLoadByteRate = 800_000

// LoadMeter measures a node's load by the Raft entries that it stores. These include the other regions' postings, and
// have the same size on a leader and its followers.
type LoadMeter struct {
	periodStart time.Duration
	byteCount   int
	// utilization is smoothed.
	utilization float64
}

// AddBytes counts stored entries.
func (m *LoadMeter) AddBytes(count int) { m.byteCount += count }

// FinishPeriod returns the load since its last result, from 0 to 1. It returns false if that was less than a period ago.
func (m *LoadMeter) FinishPeriod(now time.Duration) (load float64, isDue bool) {
	elapsed := now - m.periodStart
	if elapsed < period {
		return 0, false
	}
	load = min(1, float64(m.byteCount)/elapsed.Seconds()/fullLoadByteRate)
	m.periodStart, m.byteCount = now, 0
	return load, true
}

// ObserveUtilization takes the busy fraction of the CPU in one period, and returns the load that it shows, from 0 to 1. The rounds of
// several shards saturate a node with few bytes, since each costs its packets and a sync (journal/slow-machines.md).
func (m *LoadMeter) ObserveUtilization(utilization float64) (load float64) {
	m.utilization += smoothingFactor * (min(utilization, 1) - m.utilization)
	return getPressure(m.utilization, relaxedUtilization, loadedUtilization)
}
