package admission

import "time"

const (
	// A batch is present while some client has minBatchSize writes outstanding.
	minBatchSize = minWindowSize / 2
	// A client is heavy if it has 1/heavyShareDivisor of the outstanding writes of the largest batch, or initialWindowSize of them.
	heavyShareDivisor = 4
	// sharingLifetime is how long a light client keeps the window short after a write.
	sharingLifetime = time.Second
	// heavyLifetime is how long a client stays heavy. It is shorter, so a light client's burst after a stall does not end the sharing.
	heavyLifetime = sharingLifetime / 2
	// confirmationDelay is how long after a write its client must not become heavy. The first writes of a batch look like a light client's.
	confirmationDelay = 150 * time.Millisecond
)

// sharingState tells whether light clients share the leader with a batch. unconfirmed means that a few writes suggest so.
type sharingState uint8

const (
	exclusive sharingState = iota
	unconfirmed
	shared
)

// classifier tells light clients, which need a short window, from heavy ones, which need only throughput.
//
// An empty queue does not make a client light: a batch sends in bursts, over several connections and gateways, and each of its queues
// is empty at times. Among equal clients a short window would only move the wait into the queue.
type classifier struct {
	// heavyUntil is indexed by getClientSlot.
	heavyUntil [1 << clientSlotBits]time.Duration
	// peakCount is the most outstanding writes of one client. It halves at peakUntil.
	peakCount int
	peakUntil time.Duration
	// candidateSlot is that of a client that was not heavy confirmationDelay before confirmationTime, which is 0 if there is none.
	candidateSlot    uint32
	confirmationTime time.Duration
	// lightUntil is sharingLifetime after the last confirmation. One before then sets sharedUntil too: a shorter window cannot help a single write.
	lightUntil, sharedUntil time.Duration
}

// observeWrite takes the number of writes that the client of slot has proposed or waiting.
func (c *classifier) observeWrite(now time.Duration, slot uint32, outstandingCount int) {
	if outstandingCount >= c.peakCount || now >= c.peakUntil {
		c.peakCount, c.peakUntil = max(outstandingCount, c.peakCount/2), now+heavyLifetime
	}
	if c.confirmationTime != 0 && now >= c.confirmationTime {
		if c.confirmationTime < c.lightUntil {
			c.sharedUntil = c.confirmationTime + sharingLifetime
		}
		c.lightUntil, c.confirmationTime = c.confirmationTime+sharingLifetime, 0
	}
	if outstandingCount >= min(max(c.peakCount, minBatchSize)/heavyShareDivisor, initialWindowSize) {
		if c.heavyUntil[slot] = now + heavyLifetime; slot == c.candidateSlot {
			c.confirmationTime = 0
		}
	} else if c.confirmationTime == 0 && now >= c.heavyUntil[slot] {
		c.candidateSlot, c.confirmationTime = slot, now+confirmationDelay
	}
}

func (c *classifier) getState(now time.Duration) sharingState {
	switch {
	case c.peakCount < minBatchSize:
		return exclusive
	case now < c.sharedUntil:
		return shared
	case now < c.lightUntil || c.confirmationTime != 0:
		return unconfirmed
	default:
		return exclusive
	}
}
