package ledger

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// newOpenHold returns the OpenHold of write as the next posting. A replay keeps its confirmed deadline. If that has passed, it
// gets its whole timeout, so that its captures and its void find it open, and reconcileHold expires it after them.
func (l *Ledger) newOpenHold(write *Write) postings.OpenHold {
	timeout := write.GetHoldTimeout()
	if write.Answer != nil && write.Answer.ReconcilesHold {
		timeout = write.Answer.HoldTimeout
	}
	open := postings.OpenHold{Deadline: l.clock + 1 + timeout, Offset: l.History.GetOwnLength()}
	if write.Answer != nil && write.Answer.HoldDeadline > l.clock+1 {
		open.Deadline = min(open.Deadline, write.Answer.HoldDeadline)
	}
	return open
}

// reconcileHold is replayWrite for an Answer with ReconcilesHold. It expires a hold that would have expired without the
// restore, and reopens one that only the restore has closed.
func (l *Ledger) reconcileHold(write *Write) (pb.ReplayOutcome, error) {
	var hold lookup.Hold
	if _, err := l.Index.FindHold(write.AccountID, l.options.Region, []byte(write.PaymentName.String()), &hold); err != nil {
		return 0, err
	}
	answer, last := write.Answer, hold.Last.GetProgress()
	isOpen := last.Remaining > 0
	hasExpired := answer.HoldDeadline != 0 && answer.HoldDeadline <= l.clock+1
	if isOpen && answer.HoldDeadline == 0 && l.Restores.GetDebt(hold.Account) > 0 {
		// A confirmed debit after the deadline still lacks its funding.
		hasExpired = l.Restores.SumReconstructedDebits(hold.Account, answer.HoldStart+answer.HoldTimeout) > 0
	}
	isVoidedByRestore, err := l.Index.IsVoidedByRestore(&hold)
	switch {
	case err != nil:
		return 0, err
	case last.Totals.DeadlineTime > answer.HoldStart:
		// The record lacks the adjustment that has set the deadline.
		return pb.ReplayOutcome_skipped, l.addResult(getRetryResult(&hold.Posting))
	case isOpen && hasExpired:
		if err := l.expireHold(&hold); err != nil {
			return 0, err
		}
		return pb.ReplayOutcome_applied, l.addResult(getRetryResult(&hold.Posting))
	case hasExpired || answer.HoldRemaining == 0 || !isVoidedByRestore:
		return pb.ReplayOutcome_skipped, l.addResult(getRetryResult(&hold.Posting))
	case l.Restores.MayHidePaymentsAfter(answer.Timestamp):
		// An unreplayed payment may be a capture of the hold.
		return pb.ReplayOutcome_ambiguous, l.addResult(Result{Outcome: NotReplayed})
	}
	remainder := *write
	remainder.Role, remainder.WholeAmount, remainder.Amount = postings.RoleCompletion, write.Amount, min(answer.HoldAmount, answer.HoldRemaining)
	result := l.checkWrite(&remainder, remainder.Account, true)
	if result.Refusal != pb.Reason_none {
		return pb.ReplayOutcome_unfunded, l.addResult(Result{Outcome: NotReplayed, Refusal: result.Refusal})
	}
	if result.Outcome != Decided {
		result.PaidAmount = write.Amount - remainder.Amount
		return 0, l.postWrite(&remainder, result)
	}
	// A summary leaves gaps in the sequence numbers of the earlier follow-ups. The stream offset is above all of those.
	open := l.newOpenHold(write)
	progress := postings.Progress{Sequence: open.Offset, Remaining: remainder.Amount, Hold: open, PayeeKey: write.Payees[0].Key}
	if answer.HoldAmount != write.Amount {
		progress.Totals.Amount = answer.HoldAmount
	}
	l.setProgress(&remainder.Posting, &progress)
	l.Holds.Clock.ObserveHold(open)
	return pb.ReplayOutcome_applied, l.postWrite(&remainder, result)
}

// endOutdatedHold gives the state unknown to the hold that the summarized write follows, if any. The restore has done that only for
// open holds, but a capture with AllowExcess and a void with AllowMissing also change an expired or exhausted one.
func (l *Ledger) endOutdatedHold(write *Write) error {
	if !write.HasHoldOption(postings.AllowExcess | postings.AllowMissing) {
		return nil
	}
	var hold lookup.Hold
	found, err := l.Index.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	last := hold.Last.GetProgress()
	if err != nil || !found || last.Remaining > 0 || hold.Last.Timestamp > write.Answer.Timestamp || l.Index.IsEnded(&hold) {
		return err
	}
	l.clock++
	void := postings.Posting{
		Kind: postings.KindVoid, Timestamp: l.clock, Account: hold.Account, PaymentName: postings.NewName(fmt.Appendf(nil, "restore-void-%d", l.clock)),
		Detail: postings.AppendVoidDetail(nil, hold.PaymentName.String(), 0),
	}
	l.setProgress(&void, new(last.GetNext(0, false)))
	return l.AppendPosting(&void)
}
