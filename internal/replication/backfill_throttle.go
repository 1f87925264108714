package replication

import "time"

const (
	throttlePeriod = 100 * time.Millisecond
	// A period is congested if its entries took maxCommitLatency on average, from their first command until applied.
	maxCommitLatency = 20 * time.Millisecond
	// maxBackfillDivisor lets the history complete on a shard that is slow for another reason, such as its disk.
	maxBackfillDivisor = 12
)

// backfillThrottle slows the backfill that a leader sends and applies while its own commits are slow. Both cost it
// more CPU per second than its live traffic, and a region that was cut off serves every peer at once.
type backfillThrottle struct {
	periodEnd  time.Duration
	entryCount int
	latencySum time.Duration
	divisor    int
}

// getDivisor returns the number by which the rate and the window of backfill are divided.
func (t *backfillThrottle) getDivisor() int { return max(t.divisor, 1) }

func (t *backfillThrottle) observeCommit(latency, now time.Duration) {
	t.entryCount++
	t.latencySum += latency
	if now < t.periodEnd {
		return
	}
	divisor := t.getDivisor() - 1
	if t.latencySum >= time.Duration(t.entryCount)*maxCommitLatency {
		divisor = min(2*t.getDivisor(), maxBackfillDivisor)
	}
	*t = backfillThrottle{periodEnd: now + throttlePeriod, divisor: divisor}
}
