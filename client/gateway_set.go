package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// replacementDelay is how long a gateway may connect or be silent before the client connects to another. Most stalls are
	// shorter, and each handshake costs a gateway as much as 30 requests.
	replacementDelay = time.Second
	// A client compares two gateways after a random time of about reviewIntervalPerStream for each stream of the standby, which
	// so gets about 30 probes a second from all its clients. It does so ten times less often below balancedLoadPercent.
	minReviewInterval, reviewIntervalPerStream = time.Second, 30 * time.Millisecond
	balancedLoadPercent, idleReviewFactor      = 35, 10
	// minLoadDifference, in percentage points, is above the noise of a gateway's measurement.
	minLoadDifference = 6
	// A client borrows another set's gateway if both of its own have overloadPercent, and the difference is minOverflowDifference.
	// That costs the shard's leader a further batch per interval.
	overloadPercent, minOverflowDifference = 70, 20
)

// gatewayState is what the monitor keeps of one gateway for all sets.
type gatewayState struct {
	// rankKey is exponentially distributed. Its order is the client's preference.
	rankKey float64
	// usableTime is when the gateway was last usable, or was selected.
	usableTime, avoidanceEnd time.Time
	// isAvoided means that the gateway was slow, and lasts until avoidanceEnd. needsStream is set within gatewayRoute.update.
	isAvoided, needsStream bool
}

// gatewaySet is a client's choice of gateways for the shards of one set: a primary, which gets all their operations, and a standby.
// They are the first two of its ranking that work. The client swaps them if the primary stalls, or with a probability that evens out
// their loads.
type gatewaySet struct {
	primary, standby atomic.Pointer[node]

	// The other fields belong to the monitor. ranking has the set's members in the client's random order, and then all other gateways.
	ranking []*node
	// overflow, unless nil, is another set's gateway that precedes the ranking until overflowEnd.
	overflow *node
	// candidates is the buffer of listCandidates.
	candidates                          []*node
	overflowEnd, reviewTime, repeatTime time.Time
	// hasHadPair means that the set's first two gateways have answered, and isReviewing that the standby has been probed for its load.
	hasHadPair, isReviewing bool
}

// selectGateway returns the gateway for an attempt that follows one on previous, or nil.
func (s *gatewaySet) selectGateway(previous *node) *node {
	for _, gateway := range [...]*node{s.primary.Load(), s.standby.Load()} {
		if gateway != nil && gateway != previous && gateway.isUsable() {
			return gateway
		}
	}
	return nil
}

// rankGateways makes each member the first with a probability in proportion to its overlap. The other gateways follow by their distance,
// so that the clients of a set that has lost its members add the same few gateways to its leaders.
func (s *gatewaySet) rankGateways(gateways []*node, getOverlap func(*node) float64) {
	const firstOutsiderKey = 1e9
	getKey := func(gateway *node) float64 {
		overlap := getOverlap(gateway)
		if overlap > 0 {
			return gateway.rankKey / overlap
		}
		return firstOutsiderKey - overlap + gateway.rankKey
	}
	s.ranking = slices.SortedFunc(slices.Values(gateways), func(a, b *node) int { return cmp.Compare(getKey(a), getKey(b)) })
}

// listCandidates returns the ranking with the overflow gateway first, and the avoided ones last.
func (s *gatewaySet) listCandidates(now time.Time) []*node {
	if s.candidates = s.candidates[:0]; s.overflow != nil && now.Before(s.overflowEnd) && !s.overflow.isAvoided && s.overflow.isUsable() {
		s.candidates = append(s.candidates, s.overflow)
	} else {
		s.overflow = nil
	}
	for _, isAvoided := range [...]bool{false, true} {
		for _, gateway := range s.ranking {
			if gateway.isAvoided == isAvoided && gateway != s.overflow {
				s.candidates = append(s.candidates, gateway)
			}
		}
	}
	return s.candidates
}

// selectPair assigns the roles to the first two usable candidates. It asks for streams to those, and to the ones before them, so that
// a gateway which is new or has recovered gets its share of the clients.
func (s *gatewaySet) selectPair(now time.Time) {
	var pair [2]*node
	usableCount, expectedCount := 0, 0
	for _, gateway := range s.listCandidates(now) {
		isUsable := gateway.isUsable() && usableCount < len(pair)
		if !isUsable && usableCount+expectedCount >= len(pair) {
			continue
		}
		if gateway.needsStream = true; isUsable || !gateway.isSelected.Load() {
			gateway.usableTime = now
		}
		if isUsable {
			pair[usableCount] = gateway
			usableCount++
		} else if gateway.isAwaited() && now.Sub(gateway.usableTime) < replacementDelay {
			expectedCount++
		}
	}
	s.assignRoles(pair)
	s.hasHadPair = s.hasHadPair || pair[1] != nil && expectedCount == 0
}

// assignRoles keeps the primary if it is in pair and not avoided, and otherwise takes the less loaded gateway. The gateway that answers
// first has no claim against the other of the first pair, since all clients dial in the same order.
func (s *gatewaySet) assignRoles(pair [2]*node) {
	primary := s.primary.Load()
	if !s.hasHadPair {
		primary = nil
	}
	if pair[1] != nil && pair[1].isAvoided == pair[0].isAvoided &&
		(pair[1] == primary || pair[0] != primary && pair[0].getLoad()-pair[1].getLoad() >= minLoadDifference) {
		pair[0], pair[1] = pair[1], pair[0]
	}
	s.primary.Store(pair[0])
	s.standby.Store(pair[1])
}

// reviewLoads compares the primary with the standby, and with leastLoaded, the least loaded primary of all sets.
func (s *gatewaySet) reviewLoads(leastLoaded *node, now time.Time) {
	primary, standby := s.primary.Load(), s.standby.Load()
	if standby == nil {
		return
	}
	if s.isReviewing && !standby.isProbing() {
		s.isReviewing = false
		if !standby.isAvoided && drawMove(primary, standby, minLoadDifference) {
			s.primary.Store(standby)
			s.standby.Store(primary)
		} else if min(primary.getLoad(), standby.getLoad()) >= overloadPercent && drawMove(primary, leastLoaded, minOverflowDifference) {
			s.overflow, s.overflowEnd = leastLoaded, now.Add(drawAvoidanceDuration(primary))
			s.primary.Store(leastLoaded)
		}
	}
	interval := max(minReviewInterval, time.Duration(standby.streamCount.Load())*reviewIntervalPerStream)
	if s.reviewTime = cmp.Or(s.reviewTime, now.Add(rand.N(interval))); primary.getLoad() < balancedLoadPercent && now.Sub(s.reviewTime) < idleReviewFactor*interval {
		return
	}
	if !now.Before(s.reviewTime) {
		s.reviewTime, s.isReviewing = now.Add(interval/2+rand.N(interval)), true
		standby.requestProbe()
	}
}

// drawMove returns true with the probability at which the two gateways would have equal loads if all clients of source saw the same.
func drawMove(source, target *node, minDifference int) bool {
	load := source.getLoad()
	difference := load - target.getLoad()
	return difference >= minDifference && load >= balancedLoadPercent && rand.IntN(2*load) < difference
}
