package sim

import "time"

// bottleneck limits the bandwidth of all links from one region to another. Bulk messages queue in it, and are never
// lost, as in TCP. Live messages have their own connections, so they take bandwidth but do not queue.
type bottleneck struct {
	s              *simulation
	bytesPerSecond float64
	links          []*link
	queue          []message
	// liveSize is the volume of live messages since the last bulk message started.
	liveSize int
}

// limitBandwidth adds a bottleneck from one region to another. It returns nil if there is one already.
func (s *simulation) limitBandwidth(from, to *region, bytesPerSecond float64) *bottleneck {
	b := &bottleneck{s: s, bytesPerSecond: bytesPerSecond}
	for _, sender := range from.nodes {
		for _, receiver := range to.nodes {
			path := &s.network.links[sender.index][receiver.index]
			if path.bottleneck != nil {
				return nil
			}
			path.bottleneck, b.links = b, append(b.links, path)
		}
	}
	return b
}

// enqueueMessage reports whether sent has to wait. If so, the bottleneck transmits it later.
func (b *bottleneck) enqueueMessage(sent message, bulk bool) bool {
	if !bulk {
		b.liveSize += len(sent.payload)
	} else if b.queue = append(b.queue, sent); len(b.queue) == 1 {
		b.liveSize = 0
		b.scheduleTransmission()
	}
	return bulk
}

func (b *bottleneck) scheduleTransmission() {
	size := b.liveSize + len(b.queue[0].payload)
	b.liveSize = 0
	b.s.scheduleAfter(time.Duration(float64(size)/b.bytesPerSecond*float64(time.Second)), func() {
		if len(b.queue) == 0 {
			return
		}
		b.s.network.transmitMessage(b.queue[0], true)
		if b.queue = b.queue[1:]; len(b.queue) > 0 {
			b.scheduleTransmission()
		}
	})
}

func (b *bottleneck) removeLimit() {
	for _, path := range b.links {
		path.bottleneck = nil
	}
	for _, sent := range b.queue {
		b.s.network.transmitMessage(sent, true)
	}
	b.queue = nil
}

// slowDownLinks limits the bandwidth of a region's links to about the volume of the drawn traffic.
func (i *injector) slowDownLinks() {
	slow, duration := i.drawRegion(), 3*i.drawDuration()
	bytesPerSecond := float64(drawLogUniform(i.s.random, 8<<10, 256<<10))
	i.s.logger.Info("slow links", "region", slow.nodes[0].id.Region(), "bytes_per_second", bytesPerSecond, "duration", duration)
	for _, other := range i.s.regions {
		for _, ends := range [][2]*region{{slow, other}, {other, slow}} {
			if other == slow || i.s.random.drawChance(0.25) {
				continue
			}
			if limit := i.s.limitBandwidth(ends[0], ends[1], bytesPerSecond); limit != nil {
				i.undoAfter(duration, limit.removeLimit)
			}
		}
	}
}
