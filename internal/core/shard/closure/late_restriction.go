package closure

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// maxLateRestrictions keeps their list within about 1 MiB.
const maxLateRestrictions = 10_000

// ListLateRestrictions returns the earliest of the shard, in the order of their timestamps. A lost credit that precedes one was forwarded
// under the state before it. The list is empty unless the region is closed.
func (f *Forwarder) ListLateRestrictions() *pb.LateRestrictionList {
	historyEnd, isClosed := f.findHistoryEnd()
	if !isClosed {
		return nil
	}
	var restrictions []*pb.LateRestriction
	for key := range f.Ledger.Accounts.IterateClosed() {
		if timestamp := f.findLateTimestamp(key, historyEnd); timestamp != 0 {
			restrictions = append(restrictions, &pb.LateRestriction{
				AccountId: string(f.Ledger.Accounts.GetAccountID(key)), Timestamp: timestamp, KeptAmount: f.Ledger.GetClosedShare(key),
			})
		}
	}
	slices.SortFunc(restrictions, func(a, b *pb.LateRestriction) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.AccountId, b.AccountId))
	})
	return &pb.LateRestrictionList{Restrictions: restrictions[:min(len(restrictions), maxLateRestrictions)]}
}

// findLateTimestamp returns the timestamp of an account's first freeze or closure of another region after historyEnd, or 0 if there is none, or the
// account was not being forwarded before it. A freeze of a closed region may be a replay's, whose original time is unknown.
func (f *Forwarder) findLateTimestamp(key postings.AccountKey, historyEnd cut.Timestamp) (first cut.Timestamp) {
	observeRestriction := func(origin int, timestamp cut.Timestamp) {
		if origin != f.Region && timestamp > historyEnd {
			first = min(cmp.Or(first, timestamp), timestamp)
		}
	}
	for _, closure := range f.Ledger.Accounts.ListClosures(key) {
		observeRestriction(closure.Origin, closure.DecisionTime)
	}
	for _, freeze := range f.Ledger.Accounts.GetFreezeList(key) {
		if f.Cluster.IsClosed(freeze.Origin) {
			return 0
		}
		observeRestriction(freeze.Origin, freeze.Timestamp)
	}
	if first != 0 {
		if _, found := f.Ledger.FindClosureBefore(key, first); found {
			return first
		}
	}
	return 0
}

// forwardBefore starts the attempt for restriction, if ListLateRestrictions could have returned it. No other one may pass a freeze.
func (f *Forwarder) forwardBefore(restriction *pb.LateRestriction) {
	key, found := f.Ledger.Accounts.FindAccount([]byte(restriction.AccountId))
	historyEnd, isClosed := f.findHistoryEnd()
	if !found || !isClosed || f.attempts[key] || restriction.Timestamp == 0 || f.findLateTimestamp(key, historyEnd) != restriction.Timestamp {
		return
	}
	closure, _ := f.Ledger.FindClosureBefore(key, restriction.Timestamp)
	f.attempts[key] = true
	f.resolveSuccessor(&attempt{key: key, accountID: restriction.AccountId, closure: closure, restriction: restriction}, closure.SuccessorID)
}

// findHistoryEnd returns the timestamp after which the restore has lost writes, if the region is closed.
func (f *Forwarder) findHistoryEnd() (_ cut.Timestamp, isClosed bool) {
	periods := f.Cluster.Regions[f.Region].Restore.LostPeriods
	if !f.Cluster.IsClosed(f.Region) || len(periods) == 0 {
		return 0, false
	}
	return periods[len(periods)-1].After, true
}
