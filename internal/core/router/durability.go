package router

import (
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// checkDurability returns the failure of a write with durability two_regions that must not start, or nil. Such writes wait for as long
// as a partition lasts, so like reads they leave some calls to the other writes.
func (r *Router) checkDurability(request *wire.Request) *wire.Response {
	switch {
	case !request.Terms.GetNeedsTwoRegions():
		return nil
	case len(r.turn.OtherMembers) == 0:
		// An earlier attempt may have been executed before the retirement, so the write is not invalid.
		return wire.NewFailure(wire.Code_UNAVAILABLE, "durability two_regions needs a second region, and the cluster has only one region left; "+
			"retry with the same ID and without that durability, to get the outcome")
	case r.turn.ClusterVersion < version.V6:
		return wire.NewFailure(wire.Code_UNAVAILABLE, version.Require(r.turn.ClusterVersion, version.V6, "durability two_regions").Error())
	case r.countPending() >= maxPendingCallsForReads:
		r.turn.Counters["overload_rejections"]++
		return wire.NewFailure(wire.Code_OVERLOADED, "the node has reached its limit of requests that wait for other regions")
	default:
		return nil
	}
}

// HasRoomForCoverageQueries reports whether a leader on this node may start those of one more write.
func (r *Router) HasRoomForCoverageQueries() bool { return r.countPending() < maxPendingCallsForReads }
