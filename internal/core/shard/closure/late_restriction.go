package closure

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// maxLateRestrictions keeps their list within 4 MiB.
const maxLateRestrictions = 8000

// ListLateRestrictions returns the earliest of the shard, in the order of their timestamps, and then those without one. A lost credit that
// precedes one was forwarded under the state before it. The list is empty unless the region is closed.
func (f *Forwarder) ListLateRestrictions() *pb.LateRestrictionList {
	var restrictions []*pb.LateRestriction
	for key := range f.Ledger.Accounts.IterateClosed() {
		if closures := f.listPossibleClosures(key); len(closures) > 1 || len(closures) == 1 && f.Ledger.Accounts.GetRow(key).IsFrozen() {
			restrictions = append(restrictions, f.describeAccount(key))
		}
	}
	slices.SortFunc(restrictions, func(a, b *pb.LateRestriction) int {
		return cmp.Or(cmp.Compare(a.Timestamp-1, b.Timestamp-1), cmp.Compare(a.AccountId, b.AccountId)) // 0 wraps around.
	})
	return &pb.LateRestrictionList{Restrictions: restrictions[:min(len(restrictions), maxLateRestrictions)]}
}

// ListSuccessors is ListLateRestrictions for one account, which needs no late restriction.
func (f *Forwarder) ListSuccessors(accountID string) *pb.LateRestrictionList {
	key, found := f.Ledger.Accounts.FindAccount([]byte(accountID))
	if !found || len(f.listPossibleClosures(key)) == 0 {
		return nil
	}
	return &pb.LateRestrictionList{Restrictions: []*pb.LateRestriction{f.describeAccount(key)}}
}

// describeAccount requires a result of listPossibleClosures.
func (f *Forwarder) describeAccount(key postings.AccountKey) *pb.LateRestriction {
	restriction := &pb.LateRestriction{AccountId: string(f.Ledger.Accounts.GetAccountID(key)), KeptAmount: f.Ledger.GetClosedShare(key)}
	restriction.Timestamp, _ = f.findLateTimestamp(key)
	for _, closure := range f.listPossibleClosures(key) {
		restriction.SuccessorIds = append(restriction.SuccessorIds, closure.SuccessorID)
	}
	return restriction
}

// listPossibleClosures returns those under which this region may have forwarded an account in its lost period, latest first. No replay
// forwards under another one, or past a freeze that the region is known to have applied before.
func (f *Forwarder) listPossibleClosures(key postings.AccountKey) (possible []accounts.Closure) {
	period, table := f.findLostPeriod(), f.Ledger.Accounts
	if period == nil || table.IsForeign(key) || table.GetFreezeRegister(key).Frozen {
		return nil
	}
	wasApplied := func(origin int, timestamp cut.Timestamp) bool {
		return timestamp <= period.AppliedUntil || origin == f.Region && timestamp <= period.After
	}
	for _, closure := range table.ListClosures(key) {
		if !slices.ContainsFunc(table.GetFreezeList(key), func(freeze postings.Freeze) bool {
			return wasApplied(freeze.Origin, freeze.Timestamp) || freeze.Origin == closure.Origin && freeze.Timestamp < closure.Timestamp
		}) {
			possible = append(possible, closure)
		}
		if wasApplied(closure.Origin, closure.Timestamp) {
			break
		}
	}
	return possible
}

// hasAmbiguousSuccessor is isAmbiguous for all possible closures of an account.
func (f *Forwarder) hasAmbiguousSuccessor(accountID string) bool {
	key, found := f.Ledger.Accounts.FindAccount([]byte(accountID))
	return found && f.isAmbiguous(f.listPossibleClosures(key))
}

// isAmbiguous reports whether another region has replaced the oldest of closures, so that no record tells which one a credit has followed.
func (f *Forwarder) isAmbiguous(closures []accounts.Closure) bool {
	return len(closures) > 1 && slices.ContainsFunc(closures[:len(closures)-1], func(closure accounts.Closure) bool { return closure.Origin != f.Region })
}

// findLateTimestamp returns the timestamp of an account's first freeze or closure of another region in the lost period or later, and the closure
// before it. The timestamp is 0 if there is none, or the account was not being forwarded before it. A freeze of a closed region may be a
// replay's, whose original time is unknown.
func (f *Forwarder) findLateTimestamp(key postings.AccountKey) (first cut.Timestamp, _ accounts.Closure) {
	observeRestriction := func(origin int, timestamp cut.Timestamp) {
		if origin != f.Region && timestamp > f.findLostPeriod().After {
			first = min(cmp.Or(first, timestamp), timestamp)
		}
	}
	closures, freezes := f.listPossibleClosures(key), f.Ledger.Accounts.GetFreezeList(key)
	for _, closure := range closures {
		observeRestriction(closure.Origin, closure.DecisionTime)
	}
	for _, freeze := range freezes {
		observeRestriction(freeze.Origin, freeze.Timestamp)
	}
	index := slices.IndexFunc(closures, func(closure accounts.Closure) bool { return closure.DecisionTime < first })
	if index < 0 || f.isAmbiguous(closures[index:]) ||
		slices.ContainsFunc(freezes, func(freeze postings.Freeze) bool {
			return freeze.Timestamp < first || f.Cluster.IsClosed(freeze.Origin)
		}) {
		return 0, accounts.Closure{}
	}
	return first, closures[index]
}

// forwardBefore starts the attempt for restriction, if ListLateRestrictions could have returned its timestamp or its successor.
func (f *Forwarder) forwardBefore(restriction *pb.LateRestriction) {
	key, found := f.Ledger.Accounts.FindAccount([]byte(restriction.AccountId))
	if !found || f.attempts[key] {
		return
	}
	for _, closure := range f.listPossibleClosures(key) {
		timestamp, earlier := f.findLateTimestamp(key)
		if restriction.Timestamp == 0 && slices.Equal(restriction.SuccessorIds, []string{closure.SuccessorID}) ||
			restriction.Timestamp == timestamp && closure == earlier {
			f.attempts[key] = true
			f.resolveSuccessor(&attempt{key: key, accountID: restriction.AccountId, closure: closure, restriction: restriction}, closure.SuccessorID)
			return
		}
	}
}

// findLostPeriod returns that of the last restore, or nil unless the region is closed.
func (f *Forwarder) findLostPeriod() *config.LostPeriod {
	periods := f.Cluster.Regions[f.Region].Restore.LostPeriods
	if !f.Cluster.IsClosed(f.Region) || len(periods) == 0 {
		return nil
	}
	return &periods[len(periods)-1]
}
