package ledger

import (
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/version"
)

// setProgress stores progress in posting, where it is valid until the next call.
func (l *Ledger) setProgress(posting *postings.Posting, progress *postings.Progress) {
	progress.HasAgreedDate = (posting.Kind == postings.KindHold || posting.Kind == postings.KindAdjustment) && l.version >= version.V4 && !l.Holds.expiry.mayLag
	l.derivedBuffer = progress.AppendTo(l.derivedBuffer[:0])
	posting.Derived = l.derivedBuffer
}
