package ledger

import (
	"bytes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

// newOpenHold returns the OpenHold of write as the next posting. A replay keeps its confirmed deadline. If that has passed, it
// gets its whole timeout, so that its captures and its void find it open, and reconcileHold expires it after them.
func (l *Ledger) newOpenHold(write *Write) postings.OpenHold {
	timeout := write.GetHoldTimeout()
	if write.Answer != nil && write.Answer.ReconcilesHold {
		timeout = write.Answer.HoldTimeout
	}
	open := postings.OpenHold{Deadline: l.clock + 1 + timeout, Offset: l.History.getOwnLength()}
	if write.Answer != nil && write.Answer.HoldDeadline > l.clock+1 {
		open.Deadline = min(open.Deadline, write.Answer.HoldDeadline)
	}
	return open
}

// reconcileHold is replayWrite for an Answer with ReconcilesHold. It expires a hold that would have expired without the
// restore, and reopens one that only the restore has closed.
func (l *Ledger) reconcileHold(write *Write) (pb.ReplayOutcome, error) {
	var hold Hold
	if _, err := l.Index.FindHold(write.AccountID, l.options.Region, []byte(write.PaymentName.String()), &hold); err != nil {
		return 0, err
	}
	answer, last := write.Answer, hold.Last.GetProgress()
	isOpen := last.Remaining > 0
	hasExpired := answer.HoldDeadline != 0 && answer.HoldDeadline <= l.clock+1
	if isOpen && answer.HoldDeadline == 0 && l.Restores.advances.debts[hold.Account] > 0 {
		// A confirmed debit after the deadline still lacks its funding.
		hasExpired = l.Restores.sumReconstructedDebits(hold.Account, answer.HoldStart+answer.HoldTimeout) > 0
	}
	isVoidedByRestore, err := l.Index.isVoidedByRestore(&hold)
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
	rest := *write
	rest.Role, rest.WholeAmount, rest.Amount = postings.RoleCompletion, write.Amount, min(answer.HoldAmount, answer.HoldRemaining)
	result := l.checkWrite(&rest, rest.Account, true)
	if result.Refusal != pb.Reason_none {
		return pb.ReplayOutcome_unfunded, l.addResult(Result{Outcome: NotReplayed, Refusal: result.Refusal})
	}
	if result.Outcome != Decided {
		result.PaidAmount = write.Amount - rest.Amount
		return 0, l.postWrite(&rest, result)
	}
	// A summary leaves gaps in the sequence numbers of the earlier follow-ups. The stream offset is above all of those.
	open := l.newOpenHold(write)
	progress := postings.Progress{Sequence: open.Offset, Remaining: rest.Amount, Hold: open, PayeeKey: write.Payees[0].Key}
	if answer.HoldAmount != write.Amount {
		progress.Totals.Amount = answer.HoldAmount
	}
	l.setProgress(&rest.Posting, &progress)
	l.Holds.expiry.observeHold(open)
	return pb.ReplayOutcome_applied, l.postWrite(&rest, result)
}

// isEndedForReplay is isEnded, but also true if replayed captures have followed the void of a restore.
func (x *LookupIndex) isEndedForReplay(hold *Hold) (bool, error) {
	if x.isEnded(hold) {
		return true, nil
	}
	return x.isVoidedByRestore(hold)
}

// isVoidedByRestore reports whether a restore closed hold, which no surviving expiry or later write has closed.
func (x *LookupIndex) isVoidedByRestore(hold *Hold) (bool, error) {
	last := hold.Last
	for last.Role == postings.RoleUnreserved && last.KeepsHoldOpen() {
		sibling := last.Posting
		if found, err := x.findFollowUp(&sibling, hold.Origin, sibling.GetProgress().Sequence-1, &last); !found {
			return false, err
		}
	}
	if last.Role != postings.RoleRecorded && !last.IsRestoreVoid() {
		return false, nil
	}
	sibling := postings.Posting{Kind: postings.KindVoid, Account: hold.Account, Detail: postings.AppendVoidDetail(nil, hold.PaymentName.String(), 0)}
	found, err := x.findRecord(newExpiryKey(&sibling, hold.Origin), &last, func() bool {
		return last.Kind == postings.KindExpiry && last.Account == hold.Account && last.Origin == hold.Origin && bytes.Equal(last.Detail, sibling.Detail)
	})
	return found == 0, err
}

// newExpiryKey returns the key under which a restored shard also indexes the expiry of the hold that sibling follows. Its sequence
// number is unknown if a summary hides the hold's captures.
func newExpiryKey(sibling *postings.Posting, origin int) historyKey {
	key := newFollowUpKey(sibling, origin, 0)
	key.origin = noOrigin
	return key
}
