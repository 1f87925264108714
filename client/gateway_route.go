package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/gatewayset"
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
)

// gatewayRoute decides whether a client sends to the leaders or to a gateway, and to which (journal/gateway-role.md).
//
// While the route is active, the client has streams to two gateways per set, and no connection to any other node
// (journal/gateway-sets.md). Otherwise, and until it has a status, all gateways are one set.
//
// After its start, only a leader's advice moves a client to the gateways, and only its own rate or the loss of all gateways moves it
// back. So the relief that its move gives the leaders never brings it back, and clients do not oscillate.
type gatewayRoute struct {
	client *Client
	// isActive means that operations go to the gateways of selector.
	isActive atomic.Bool
	selector *gatewayset.Selector
	// listing is that of the last status, or nil.
	listing atomic.Pointer[gatewayset.Listing]
	// isAdvised means that a leader has asked for the gateways since the last update.
	isAdvised atomic.Bool
	// operationCount counts the operations since rateTime.
	operationCount atomic.Int64

	// The other fields belong to the monitor. selector has adoptedListing, and gateways, which are those among the first adoptedCount nodes.
	adoptedListing *gatewayset.Listing
	gateways       []gatewayset.Link
	adoptedCount   int
	// hasAnswer means that a gateway has told the client how many others there are.
	hasAnswer     bool
	previousCount int64
	// usableTime is the last time at which the client had a primary, or that of its start.
	usableTime, rateTime, returnTime time.Time
}

// start makes the route active if the endpoints list gateways. The client then learns from the first that answers whether it is
// one of many, so that the handshakes of a fleet never reach the leaders.
func (r *gatewayRoute) start(client *Client, seed uint64, now time.Time) {
	r.client, r.usableTime, r.rateTime = client, now, now
	r.selector = gatewayset.NewSelector(rand.New(rand.NewPCG(seed, 0)))
	r.updateGateways()
	r.isActive.Store(len(r.gateways) > 0)
	r.update(now)
}

// adoptStatus takes the names of the gateways and the shard count.
func (r *gatewayRoute) adoptStatus(status *pb.NodeStatus) {
	listing := &gatewayset.Listing{ShardCount: len(status.GetShardLeaders())}
	for _, entry := range status.GetNodes() {
		if entry.GetGateway() {
			listing.SortedNames = append(listing.SortedNames, entry.GetName())
		}
	}
	slices.Sort(listing.SortedNames)
	r.listing.Store(listing)
}

// selectGateway returns the gateway for an attempt on accountID that follows one on previous, or nil.
func (r *gatewayRoute) selectGateway(accountID string, previous *node, rotation uint32) *node {
	gateway, _ := r.selector.SelectGateway(accountID, previous, rotation).(*node)
	return gateway
}

// update runs periodically, and when a node recovers. It selects the nodes that need a stream.
func (r *gatewayRoute) update(now time.Time) {
	r.updateGateways()
	primary, hasPrimary := r.selector.Update(now, r.isActive.Load()).(*node)
	if hasPrimary {
		r.usableTime = now
	}
	if !r.client.options.DisableLeaderRouting {
		r.chooseRoute(primary, now)
	}
	needsReplicas := !r.isActive.Load() || now.Sub(r.usableTime) >= r.client.options.SilenceTimeout
	for _, target := range r.client.getNodes() {
		if !target.isGateway {
			target.SetSelected(needsReplicas)
		}
	}
}

// updateGateways follows the changes of the nodes, the listing and isActive.
func (r *gatewayRoute) updateGateways() {
	nodes, previousCount := r.client.getNodes(), len(r.gateways)
	r.gateways = slices.DeleteFunc(r.gateways, func(gateway gatewayset.Link) bool { return gateway.(*node).isRemoved.Load() })
	var listing *gatewayset.Listing
	if r.isActive.Load() {
		listing = r.listing.Load()
	}
	if listing == r.adoptedListing && r.adoptedCount == len(nodes) && len(r.gateways) == previousCount {
		return
	}
	for _, added := range nodes[r.adoptedCount:] {
		if added.isGateway {
			r.gateways = append(r.gateways, added)
		}
	}
	r.adoptedListing, r.adoptedCount = listing, len(nodes)
	r.selector.SetGateways(r.gateways, *cmp.Or(listing, new(gatewayset.Listing)))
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
	case isFirstAnswer && !isInFleet, operationCount >= heavyOperationCount && !now.Before(r.returnTime), now.Sub(r.usableTime) >= gatewayset.ReplacementDelay:
		r.isActive.Store(false)
		r.client.staleLeaders.notify()
	}
}

// admitEarlyRepeat reports whether the operations of a stalled gateway may move before the silence timeout.
func (r *gatewayRoute) admitEarlyRepeat(stalled *node, now time.Time) bool {
	return r.isActive.Load() && r.selector.AdmitEarlyRepeat(stalled, now)
}
