package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// fleetClientCount is the estimated number of other clients from which a new client starts at the gateways.
	fleetClientCount = 16
	// A client with heavyOperationCount operations in one ratePeriod fills its batches as well as a gateway does, and would
	// overload one. It goes to the leaders, and stays there while it has half as many.
	heavyOperationCount = 6000
	ratePeriod          = time.Second
	// minGatewayDuration is the least time between a move to the gateways and one back, for a caller whose rate depends on the route.
	minGatewayDuration = 10 * time.Second
	// replacementDelay is how long a gateway may connect or be silent before the client connects to another. Most stalls are
	// shorter, and each handshake costs a gateway as much as 30 requests.
	replacementDelay = time.Second
	// A client compares its two gateways after a random time of about reviewIntervalPerStream for each stream of the standby, which
	// so gets about 30 probes a second from all its clients. It does so ten times less often below balancedLoadPercent.
	minReviewInterval, reviewIntervalPerStream = time.Second, 30 * time.Millisecond
	balancedLoadPercent, idleReviewFactor      = 35, 10
	// minLoadDifference, in percentage points, is above the noise of a gateway's measurement.
	minLoadDifference = 6
	// A client repeats the operations of a stalled gateway early at most once per earlyRepeatInterval, and only at a
	// gateway below maxRepeatLoadPercent.
	earlyRepeatInterval  = time.Second
	maxRepeatLoadPercent = 85
)

// gatewayRoute decides whether a client sends to the leaders or to a gateway, and to which (journal/gateway-role.md).
//
// Each client ranks the gateways at random, and keeps streams to the first two that work: a primary, which gets all operations,
// and a standby. It swaps them if the primary stalls, or with a probability that evens out their loads. While the route is active,
// the client has no connection to any other node.
//
// After its start, only a leader's advice moves a client to the gateways, and only its own rate or the loss of all gateways moves it
// back. So the relief that its move gives the leaders never brings it back, and clients do not oscillate.
type gatewayRoute struct {
	client *Client
	// isActive means that operations go to primary.
	isActive         atomic.Bool
	primary, standby atomic.Pointer[node]
	// isAdvised means that a leader has asked for the gateways since the last update.
	isAdvised atomic.Bool
	// operationCount counts the operations since rateTime.
	operationCount atomic.Int64

	// The other fields belong to the monitor. ranking has the gateways among the first rankedCount nodes.
	ranking     []*node
	rankedCount int
	// hasAnswer means that a gateway has told the client how many others there are, and hasHadPair that it has had a standby.
	hasAnswer, hasHadPair bool
	previousCount         int64
	// usableTime is the last time at which the client had a primary, or that of its start.
	usableTime, rateTime, returnTime, reviewTime, repeatTime time.Time
	// isReviewing means that the standby has been probed for its load.
	isReviewing bool
}

// start makes the route active if the endpoints list gateways. The client then learns from the first that answers whether it is
// one of many, so that the handshakes of a fleet never reach the leaders.
func (r *gatewayRoute) start(client *Client, now time.Time) {
	r.client, r.usableTime, r.rateTime = client, now, now
	r.rankGateways()
	r.isActive.Store(len(r.ranking) > 0)
	r.update(now)
}

// selectGateway returns the gateway for an attempt that follows one on previous, or nil.
func (r *gatewayRoute) selectGateway(previous *node) *node {
	for _, gateway := range [...]*node{r.primary.Load(), r.standby.Load()} {
		if gateway != nil && gateway != previous && gateway.isUsable() {
			return gateway
		}
	}
	return nil
}

// update runs periodically, and when a node recovers. It selects the nodes that need a stream.
func (r *gatewayRoute) update(now time.Time) {
	r.rankGateways()
	r.assignRoles(r.selectPair(now))
	if r.primary.Load() != nil {
		r.usableTime = now
	}
	if !r.client.options.DisableLeaderRouting {
		r.chooseRoute(now)
	}
	r.reviewLoads(now)
	needsReplicas := !r.isActive.Load() || now.Sub(r.usableTime) >= r.client.options.SilenceTimeout
	for _, target := range r.client.getNodes() {
		if !target.isGateway {
			target.setSelected(needsReplicas)
		}
	}
}

func (r *gatewayRoute) rankGateways() {
	nodes := r.client.getNodes()
	for ; r.rankedCount < len(nodes); r.rankedCount++ {
		if added := nodes[r.rankedCount]; added.isGateway {
			r.ranking = slices.Insert(r.ranking, rand.IntN(len(r.ranking)+1), added)
		}
	}
	r.ranking = slices.DeleteFunc(r.ranking, func(gateway *node) bool { return gateway.isRemoved.Load() })
}

// selectPair returns the first two usable gateways of the ranking, or nil for each that is missing. It selects those, and the ones
// before them, so that a gateway which is new or has recovered gets its share of the clients.
func (r *gatewayRoute) selectPair(now time.Time) (pair [2]*node) {
	usableCount, expectedCount := 0, 0
	for _, gateway := range r.ranking {
		isUsable := gateway.isUsable() && usableCount < len(pair)
		isSelected := isUsable || usableCount+expectedCount < len(pair)
		if isUsable || isSelected && !gateway.isSelected.Load() {
			gateway.usableTime = now
		}
		switch gateway.setSelected(isSelected); {
		case isUsable:
			pair[usableCount] = gateway
			usableCount++
		case isSelected && gateway.isAwaited() && now.Sub(gateway.usableTime) < replacementDelay:
			expectedCount++
		}
	}
	return pair
}

// assignRoles keeps the primary if it is in pair, and otherwise takes the less loaded gateway. The gateway that answers first has no
// claim against the other of the first pair, since all clients dial in the same order.
func (r *gatewayRoute) assignRoles(pair [2]*node) {
	primary := r.primary.Load()
	if !r.hasHadPair {
		primary, r.hasHadPair = nil, pair[1] != nil
	}
	if pair[1] != nil && (pair[1] == primary || pair[0] != primary && pair[0].getLoad()-pair[1].getLoad() >= minLoadDifference) {
		pair[0], pair[1] = pair[1], pair[0]
	}
	r.primary.Store(pair[0])
	r.standby.Store(pair[1])
}

func (r *gatewayRoute) chooseRoute(now time.Time) {
	if now.Sub(r.rateTime) >= ratePeriod {
		r.rateTime, r.previousCount = now, r.operationCount.Swap(0)
	}
	operationCount, primary := max(r.previousCount, r.operationCount.Load()), r.primary.Load()
	isAdvised, isFirstAnswer := r.isAdvised.Swap(false), primary != nil && !r.hasAnswer
	r.hasAnswer = r.hasAnswer || isFirstAnswer
	// Each client has streams to two gateways.
	isInFleet := isFirstAnswer && (int(primary.streamCount.Load())-1)*len(r.ranking)/2 >= fleetClientCount
	switch {
	case !r.isActive.Load():
		if (isAdvised || isInFleet) && primary != nil && operationCount < heavyOperationCount/2 {
			r.returnTime = now.Add(minGatewayDuration)
			r.isActive.Store(true)
		}
	case isFirstAnswer && !isInFleet, operationCount >= heavyOperationCount && !now.Before(r.returnTime), now.Sub(r.usableTime) >= replacementDelay:
		r.isActive.Store(false)
		r.client.staleLeaders.notify()
	}
}

// reviewLoads moves the client to its standby with the probability at which the two gateways would have equal loads if all the
// primary's clients saw the same.
func (r *gatewayRoute) reviewLoads(now time.Time) {
	primary, standby := r.primary.Load(), r.standby.Load()
	if !r.isActive.Load() || standby == nil {
		return
	}
	if r.isReviewing && !standby.isProbing() {
		r.isReviewing = false
		if difference := primary.getLoad() - standby.getLoad(); difference >= minLoadDifference && primary.getLoad() >= balancedLoadPercent &&
			rand.IntN(2*primary.getLoad()) < difference {
			r.primary.Store(standby)
			r.standby.Store(primary)
		}
	}
	interval := max(minReviewInterval, time.Duration(standby.streamCount.Load())*reviewIntervalPerStream)
	if r.reviewTime = cmp.Or(r.reviewTime, now.Add(rand.N(interval))); primary.getLoad() < balancedLoadPercent && now.Sub(r.reviewTime) < idleReviewFactor*interval {
		return
	}
	if !now.Before(r.reviewTime) {
		r.reviewTime, r.isReviewing = now.Add(interval/2+rand.N(interval)), true
		standby.requestProbe()
	}
}

// admitEarlyRepeat reports whether the operations of a stalled gateway may move before the silence timeout. In an overload, every
// gateway seems stalled, and the repeats would add to it.
func (r *gatewayRoute) admitEarlyRepeat(stalled *node, now time.Time) bool {
	other := r.selectGateway(stalled)
	if !r.isActive.Load() || other == nil || other.getLoad() >= maxRepeatLoadPercent || now.Before(r.repeatTime) {
		return false
	}
	r.repeatTime = now.Add(earlyRepeatInterval)
	return true
}
