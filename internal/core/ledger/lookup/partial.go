package lookup

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// getPrecedence orders the records of one ID. An outcome hides a match record, and both hide a tombstone.
func getPrecedence(record *postings.Record) int {
	switch {
	case record.IsTombstone():
		return 0
	case record.IsMatch():
		return 1
	default:
		return outcomePrecedence
	}
}

const outcomePrecedence = 2

// mergeParts replaces record, which is one of several postings that satisfy matches, with the write that they form.
func (x *Index) mergeParts(key Key, record *postings.Record, matches func() bool) error {
	var parts []postings.Record
	precedence, hasTombstone := 0, false
	_, err := x.findRecord(key, record, func() bool {
		if matches() {
			parts, precedence, hasTombstone = append(parts, *record), max(precedence, getPrecedence(record)), hasTombstone || record.IsTombstone()
		}
		return false
	})
	if err != nil {
		return err
	}
	parts = slices.DeleteFunc(parts, func(part postings.Record) bool { return getPrecedence(&part) < precedence })
	for index := range parts {
		parts[index].HidesTombstone = hasTombstone
	}
	slices.SortFunc(parts, func(a, b postings.Record) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	var newestTimestamp uint64
	for index := range parts {
		newestTimestamp = max(newestTimestamp, parts[index].Timestamp, parts[index].TokenTimestamp)
	}
	// A restatement stands for the write only if a summary hides that.
	if slices.ContainsFunc(parts, func(part postings.Record) bool { return !part.IsPartial() && !part.IsRestatement() }) {
		parts = slices.DeleteFunc(parts, func(part postings.Record) bool { return part.IsRestatement() })
	}
	for _, part := range slices.Backward(parts) {
		if *record = part; record.Role == postings.RoleCompletion {
			x.expandCompletion(&record.Posting)
		}
		if !record.IsPartial() {
			if record.Kind == postings.KindHold && !record.IsRefused() {
				record.TokenTimestamp = newestTimestamp
			}
			// Below version.V5, a replay reopens a hold with a further completion, by whose Timestamp later entries apply.
			if record.Kind == postings.KindHold && record.Role == postings.RoleCompletion && !record.IsRestatement() {
				record.AnswerTimestamp = parts[slices.IndexFunc(parts, func(part postings.Record) bool { return !part.IsPartial() })].Timestamp
			}
			return nil
		}
	}
	*record = parts[len(parts)-1]
	var payees []*pb.Payee
	record.Amount = 0
	for index := range parts {
		payees, record.Amount = append(payees, parts[index].GetPayees()...), record.Amount+parts[index].Amount
	}
	if record.Kind == postings.KindDebit {
		record.Detail = postings.AppendPayeeList(nil, payees)
	} else if record.IsDetachedCapture() {
		record.SetDetachedCapture(record.GetRelatedName(), payees)
	}
	return nil
}

// expandCompletion turns a completion into the whole write. That of an opening is a deposit. Where the Detail of the
// write differs from that of the posting, it is in Derived.
func (x *Index) expandCompletion(p *postings.Posting) {
	if p.Amount = p.WholeAmount; p.CompletesOpening() {
		p.Kind, p.AccountID = postings.KindOpening, x.accounts.GetAccountID(p.Account)
	}
	if p.Kind == postings.KindOpening || p.Kind == postings.KindDebit {
		p.Detail, p.Derived = p.Derived, nil
	}
}
