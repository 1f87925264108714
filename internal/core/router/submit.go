package router

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// Submit starts a client's validated request. It calls done with index and the response by the request's timeout.
func (r *Router) Submit(request *wire.Request, index int, done func(index int, response *wire.Response)) {
	deadline := r.turn.Now + time.Duration(request.TimeoutMs)*time.Millisecond
	request, lostToken := decodeToken(r.turn.Cluster, request)
	if r.turn.ClusterVersion < version.V4 {
		done = requireListedFreezes(done)
	}
	isPriority := lostToken == nil && hasPriority(request, r.countPending()) && r.admission.priorityCount < maxPriorityCalls
	if isPriority {
		done = r.admission.trackPriorityCall(done)
	}
	switch {
	case lostToken != nil:
		done(index, lostToken)
	case r.turn.ClusterVersion < version.V4 && findFeatureOfV4(request) != "":
		done(index, newVersionFailure(findFeatureOfV4(request)))
	case !request.IsWrite() && r.countPending() >= maxPendingCallsForReads,
		!isPriority && request.IsFreezeChange() && (r.admission.activeFreezeCount >= maxActiveFreezes || r.countPending() >= maxPendingCallsForReads),
		!isPriority && !r.admission.admitRequest(r.countPending()) && !r.admission.isWriteLoadLight(request, r.countPending()):
		r.turn.Counters["overload_rejections"]++
		done(index, wire.NewFailure(wire.Code_OVERLOADED, "the node has reached its limit of requests in flight"))
	case r.turn.ClusterVersion < version.V4 && request.Operation == wire.Operation_UNFREEZE:
		r.repeatUnfreeze(request, deadline, index, done)
	case request.Operation == wire.Operation_GET_SNAPSHOT || request.Operation == wire.Operation_AUDIT:
		read := &snapshotRead{router: r, request: request, deadline: deadline, done: func(response *wire.Response) { done(index, response) }}
		read.start()
	case request.Operation == wire.Operation_LIST_CHANGES:
		r.readFeed(request, deadline, func(response *wire.Response) { done(index, response) })
	case request.Operation == wire.Operation_LIST_REFUNDS:
		listing := &refundListing{router: r, request: request, deadline: deadline, done: func(response *wire.Response) { done(index, response) }}
		listing.start()
	case request.Operation == wire.Operation_READ_STREAM:
		r.callShard(int(request.Stream.GetShard()), request, deadline, index, done)
	default:
		r.sendClientCall(r.addCall(r.turn.GetShard(request.Account), request, deadline, index, done))
	}
}

// findFeatureOfV4 names an operation or a field of request that a leader of version 3 would ignore, or returns "".
func findFeatureOfV4(request *wire.Request) string {
	switch {
	case request.Operation == wire.Operation_UNFREEZE && request.Terms.GetRelatedId() != "":
		return "freeze_id"
	case request.HasPlacement():
		return "rights_regions or a hint"
	case request.HasCardOptions():
		return "an adjustment, allow_excess, allow_missing or a capture with payees"
	case request.Operation == wire.Operation_LIST_HOLDS || request.Operation == wire.Operation_LIST_REFUNDS ||
		request.CutOff != nil || request.Position.GetFeedStart() > 0 || (request.Statement != nil && request.NewestFirst):
		return "this read"
	default:
		return ""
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

// encodeToken replaces the timestamp of response by the component of its consistency token.
func encodeToken(cluster *config.Cluster, request *wire.Request, response *wire.Response) {
	if origin := int(response.Origin); origin < len(cluster.Regions) {
		if component := cluster.Regions[origin].Restore.EncodeToken(response.Timestamp); component != response.Timestamp {
			response.WriteTimestamp, response.Timestamp = cmp.Or(response.WriteTimestamp, response.Timestamp), component
		}
		if request.IsWrite() {
			response.LossMark = cluster.ComputeLossMark(request.Token, origin, response.Timestamp)
		}
	}
}

// decodeToken returns a read with timestamps in place of its token, or the failure for the token of a write that a restore
// may have lost. It does not modify request, from which the response's token is formatted. Writes ignore tokens.
func decodeToken(cluster *config.Cluster, request *wire.Request) (decoded *wire.Request, failure *wire.Response) {
	if request.IsWrite() {
		return request, nil
	}
	decoded = request
	var replacement []uint64
	var regionName string
	var lossMark uint64
	for origin, component := range request.Token[:min(len(request.Token), len(cluster.Regions))] {
		region := &cluster.Regions[origin]
		if timestamp, isLost := region.Restore.DecodeToken(component); isLost {
			if replacement == nil {
				replacement, regionName = slices.Clone(request.Token), region.Name
			}
			replacement[origin] = cluster.ReplaceLostComponent(origin, component)
			lossMark = cluster.ComputeLossMark(request.Token, origin, replacement[origin])
		} else if timestamp != component {
			if decoded == request {
				decoded = proto.CloneOf(request)
			}
			decoded.Token[origin] = timestamp
		}
	}
	if index := cluster.GetLossMarkIndex(); index < len(request.Token) && token.IsLossPending(request.Token[index]) {
		if replacement == nil {
			replacement, regionName = slices.Clone(request.Token), listRestoredRegions(cluster)
		}
		replacement[index]++
	}
	if replacement != nil {
		message := cluster.FormatLostTokenMessage(regionName, replacement)
		// The SDK checks its token with a lookup before it merges the payment's.
		if index := cluster.GetLossMarkIndex(); request.Operation == wire.Operation_GET_PAYMENT && lossMark != 0 && index < token.MaxComponents {
			message = token.AddLossMark(message, cluster.AppendHistoryID(append(make([]uint64, index), lossMark)))
		}
		return nil, wire.NewFailure(wire.Code_RESTORED, message)
	}
	if len(request.Token) > len(cluster.Regions) {
		if decoded == request {
			decoded = proto.CloneOf(request)
		}
		decoded.Token = decoded.Token[:len(cluster.Regions)]
	}
	return decoded, nil
}

func listRestoredRegions(cluster *config.Cluster) string {
	var names []string
	for _, region := range cluster.Regions {
		if region.Restore.Count > 0 {
			names = append(names, region.Name)
		}
	}
	return strings.Join(names, " or ")
}
