// Package walltime decides which time a node may put into a Raft entry. It reads no clock itself.
//
// A hybrid logical clock never goes back, and reaches every region. So time jumps forward only as far as the clocks of a
// majority of all regions have come, and otherwise advances by monotonic time. A region's clock is that of a majority
// of its zones.
//
// Another node's clock is known as an interval, whose width is a round trip. Any majority includes a right clock, so an
// interval that covers a majority contains the true time.
//
// The package works with epochs: a wall time in Unix nanoseconds, less this node's monotonic time.
package walltime

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
)

const (
	// The agreed time is at most maxUncertainty behind the true time, and at most maxLead ahead. A hold can therefore
	// expire early by their sum.
	maxUncertainty = 750 * time.Millisecond
	maxLead        = 250 * time.Millisecond
	// sampleLifetime is how long a peer's time counts after the message that brought it.
	sampleLifetime = 10 * time.Second
	updateInterval = 250 * time.Millisecond
	// minZoneQuorum keeps a single host from setting its region's clock.
	minZoneQuorum = 2
	// hashMultiplier is that of Fibonacci hashing.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// epoch is 0 if it is unknown.
type epoch = time.Duration

// interval holds the bounds of a clock.
type interval struct{ low, high epoch }

func (i interval) isKnown() bool { return i.low != 0 }

// Agreement is one node's view of the cluster's clocks.
type Agreement struct {
	self config.NodeID
	// origin is added to the monotonic time in messages. It is a hash of own, so an echo from before a restart or a
	// suspension is far off.
	origin     uint64
	peers      map[config.NodeID]*peerClock
	updateTime time.Duration

	own epoch
	// regions holds each region's clock.
	regions [config.MaxRegions]interval
	// agreed is the last time on which a majority of the regions agreed, and hasMajority means that it still does.
	agreed      epoch
	hasMajority bool
	// ownMajority is unknown unless this node's own samples have a majority. Only that is passed on, so that no time circulates.
	ownMajority interval
	// sharesMajority means that the cluster has several regions, and version.V7.
	sharesMajority bool
	// floor is the latest time that is known not to be in the future, and lowest the earliest of any source.
	floor, lowest epoch
	// isFloorCurrent means that floor continues an agreed time.
	isFloorCurrent bool
	// recorded is the latest time that the node's committed timestamps have shown before it had an agreed time.
	recorded epoch
	// adoptionTime is when a gateway last took floor from a leader.
	adoptionTime time.Duration
	alarms       alarmTable
}

// NewAgreement returns the Agreement of a node that has received no peer's time.
func NewAgreement(self config.NodeID) *Agreement {
	return &Agreement{self: self, peers: map[config.NodeID]*peerClock{}, alarms: alarmTable{}}
}

// UpdateTime takes a reading of this node's clocks, and recomputes the agreement if that is due. It must precede the
// first FillEnvelope.
func (a *Agreement) UpdateTime(cluster *config.Cluster, wallTime int64, now time.Duration) (isUpdated bool) {
	own := epoch(wallTime) - now
	if a.own == 0 || (own-a.own).Abs() > maxLead {
		// A step of the wall clock looks the same as a suspension that stopped the monotonic clock, which shifts every
		// epoch and hides the delay of the messages that waited.
		clear(a.peers)
		a.origin, a.isFloorCurrent = uint64(own)*hashMultiplier, false
	} else if now < a.updateTime {
		return false
	}
	a.own, a.updateTime = own, now+updateInterval
	a.updateRegions(cluster, now)
	var known []interval
	lifecycles := cluster.GetLifecycles()
	for region, clock := range a.regions {
		if clock.isKnown() && lifecycles.IsMember(region) {
			known, a.lowest = append(known, clock), min(a.lowest, clock.low)
		}
	}
	// The process started after the cluster was created, which bounds the error of a region that is alone and ahead.
	if createTime, isKnown := cluster.GetCreateTime(); isKnown {
		a.lowest = min(a.lowest, epoch(createTime.UnixNano()))
	}
	majority, hasOwnMajority := findQuorumTime(known, lifecycles.CountMembers()/2+1)
	a.ownMajority, a.sharesMajority = interval{}, lifecycles.CountMembers() > 1 && cluster.ClusterVersion >= version.V7
	if hasOwnMajority {
		a.ownMajority = majority
	} else {
		a.floor, majority = max(a.floor, majority.low), a.findPeerMajority(now)
	}
	if a.hasMajority = majority.isKnown(); !a.hasMajority {
		return true
	}
	// A nearby clock is more precise, since a lower bound is behind by the delay of its message.
	a.agreed = majority.low
	for _, nearby := range []epoch{a.getRegionClock(), own} {
		if nearby <= majority.low+maxLead {
			a.agreed = max(a.agreed, nearby)
		}
	}
	a.floor, a.isFloorCurrent = a.agreed, true
	return true
}

// updateRegions sets regions, and sets lowest from this region alone.
func (a *Agreement) updateRegions(cluster *config.Cluster, now time.Duration) {
	byRegion, byZone := make([][]interval, len(a.regions)), map[string][]interval{}
	addVote := func(id config.NodeID, clock interval) {
		if node := cluster.GetNode(id); id.Region() != a.self.Region() {
			byRegion[id.Region()] = append(byRegion[id.Region()], clock)
		} else if node != nil && !node.Witness { // A witness shares the host of another node.
			byZone[node.Zone] = append(byZone[node.Zone], clock)
		}
	}
	addVote(a.self, interval{a.own, a.own})
	for id, peer := range a.peers {
		if peer.hasSample(now) {
			addVote(id, peer.sample)
		}
	}
	for region, clocks := range byRegion {
		a.regions[region] = getLowMedian(clocks)
	}
	var zones []interval
	for clocks := range maps.Values(byZone) {
		zones = append(zones, getLowMedian(clocks))
	}
	clock, isAgreed := findQuorumTime(zones, max(minZoneQuorum, len(zones)/2+1))
	if a.lowest = cmp.Or(clock.low, a.own); isAgreed {
		a.regions[a.self.Region()] = clock
	}
}

func (a *Agreement) getRegionClock() epoch { return a.regions[a.self.Region()].low }

// GetNodeTime returns this node's own wall clock at the monotonic time now, which no other node has checked.
func (a *Agreement) GetNodeTime(now time.Duration) time.Duration { return a.own + now }

// GetRegionTime returns the clock of this node's region at the monotonic time now, or the node's own if the zones agree on none.
func (a *Agreement) GetRegionTime(now time.Duration) time.Duration {
	return cmp.Or(a.getRegionClock(), a.own) + now
}

// ObserveCommitted takes the newest timestamp of the node's shards.
func (a *Agreement) ObserveCommitted(committed cut.Timestamp, now time.Duration) {
	if a.agreed != 0 {
		a.recorded = 0
	} else if committed >= cut.MinWallTimestamp {
		a.recorded = max(a.recorded, epoch(committed)-now)
	}
}

// GetClockLag returns by how much this node's wall clock is behind the agreed time. Without one, it compares the clock with the last
// agreed time, or else the committed timestamps, and with the region's clock. isKnown is false if the node has had none of them.
func (a *Agreement) GetClockLag() (lag time.Duration, isKnown bool) {
	reference := a.getReference()
	return max(reference-a.own, 0), reference != 0
}

func (a *Agreement) getReference() epoch {
	if a.hasMajority {
		return a.floor
	}
	return max(a.floor, a.recorded, a.getRegionClock())
}

// HasAgreedTime reports whether the node knows the time.
func (a *Agreement) HasAgreedTime() bool { return a.hasMajority }

// findQuorumTime returns the latest time that quorum of the clocks have reached, or 0, and the earliest that as many
// have not passed. They agree if those are at most maxUncertainty apart. A clock that is far behind does not count.
func findQuorumTime(clocks []interval, quorum int) (bounds interval, isAgreed bool) {
	if len(clocks) < quorum {
		return interval{}, false
	}
	sortClocks(clocks)
	bounds.low = clocks[len(clocks)-quorum].low
	var highs []epoch
	for _, clock := range clocks {
		if clock.low >= bounds.low-maxUncertainty {
			highs = append(highs, clock.high)
		}
	}
	slices.Sort(highs)
	bounds.high = highs[quorum-1]
	return bounds, bounds.high-bounds.low <= maxUncertainty
}

func sortClocks(clocks []interval) {
	slices.SortFunc(clocks, func(a, b interval) int { return cmp.Or(cmp.Compare(a.low, b.low), cmp.Compare(a.high, b.high)) })
}

func getLowMedian(clocks []interval) interval {
	if len(clocks) == 0 {
		return interval{}
	}
	sortClocks(clocks)
	return clocks[(len(clocks)-1)/2]
}

func getTimestamp(clock epoch, now time.Duration) uint64 {
	if clock == 0 {
		return 0
	}
	return uint64(max(0, clock+now))
}
