package pace

import "time"

// fullLoadByteRate is the volume of Raft entries, per second, from which a node counts as fully loaded.
const fullLoadByteRate = 800_000

// LoadMeter measures a node's load by the Raft entries that it stores. These include the other regions' postings, and
// have the same size on a leader and its followers.
type LoadMeter struct {
	periodStart time.Duration
	byteCount   int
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
