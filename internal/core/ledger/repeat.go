package ledger

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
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
		return true, l.addResult(Result{Outcome: Matched, MatchedRegion: uint8(match.Region)})
	case match.HasConflict:
		return true, l.addResult(Result{Outcome: Conflict})
	case match.HasTombstone && write.Kind == postings.KindHold && !l.isRetiring(write):
		return true, l.postWrite(write, Result{Refusal: pb.Reason_hold_closed})
	default:
		return false, nil
	}
}
