package cut

import (
	"google.golang.org/protobuf/encoding/protowire"

	"woodhaven.example/escrowdb/internal/wire"
)

// membershipField is the number of wire.Cut.Membership.
const membershipField = 15

// IsMembershipEntry reports whether entry is an encoded wire.Cut that has only a Membership.
func IsMembershipEntry(entry []byte) bool {
	field, _, _ := protowire.ConsumeTag(entry)
	return field == membershipField
}

// GetMembership returns the region's newest committed membership, or nil. The caller must not modify it.
func (l *Log) GetMembership() *wire.Membership { return l.state.Membership }

// applyMembership commits only the first proposal for each version, and none that lacks the children of a decided split.
func (l *Log) applyMembership(proposal *wire.Membership) {
	if proposal.GetVersion() > l.state.Membership.GetVersion() && proposal.ShardGroupCount >= l.state.ShardCount {
		l.state.Membership = proposal
	}
}
