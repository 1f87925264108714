package turn

import "time"

// leaderSampleInterval is prime, so that the samples do not follow a pattern in the postings.
const leaderSampleInterval = 17

// ApplyTimer measures the time that applying a Raft entry takes on any replica. It deducts the work that only a leader
// does meanwhile. That comes in steps of under a microsecond, so only one in leaderSampleInterval is timed.
//
// The zero value measures 0.
type ApplyTimer struct {
	// ReadClock returns the monotonic time.
	ReadClock func() time.Duration
	// Simulate, if set, returns the duration for an entry of byteCount, in place of the clock.
	Simulate func(byteCount int) time.Duration

	startTime, leaderTime time.Duration
	leaderStepCount       int
}

func (t *ApplyTimer) readClock() time.Duration {
	if t.ReadClock == nil {
		return 0
	}
	return t.ReadClock()
}

// StartEntry is called before an entry is applied.
func (t *ApplyTimer) StartEntry() { t.startTime, t.leaderTime = t.readClock(), 0 }

// RunLeaderStep calls step, whose duration does not count.
func (t *ApplyTimer) RunLeaderStep(step func()) {
	if t.leaderStepCount++; t.leaderStepCount%leaderSampleInterval != 0 {
		step()
		return
	}
	// The second reading shows the cost of the clock itself.
	firstTime, startTime := t.readClock(), t.readClock()
	step()
	t.leaderTime += leaderSampleInterval * max(0, t.readClock()-startTime-(startTime-firstTime))
}

// FinishEntry returns the duration for the entry of byteCount that has been applied since StartEntry.
func (t *ApplyTimer) FinishEntry(byteCount int) time.Duration {
	if t.Simulate != nil {
		return t.Simulate(byteCount)
	}
	return max(0, t.readClock()-t.startTime-t.leaderTime)
}
