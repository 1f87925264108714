package shard

import (
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxJoiningLag is by how much the cut of a joining region may trail a member's newest posting at the commit, from which on the members' refusals wait for it.
const maxJoiningLag = cut.Timestamp(2 * time.Second)

// FindAdditionWaitCause returns what the shard lacks for the next step of the addition of a region, or "".
func (l *Leader) FindAdditionWaitCause() string {
	store, regions := &l.ledger.History, l.turn.Cluster.Regions
	added := len(regions) - 1
	state := l.turn.Lifecycles[added].State
	switch {
	case state == config.RegionPreparing || !store.GetLifecycles()[added].State.IsBeforeOpening():
		return ""
	case store.GetLifecycles()[added] != l.turn.Lifecycles[added] && state != config.RegionAborted:
		return fmt.Sprintf("has not committed that region %s is %s", regions[added].Name, state)
	case l.turn.Region != added:
		return ""
	}
	if header, pageCount := store.GetSeedProgress(); store.NeedsSeed() && header != nil {
		return fmt.Sprintf("has copied %d%% of its accounts", 100*pageCount/history.CountSeedPages(header))
	}
	for _, member := range l.turn.OtherMembers {
		if cause := l.findMemberWaitCause(member, state); cause != "" {
			return fmt.Sprintf(cause, regions[member].Name)
		}
	}
	// If the only member were lost, no third region could supply the records between its last backup and the seed.
	if state == config.RegionJoining && len(l.turn.OtherMembers) == 1 && store.LacksAnySeededHistory() {
		return "is fetching the earlier history, which a cluster's second region needs before its commit"
	}
	return ""
}

func (l *Leader) rejectForSeededHistory(operation *call.Operation) {
	l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "the request needs history that shard %d of this added region is still fetching; use another region", l.shard)
}

// findMemberWaitCause returns a format for the name of member.
//
// A region adopts a cut of this one only once all its shards have committed the membership, before which they take no marker. So its first marker
// that depends on this region proves that its barriers include this region, and follows every statement that it has declared final without.
func (l *Leader) findMemberWaitCause(member int, state config.RegionState) string {
	marker, applied := l.ledger.History.GetMarker(member), l.ledger.History.GetCut().Vector[member]
	if marker.Vector[l.turn.Region] != 0 && l.acknowledgements[member] == 0 {
		l.acknowledgements[member] = marker.Vector[member]
	}
	switch status := l.links.GetStatus(member); {
	case status == nil || !l.links.IsDirect(member):
		return "has no link to region %s"
	case state == config.RegionMember && (l.acknowledgements[member] == 0 || applied < l.acknowledgements[member]):
		return "waits until all shards of region %s count this region"
	case applied == 0 || applied+maxJoiningLag < status.GetLatestTimestamp() || l.ledger.History.IsSeedAhead():
		return "is catching up with region %s"
	case l.lacksSeededPrefix(status):
		return "waits until region %s has all that its seed includes"
	}
	return ""
}

// lacksSeededPrefix reports whether a member's streams end before those of the seed. A restore could not bridge that gap, which has no net change.
func (l *Leader) lacksSeededPrefix(status *wire.LinkStatus) bool {
	header, _ := l.ledger.History.GetSeedProgress()
	for origin, end := range header.GetEnds() {
		if status.Cursors[origin].GetOffset() < end.GetOffset() {
			return true
		}
	}
	return false
}
