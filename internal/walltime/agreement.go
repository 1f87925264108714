// Package walltime decides which time a node may put into a Raft entry. It reads no clock itself.
//
// A hybrid logical clock never goes back, and reaches every region. So time jumps forward only as far as the clocks of a
// majority of all regions have come, and otherwise advances by monotonic time. A region's clock is that of a majority
// of its zones.
//
// The package works with epochs: a wall time in Unix nanoseconds, less this node's monotonic time.
package walltime

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/config"
)

const (
	// Tolerance is the largest difference between two clocks that agree. It includes the delay of a message.
	Tolerance = 500 * time.Millisecond
	// sampleLifetime is how long a peer's time counts after its last message.
	sampleLifetime = 10 * time.Second
	// backwardStepDelay is how long a peer must report an earlier time before it counts, since a delayed message does too.
	backwardStepDelay = 2 * time.Second
	updateInterval    = 250 * time.Millisecond
	// minZoneQuorum keeps a single host from setting its region's clock.
	minZoneQuorum = 2
)

// epoch is 0 if it is unknown.
type epoch = time.Duration

type sample struct {
	epoch       epoch
	receiveTime time.Duration
	// stepTime is when the peer began to report a lower epoch, or 0.
	stepTime time.Duration
}

// Agreement is one node's view of the cluster's clocks.
type Agreement struct {
	self       config.NodeID
	samples    map[config.NodeID]sample
	updateTime time.Duration
	// sampleTime is when own was read.
	sampleTime time.Duration

	own epoch
	// regions holds each region's clock.
	regions []epoch
	// agreed is the last time on which a majority of the regions agreed, and hasMajority means that it still does.
	agreed      epoch
	hasMajority bool
	// confirmed is the last agreed time for which HasAgreedTime held.
	confirmed epoch
	// disagreementTime is the updateTime of the last update without a majority, or after a pause.
	disagreementTime time.Duration
	// floor is the latest time that is known not to be in the future, and lowest the earliest of any region.
	floor, lowest epoch
	alarms        alarmTable
}

// NewAgreement returns the Agreement of a node that has heard from no peer.
func NewAgreement(self config.NodeID, regionCount int) *Agreement {
	return &Agreement{self: self, samples: map[config.NodeID]sample{}, regions: make([]epoch, regionCount), alarms: alarmTable{}}
}

// GetReportedTime returns the time for a message to peer: this node's within the region, and otherwise the region's, or 0
// if its zones disagree.
func (a *Agreement) GetReportedTime(peer config.NodeID, now time.Duration) int64 {
	reported := a.own
	if peer.Region() != a.self.Region() {
		reported = a.regions[a.self.Region()]
	}
	return int64(getTimestamp(reported, now))
}

// ObservePeer records the GetReportedTime of peer.
func (a *Agreement) ObservePeer(peer config.NodeID, reportedTime int64, now time.Duration) {
	if reportedTime <= 0 {
		return
	}
	previous, next := a.samples[peer], sample{epoch: epoch(reportedTime) - now, receiveTime: now}
	switch {
	case previous.epoch == 0:
		a.updateTime = 0
	case next.epoch >= previous.epoch-Tolerance/2:
	case previous.stepTime == 0:
		next, next.stepTime = previous, now
	case now-previous.stepTime < backwardStepDelay:
		return
	}
	a.samples[peer] = next
}

// UpdateTime takes a reading of this node's clocks, and recomputes the agreement if that is due.
func (a *Agreement) UpdateTime(cluster *config.Cluster, wallTime int64, now time.Duration) (isUpdated bool) {
	own := epoch(wallTime) - now
	if a.own != 0 && (own-a.own).Abs() > Tolerance {
		// A step of the wall clock looks the same as a suspension that stopped the monotonic clock, and so shifted every epoch.
		clear(a.samples)
	} else if now < a.updateTime {
		return false
	}
	if now-a.sampleTime > sampleLifetime {
		a.disagreementTime = now + updateInterval
	}
	a.own, a.sampleTime, a.updateTime = own, now, now+updateInterval
	a.updateRegions(cluster, now)
	region := a.regions[a.self.Region()]
	known := slices.DeleteFunc(slices.Clone(a.regions), func(clock epoch) bool { return clock == 0 })
	a.lowest = slices.Min(append(slices.Clone(known), a.lowest))
	// The last agreed time continues unless the nearest known clock is behind it. After a pause that is this node's.
	nearest := cmp.Or(region, own)
	if a.floor, a.hasMajority = findQuorumTime(known, len(a.regions)/2+1); !a.hasMajority {
		a.floor, a.disagreementTime = max(a.floor, min(max(a.agreed, a.confirmed), nearest)), a.updateTime
		return true
	}
	// A nearby clock is more precise, since a sample is behind by the delay of its message.
	a.agreed = a.floor
	for _, nearby := range []epoch{region, own} {
		if nearby <= a.floor+Tolerance {
			a.agreed = max(a.agreed, nearby)
		}
	}
	if a.HasAgreedTime() {
		a.confirmed = a.agreed
	}
	a.floor = max(a.agreed, min(a.confirmed, nearest))
	return true
}

// updateRegions sets regions, and sets lowest from this region alone.
func (a *Agreement) updateRegions(cluster *config.Cluster, now time.Duration) {
	byRegion, byZone := make([][]epoch, len(a.regions)), map[string][]epoch{}
	addVote := func(id config.NodeID, clock epoch) {
		if node := cluster.GetNode(id); id.Region() != a.self.Region() {
			byRegion[id.Region()] = append(byRegion[id.Region()], clock)
		} else if node != nil && !node.Witness { // A witness shares the host of another node.
			byZone[node.Zone] = append(byZone[node.Zone], clock)
		}
	}
	addVote(a.self, a.own)
	for peer, received := range a.samples {
		if now-received.receiveTime < sampleLifetime {
			addVote(peer, received.epoch)
		}
	}
	for region, clocks := range byRegion {
		a.regions[region] = getLowMedian(clocks)
	}
	var zones []epoch
	for clocks := range maps.Values(byZone) {
		zones = append(zones, getLowMedian(clocks))
	}
	clock, isAgreed := findQuorumTime(zones, max(minZoneQuorum, len(zones)/2+1))
	if a.lowest = clock; isAgreed {
		a.regions[a.self.Region()] = clock
	} else if clock == 0 {
		a.lowest = a.own
	}
}

// HasAgreedTime reports whether the node knows the time. A majority that differs from this node's clock, or is behind
// this region's, counts only once it has outlasted the samples, because delayed messages look the same.
func (a *Agreement) HasAgreedTime() bool {
	region := a.regions[a.self.Region()]
	isConfirmedLocally := region != 0 && region <= a.agreed+Tolerance && (a.own-a.agreed).Abs() <= Tolerance
	return a.hasMajority && (isConfirmedLocally || a.updateTime-a.disagreementTime > sampleLifetime)
}

// findQuorumTime returns the latest time that quorum of the clocks have reached, or 0, and whether as many agree with it.
func findQuorumTime(clocks []epoch, quorum int) (reached epoch, isAgreed bool) {
	if len(clocks) < quorum {
		return 0, false
	}
	slices.Sort(clocks)
	reached = clocks[len(clocks)-quorum]
	for _, clock := range clocks {
		if (clock - reached).Abs() <= Tolerance {
			quorum--
		}
	}
	return reached, quorum <= 0
}

func getLowMedian(clocks []epoch) epoch {
	median, _ := findQuorumTime(clocks, len(clocks)/2+1)
	return median
}

func getTimestamp(clock epoch, now time.Duration) uint64 {
	if clock == 0 {
		return 0
	}
	return uint64(max(0, clock+now))
}
