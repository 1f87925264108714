package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

const (
	// fleetClientCount is the estimated number of other clients from which a new client starts at the gateways.
	fleetClientCount = 16
	// A client with heavyOperationsPerShard operations per shard in one ratePeriod, and at least minHeavyOperationCount in all, fills its
	// batches as well as a gateway does, and would overload one. It goes to the leaders, and stays there while it has half as many.
	heavyOperationsPerShard, minHeavyOperationCount = 1500, 6000
	ratePeriod                                      = time.Second
	// minGatewayDuration is the least time between a move to the gateways and one back, for a caller whose rate depends on the route.
	minGatewayDuration = 10 * time.Second
)

// gatewayRoute decides whether a client sends to the leaders or to the gateways (journal/gateway-role.md).
//
// While the route is active, the client follows GetGatewayRoutes, and has no connection to a node with replicas. Otherwise it keeps streams to
// two gateways.
//
// After its start, only a leader's advice moves a client to the gateways, and only its own rate or the loss of all gateways moves it
// back. So the relief that its move gives the leaders never brings it back, and clients do not oscillate.
type gatewayRoute struct {
	client *Client
	// isActive means that operations go to the gateways of selector.
	isActive atomic.Bool
	selector gatewaySelector
	// isAdvised means that a leader has asked for the gateways since the last update.
	isAdvised atomic.Bool
	// operationCount counts the operations since rateTime.
	operationCount atomic.Int64
	// shardCount is that of the last routes or leaders, or 0.
	shardCount atomic.Int64
	// staleRoutes wakes trackRoutes.
	staleRoutes signal

	// The other fields belong to the monitor. selector has the gateways among the first adoptedCount nodes.
	adoptedCount int
	// hasAnswer means that a gateway has told the client how many others there are.
	hasAnswer     bool
	previousCount int64
	// usableTime is the last time at which the client had a usable gateway, or that of its start.
	usableTime, rateTime, returnTime time.Time
}

// start makes the route active if the endpoints list gateways. The client then learns from the first that answers whether it is
// one of many, so that the handshakes of a fleet never reach the leaders.
func (r *gatewayRoute) start(client *Client, seed uint64, now time.Time) {
	r.client, r.usableTime, r.rateTime, r.staleRoutes = client, now, now, newSignal()
	r.selector.random = rand.New(rand.NewPCG(seed, 0))
	r.isActive.Store(slices.ContainsFunc(client.getNodes(), func(target *node) bool { return target.isGateway }))
	r.update(now)
}

// update runs periodically, and when a node recovers. It selects the nodes that need a stream.
func (r *gatewayRoute) update(now time.Time) {
	nodes := r.client.getNodes()
	for _, added := range nodes[r.adoptedCount:] {
		if added.isGateway {
			r.selector.addGateway(added)
		}
	}
	if r.adoptedCount = len(nodes); !r.isActive.Load() {
		r.selector.routes.Store(nil)
	}
	r.selector.updateStreams(now)
	primary := r.selector.selectGateway("", nil)
	if primary != nil {
		r.usableTime = now
	}
	if !r.client.options.DisableLeaderRouting {
		r.chooseRoute(primary, now)
	} else {
		r.updateRate(now)
	}
	// An idle client keeps its routes.
	if primary != nil && r.isActive.Load() && (r.selector.routes.Load() == nil || r.operationCount.Load() > 0) {
		r.staleRoutes.notify()
	}
	needsReplicas := !r.isActive.Load() || now.Sub(r.usableTime) >= r.client.options.SilenceTimeout
	for _, target := range nodes {
		if !target.isGateway {
			target.setSelected(needsReplicas)
		}
		target.probeIfNotServing(now)
	}
}

// trackRoutes runs until the client is closed. Stale routes cost time, never an answer.
func (r *gatewayRoute) trackRoutes() {
	c, clientID := r.client, rand.Uint64()
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-r.staleRoutes:
		}
		var answer *pb.GatewayRoutes
		if source := r.selector.selectGateway("", nil); source != nil {
			ctx, cancel := context.WithCancel(c.lifetime)
			stopWatching := source.watchUnaryCall(new(call), cancel)
			answer, _ = source.connection.GetGatewayRoutes(ctx, &pb.GetGatewayRoutesRequest{ClientId: clientID}) // The next call repeats it.
			stopWatching()
			cancel()
		}
		if answer != nil {
			r.adoptRoutes(answer.GetGateways())
		}
		timing.WaitFor(c.lifetime, max(time.Duration(answer.GetRefreshMs())*time.Millisecond, minLeaderRefreshInterval))
	}
}

// adoptRoutes takes GatewayRoutes.gateways. Of the nodes with one name, the last has the newest address.
func (r *gatewayRoute) adoptRoutes(names []string) {
	gatewaysByName, routes := map[string]*node{}, make([]*node, len(names))
	for _, known := range r.client.getNodes() {
		if known.isGateway {
			gatewaysByName[known.name] = known
		}
	}
	for shard, name := range names {
		routes[shard] = gatewaysByName[name]
	}
	r.selector.routes.Store(&routes)
	r.shardCount.Store(int64(len(routes)))
}

// updateRate starts a new count of operations after each ratePeriod.
func (r *gatewayRoute) updateRate(now time.Time) {
	if now.Sub(r.rateTime) >= ratePeriod {
		r.rateTime, r.previousCount = now, r.operationCount.Swap(0)
	}
}

// chooseRoute takes a usable gateway, or nil if it has none.
func (r *gatewayRoute) chooseRoute(primary *node, now time.Time) {
	r.updateRate(now)
	operationCount := max(r.previousCount, r.operationCount.Load())
	heavyOperationCount := max(minHeavyOperationCount, heavyOperationsPerShard*r.shardCount.Load())
	isAdvised, isFirstAnswer := r.isAdvised.Swap(false), primary != nil && !r.hasAnswer
	r.hasAnswer = r.hasAnswer || isFirstAnswer
	// A client that goes to the leaders has streams to two gateways. One with more streams is in a fleet already.
	isInFleet := isFirstAnswer && (int(primary.streamCount.Load())-1)*len(r.selector.ranking)/2 >= fleetClientCount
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

// admitEarlyRepeat reports whether the operations of a stalled gateway may move before the silence timeout.
func (r *gatewayRoute) admitEarlyRepeat(stalled *node, now time.Time) bool {
	return r.isActive.Load() && r.selector.admitEarlyRepeat(stalled, now)
}
