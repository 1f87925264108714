package sim

import "time"

// delayLocalLinks delays one direction of some links within one region or all. Most groups keep a fast majority, so a
// client's next request overtakes the credit of its last one.
func (i *injector) delayLocalLinks() {
	s := i.s
	delay := drawLogUniform(s.random, 100*time.Millisecond, 1500*time.Millisecond)
	duration := drawLogUniform(s.random, time.Second, 4*time.Second)
	for _, home := range drawElement(s.random, s.regions, []*region{i.drawRegion()}) {
		for _, from := range home.nodes {
			for _, to := range home.nodes {
				if path := &s.network.links[from.index][to.index]; from != to && s.random.drawChance(0.15) {
					path.addDelay(delay)
					i.undoAfter(duration, func() { path.addDelay(-delay) })
				}
			}
		}
	}
}
