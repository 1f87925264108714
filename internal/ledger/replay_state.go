package ledger

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// EnableReplay makes a shard of a Rebuilder accept replays, which needs cluster version 4.
func (s *ReplayState) EnableReplay(restoreTime time.Time) {
	s.replay = &wire.ReplayState{RestoreTime: uint64(max(0, restoreTime.UnixNano())), Periods: s.replay.GetPeriods(), Debits: s.replay.GetDebits()}
}

// updateSummarizedPeriods is called with each summary and each KindRecorded posting of this region.
func (s *ReplayState) updateSummarizedPeriods(posting *postings.Posting) {
	if posting.Kind == postings.KindRecorded {
		var write postings.Posting
		if write.Decode(posting.Detail) == nil && write.IsPayment() {
			if period := s.findSummarizedPeriod(write.Timestamp); period.GetUnreplayedCount() > 0 {
				period.UnreplayedCount--
			}
		}
		return
	}
	periods, after := s.replay.Periods, s.history.GetMarker(s.region).Vector[s.region]
	if len(periods) == 0 || periods[len(periods)-1].After != after {
		s.replay.Periods = append(s.replay.Periods, &wire.SummarizedPeriod{After: after})
	}
	period := s.replay.Periods[len(s.replay.Periods)-1]
	period.Until = max(period.Until, posting.Timestamp)
	period.UnreplayedCount += uint64(posting.GetSummaryDetail().PaymentCount)
}

// findSummarizedPeriod returns the period of this region that contains timestamp, or nil.
func (s *ReplayState) findSummarizedPeriod(timestamp cut.Timestamp) *wire.SummarizedPeriod {
	for _, period := range s.replay.GetPeriods() {
		if period.After < timestamp && timestamp <= period.Until {
			return period
		}
	}
	return nil
}

// CountUnreplayedPayments returns the number of payments in this region's summarized periods that no replay has recorded.
func (s *ReplayState) CountUnreplayedPayments() (count uint64) {
	for _, period := range s.replay.GetPeriods() {
		count += period.UnreplayedCount
	}
	return count
}

// MayHidePaymentsAfter reports whether a summary includes an unreplayed payment of this region that may follow timestamp.
func (s *ReplayState) MayHidePaymentsAfter(timestamp cut.Timestamp) bool {
	return slices.ContainsFunc(s.replay.GetPeriods(), func(period *wire.SummarizedPeriod) bool {
		return period.UnreplayedCount > 0 && period.Until > timestamp
	})
}

// version3ClockLead is how far the time in an ID may be after the end of a summary, in a shard without a ReplayState.
// Replicas of cluster version 3 apply writes with this rule, so it cannot change.
const version3ClockLead = time.Second

// MayBeSummarized reports whether name is time-ordered, and so old that it may be that of an unreplayed payment of origin.
// There is no lower bound, since a write can be decided any time after its ID was minted.
func (s *ReplayState) MayBeSummarized(origin int, name *postings.Name) bool {
	end := s.history.GetSummaryTimestamp(origin)
	if end == 0 || !name.Packed.IsValid() {
		return false
	}
	if end += uint64(version3ClockLead); s.replay != nil && origin == s.region {
		if s.CountUnreplayedPayments() == 0 {
			return false
		}
		end = max(end, s.replay.RestoreTime)
	}
	return name.Packed.GetOrder()-1 <= end/uint64(time.Millisecond)
}
