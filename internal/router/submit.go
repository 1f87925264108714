package router

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/token"
	"woodhaven.example/escrowdb/internal/wire"
)

// Submit starts a client's validated request. It calls done with index and the response by the request's timeout.
func (r *Router) Submit(request *wire.Request, index int, done func(index int, response *wire.Response)) {
	deadline := r.turn.Now + time.Duration(request.TimeoutMs)*time.Millisecond
	switch lostToken := checkLostToken(r.turn.Cluster, request); {
	case lostToken != nil:
		done(index, lostToken)
	case !r.admission.admitRequest(r.countPending()):
		r.turn.Counters["overload_rejections"]++
		done(index, wire.NewFailure(wire.Code_OVERLOADED, "the node has reached its limit of requests in flight"))
	case request.Operation == wire.Operation_GET_SNAPSHOT || request.Operation == wire.Operation_AUDIT:
		read := &snapshotRead{router: r, request: request, deadline: deadline, done: func(response *wire.Response) { done(index, response) }}
		read.start()
	case request.Operation == wire.Operation_LIST_CHANGES:
		r.readFeed(request, deadline, func(response *wire.Response) { done(index, response) })
	case request.Operation == wire.Operation_READ_STREAM:
		r.callShard(int(request.Stream.GetShard()), request, deadline, index, done)
	default:
		r.callShard(r.turn.GetShard(request.Account), request, deadline, index, done)
	}
}

// CallAll sends requests[i] to shards[i]. It calls succeed with all the responses, or fail with the first failure.
func (r *Router) CallAll(shards []int, requests []*wire.Request, deadline time.Duration,
	succeed func(responses []*wire.Response), fail func(response *wire.Response),
) {
	responses, remaining := make([]*wire.Response, len(shards)), len(shards)
	if remaining == 0 {
		succeed(nil)
	}
	collect := func(index int, response *wire.Response) {
		responses[index] = response
		if remaining--; remaining >= 0 && response.Code != wire.Code_OK {
			remaining = 0
			fail(response)
		} else if remaining == 0 {
			succeed(responses)
		}
	}
	for index, shard := range shards {
		r.callShard(shard, requests[index], deadline, index, collect)
	}
}

// checkLostToken returns the failure of a read whose token is that of a write in a lost period, or nil. Writes ignore tokens.
func checkLostToken(cluster *config.Cluster, request *wire.Request) *wire.Response {
	if len(request.Token) == 0 || request.Operation == wire.Operation_OPEN || request.PaymentId != "" {
		return nil
	}
	var replacement []uint64
	var regionName string
	for origin, timestamp := range request.Token[:min(len(request.Token), len(cluster.Regions))] {
		if next := cluster.Regions[origin].Restore.SkipLostPeriods(timestamp); next != timestamp {
			if replacement == nil {
				replacement, regionName = slices.Clone(request.Token), cluster.Regions[origin].Name
			}
			replacement[origin] = next
		}
	}
	if replacement == nil {
		return nil
	}
	return wire.NewFailure(wire.Code_RESTORED, token.FormatLostMessage(regionName, replacement))
}
