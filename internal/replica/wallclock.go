package replica

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
)

const (
	// maxClockLead is how far the wall time in a proposal may be ahead of the other nodes.
	maxClockLead = 500 * time.Millisecond
	// clockSampleLifetime is how long a peer's wall time counts after its last message.
	clockSampleLifetime = 10 * time.Second
	clockUpdateInterval = 250 * time.Millisecond
	// The alarm needs a lead that outlasts the samples, because messages that were queued during a pause carry old times.
	alarmUpdateCount = int((clockSampleLifetime + 2*time.Second) / clockUpdateInterval)
)

// wallClock clamps the node's wall time to that of its peers. A hybrid logical clock never goes back, so one node's
// wrong wall time would otherwise stay in every region's timestamps.
//
// It works with epochs: a wall time less this node's monotonic time. A step of the local clock between two updates
// therefore has no effect on the limit.
type wallClock struct {
	host    *Host
	samples map[config.NodeID]clockSample
	// epochLimit is the highest epoch that proposals may use.
	epochLimit int64
	updateTime time.Duration
	// leadCount is the number of consecutive updates at which this node was ahead.
	leadCount int
}

type clockSample struct {
	epoch int64
	time  time.Duration
}

func newWallClock(host *Host) wallClock {
	return wallClock{host: host, samples: map[config.NodeID]clockSample{}}
}

func (c *wallClock) observePeer(node config.NodeID, wallTime int64) {
	if _, known := c.samples[node]; !known {
		c.updateTime = 0
	}
	c.samples[node] = clockSample{epoch: wallTime - int64(c.host.now), time: c.host.now}
}

// handleTick sets the limit from the median of this region's nodes, and from the median of the regions' medians.
func (c *wallClock) handleTick() {
	host := c.host
	if host.now < c.updateTime {
		return
	}
	ownEpoch := host.Clock.WallTime() - int64(host.now)
	epochs := make([][]int64, host.regionCount)
	epochs[host.region] = append(epochs[host.region], ownEpoch)
	for node, sample := range c.samples {
		if host.now-sample.time < clockSampleLifetime {
			epochs[node.Region()] = append(epochs[node.Region()], sample.epoch)
		}
	}
	var medians []int64
	for _, regionEpochs := range epochs {
		if len(regionEpochs) > 0 {
			medians = append(medians, getLowMedian(regionEpochs))
		}
	}
	c.epochLimit = min(getLowMedian(epochs[host.region]), getLowMedian(medians)) + int64(maxClockLead)
	c.updateTime = host.now + clockUpdateInterval
	if ownEpoch <= c.epochLimit+int64(maxClockLead) {
		c.leadCount = 0
		return
	}
	host.counters["clock_clamps"]++
	if c.leadCount++; c.leadCount >= alarmUpdateCount {
		host.raiseAlarm("the wall clock is ahead of the other nodes, and is clamped")
	}
}

func getLowMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (c *wallClock) getTimestamp() cut.Timestamp {
	return cut.Timestamp(max(0, min(c.host.Clock.WallTime(), c.epochLimit+int64(c.host.now))))
}
