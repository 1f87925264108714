package lookup

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// Copy is a confirmed write, a payer's part of one, or a tombstone, with MatchAnyRegion.
type Copy struct {
	postings.Record
	// Region is that of the ID's prefix.
	Region int
	// PostingTimestamp differs from Timestamp for a write that a replay has only recorded.
	PostingTimestamp cut.Timestamp
	link             postings.Link
}

// hasSameID reports whether c and other, which have one name, are both the write or both a tombstone under one prefix.
func (c *Copy) hasSameID(other Copy) bool {
	return c.Region == other.Region && c.IsRefused() == other.IsRefused()
}

func compareCopies(a, b Copy) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Region, b.Region))
}

// Duplicate is a confirmed write that would not have taken effect, had its region seen Original, which is an earlier copy or a tombstone.
type Duplicate struct{ Write, Original Copy }

// newCopy reports whether record, which is as it was posted, is a Copy.
func (x *Index) newCopy(record *postings.Record, link postings.Link) (_ Copy, isCopy bool, _ error) {
	result := Copy{Record: *record, PostingTimestamp: record.Timestamp, link: link}
	if err := result.UnwrapRecorded(); err != nil {
		return result, false, err
	}
	if !result.MatchAnyRegion || result.Kind == postings.KindCredit || result.IsPartial() || result.IsRestatement() || result.IsRefused() && !result.IsTombstone() {
		return result, false, nil
	}
	if result.Role == postings.RoleCompletion {
		x.expandCompletion(&result.Posting)
	}
	if !result.IsRefused() {
		result.AccountID = x.accounts.GetAccountID(record.Account)
	}
	result.Region, _ = postings.SplitStoredName(result.Origin, result.PaymentName.Text)
	return result, true, nil
}

// listCopies returns the copies with the account and the name of own that arrived before it, in the order of compareCopies. Those of
// a confirmed own have its body, or are tombstones.
func (x *Index) listCopies(own *Copy) (copies []Copy, missErr error) {
	_, text := postings.SplitStoredName(0, own.PaymentName.String())
	plainName := postings.NewName([]byte(text))
	search := func(origin int, name *postings.Name) error {
		if err := x.FindCandidates(NewPaymentKey(own.AccountID, origin, name)); err != nil {
			return err
		}
		for _, candidate := range x.candidates {
			if postings.Link(candidate) >= own.link {
				continue
			}
			var record postings.Record
			if err := x.readCandidate(candidate, &record); err != nil {
				return err
			}
			other, isCopy, err := x.newCopy(&record, postings.Link(candidate))
			if err != nil {
				return err
			}
			if isCopy && other.Origin == origin && other.PaymentName.IsEqual(name) && bytes.Equal(other.AccountID, own.AccountID) && other.IsDelivered() == own.IsDelivered() &&
				(own.IsRefused() || other.IsRefused() || other.IsRepeatedBy(&own.Posting)) {
				copies = append(copies, other)
			}
		}
		return nil
	}
	// The postings that another region finds have no link of this one.
	_ = x.RunWithoutPeers(func() error {
		for region := range x.history.CountRegions() {
			if missErr = archive.SelectError(missErr, search(region, &plainName)); x.history.GetLifecycles()[region].State.IsStopped() {
				inheritedName := postings.NewName([]byte(postings.NewInheritedName(region, text)))
				for successor := range x.history.CountRegions() {
					missErr = archive.SelectError(missErr, search(successor, &inheritedName))
				}
			}
		}
		return nil
	})
	slices.SortFunc(copies, compareCopies)
	return copies, missErr
}

// ListNewDuplicates returns the duplicates that the arrival of record, at link, has revealed. Later arrivals do not change the result, and
// whatever the order of arrival, the results for all postings name the same writes:
//
//   - every confirmed copy but the earliest, once;
//   - every confirmed hold, once for each tombstone under another prefix.
//
// The error may be an archive.Miss.
func (x *Index) ListNewDuplicates(record *postings.Record, link postings.Link) (duplicates []Duplicate, _ error) {
	own, isCopy, err := x.newCopy(record, link)
	if !isCopy || own.IsDelivered() { // The first payer's part stands for a transaction.
		return nil, err
	}
	copies, err := x.listCopies(&own)
	// A replay may post a write again.
	if err != nil || slices.ContainsFunc(copies, own.hasSameID) {
		return nil, err
	}
	hasConfirmedCopy := false
	for index, other := range copies {
		switch {
		case other.Region == own.Region, slices.ContainsFunc(copies[:index], other.hasSameID):
		case own.IsRefused() != other.IsRefused():
			pair := Duplicate{own, other}
			if own.IsRefused() {
				pair = Duplicate{other, own}
			}
			if pair.Write.Kind == postings.KindHold {
				duplicates = append(duplicates, pair)
			}
		case own.IsRefused() || hasConfirmedCopy:
		case compareCopies(other, own) < 0:
			duplicates, hasConfirmedCopy = append(duplicates, Duplicate{own, other}), true
		default:
			duplicates, hasConfirmedCopy = append(duplicates, Duplicate{other, own}), true
		}
	}
	return duplicates, nil
}

// FindOriginal returns the earliest confirmed copy of record if that precedes it, and otherwise nil. The error may be an archive.Miss.
func (x *Index) FindOriginal(record *postings.Record) (*Copy, error) {
	own, isCopy, err := x.newCopy(record, math.MaxUint64)
	if !isCopy || own.IsRefused() {
		return nil, err
	}
	copies, err := x.listCopies(&own)
	for index, other := range copies {
		if err == nil && !other.IsRefused() && other.Region != own.Region && compareCopies(other, own) < 0 {
			return &copies[index], nil
		}
	}
	return nil, err
}
