package turn

import "time"

// ApplyTimer measures the time that applying a Raft entry takes on any replica.
//
// The zero value measures 0.
type ApplyTimer struct {
	// ReadClock returns the monotonic time.
	ReadClock func() time.Duration
	// Simulate, if set, returns the duration for an entry of byteCount, in place of the clock.
	Simulate func(byteCount int) time.Duration

	startTime time.Duration
}

func (t *ApplyTimer) readClock() time.Duration {
	if t.ReadClock == nil {
		return 0
	}
	return t.ReadClock()
}

// StartEntry is called before an entry is applied.
func (t *ApplyTimer) StartEntry() { t.startTime = t.readClock() }

// FinishEntry returns the duration for the entry of byteCount that has been applied since StartEntry.
func (t *ApplyTimer) FinishEntry(byteCount int) time.Duration {
	if t.Simulate != nil {
		return t.Simulate(byteCount)
	}
	return t.readClock() - t.startTime
}
