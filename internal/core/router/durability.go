package router

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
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
		failure := wire.NewFailure(wire.Code_INVALID, "invalid durability two_regions: the cluster has only one region")
		failure.Details = &pb.ErrorDetails{Cause: pb.ErrorCause_invalid_field, Field: "durability"}
		return failure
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
