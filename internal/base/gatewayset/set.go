package gatewayset

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// ReplacementDelay is how long a gateway may connect or be silent before the client connects to another. Most stalls are
	// shorter, and each handshake costs a gateway as much as 30 requests.
	ReplacementDelay = time.Second
	// A client compares two gateways after a random time of about reviewIntervalPerStream for each stream of the standby, which
	// so gets about 30 probes a second from all its clients. It does so ten times less often below balancedLoadPercent.
	minReviewInterval, reviewIntervalPerStream = time.Second, 30 * time.Millisecond
	balancedLoadPercent, idleReviewFactor      = 35, 10
	// minLoadDifference, in percentage points, is above the noise of a gateway's measurement.
	minLoadDifference = 6
	// A client moves to another set's primary if its own has overloadPercent, and the difference is minOverflowDifference. That costs
	// the shard's leader a further batch per interval. It needs no probe, so it is checked about every overflowInterval.
	overloadPercent, minOverflowDifference = 70, 20
	// From returnPercent, a client without such a primary returns to a slow gateway.
	returnPercent    = 76
	overflowInterval = 500 * time.Millisecond
)

// set is a client's choice of gateways for the shards of one set: a primary, which gets all their operations, and a standby.
// They are the first two of its ranking that work. The client swaps them if the primary stalls, or with a probability that evens out
// their loads.
type set struct {
	primary, standby atomic.Pointer[gateway]

	// The other fields belong to Selector.Update. ranking has the set's members in the client's random order, and then all other gateways.
	ranking []*gateway
	// overflow, unless nil, is another set's gateway that precedes the ranking until overflowEnd.
	overflow *gateway
	// candidates is the buffer of listCandidates.
	candidates                                        []*gateway
	overflowEnd, overflowTime, reviewTime, repeatTime time.Time
	// hasHadPair means that the set's first two gateways have answered, and isReviewing that the standby has been probed for its load.
	hasHadPair, isReviewing bool
}

// selectGateway returns the gateway for an attempt that follows one on previous, or nil.
func (s *set) selectGateway(previous Link) *gateway {
	for _, candidate := range [...]*gateway{s.primary.Load(), s.standby.Load()} {
		if candidate != nil && candidate.Link != previous && candidate.IsUsable() {
			return candidate
		}
	}
	return nil
}

// rankGateways makes each member the first with a probability in proportion to its overlap. The other gateways follow by their distance,
// so that the clients of a set that has lost its members add the same few gateways to its leaders.
func (s *set) rankGateways(gateways []*gateway, getOverlap func(*gateway) float64) {
	const firstOutsiderKey = 1e9
	getKey := func(candidate *gateway) float64 {
		overlap := getOverlap(candidate)
		if overlap > 0 {
			return candidate.rankKey / overlap
		}
		return firstOutsiderKey - overlap + candidate.rankKey
	}
	s.ranking = slices.SortedFunc(slices.Values(gateways), func(a, b *gateway) int { return cmp.Compare(getKey(a), getKey(b)) })
}

// listCandidates returns the ranking with the overflow gateway first, and the avoided ones last.
func (s *set) listCandidates(now time.Time) []*gateway {
	if s.candidates = s.candidates[:0]; s.overflow != nil && now.Before(s.overflowEnd) && !s.overflow.isAvoided && s.overflow.IsUsable() {
		s.candidates = append(s.candidates, s.overflow)
	} else {
		s.overflow = nil
	}
	for _, isAvoided := range [...]bool{false, true} {
		for _, candidate := range s.ranking {
			if candidate.isAvoided == isAvoided && candidate != s.overflow {
				s.candidates = append(s.candidates, candidate)
			}
		}
	}
	return s.candidates
}

// selectPair assigns the roles to the first two usable candidates. It asks for streams to those, and to the ones before them, so that
// a gateway which is new or has recovered gets its share of the clients.
func (s *set) selectPair(random *rand.Rand, now time.Time) {
	var pair [2]*gateway
	usableCount, expectedCount := 0, 0
	for _, candidate := range s.listCandidates(now) {
		isUsable := candidate.IsUsable() && usableCount < len(pair)
		if !isUsable && usableCount+expectedCount >= len(pair) {
			continue
		}
		if candidate.needsStream = true; isUsable || !candidate.IsSelected() {
			candidate.usableTime = now
		}
		if isUsable {
			pair[usableCount] = candidate
			usableCount++
		} else if candidate.IsAwaited() && now.Sub(candidate.usableTime) < ReplacementDelay {
			expectedCount++
		}
	}
	s.assignRoles(random, pair)
	s.hasHadPair = s.hasHadPair || pair[1] != nil && expectedCount == 0
}

// assignRoles keeps the primary if it is in pair and not avoided. Otherwise the ranking decides, except for a share of the clients that
// evens out the loads: clients that choose at the same time see the same loads, and must not all take the same gateway. The gateway that
// answers first has no claim against the other of the first pair, since all clients dial in the same order.
func (s *set) assignRoles(random *rand.Rand, pair [2]*gateway) {
	primary := s.primary.Load()
	if !s.hasHadPair {
		primary = nil
	}
	if pair[1] != nil && pair[1].isAvoided == pair[0].isAvoided &&
		(pair[1] == primary || pair[0] != primary && drawMove(random, pair[0], pair[1], minLoadDifference)) {
		pair[0], pair[1] = pair[1], pair[0]
	}
	s.primary.Store(pair[0])
	s.standby.Store(pair[1])
}

// checkOverflow compares the primary with leastLoaded, the least loaded primary of all sets.
func (s *set) checkOverflow(random *rand.Rand, leastLoaded *gateway, now time.Time) {
	primary := s.primary.Load()
	if primary == nil || now.Before(s.overflowTime) {
		return
	}
	s.overflowTime = now.Add(overflowInterval/2 + drawDuration(random, overflowInterval))
	switch load := primary.GetLoad(); {
	case load < overloadPercent:
	case leastLoaded.GetLoad() < overloadPercent && drawMove(random, primary, leastLoaded, minOverflowDifference):
		s.overflow, s.overflowEnd = leastLoaded, now.Add(drawAvoidanceDuration(random, primary))
		s.primary.Store(leastLoaded)
	case load >= returnPercent && leastLoaded.GetLoad() >= spareCapacityPercent && random.IntN(2*load) < load-spareCapacityPercent:
		if index := slices.IndexFunc(s.ranking, func(candidate *gateway) bool { return candidate.isAvoided }); index >= 0 {
			s.ranking[index].isAvoided, s.overflow, s.hasHadPair = false, nil, false
		}
	}
}

// reviewLoads compares the primary with the standby.
func (s *set) reviewLoads(random *rand.Rand, now time.Time) {
	primary, standby := s.primary.Load(), s.standby.Load()
	if standby == nil {
		return
	}
	if s.isReviewing && !standby.IsProbing() {
		s.isReviewing = false
		if !standby.isAvoided && drawMove(random, primary, standby, minLoadDifference) {
			s.primary.Store(standby)
			s.standby.Store(primary)
		}
	}
	interval := standby.getReviewInterval()
	if s.reviewTime = cmp.Or(s.reviewTime, now.Add(drawDuration(random, interval))); primary.GetLoad() < balancedLoadPercent && now.Sub(s.reviewTime) < idleReviewFactor*interval {
		return
	}
	if !now.Before(s.reviewTime) {
		s.reviewTime, s.isReviewing = now.Add(interval/2+drawDuration(random, interval)), true
		standby.RequestProbe()
	}
}

// drawMove returns true with the probability at which the two gateways would have equal loads if all clients of source saw the same.
func drawMove(random *rand.Rand, source, target *gateway, minDifference int) bool {
	load := source.GetLoad()
	difference := load - target.GetLoad()
	return difference >= minDifference && load >= balancedLoadPercent && random.IntN(2*load) < difference
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
