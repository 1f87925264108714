package turn

import "time"

// ApplyTimer measures the time that applying a Raft entry takes on any replica.
//
// The zero value measures 0.
type ApplyTimer struct {
	// ReadClock returns the monotonic time.
	ReadClock func() time.Duration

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

// FinishEntry returns the time since StartEntry.
func (t *ApplyTimer) FinishEntry() time.Duration { return t.readClock() - t.startTime }
