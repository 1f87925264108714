package walltime

import (
	"cmp"
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
)

const (
	// maxNodeError is the error of this node's clock that raises an alarm.
	maxNodeError = maxUncertainty + maxLead
	// maxRegionError applies to another region's clock and to timestamps, which an election also delays.
	maxRegionError = 5 * time.Second
	// An alarm needs an error that outlasts the samples.
	alarmUpdateCount = int((sampleLifetime + 2*time.Second) / updateInterval)
)

// alarmTable holds the number of consecutive updates at which each alarm's condition has held.
type alarmTable map[string]int

// getNodeError returns how far this node's wall clock is ahead of the last agreed time, or else of its region's clock.
func (a *Agreement) getNodeError() time.Duration {
	return a.own - cmp.Or(a.agreed, a.getRegionClock(), a.own)
}

// IsNodeAhead reports whether this node's wall clock is ignored for being ahead.
func (a *Agreement) IsNodeAhead() bool { return a.getNodeError() > maxNodeError }

// UpdateAlarms must follow each update of the agreement. It returns the alarms whose condition has lasted. committed is
// the highest hybrid logical clock of the node's shards.
func (a *Agreement) UpdateAlarms(cluster *config.Cluster, committed cut.Timestamp, now time.Duration) (alarms []string) {
	previous := a.alarms
	a.alarms = alarmTable{}
	countCondition := func(message string) {
		if a.alarms[message] = previous[message] + 1; a.alarms[message] >= alarmUpdateCount {
			alarms = append(alarms, message)
		}
	}
	if a.IsNodeAhead() {
		countCondition("the wall clock is ahead of the other nodes, and is clamped")
	} else if a.getNodeError() < -maxNodeError {
		countCondition("the wall clock is behind the other nodes")
	}
	region := a.getRegionClock()
	for index, clock := range a.regions[:len(cluster.Regions)] {
		if region != 0 && clock.isKnown() && (clock.low-region).Abs() > maxRegionError {
			countCondition(fmt.Sprintf("the clock of region %s differs from this region's", cluster.Regions[index].Name))
		}
	}
	switch timestamps := epoch(committed) - now; {
	case committed < cut.MinWallTimestamp:
	case a.hasMajority && timestamps > a.agreed+maxRegionError:
		countCondition("timestamps are ahead of the agreed time, and advance at half speed")
	case !a.hasMajority && region != 0 && (timestamps-region).Abs() > maxRegionError:
		countCondition("the regions agree on no time, and timestamps differ from this region's clock")
	}
	return alarms
}
