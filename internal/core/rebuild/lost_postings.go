package rebuild

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// A surviving cut of one lost region can cover lost postings of another. No record after that cut can be dropped, so the other region's
// stream must get a marker that covers the same timestamp, and before it all its repairs up to there, and the grants that were spent.

// ErrLostCause means that a surviving posting is on an account whose opening in another region is lost, for which no repair exists.
var ErrLostCause = errors.New("a surviving posting needs a lost opening of another region")

// LostGrant stands for lost grants on one shard, as far as surviving postings of Recipient have spent them.
type LostGrant struct {
	Origin, Recipient int
	Account           postings.AccountKey
	Amount            int64
	// Timestamp is the lowest that a lost posting of Origin can have.
	Timestamp cut.Timestamp
	// SpendTimestamp is that of the posting of Recipient. Any lost write of Origin before it may have had these rights.
	SpendTimestamp cut.Timestamp
}

func (g *LostGrant) newPosting() postings.Posting {
	var amounts [config.MaxRegions]int64
	amounts[g.Recipient] = g.Amount
	return postings.Posting{
		Kind: postings.KindGrant, Timestamp: g.Timestamp, Account: g.Account, Amount: g.Amount, Detail: postings.AppendShareList(nil, amounts[:]),
		Derived: binary.LittleEndian.AppendUint64([]byte{0}, g.SpendTimestamp),
	}
}

// grantSearch is the state of a replay that finds the LostGrants to the region.
type grantSearch struct {
	// lostTimestamps has LostGrant.Timestamp for each origin with a provisional marker, and otherwise 0.
	lostTimestamps cut.Vector
	grantedAmounts map[postings.AccountKey]int64
}

// StartGrantSearch precedes the replay of a shard that only appends to LostGrants, and ends with FinishGrantSearch.
func (r *Rebuilder) StartGrantSearch() {
	r.grantSearch = &grantSearch{grantedAmounts: map[postings.AccountKey]int64{}}
	r.setUnordered(false)
}

// FinishGrantSearch follows the last ReplayRecords. It fails if the stream ends with postings on an unknown account, whose key a repair
// of its owner may give to another.
func (r *Rebuilder) FinishGrantSearch() error {
	if r.isDeferring() {
		return fmt.Errorf("shard %d: %w", r.Ledger.GetShard(), ErrLostCause)
	}
	return nil
}

// AppendProvisionalRecords follows the last ReplayRecords of another origin, whose repairs are not known yet. It adds the LostGrants of
// origin, and a marker that reaches Coverage. The shard's state can then only be used up to ClosingRound.
func (r *Rebuilder) AppendProvisionalRecords(origin int) error {
	store := &r.Ledger.History
	marker := store.GetMarker(origin)
	if marker.Vector[origin] >= r.Coverage[origin] {
		return nil
	}
	if r.grantSearch != nil {
		r.grantSearch.lostTimestamps[origin] = max(store.GetLatest(origin), slices.Max(marker.Vector[:])) + 1
	}
	records := stream.Backlog{Batch: stream.Batch{Start: store.GetReceiveCursor(origin)}}
	for _, grant := range r.LostGrants {
		if grant.Origin == origin {
			records.Append(new(postings.Posting{Kind: postings.KindDeposit, Timestamp: grant.Timestamp, Account: grant.Account, Amount: grant.Amount}).AppendTo(nil))
			records.Append(new(grant.newPosting()).AppendTo(nil))
		}
	}
	marker.Number, marker.Vector[origin] = marker.Number+1, r.Coverage[origin]
	records.Append(postings.AppendMarker(nil, &marker, origin, store.GetLogTable().InitialRegionCount))
	return r.ReplayRecords(origin, records.Records)
}

// findLostOrigin returns an origin whose lost postings the applied cut may cover, during a grant search.
func (r *Rebuilder) findLostOrigin() (origin int, found bool) {
	for origin := 0; r.grantSearch != nil && origin < r.Ledger.History.CountOrigins(); origin++ {
		if r.mayCoverLostPostings(origin) {
			return origin, true
		}
	}
	return 0, false
}

func (r *Rebuilder) mayCoverLostPostings(origin int) bool {
	timestamp := r.grantSearch.lostTimestamps[origin]
	return timestamp != 0 && timestamp <= r.Ledger.History.GetCut().Vector[origin]
}

// findLostGrant is called with each replayed posting of the region. It adds a LostGrant if that has overdrawn the region's share.
func (r *Rebuilder) findLostGrant(posting *postings.Posting) error {
	l, search := r.Ledger, r.grantSearch
	origin, found := r.findLostOrigin()
	if !found || posting.IsRefused() || l.Accounts.IsForeign(posting.Account) {
		return nil
	}
	shortfall := -l.Accounts.GetShare(posting.Account, l.GetRegion()) - search.grantedAmounts[posting.Account]
	if shortfall <= 0 {
		return nil
	}
	if r.isUnordered {
		return fmt.Errorf("account %q is overdrawn inside a summarized period, so the amount of its lost grants is unknown", l.Accounts.GetAccountID(posting.Account))
	}
	// The real origin is unknown. The one with the largest share needs the smallest advance.
	for other := origin + 1; other < l.History.CountOrigins(); other++ {
		if r.mayCoverLostPostings(other) && l.Accounts.GetShare(posting.Account, other) > l.Accounts.GetShare(posting.Account, origin) {
			origin = other
		}
	}
	search.grantedAmounts[posting.Account] += shortfall
	r.LostGrants = append(r.LostGrants, LostGrant{origin, l.GetRegion(), posting.Account, shortfall, search.lostTimestamps[origin], posting.Timestamp})
	return nil
}

// postLostGrants must precede every cut that the shard's stream lacks, since that may cover a posting which has spent one.
func (r *Rebuilder) postLostGrants() error {
	l := r.Ledger
	for _, grant := range r.LostGrants {
		if grant.Origin != l.GetRegion() {
			continue
		}
		if !l.Accounts.HasAccount(grant.Account) {
			return fmt.Errorf("shard %d has lost a grant on account %d, and the cut with the opening of that", l.GetShard(), grant.Account)
		}
		posting, cause := grant.newPosting(), TailPosting{PayerID: string(l.Accounts.GetAccountID(grant.Account))}
		if err := r.addAdvance(&posting, &cause); err != nil {
			return err
		}
		if err := r.postRepair(RepairGrant, postings.Name{}, cause.PayerID, posting); err != nil {
			return err
		}
	}
	return nil
}

// applyClosingCut follows the repairs that keep an earlier timestamp. Every later posting of the region is then above its Coverage.
func (r *Rebuilder) applyClosingCut() error {
	next, region := r.GetLastCut(), r.Ledger.GetRegion()
	if next.Vector[region] >= r.Coverage[region] {
		return nil
	}
	next.Number, next.Vector[region] = next.Number+1, r.Coverage[region]
	r.addCut(next)
	return r.applyCut(&next)
}
