// Package replaystate has what a shard remembers of its region's restores: summarized periods, reconstructed debits and advances.
package replaystate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// State is the replicated state that the region's restores have left on a shard.
type State struct {
	region  int
	history *history.Store
	// replay is nil unless the region was restored at cluster version 4 or later.
	replay   *wire.ReplayState
	advances advanceTable
	// isRebuilding is set in a shard of a Rebuilder, which has no version yet. It is not stored.
	isRebuilding bool
}

// NewState returns the state of a region that was never restored.
func NewState(region int, store *history.Store) State {
	return State{region: region, history: store}
}

// ObservePosting updates the replicated state that follows from the postings of restores. number is the version of the ledger.
func (s *State) ObservePosting(record *postings.Record, number version.Number) {
	if record.IsSummary() && record.Origin == s.region {
		s.history.AddOwnSummary(record.Timestamp)
	}
	if s.replay != nil && record.Origin == s.region && (record.IsSummary() || record.Kind == postings.KindRecorded) {
		s.updateSummarizedPeriods(&record.Posting)
	}
	if timestamp, names := record.SplitDigestPosting(); names != nil && record.Origin == s.region {
		// With another count, the period has further replacements, or an earlier restore has had a replay without the names.
		period, reader := s.FindSummarizedPeriod(timestamp), codec.NewReader(names)
		if period != nil && postings.ReadNameDigest(&reader).PaymentCount == int64(period.UnreplayedCount) {
			period.NameDigest = slices.Clone(names)
		}
	}
	isCounted := record.Origin == s.region || number >= version.V5 || s.isRebuilding
	isReconstructed := record.IsPartial() || record.HasTransactionFlag(postings.TransactionRepaired)
	if s.replay != nil && isCounted && isReconstructed && (record.Kind.NamesPayees() || record.IsDetachedCapture()) {
		s.addReconstructedDebit(&record.Posting)
	}
	if s.replay != nil && isCounted && isReconstructedGrant(record) {
		s.addReconstructedGrant(record)
	}
	s.advances.observePosting(&record.Posting, record.Origin == s.region)
}

// ObserveRefusal is ObservePosting for a refused record.
func (s *State) ObserveRefusal(record *postings.Record) {
	if s.replay == nil || record.Origin != s.region {
		return
	}
	refusal := record.Posting
	refusal.Timestamp = record.GetSummarizedTimestamp()
	if period := s.FindSummarizedPeriod(refusal.Timestamp); period != nil && period.UnreplayedCount == 0 && refusal.CompletesPeriod() {
		period.NameDigest = nil
	}
	s.MarkReplayed(&refusal)
}

// EnableReplay makes a shard of a Rebuilder accept replays, which needs cluster version 4.
func (s *State) EnableReplay(restoreTime time.Time) {
	s.isRebuilding = true
	s.replay = &wire.ReplayState{
		RestoreTime: uint64(max(0, restoreTime.UnixNano())), Periods: s.replay.GetPeriods(), Debits: s.replay.GetDebits(), UnorderedUntil: s.replay.GetUnorderedUntil(),
	}
}

// MayPrecedeFunding reports whether a posting at timestamp may make a share negative until a later summary or grant arrives. Those of a
// replacement are dated at its end, but another lost region may have spent them earlier, and two replacements may fund each other.
func (s *State) MayPrecedeFunding(timestamp cut.Timestamp) bool {
	_, isInside := s.history.FindSummarizedPeriod(timestamp - 1)
	return isInside || timestamp <= s.replay.GetUnorderedUntil()
}

// SetUnorderedUntil makes MayPrecedeFunding true up to timestamp, in a shard of a Rebuilder.
func (s *State) SetUnorderedUntil(timestamp cut.Timestamp) {
	if s.replay != nil {
		s.replay.UnorderedUntil = timestamp
	}
}

// DatePeriods is called after a Rebuilder has replayed the region's stream. It keeps a later restore from widening the range of IDs
// that an earlier period may hide.
func (s *State) DatePeriods(restore *config.Restore) {
	for _, period := range s.replay.GetPeriods() {
		period.RestoreTime = cmp.Or(restore.FindRestoreTime(period.Until), s.replay.RestoreTime)
	}
}

// updateSummarizedPeriods is called with each summary and each KindRecorded posting of this region.
func (s *State) updateSummarizedPeriods(posting *postings.Posting) {
	if posting.Kind == postings.KindRecorded {
		var write postings.Posting
		if write.Decode(posting.Detail) == nil {
			s.MarkReplayed(&write)
		}
		return
	}
	periods, after := s.replay.Periods, s.history.GetMarker(s.region).Vector[s.region]
	if len(periods) == 0 || periods[len(periods)-1].After != after {
		s.replay.Periods = append(s.replay.Periods, &wire.SummarizedPeriod{After: after})
	}
	period := s.replay.Periods[len(s.replay.Periods)-1]
	period.Until = max(period.Until, posting.Timestamp)
	detail := posting.GetSummaryDetail()
	if period.UnreplayedCount += uint64(detail.PaymentCount); detail.Names != nil {
		period.UnreplayedCount -= uint64(detail.Names.AdvanceCount)
		for _, key := range slices.Sorted(maps.Keys(detail.Names.DebtChanges)) {
			s.advances.addDebt(key, detail.Names.DebtChanges[key])
		}
		detail.Names.AdvanceCount, detail.Names.DebtChanges = 0, nil
		detail.Names.AddDigest(readNameDigest(period), 1)
		period.NameDigest = detail.Names.AppendTo(nil)
	}
}

// MarkReplayed removes write, which has its first timestamp, from the summarized period that contains it, if any.
func (s *State) MarkReplayed(write *postings.Posting) {
	period := s.FindSummarizedPeriod(write.Timestamp)
	if period == nil {
		return
	}
	if period.UnreplayedCount > 0 && !write.IsRefused() && write.IsPayment() {
		period.UnreplayedCount--
	}
	if len(period.NameDigest) > 0 {
		names := readNameDigest(period)
		names.AddPosting(write, -1)
		period.NameDigest = names.AppendTo(nil)
	}
}

// FindSummarizedPeriod returns the period of this region that contains timestamp, or nil.
func (s *State) FindSummarizedPeriod(timestamp cut.Timestamp) *wire.SummarizedPeriod {
	for _, period := range s.replay.GetPeriods() {
		if period.After < timestamp && timestamp <= period.Until {
			return period
		}
	}
	return nil
}

// ListSummarizedPeriods returns those of this region, which the caller must not modify.
func (s *State) ListSummarizedPeriods() []*wire.SummarizedPeriod { return s.replay.GetPeriods() }

// CountUnreplayedPayments returns the number of payments in this region's summarized periods that no replay has recorded.
func (s *State) CountUnreplayedPayments() (count uint64) {
	for _, period := range s.replay.GetPeriods() {
		count += period.UnreplayedCount
	}
	return count
}

// HasUnreplayedWrites reports whether a summarized period has an unreplayed payment, or a write of which no replay has had a line.
func (s *State) HasUnreplayedWrites() bool {
	return slices.ContainsFunc(s.replay.GetPeriods(), func(period *wire.SummarizedPeriod) bool {
		return period.UnreplayedCount > 0 || hasOnlyOtherWrites(period)
	})
}

// hasOnlyOtherWrites reports whether period has unreplayed writes, of which none is a payment.
func hasOnlyOtherWrites(period *wire.SummarizedPeriod) bool {
	return period.UnreplayedCount == 0 && len(period.NameDigest) > 0 && readNameDigest(period).HasAddedNames()
}

// ListPeriodDigests returns the periods that have unreplayed writes, and a digest of them.
func (s *State) ListPeriodDigests() *pb.PeriodDigestList {
	list := new(pb.PeriodDigestList)
	for _, period := range s.replay.GetPeriods() {
		if readNameDigest(period).HasAddedNames() {
			list.Digests = append(list.Digests, &pb.PeriodDigest{
				After: period.After, Until: period.Until, Names: slices.Clone(period.NameDigest), UnreplayedPaymentCount: period.UnreplayedCount,
			})
		}
	}
	return list
}

// MayHidePaymentsAfter reports whether a summary includes an unreplayed payment of this region that may follow timestamp.
func (s *State) MayHidePaymentsAfter(timestamp cut.Timestamp) bool {
	return slices.ContainsFunc(s.replay.GetPeriods(), func(period *wire.SummarizedPeriod) bool {
		return period.UnreplayedCount > 0 && period.Until > timestamp
	})
}

// Version3ClockLead is how far the time in an ID may be after the end of a summary, in a shard without a State.
// Replicas of cluster version 3 apply writes with this rule, so it cannot change.
const Version3ClockLead = time.Second

// minStandardIDOrder is the start of 2016, before which no UUIDv7 or ULID was minted. A zero-padded number can have their form.
const minStandardIDOrder = 1_451_606_400_000

// MayBeSummarized reports whether name is time-ordered, and so old that it may be that of an unreplayed payment of origin.
// There is no lower bound, since a write can be decided any time after its ID was minted.
func (s *State) MayBeSummarized(origin int, name *postings.Name) bool {
	end := s.history.GetSummaryTimestamp(origin)
	hasReplayState := s.replay != nil && origin == s.region
	if end == 0 || (!name.Packed.IsValid() && (!hasReplayState || name.GetTimeOrder() < minStandardIDOrder)) {
		return false
	}
	precedes := func(periodEnd, restoreTime cut.Timestamp) bool {
		return name.GetTimeOrder()-1 <= max(periodEnd+uint64(Version3ClockLead), restoreTime)/uint64(time.Millisecond)
	}
	if !hasReplayState {
		return precedes(end, 0)
	}
	return slices.ContainsFunc(s.replay.Periods, func(period *wire.SummarizedPeriod) bool {
		if period.RestoreTime == 0 {
			return precedes(end, s.replay.RestoreTime) && mayHideName(period, name)
		}
		return precedes(period.Until, period.RestoreTime) && mayHideName(period, name)
	})
}

// MayHideName reports whether a summary may include an unreplayed write after timestamp that has name, or follows the hold or
// payment of that name. That ends once the last payment of its period is replayed, and a replay has had a line of each other write.
func (s *State) MayHideName(name *postings.Name, timestamp cut.Timestamp) bool {
	return slices.ContainsFunc(s.replay.GetPeriods(), func(period *wire.SummarizedPeriod) bool {
		return period.Until > timestamp && mayHideName(period, name)
	})
}

// HidesName reports whether a summary that ends after timestamp provably includes an unreplayed write that has or follows name, and
// which is no payment.
func (s *State) HidesName(name *postings.Name, timestamp cut.Timestamp) bool {
	return slices.ContainsFunc(s.replay.GetPeriods(), func(period *wire.SummarizedPeriod) bool {
		return period.Until > timestamp && hasOnlyOtherWrites(period) && readNameDigest(period).ContainsName(name)
	})
}

func mayHideName(period *wire.SummarizedPeriod, name *postings.Name) bool {
	if period.UnreplayedCount == 0 {
		return hasOnlyOtherWrites(period) && readNameDigest(period).MayContain(name)
	}
	// A digest with another count lacks one of the period's replacements.
	names := readNameDigest(period)
	return names.PaymentCount != int64(period.UnreplayedCount) || names.MayContain(name)
}

// readNameDigest returns an empty digest if period has none.
func readNameDigest(period *wire.SummarizedPeriod) *postings.NameDigest {
	if len(period.NameDigest) == 0 {
		return new(postings.NameDigest)
	}
	reader := codec.NewReader(period.NameDigest)
	return postings.ReadNameDigest(&reader)
}

// HasUncountedSummary reports whether a restore below cluster version 4 has left a summary, whose payments no replay can record.
func (s *State) HasUncountedSummary() bool {
	return s.replay == nil && s.history.GetSummaryTimestamp(s.region) != 0
}

// IsEnabled reports whether the shard accepts replays.
func (s *State) IsEnabled() bool { return s.replay != nil }

// IsAffectedBy reports whether the confirmed record needs ObservePosting.
func (s *State) IsAffectedBy(record *postings.Record) bool {
	return record.Role != 0 || record.IsSummary() || record.Kind == postings.KindRecorded || len(s.advances.debts) > 0 ||
		record.Kind == postings.KindGrant && len(record.Derived) > 0 || record.HasTransactionFlag(postings.TransactionRepaired)
}

// EncodeState stores s in state, which then refers to it.
func (s *State) EncodeState(state *wire.LedgerState) {
	state.Replay, state.Debts = s.replay, s.advances.encodeDebts()
}

// RestoreState is the inverse of encodeState.
func (s *State) RestoreState(state *wire.LedgerState) {
	s.replay = state.Replay
	s.advances.decodeDebts(state.Debts)
}
