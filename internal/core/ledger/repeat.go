package ledger

import (
	"cmp"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// answerRepeat adds the result of a write with MatchAnyRegion whose ID is new, if its name is in use under another prefix. It reports
// whether it did.
//
// The state machine decides this, and not the leader, so that an attempt that is in flight cannot take effect after a later one was
// answered with another prefix.
func (l *Ledger) answerRepeat(write *Write) (bool, error) {
	if !write.MatchAnyRegion {
		return false, nil
	}
	switch match, err := l.Index.FindMatch(&write.Posting, l.options.Region); {
	case err != nil:
		return false, err
	case match.IsFound:
		return true, l.postMatch(write, Result{Outcome: Matched, MatchedRegion: uint8(match.Region)})
	case match.HasConflict:
		return true, l.addResult(Result{Outcome: Conflict})
	case (match.HasTombstone || match.HasHiddenTombstone && l.version >= version.V7) && write.Kind == postings.KindHold && !l.isRetiring(write):
		return true, l.postWrite(write, Result{Refusal: pb.Reason_hold_closed})
	default:
		return false, nil
	}
}

// getPrefixRegion returns the region in the ID of write, which differs from this one for an inherited name.
func (l *Ledger) getPrefixRegion(write *Write) uint8 {
	region, _ := postings.SplitStoredName(l.options.Region, write.PaymentName.Text)
	return uint8(region)
}

// postMatch adds result, whose outcome is Matched, and posts the match record from which every retry of write gets the same one.
func (l *Ledger) postMatch(write *Write, result Result) error {
	if l.version < version.V7 && !write.IsMatch() {
		return l.addResult(result)
	}
	if l.HasStoppedWrites() {
		return l.addResult(Result{Outcome: Retiring})
	}
	l.clock++
	record := write.Posting
	record.Timestamp, record.Account, record.Derived, record.Refusal, record.MatchedRegion = l.clock, 0, nil, postings.RefusalMatched, result.MatchedRegion
	result.Timestamp = record.Timestamp
	return cmp.Or(l.AppendPosting(&record), l.addResult(result))
}

// answerFromMatch adds the result of a write whose ID has the match record first, and reports whether it did. It does not for a write
// that the record leaves to be decided under that ID.
func (l *Ledger) answerFromMatch(write *Write, first *postings.Record) (bool, error) {
	switch ownRegion := l.getPrefixRegion(write); {
	case write.Reservation != nil || !first.IsRepeatedBy(&write.Posting):
		return true, l.addResult(Result{Outcome: Conflict})
	case first.MatchedRegion == ownRegion && !write.IsMatch():
		return false, nil
	case first.MatchedRegion != ownRegion && write.IsMatch() && write.MatchedRegion == ownRegion && write.ReplacedRegion == first.MatchedRegion:
		// The leader has found a cycle through first. Any other record is newer than that cycle, and stays.
		return true, l.postMatch(write, Result{Outcome: Matched, MatchedRegion: ownRegion})
	default:
		return true, l.addResult(Result{Outcome: Matched, MatchedRegion: first.MatchedRegion, Timestamp: first.Timestamp})
	}
}

// applyMatch executes a write that is a match record, and whose ID has none yet. hasOutcome means that the ID is decided already.
func (l *Ledger) applyMatch(write *Write, hasOutcome bool) error {
	switch {
	case hasOutcome:
		return l.addResult(Result{Outcome: Matched, MatchedRegion: l.getPrefixRegion(write)})
	case l.Restores.MayBeSummarized(l.options.Region, &write.PaymentName):
		return l.addResult(Result{Outcome: Summarized})
	default:
		return l.postMatch(write, Result{Outcome: Matched, MatchedRegion: write.MatchedRegion})
	}
}

// replayMatch is replayWrite for a match record. Any record of its ID other than a tombstone stays.
func (l *Ledger) replayMatch(write *Write) error {
	var first postings.Record
	switch found, err := l.Index.FindNamedPayment(write.AccountID, l.options.Region, &write.PaymentName, &first); {
	case err != nil:
		return err
	case found && !first.IsTombstone():
		return l.addResult(Result{Outcome: Matched, Replay: pb.ReplayOutcome_skipped})
	default:
		return l.postMatch(write, Result{Outcome: Matched, MatchedRegion: write.MatchedRegion, Replay: pb.ReplayOutcome_recorded})
	}
}
