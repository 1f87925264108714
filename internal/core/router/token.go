package router

import (
	"errors"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// resolveToken sets what a read must wait for from its consistency token, or returns the failure for that. Writes ignore tokens.
func (r *Router) resolveToken(request *wire.Request) (failure *wire.Response) {
	if request.Session != nil && r.turn.ClusterVersion < version.V6 {
		return wire.NewFailure(wire.Code_UNAVAILABLE, version.Require(r.turn.ClusterVersion, version.V6, "a session read").Error())
	}
	if request.ConsistencyToken == "" && request.Session == nil || request.IsWrite() {
		return nil
	}
	var buffer, resolved [2 * token.CompactSize]token.Position
	sent, err := token.Token{Positions: buffer[:0]}.AppendParsed(request.ConsistencyToken)
	if err != nil {
		return wire.NewFailure(wire.Code_INVALID, err.Error())
	}
	var now uint64 // Only format 1 needs it.
	if len(sent.Vectors) > 0 {
		now = uint64(max(0, r.turn.WallTime.GetNodeTime(r.turn.Now)))
	}
	positions, err := r.turn.Cluster.ResolveToken(resolved[:0], sent, now)
	if lost, isLost := errors.AsType[*config.LostTokenError](err); isLost {
		details := &pb.ErrorDetails{Cause: pb.ErrorCause_token_lost, RejectedToken: lost.Rejected, ReplacementToken: lost.Replacement}
		return &wire.Response{Code: wire.Code_RESTORED, Message: lost.Error(), Details: details}
	} else if err != nil {
		return wire.NewFailure(wire.Code_UNAVAILABLE, err.Error())
	}
	request.Token = make([]uint64, r.turn.RegionCount)
	if request.Session != nil {
		r.resolveSessionToken(request, positions)
	} else {
		for _, position := range positions {
			request.Token[position.Region] = max(request.Token[position.Region], position.Timestamp)
		}
	}
	if request.OmitsSentToken { // Nothing reads the text any more, so the leader is not sent it.
		request.ConsistencyToken, request.OmitsSentToken = "", false
	}
	return nil
}
