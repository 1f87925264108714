package sim

import (
	"slices"
	"time"
)

// addDelay may take a negative delay. New messages then overtake those in flight, which would otherwise prolong a fault
// past the heal.
func (l *link) addDelay(delay time.Duration) {
	if l.delay += delay; delay < 0 {
		l.lastArrivals = [2]time.Duration{}
	}
}

// delayQueue holds the messages of some links for delay. It empties when the fault ends, since a call that arrives
// seconds after the heal would be a new write.
type delayQueue struct {
	network *network
	delay   time.Duration
	// transmissions has one function per message, oldest first.
	transmissions []func()
}

func (q *delayQueue) enqueueMessage(sent message, bulk bool) {
	q.transmissions = append(q.transmissions, func() { q.network.transmitMessage(sent, bulk) })
	q.network.s.scheduleAfter(q.delay, q.transmitOldest)
}

func (q *delayQueue) transmitOldest() {
	if len(q.transmissions) > 0 {
		q.transmissions[0]()
		q.transmissions = q.transmissions[1:]
	}
}

// delayLinks delays links by seconds, in one direction or both, so that the clocks behind them seem to lag. The first such
// fault of a run extends the load to its end.
func (i *injector) delayLinks() {
	s, links := i.s, slices.DeleteFunc(i.drawLinks(), func(path *link) bool { return path.delayQueue != nil })
	delay := drawLogUniform(s.random, 500*time.Millisecond, 6*time.Second)
	duration := delay + s.random.drawUniform(5*time.Second)
	s.logger.Info("link delay", "delay", delay, "duration", duration)
	if s.counters["sim_fault_link_delay"] == 1 {
		i.loadEnd = max(i.loadEnd, s.now+duration)
	}
	queue := &delayQueue{network: s.network, delay: delay}
	for _, path := range links {
		path.delayQueue = queue
	}
	i.undoAfter(duration, func() {
		for _, path := range links {
			path.delayQueue = nil
		}
		for len(queue.transmissions) > 0 {
			queue.transmitOldest()
		}
	})
}
