package ledger

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// EnableReplay makes a shard of a Rebuilder accept replays, which needs cluster version 4.
func (l *Ledger) EnableReplay(restoreTime time.Time) {
	l.replay = &wire.ReplayState{RestoreTime: uint64(max(0, restoreTime.UnixNano())), Periods: l.replay.GetPeriods(), Debits: l.replay.GetDebits()}
}

// updateSummarizedPeriods is called with each summary and each KindRecorded posting of this region.
func (l *Ledger) updateSummarizedPeriods(posting *postings.Posting) {
	if posting.Kind == postings.KindRecorded {
		var write postings.Posting
		if write.Decode(posting.Detail) == nil && write.IsPayment() {
			if period := l.findSummarizedPeriod(write.Timestamp); period.GetUnreplayedCount() > 0 {
				period.UnreplayedCount--
			}
		}
		return
	}
	periods, after := l.replay.Periods, l.GetMarker(l.options.Region).Vector[l.options.Region]
	if len(periods) == 0 || periods[len(periods)-1].After != after {
		l.replay.Periods = append(l.replay.Periods, &wire.SummarizedPeriod{After: after})
	}
	period := l.replay.Periods[len(l.replay.Periods)-1]
	period.Until = max(period.Until, posting.Timestamp)
	period.UnreplayedCount += uint64(posting.GetSummaryDetail().PaymentCount)
}

// findSummarizedPeriod returns the period of this region that contains timestamp, or nil.
func (l *Ledger) findSummarizedPeriod(timestamp cut.Timestamp) *wire.SummarizedPeriod {
	for _, period := range l.replay.GetPeriods() {
		if period.After < timestamp && timestamp <= period.Until {
			return period
		}
	}
	return nil
}

// CountUnreplayedPayments returns the number of payments in this region's summarized periods that no replay has recorded.
func (l *Ledger) CountUnreplayedPayments() (count uint64) {
	for _, period := range l.replay.GetPeriods() {
		count += period.UnreplayedCount
	}
	return count
}

// MayHidePaymentsAfter reports whether a summary includes an unreplayed payment of this region that may follow timestamp.
func (l *Ledger) MayHidePaymentsAfter(timestamp cut.Timestamp) bool {
	return slices.ContainsFunc(l.replay.GetPeriods(), func(period *wire.SummarizedPeriod) bool {
		return period.UnreplayedCount > 0 && period.Until > timestamp
	})
}

// version3ClockLead is how far the time in an ID may be after the end of a summary, in a shard without a ReplayState.
// Replicas of cluster version 3 apply writes with this rule, so it cannot change.
const version3ClockLead = time.Second

// MayBeSummarized reports whether name is time-ordered, and so old that it may be that of an unreplayed payment of origin.
// There is no lower bound, since a write can be decided any time after its ID was minted.
func (l *Ledger) MayBeSummarized(origin int, name *postings.Name) bool {
	end := l.origins[origin].summaryTimestamp
	if end == 0 || !name.Packed.IsValid() {
		return false
	}
	if end += uint64(version3ClockLead); l.replay != nil && origin == l.options.Region {
		if l.CountUnreplayedPayments() == 0 {
			return false
		}
		end = max(end, l.replay.RestoreTime)
	}
	return name.Packed.GetOrder()-1 <= end/uint64(time.Millisecond)
}
