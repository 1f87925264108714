package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/gatewayset"
	"woodhaven.example/escrowdb/internal/base/ids"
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
	// A client avoids a slow gateway for one to two times the longer of these. Its clients so return one by one, with at most 10
	// handshakes a second.
	minAvoidanceDuration, avoidanceDurationPerStream = 20 * time.Second, 100 * time.Millisecond
	// A client repeats the operations of a stalled gateway early at most once per earlyRepeatInterval and set, and only at a
	// gateway below maxRepeatLoadPercent.
	earlyRepeatInterval  = time.Second
	maxRepeatLoadPercent = 85
)

// gatewayRoute decides whether a client sends to the leaders or to a gateway, and to which (journal/gateway-role.md).
//
// While the route is active, the client has a gatewaySet for each set of the region's gatewayset.Layout, and no connection to any
// other node (journal/gateway-sets.md). Otherwise, and until it has a status, it has one for all gateways.
//
// After its start, only a leader's advice moves a client to the gateways, and only its own rate or the loss of all gateways moves it
// back. So the relief that its move gives the leaders never brings it back, and clients do not oscillate.
type gatewayRoute struct {
	client *Client
	// isActive means that operations go to the gateways of table.
	isActive atomic.Bool
	table    atomic.Pointer[gatewayTable]
	// listing is that of the last status, or nil.
	listing atomic.Pointer[gatewayListing]
	// isAdvised means that a leader has asked for the gateways since the last update.
	isAdvised atomic.Bool
	// operationCount counts the operations since rateTime.
	operationCount atomic.Int64

	// The other fields belong to the monitor. gateways has those among the first rankedCount nodes.
	gateways    []*node
	rankedCount int
	// hasAnswer means that a gateway has told the client how many others there are.
	hasAnswer     bool
	previousCount int64
	// usableTime is the last time at which the client had a primary, or that of its start.
	usableTime, rateTime, returnTime time.Time
}

// gatewayListing is what all clients derive the sets from. Their own lists of nodes may differ, by their endpoints files.
type gatewayListing struct {
	sortedNames []string
	shardCount  int
}

// gatewayTable has the sets of listing, or a single set if that is nil. It is immutable.
type gatewayTable struct {
	listing *gatewayListing
	layout  gatewayset.Layout
	sets    []*gatewaySet
}

// start makes the route active if the endpoints list gateways. The client then learns from the first that answers whether it is
// one of many, so that the handshakes of a fleet never reach the leaders.
func (r *gatewayRoute) start(client *Client, now time.Time) {
	r.client, r.usableTime, r.rateTime = client, now, now
	r.table.Store(&gatewayTable{sets: []*gatewaySet{{}}})
	r.updateTable()
	r.isActive.Store(len(r.gateways) > 0)
	r.update(now)
}

// adoptStatus takes the names of the gateways and the shard count.
func (r *gatewayRoute) adoptStatus(status *pb.NodeStatus) {
	listing := &gatewayListing{shardCount: len(status.GetShardLeaders())}
	for _, entry := range status.GetNodes() {
		if entry.GetGateway() {
			listing.sortedNames = append(listing.sortedNames, entry.GetName())
		}
	}
	slices.Sort(listing.sortedNames)
	r.listing.Store(listing)
}

// selectGateway returns the gateway for an attempt on accountID that follows one on previous, or nil. If the account's set has none,
// or accountID is empty, any other set serves.
func (r *gatewayRoute) selectGateway(accountID string, previous *node, rotation uint32) *node {
	table := r.table.Load()
	start := int(rotation % uint32(len(table.sets)))
	if accountID != "" && len(table.sets) > 1 {
		start = table.layout.GetSet(ids.GetShard(accountID, table.layout.ShardCount))
	}
	for offset := range table.sets {
		if gateway := table.sets[(start+offset)%len(table.sets)].selectGateway(previous); gateway != nil {
			return gateway
		}
	}
	return nil
}

// update runs periodically, and when a node recovers. It selects the nodes that need a stream.
func (r *gatewayRoute) update(now time.Time) {
	r.updateTable()
	r.avoidSlowGateways(now)
	sets := r.table.Load().sets
	var leastLoaded *node
	for _, set := range sets {
		set.selectPair(now)
		if primary := set.primary.Load(); primary != nil && (leastLoaded == nil || primary.getLoad() < leastLoaded.getLoad()) {
			leastLoaded, r.usableTime = primary, now
		}
	}
	for _, gateway := range r.gateways {
		gateway.setSelected(gateway.needsStream)
		gateway.needsStream = false
	}
	if !r.client.options.DisableLeaderRouting {
		r.chooseRoute(leastLoaded, now)
	}
	if r.isActive.Load() {
		for _, set := range sets {
			set.reviewLoads(leastLoaded, now)
		}
	}
	needsReplicas := !r.isActive.Load() || now.Sub(r.usableTime) >= r.client.options.SilenceTimeout
	for _, target := range r.client.getNodes() {
		if !target.isGateway {
			target.setSelected(needsReplicas)
		}
	}
}

// updateTable follows the changes of the nodes, the listing and isActive.
func (r *gatewayRoute) updateTable() {
	nodes, previousCount := r.client.getNodes(), len(r.gateways)
	r.gateways = slices.DeleteFunc(r.gateways, func(gateway *node) bool { return gateway.isRemoved.Load() })
	var listing *gatewayListing
	if r.isActive.Load() {
		listing = r.listing.Load()
	}
	previous := r.table.Load()
	if listing == previous.listing && r.rankedCount == len(nodes) && len(r.gateways) == previousCount {
		return
	}
	for ; r.rankedCount < len(nodes); r.rankedCount++ {
		if added := nodes[r.rankedCount]; added.isGateway {
			added.rankKey, r.gateways = rand.ExpFloat64(), append(r.gateways, added)
		}
	}
	r.table.Store(r.buildTable(listing, previous.sets))
}

// buildTable ranks the gateways for each set of listing. It keeps the roles in sets, unless their number changes.
func (r *gatewayRoute) buildTable(listing *gatewayListing, sets []*gatewaySet) *gatewayTable {
	var layout gatewayset.Layout
	if listing != nil {
		layout = gatewayset.Layout{GatewayCount: len(listing.sortedNames), ShardCount: listing.shardCount}
	}
	if setCount := layout.CountSets(); setCount != len(sets) {
		source := sets[0]
		sets = make([]*gatewaySet, setCount)
		for index := range sets {
			sets[index] = new(gatewaySet)
			sets[index].primary.Store(source.primary.Load())
		}
	}
	for index, set := range sets {
		set.rankGateways(r.gateways, func(gateway *node) float64 {
			if len(sets) == 1 {
				return 1
			}
			if position, isListed := slices.BinarySearch(listing.sortedNames, gateway.name); isListed {
				return layout.GetOverlap(index, position)
			}
			return -float64(layout.GatewayCount)
		})
	}
	return &gatewayTable{listing, layout, sets}
}

// avoidSlowGateways moves the gateways that report stalls to the end of all rankings, but never more than half of them. Each client
// then goes to the next of its own ranking, so they spread.
func (r *gatewayRoute) avoidSlowGateways(now time.Time) {
	avoidedCount := 0
	for _, gateway := range r.gateways {
		if gateway.isAvoided = gateway.isAvoided && now.Before(gateway.avoidanceEnd); gateway.isAvoided {
			avoidedCount++
		}
	}
	for _, gateway := range r.gateways {
		if avoidedCount < len(r.gateways)/2 && !gateway.isAvoided && gateway.isSlow() && gateway.isUsable() && r.mayHaveBetterGateway(gateway) {
			gateway.isAvoided, gateway.avoidanceEnd = true, now.Add(drawAvoidanceDuration(gateway))
			avoidedCount++
		}
	}
}

// mayHaveBetterGateway reports whether another gateway has half the stalls of slow, and capacity. If the client knows only one other,
// and that is slow too, it assumes that a third has.
func (r *gatewayRoute) mayHaveBetterGateway(slow *node) bool {
	otherCount, slowCount := 0, 0
	for _, other := range r.gateways {
		if other == slow || other.isAvoided || !other.isUsable() {
			continue
		}
		if 2*other.stallPercent.Load() <= slow.stallPercent.Load() && other.getLoad() < maxRepeatLoadPercent {
			return true
		}
		if otherCount++; other.isSlow() {
			slowCount++
		}
	}
	return otherCount == 1 && slowCount == 1 && len(r.gateways) > 2
}

func drawAvoidanceDuration(gateway *node) time.Duration {
	duration := max(minAvoidanceDuration, time.Duration(gateway.streamCount.Load())*avoidanceDurationPerStream)
	return duration + rand.N(duration)
}

// chooseRoute takes one of the client's primaries, or nil if it has none.
func (r *gatewayRoute) chooseRoute(primary *node, now time.Time) {
	if now.Sub(r.rateTime) >= ratePeriod {
		r.rateTime, r.previousCount = now, r.operationCount.Swap(0)
	}
	operationCount := max(r.previousCount, r.operationCount.Load())
	isAdvised, isFirstAnswer := r.isAdvised.Swap(false), primary != nil && !r.hasAnswer
	r.hasAnswer = r.hasAnswer || isFirstAnswer
	// A client that goes to the leaders has streams to two gateways. One with more streams is in a fleet already.
	isInFleet := isFirstAnswer && (int(primary.streamCount.Load())-1)*len(r.gateways)/2 >= fleetClientCount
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

// admitEarlyRepeat reports whether the operations of a stalled gateway may move before the silence timeout. In an overload, every
// gateway seems stalled, and the repeats would add to it.
func (r *gatewayRoute) admitEarlyRepeat(stalled *node, now time.Time) bool {
	sets := r.table.Load().sets
	set := sets[max(0, slices.IndexFunc(sets, func(set *gatewaySet) bool { return set.primary.Load() == stalled }))]
	other := set.selectGateway(stalled)
	if !r.isActive.Load() || other == nil || other.getLoad() >= maxRepeatLoadPercent || now.Before(set.repeatTime) {
		return false
	}
	set.repeatTime = now.Add(earlyRepeatInterval)
	return true
}
