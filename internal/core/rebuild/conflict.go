package rebuild

import (
	"cmp"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// ConflictError means that the region's streams cannot all be prefixes of what it committed. The disk of a deposed leader causes
// that: it ends with entries that a later leader has overwritten.
type ConflictError struct {
	// The conflict ends if the stream of DebitShard loses its markers and postings from Timestamp on, credits aside.
	DebitShard int
	Timestamp  cut.Timestamp
	// If IsCreditMissing is set, it also ends if the stream of CreditShard does.
	CreditShard     int
	IsCreditMissing bool
	Description     string
}

func (e *ConflictError) Error() string { return e.Description }

// checkMissingCredits returns a ConflictError for the first element of r.unmatched that a marker of the shard covers. A cut covers a
// debit only once its credits are committed.
func (r *Rebuilder) checkMissingCredits() error {
	if len(r.unmatched) == 0 {
		return nil
	}
	l, credit := r.Ledger, slices.MinFunc(r.unmatched, comparePayments)
	if credit.Timestamp > l.History.GetCut().Vector[l.GetRegion()] {
		return nil
	}
	debitShard := l.GetShardMap().GetShard(cmp.Or(credit.DeciderID, credit.PayerID))
	return &ConflictError{
		DebitShard: debitShard, Timestamp: credit.Timestamp, CreditShard: l.GetShard(), IsCreditMissing: true,
		Description: fmt.Sprintf("shard %d has payment %q of account %q, but shard %d has a later cut without its credit",
			debitShard, r.formatID(credit.PaymentName), credit.PayerID, l.GetShard()),
	}
}

// checkLostDebits returns the earliest ConflictError for credits whose debits the shard lacks. A credit is sent only once its debit is
// committed, so the shard can have neither another outcome of that ID, nor a later decision or cut.
func (r *Rebuilder) checkLostDebits(credits []TailPosting) error {
	l := r.Ledger
	var earliest *ConflictError
	for _, credit := range credits {
		var other postings.Record
		found, err := l.Index.FindNamedPayment([]byte(credit.PayerID), l.GetRegion(), &credit.PaymentName, &other)
		if err != nil {
			return err
		}
		timestamp, cause := credit.Timestamp, "later records without its debit"
		// The credits of a completion follow a partial debit under the same ID.
		if found && !other.IsPartial() {
			timestamp, cause = min(timestamp, other.Timestamp), "another outcome of that ID"
		} else if timestamp >= r.lastDecisionTimestamp && timestamp > l.History.GetCut().Vector[l.GetRegion()] {
			continue
		}
		if earliest == nil || timestamp < earliest.Timestamp {
			earliest = &ConflictError{
				DebitShard: l.GetShard(), Timestamp: timestamp,
				Description: fmt.Sprintf("a credit of payment %q of account %q survives, but shard %d has %s",
					r.formatID(credit.PaymentName), credit.PayerID, l.GetShard(), cause),
			}
		}
	}
	if earliest == nil {
		return nil
	}
	return earliest
}
