package ledger

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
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

// setWriteProgress is setProgress for a write that may be a replay.
func (l *Ledger) setWriteProgress(write *Write, progress *postings.Progress) {
	if write.Answer != nil && l.version >= version.V5 {
		progress.Totals.Accuracy, progress.AnswerDeadline = max(progress.Totals.Accuracy, postings.AccuracyReplayed), write.Answer.HoldDeadline
	}
	l.setProgress(&write.Posting, progress)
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
	hasExpired := l.isOverdue(&hold, answer)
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
	progress := postings.Progress{Remaining: min(answer.HoldAmount, answer.HoldRemaining), Hold: l.newOpenHold(write)}
	if answer.HoldAmount != write.Amount {
		progress.Totals.Amount = answer.HoldAmount
	}
	return l.postHoldPart(write, &progress)
}

// isOverdue reports whether the deadline in the reconciliation answer of hold has passed.
func (l *Ledger) isOverdue(hold *lookup.Hold, answer *Answer) bool {
	if answer.HoldDeadline != 0 {
		return answer.HoldDeadline <= l.clock+1
	}
	// A confirmed debit after the deadline still lacks its funding.
	return hold.Last.GetProgress().Remaining > 0 && l.Restores.GetDebt(hold.Account) > 0 &&
		l.Restores.SumReconstructedDebits(hold.Account, answer.HoldStart+answer.HoldTimeout) > 0
}

// postHoldPart gives the closed hold of write the state progress, and reserves what remains in that. It adds one Result.
func (l *Ledger) postHoldPart(write *Write, progress *postings.Progress) (pb.ReplayOutcome, error) {
	remainder := *write
	remainder.Role, remainder.WholeAmount, remainder.Amount = postings.RoleCompletion, write.Amount, progress.Remaining
	if remainder.Amount == 0 {
		remainder.Reserve = 0
	}
	result := l.checkWrite(&remainder, remainder.Account, true)
	if result.Refusal != pb.Reason_none {
		return pb.ReplayOutcome_unfunded, l.addResult(Result{Outcome: NotReplayed, Refusal: result.Refusal})
	}
	if result.Outcome != Decided {
		result.PaidAmount = write.Amount - remainder.Amount
		return 0, l.postWrite(&remainder, result)
	}
	// A summary leaves gaps in the sequence numbers of the earlier follow-ups. The stream offset is above all of those.
	progress.Sequence, progress.PayeeKey = progress.Hold.Offset, write.Payees[0].Key
	if l.setProgress(&remainder.Posting, progress); progress.Remaining > 0 {
		l.Holds.Clock.ObserveHold(progress.Hold)
	}
	return pb.ReplayOutcome_applied, l.postWrite(&remainder, result)
}

// isMissedByReopenedHold reports whether the summarized write is a void or adjustment of a hold that an earlier replay has restored
// without it. The hold then lacks its effect. That cannot happen to a capture, which is among the unreplayed payments.
func (l *Ledger) isMissedByReopenedHold(write *Write) (bool, error) {
	if l.version < version.V5 || (write.Kind != postings.KindVoid && write.Kind != postings.KindAdjustment) {
		return false, nil
	}
	var hold lookup.Hold
	found, err := l.Index.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	return found && !hold.IsPartial() && hold.Base.Timestamp > write.Answer.Timestamp && !l.Index.IsEnded(&hold), err
}

// endOutdatedHold gives the state unknown to the hold that the summarized write follows, if any. The restore has done that only for
// open holds, but a capture with AllowExcess and a void also change an expired or exhausted one.
func (l *Ledger) endOutdatedHold(write *Write) error {
	if !write.HasHoldOption(postings.AllowExcess|postings.AllowMissing) && (write.Kind != postings.KindVoid || l.version < version.V5) {
		return nil
	}
	var hold lookup.Hold
	found, err := l.Index.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	last := hold.Last.GetProgress()
	if err != nil || !found || last.Remaining > 0 || hold.Last.Timestamp > write.Answer.Timestamp || l.Index.IsEnded(&hold) {
		return err
	}
	return l.releaseHold(&hold)
}

// releaseHold posts a void of hold like that of a restore.
func (l *Ledger) releaseHold(hold *lookup.Hold) error {
	l.clock++
	void := postings.Posting{
		Kind: postings.KindVoid, Timestamp: l.clock, Account: hold.Account, PaymentName: postings.NewName(fmt.Appendf(nil, "restore-void-%d", l.clock)),
		Detail: postings.AppendVoidDetail(nil, hold.PaymentName.String(), 0),
	}
	last := hold.Last.GetProgress()
	next := last.GetNext(0, false)
	if l.version >= version.V5 {
		next.Totals.Accuracy = postings.AccuracyReleased
	}
	l.setProgress(&void, &next)
	return l.AppendPosting(&void)
}
