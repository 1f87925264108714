package sim

import "time"

// addDelay may take a negative delay. New messages then overtake those in flight, which would otherwise prolong a fault
// past the heal.
func (l *link) addDelay(delay time.Duration) {
	if l.delay += delay; delay < 0 {
		l.lastArrivals = [2]time.Duration{}
	}
}

// delayLinks delays links by seconds, in one direction or both, so that the clocks behind them seem to lag. The first such
// fault of a run extends the load to its end.
func (i *injector) delayLinks() {
	s, links := i.s, i.drawLinks()
	delay := drawLogUniform(s.random, 500*time.Millisecond, 6*time.Second)
	duration := delay + s.random.drawUniform(5*time.Second)
	s.logger.Info("link delay", "delay", delay, "duration", duration)
	if s.counters["sim_fault_link_delay"] == 1 {
		i.loadEnd = max(i.loadEnd, s.now+duration)
	}
	for _, path := range links {
		path.addDelay(delay)
	}
	i.undoAfter(duration, func() {
		for _, path := range links {
			path.addDelay(-delay)
		}
	})
}
