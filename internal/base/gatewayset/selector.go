package gatewayset

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/ids"
)

const (
	// slowStallPercent is the reported share of stalls from which a client avoids a gateway.
	slowStallPercent = 10
	// A client leaves a slow gateway only while its other gateways are below spareCapacityPercent on average, since a queue makes more
	// payments late than stalls do. It waits for a mean of leaveDelay over the difference, so that their loads can show the moves.
	spareCapacityPercent, leaveDelay = 68, 5 * time.Second
	// A client avoids a slow gateway for one to two times the longer of these. Its clients so return one by one, with at most 10
	// handshakes a second.
	minAvoidanceDuration, avoidanceDurationPerStream = 20 * time.Second, 100 * time.Millisecond
	// EarlyRepeatInterval is the least time between two early repeats of one set's operations.
	EarlyRepeatInterval = time.Second
	// SaturatedPercent is the load from which a gateway gets no operations of a stalled or slow one.
	SaturatedPercent = 85
)

// Link is one client's connection to one gateway.
type Link interface {
	GetName() string
	// SetSelected opens or closes the stream.
	SetSelected(isSelected bool)
	IsSelected() bool
	// IsUsable reports whether the gateway is selected, answers and asks for operations. It must be safe for concurrent use.
	IsUsable() bool
	// IsNotServing reports whether the gateway is selected and answers, but asked for no operations in its last message.
	IsNotServing() bool
	// IsAwaited reports whether the gateway is connecting or silent, as opposed to refusing.
	IsAwaited() bool
	// RequestProbe asks for a message, and IsProbing reports whether that is outstanding.
	RequestProbe()
	IsProbing() bool
	// These return load_percent, stall_percent and stream_count of the gateway's last message.
	GetLoad() int
	GetStallPercent() int
	GetStreamCount() int
}

// gateway is what a Selector keeps of one Link for all sets.
type gateway struct {
	Link
	// rankKey is exponentially distributed. Its order is the client's preference.
	rankKey float64
	// usableTime is when the gateway was last usable, or was selected. probeTime is when it is next probed, if it is not serving.
	usableTime, avoidanceEnd, probeTime time.Time
	// isAvoided means that the gateway was slow, and lasts until avoidanceEnd. needsStream is set within Update.
	isAvoided, needsStream bool
}

func (g *gateway) isSlow() bool { return g.GetStallPercent() >= slowStallPercent }

func (g *gateway) getReviewInterval() time.Duration {
	return max(minReviewInterval, time.Duration(g.GetStreamCount())*reviewIntervalPerStream)
}

// probeIfNotServing is how a client learns that the gateway serves again, since a gateway only sends answers.
func (g *gateway) probeIfNotServing(random *rand.Rand, now time.Time) {
	if g.IsNotServing() && !now.Before(g.probeTime) {
		interval := g.getReviewInterval()
		g.probeTime = now.Add(interval/2 + drawDuration(random, interval))
		g.RequestProbe()
	}
}

// Listing is what all clients derive the sets from. Their own lists of links may differ, by their endpoints files. The zero value
// gives one set.
type Listing struct {
	SortedNames []string
	ShardCount  int
}

// table is immutable.
type table struct {
	layout Layout
	sets   []*set
}

// Selector chooses one client's gateways. Only SelectGateway is safe for concurrent use.
type Selector struct {
	random     *rand.Rand
	table      atomic.Pointer[table]
	gateways   []*gateway
	updateTime time.Time
}

// NewSelector returns a Selector without links.
func NewSelector(random *rand.Rand) *Selector {
	s := &Selector{random: random}
	s.table.Store(&table{sets: []*set{{}}})
	return s
}

// SelectGateway returns the gateway for an attempt on accountID that follows one on previous, or nil. If the account's set has none,
// any other set serves. Without accountID, rotation chooses the set.
func (s *Selector) SelectGateway(accountID string, previous Link, rotation uint32) Link {
	current := s.table.Load()
	start := int(rotation % uint32(len(current.sets)))
	if accountID != "" && len(current.sets) > 1 {
		start = current.layout.GetSet(ids.GetShard(accountID, current.layout.ShardCount))
	}
	for offset := range current.sets {
		if selected := current.sets[(start+offset)%len(current.sets)].selectGateway(previous); selected != nil {
			return selected.Link
		}
	}
	return nil
}

// SetGateways ranks links for each set of listing. Known links keep their ranks, and their roles unless the number of sets changes.
func (s *Selector) SetGateways(links []Link, listing Listing) {
	s.gateways = slices.DeleteFunc(s.gateways, func(known *gateway) bool { return !slices.Contains(links, known.Link) })
	for _, link := range links {
		if !slices.ContainsFunc(s.gateways, func(known *gateway) bool { return known.Link == link }) {
			s.gateways = append(s.gateways, &gateway{Link: link, rankKey: s.random.ExpFloat64()})
		}
	}
	layout, sets := Layout{GatewayCount: len(listing.SortedNames), ShardCount: listing.ShardCount}, s.table.Load().sets
	if setCount := layout.CountSets(); setCount != len(sets) {
		primary := sets[0].primary.Load()
		sets = make([]*set, setCount)
		for index := range sets {
			sets[index] = new(set)
			sets[index].primary.Store(primary)
		}
	}
	for index, ranked := range sets {
		ranked.rankGateways(s.gateways, func(candidate *gateway) float64 {
			if len(sets) == 1 {
				return 1
			}
			if position, isListed := slices.BinarySearch(listing.SortedNames, candidate.GetName()); isListed {
				return layout.GetOverlap(index, position)
			}
			return -float64(layout.GatewayCount)
		})
	}
	s.table.Store(&table{layout, sets})
}

// Update must run several times a second. It selects the links that need a stream and, if balancesLoads, compares their loads. It
// returns the least loaded primary, or nil if no gateway is usable.
func (s *Selector) Update(now time.Time, balancesLoads bool) Link {
	s.avoidSlowGateways(now)
	s.updateTime = now
	sets := s.table.Load().sets
	var leastLoaded *gateway
	for _, current := range sets {
		current.selectPair(s.random, now)
		if primary := current.primary.Load(); primary != nil && (leastLoaded == nil || primary.GetLoad() < leastLoaded.GetLoad()) {
			leastLoaded = primary
		}
	}
	for _, candidate := range s.gateways {
		candidate.SetSelected(candidate.needsStream)
		candidate.needsStream = false
		candidate.probeIfNotServing(s.random, now)
	}
	if leastLoaded == nil {
		return nil
	}
	for _, current := range sets {
		if balancesLoads {
			current.reviewLoads(s.random, now)
			current.checkOverflow(s.random, leastLoaded, now)
		}
	}
	return leastLoaded.Link
}

// avoidSlowGateways moves the gateways that report stalls to the end of all rankings, but never more than half of them. Each client
// then goes to the next of its own ranking, so they spread.
func (s *Selector) avoidSlowGateways(now time.Time) {
	avoidedCount := 0
	for _, candidate := range s.gateways {
		if candidate.isAvoided = candidate.isAvoided && now.Before(candidate.avoidanceEnd); candidate.isAvoided {
			avoidedCount++
		}
	}
	for _, candidate := range s.gateways {
		if avoidedCount >= len(s.gateways)/2 || candidate.isAvoided || !candidate.isSlow() || !candidate.IsUsable() {
			continue
		}
		if drawDuration(s.random, leaveDelay) < min(now.Sub(s.updateTime), leaveDelay)*time.Duration(s.estimateSpareCapacity(candidate)) {
			candidate.isAvoided, candidate.avoidanceEnd = true, now.Add(drawAvoidanceDuration(s.random, candidate))
			avoidedCount++
		}
	}
}

// estimateSpareCapacity returns how far the mean load of the gateways with at most half the stalls of slow is below spareCapacityPercent,
// or 0 if there are none. If the client knows only one other, and that is slow too, it assumes that a third has some.
func (s *Selector) estimateSpareCapacity(slow *gateway) int {
	const assumedCapacity = 10
	otherCount, betterCount, totalLoad := 0, 0, 0
	for _, other := range s.gateways {
		if other == slow || other.isAvoided || !other.IsUsable() {
			continue
		}
		if otherCount++; 2*other.GetStallPercent() <= slow.GetStallPercent() {
			betterCount, totalLoad = betterCount+1, totalLoad+other.GetLoad()
		}
	}
	switch {
	case betterCount > 0:
		return spareCapacityPercent - totalLoad/betterCount
	case otherCount == 1 && len(s.gateways) > 2:
		return assumedCapacity
	default:
		return 0
	}
}

func drawAvoidanceDuration(random *rand.Rand, avoided *gateway) time.Duration {
	duration := max(minAvoidanceDuration, time.Duration(avoided.GetStreamCount())*avoidanceDurationPerStream)
	return duration + drawDuration(random, duration)
}

// AdmitEarlyRepeat reports whether the operations of a stalled gateway may move before the silence timeout. In an overload, every
// gateway seems stalled, and the repeats would add to it.
func (s *Selector) AdmitEarlyRepeat(stalled Link, now time.Time) bool {
	sets := s.table.Load().sets
	affected := sets[max(0, slices.IndexFunc(sets, func(current *set) bool {
		primary := current.primary.Load()
		return primary != nil && primary.Link == stalled
	}))]
	if other := affected.selectGateway(stalled); other == nil || other.GetLoad() >= SaturatedPercent || now.Before(affected.repeatTime) {
		return false
	}
	affected.repeatTime = now.Add(EarlyRepeatInterval)
	return true
}
