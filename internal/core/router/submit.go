package router

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// Submit starts a client's validated request. It calls done with index and the response by the request's timeout.
func (r *Router) Submit(request *wire.Request, index int, done func(index int, response *wire.Response)) {
	deadline := r.turn.Now + time.Duration(request.TimeoutMs)*time.Millisecond
	failure := r.resolveToken(request)
	if failure == nil {
		failure = r.checkDurability(request)
	}
	isPriority := failure == nil && hasPriority(request, r.countPending()) && r.admission.priorityCount < maxPriorityCalls
	if isPriority {
		done = r.admission.trackPriorityCall(done)
	}
	switch {
	case failure != nil:
		done(index, failure)
	case !r.turn.Lifecycles[r.turn.Region].State.IsCommitted():
		done(index, wire.NewJoiningFailure(r.turn.Cluster.Regions[r.turn.Region].Name))
	case request.Operation == wire.Operation_TRANSACTION && r.turn.ClusterVersion < version.V6:
		done(index, wire.NewFailure(wire.Code_UNAVAILABLE, version.Require(r.turn.ClusterVersion, version.V6, "a transaction").Error()))
	case request.Operation == wire.Operation_CLOSE && r.turn.ClusterVersion < version.V6:
		done(index, wire.NewFailure(wire.Code_UNAVAILABLE, version.Require(r.turn.ClusterVersion, version.V6, "a closure").Error()))
	case request.Terms.GetMatchAnyRegion() && r.turn.ClusterVersion < version.V6:
		done(index, wire.NewFailure(wire.Code_UNAVAILABLE, version.Require(r.turn.ClusterVersion, version.V6, "match_any_region").Error()))
	case !request.IsWrite() && r.countPending() >= maxPendingCallsForReads,
		!isPriority && request.IsFreezeChange() && (r.admission.activeFreezeCount >= maxActiveFreezes || r.countPending() >= maxPendingCallsForReads),
		!isPriority && !r.admission.admitRequest(request.Client, r.countPending()) && !r.admission.isWriteLoadLight(request, r.countPending()):
		r.turn.Counters["overload_rejections"]++
		done(index, wire.NewFailure(wire.Code_OVERLOADED, "the node has reached its limit of requests in flight"))
	case request.Operation == wire.Operation_GET_SNAPSHOT || request.Operation == wire.Operation_AUDIT:
		r.runOnAllShards(func(done func(response *wire.Response)) {
			(&snapshotRead{router: r, request: request, deadline: deadline, done: done}).start()
		}, index, done)
	case request.Operation == wire.Operation_LIST_CHANGES:
		r.runOnAllShards(func(done func(response *wire.Response)) { r.readFeed(request, deadline, done) }, index, done)
	case request.Operation == wire.Operation_LIST_ACCOUNTS:
		r.runOnAllShards(func(done func(response *wire.Response)) { r.listAccounts(request, deadline, done) }, index, done)
	case request.Operation == wire.Operation_LIST_REFUNDS:
		listing := &refundListing{router: r, request: request, deadline: deadline, done: func(response *wire.Response) { done(index, response) }}
		listing.start()
	case request.Operation == wire.Operation_READ_STREAM:
		r.readStream(request, deadline, index, done)
	default:
		r.submitToShard(request, deadline, index, done)
	}
}

// CallAll sends requests[i] to shards[i]. It calls succeed with all the responses, or fail with the first failure.
func (r *Router) CallAll(shards []int, requests []*wire.Request, deadline time.Duration,
	succeed func(responses []*wire.Response), fail func(response *wire.Response),
) {
	collect := newCollector(len(shards), succeed, fail)
	for index, shard := range shards {
		r.callShard(shard, requests[index], deadline, index, collect)
	}
}

// CallShard is CallAll for one request. It calls done with any response.
func (r *Router) CallShard(shard int, request *wire.Request, deadline time.Duration, done func(index int, response *wire.Response)) {
	r.callShard(shard, request, deadline, 0, done)
}

// newCollector returns the handler of CallAll for count requests.
func newCollector(count int, succeed func(responses []*wire.Response), fail func(response *wire.Response)) responseHandler {
	responses, remaining := make([]*wire.Response, count), count
	if remaining == 0 {
		succeed(nil)
	}
	return func(index int, response *wire.Response) {
		responses[index] = response
		if remaining--; remaining >= 0 && response.Code != wire.Code_OK {
			remaining = 0
			fail(response)
		} else if remaining == 0 {
			succeed(responses)
		}
	}
}
