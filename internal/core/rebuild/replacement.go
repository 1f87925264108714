package rebuild

import (
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// SummarizedPeriod is a period in which the writes of a shard are in effect, but survive only as summaries.
type SummarizedPeriod struct {
	Shard int
	// The period excludes After and includes Until.
	After, Until cut.Timestamp
}

// replacementReplay is what a Rebuilder knows about the replacements in the region's stream on one shard.
type replacementReplay struct {
	// deferred holds the records from the start of a replacement on, until the next marker is known.
	deferred stream.Backlog
	// staleHolds were open before a replacement, which may stand for their follow-ups.
	staleHolds []postings.OpenHold
}

func (r *Rebuilder) isDeferring() bool {
	return r.replacement != nil && len(r.replacement.deferred.Records) > 0
}

// deferRecord reports whether a stream record, which is no marker, must wait for the next marker.
func (r *Rebuilder) deferRecord(record []byte) bool {
	l := r.Ledger
	payload, _ := stream.SplitRecord(record)
	if !r.isDeferring() && !postings.IsPadding(payload) && !postings.IsEncodedSummary(payload) && !r.needsLostCut(payload) {
		return false
	}
	if r.replacement == nil {
		r.replacement = new(replacementReplay)
	}
	deferred := &r.replacement.deferred
	deferred.Start, deferred.Records = l.History.GetStreamEnd(l.GetRegion()), append(deferred.Records, record...)
	return true
}

// needsLostCut reports whether payload is a grant, or a record that a net change keeps, whose cause the state lacks. Only a replacement
// can start with one, unless that of another region funds it.
func (r *Rebuilder) needsLostCut(payload []byte) bool {
	l, kind := r.Ledger, postings.Kind(payload[0]&postings.KindMask)
	var posting postings.Posting
	if (kind != postings.KindGrant && kind != postings.KindEscape && kind.IsSummable()) || posting.Decode(payload) != nil || posting.IsRefused() {
		return false
	}
	switch {
	case posting.Kind == postings.KindOpening:
		return false
	case !l.Accounts.HasAccount(posting.Account):
		return true
	case l.Accounts.IsForeign(posting.Account):
		return false
	case posting.Kind == postings.KindGrant:
		_, mayLackGrant := r.findLostOrigin()
		return !r.isUnordered && !mayLackGrant && l.Accounts.GetShare(posting.Account, l.GetRegion()) < posting.Amount
	default:
		return slices.ContainsFunc(posting.GetLiftedFreezes(), func(lifted postings.Freeze) bool {
			return lifted.Origin != l.GetRegion() && lifted.Timestamp > l.History.GetCut().Vector[lifted.Origin]
		})
	}
}

// replayDeferred replays a replacement and the records up to the marker next. The cuts of the gap are lost, so it first applies
// the other origins' postings that next covers, which include theirs.
func (r *Rebuilder) replayDeferred(next *cut.Cut) error {
	l := r.Ledger
	replay, region := r.replacement, l.GetRegion()
	if !r.isDeferring() {
		return nil
	}
	period := SummarizedPeriod{Shard: l.GetShard(), After: l.History.GetCut().Vector[region]}
	// Another lost region may have spent a grant of the replacement, or used an account that it opens. The application of next ends this.
	r.setUnordered(true)
	postponed, err := l.ApplyRemotePostings(next, true)
	if err != nil {
		return err
	}
	l.History.OverrideCut(l.History.GetCut().Number, &next.Vector)
	records, earlierHolds := replay.deferred.Records, l.Holds.OpenHolds.ListHolds()
	replay.deferred = stream.Backlog{}
	err = visitWholeRecords(records, func(record []byte) error {
		nextKey := l.Accounts.GetNextKey(region)
		if err := r.replayOwnPosting(record); err != nil || !l.Accounts.HasAccount(nextKey) {
			return err
		}
		return l.ApplyPostponedOf(&postponed, nextKey)
	})
	if err == nil {
		err = l.ApplyPostponed(&postponed)
	}
	if period.Until = l.History.GetSummaryTimestamp(region); period.Until > period.After {
		r.SummarizedPeriods = append(r.SummarizedPeriods, period)
		replay.staleHolds = append(replay.staleHolds, earlierHolds...)
	}
	return err
}

// coverSplitPeriods merges the markers of PeerFloors into vector if another region has a summarized period that the last cut does not cover. A cut
// inside one has only a part of its transfers, and of what has funded this region's debits. No period follows a floor, on any shard.
func (r *Rebuilder) coverSplitPeriods(vector *cut.Vector) error {
	store, last := &r.Ledger.History, r.GetLastCut()
	hasUncoveredPeriod := false
	for origin := range store.CountOrigins() {
		hasUncoveredPeriod = hasUncoveredPeriod || origin != r.Ledger.GetRegion() && store.GetSummaryTimestamp(origin) > last.Vector[origin]
	}
	if !hasUncoveredPeriod {
		return nil
	}
	for origin, floor := range r.PeerFloors[:store.CountOrigins()] {
		if floor <= last.Vector[origin] {
			continue
		}
		marker, _, err := store.FindMarkerFrom(origin, floor)
		if err != nil {
			return err
		}
		vector.Merge(&marker.Vector)
	}
	return nil
}

// releaseSummarizedHolds appends r.DigestPostings, and voids the holds whose state a replacement hides. What each of them still held is unknown, so its void
// releases nothing, and one release per account returns the held amount that no other hold explains.
func (r *Rebuilder) releaseSummarizedHolds() error {
	l := r.Ledger
	replay := r.replacement
	if replay == nil {
		return nil
	}
	if r.isDeferring() {
		return fmt.Errorf("%w: no marker follows the last replacement of shard %d", postings.ErrInvariant, l.GetShard())
	}
	for _, digest := range r.DigestPostings {
		posting := *digest
		posting.Timestamp = l.GetClock() + 1
		l.RaiseClock(posting.Timestamp)
		if err := l.AppendPosting(&posting); err != nil {
			return err
		}
	}
	adjusted, err := listAdjustedStaleHolds(l)
	if err != nil {
		return err
	}
	replay.staleHolds = append(replay.staleHolds, adjusted...)
	for _, open := range replay.staleHolds {
		if err := r.voidStaleHold(open); err != nil {
			return err
		}
	}
	unexplained, err := computeUnexplainedHeld(l)
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(unexplained)) {
		for _, amount := range postings.SplitSum(unexplained[key]) {
			if err := r.postVoid(RepairRelease, key, postings.Name{}, &postings.Progress{Released: amount}); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolveOpenHold returns the hold of open as a write finds it. If a summary hides that, it returns the result of ReadOwnHold.
func resolveOpenHold(l *ledger.Ledger, open postings.OpenHold) (lookup.Hold, error) {
	hold, err := l.Index.ReadOwnHold(open.Offset)
	if err != nil || hold.Kind == postings.KindHold {
		return hold, err
	}
	var original lookup.Hold
	found, err := l.Index.FindHold(l.Accounts.GetAccountID(hold.Account), l.GetRegion(), hold.GetRelatedName(), &original)
	if found {
		return original, err
	}
	return hold, err
}

// listAdjustedStaleHolds returns the open holds that precede the end of a summary, but whose deadline a surviving adjustment has set.
func listAdjustedStaleHolds(l *ledger.Ledger) (stale []postings.OpenHold, err error) {
	l.Holds.OpenHolds.Ascend(func(open postings.OpenHold) bool {
		var hold lookup.Hold
		hold, err = resolveOpenHold(l, open)
		isHidden := hold.Kind == postings.KindAdjustment
		if err == nil && (isHidden || (hold.Base.Offset != open.Offset && hold.Base.Timestamp <= l.History.GetSummaryTimestamp(l.GetRegion()))) {
			stale = append(stale, open)
		}
		return err == nil
	})
	return stale, err
}

// voidStaleHold closes the hold of open, and removes open from the open holds, which a lost adjustment may have done.
func (r *Rebuilder) voidStaleHold(open postings.OpenHold) error {
	l := r.Ledger
	// A void can take the sequence number of a lost follow-up, and so expose later ones.
	for {
		hold, err := resolveOpenHold(l, open)
		last := hold.Last.GetProgress()
		// A later part of the hold is from the replay after an earlier restore, which had voided open.
		if err != nil || l.Accounts.IsForeign(hold.Account) || ((last.Remaining == 0 || hold.Base.Offset > open.Offset) && !l.Holds.OpenHolds.Has(open)) {
			return err
		}
		next := last.GetNext(0, false)
		next.Hold, next.Released, next.Totals.EarlierReleased = open, 0, next.Totals.EarlierReleased+next.Released
		next.Totals.Accuracy = postings.AccuracyReleased
		if err := r.postVoid(RepairVoid, hold.Account, hold.PaymentName, &next); err != nil {
			return err
		}
	}
}

// computeUnexplainedHeld returns this region's held amounts, less what remains of its open holds.
func computeUnexplainedHeld(l *ledger.Ledger) (unexplained map[postings.AccountKey]money.Sum, err error) {
	unexplained = l.Accounts.GetHeldAmounts(l.GetRegion())
	l.Holds.OpenHolds.Ascend(func(open postings.OpenHold) bool {
		var hold lookup.Hold
		if hold, err = l.Index.ReadOwnHold(open.Offset); err == nil && !l.Accounts.IsForeign(hold.Account) {
			unexplained[hold.Account] = unexplained[hold.Account].AddAmount(-hold.Last.GetProgress().Remaining)
		}
		return err == nil
	})
	return unexplained, err
}
