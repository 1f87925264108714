package listing

import (
	"math"

	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// HoldScan finds the holds that were open at one point of an account's chain. It walks the chain backward until their
// remaining amounts add up to what the account held then, so it reads nothing older than the oldest open hold.
type HoldScan struct {
	// ArrivalCount is the length that the arrival log had with the account's newest posting at the start of the scan.
	ArrivalCount uint64
	// Ordinal is that of the next posting to examine.
	Ordinal uint64
	// UnlistedAmount is what the holds that are not yet found reserve. math.MaxInt64 stands for any larger sum too.
	UnlistedAmount int64
}

// StartHoldScan returns a scan of the holds that are open now. The history must be complete.
func (r *Reader) StartHoldScan(key postings.AccountKey) HoldScan {
	return HoldScan{uint64(r.accounts.GetRow(key).GetNewest()), r.accounts.GetPostingCount(key), r.accounts.GetAccount(key).Held.Clamp()}
}

// IsDone reports whether s has found all open holds.
func (s *HoldScan) IsDone() bool { return s.Ordinal == 0 || s.UnlistedAmount <= 0 }

// ContinueHoldScan examines the postings down to the previous anchor, and calls visit with each open hold until that returns false.
// It may be called again after an archive.Miss. The history must be complete, since a gap would hide the state of a hold.
func (r *Reader) ContinueHoldScan(key postings.AccountKey, scan *HoldScan, visit func(hold *lookup.Hold) (hasMore bool)) error {
	// findOpenHold needs the order of arrival, which another region's copy lacks.
	return r.index.RunWithoutPeers(func() error { return r.scanHolds(key, scan, visit) })
}

func (r *Reader) scanHolds(key postings.AccountKey, scan *HoldScan, visit func(hold *lookup.Hold) (hasMore bool)) error {
	cursor, batchSize := r.NewPostingCursor(key, scan.Ordinal, true), int((scan.Ordinal-1)%lookup.AnchorInterval+1)
	for count := 0; count < batchSize && !scan.IsDone(); count++ {
		ordinal, record, err := cursor.ReadPosting(batchSize)
		if record == nil {
			return err
		}
		var hold lookup.Hold
		isOpen := false
		if record.Kind == postings.KindHold {
			if isOpen, err = r.findOpenHold(record, postings.Link(scan.ArrivalCount), &hold); err != nil {
				return err
			}
		}
		if scan.Ordinal = ordinal - 1; isOpen && scan.UnlistedAmount != math.MaxInt64 {
			scan.UnlistedAmount -= hold.Last.GetProgress().Remaining
		}
		if isOpen && !visit(&hold) {
			break
		}
	}
	return nil
}

// findOpenHold reads into hold the state that the hold in record had when newest ended its account's chain, and reports
// whether it was open. Of the parts of a hold that a restore has split, only one counts.
func (r *Reader) findOpenHold(record *postings.Record, newest postings.Link, hold *lookup.Hold) (bool, error) {
	found, err := r.index.FindHold(r.accounts.GetAccountID(record.Account), record.Origin, []byte(record.PaymentName.String()), hold)
	if !found || err != nil || hold.Base.Offset != record.Offset {
		return false, err
	}
	for hold.Last.Kind != postings.KindHold && hold.Last.Previous >= newest {
		later := hold.Last
		sequence := later.GetProgress().Sequence - 1
		if found = false; sequence > hold.Base.GetSequence() {
			if found, err = r.index.FindFollowUp(&later.Posting, hold.Origin, sequence, &hold.Last); err != nil {
				return false, err
			}
		}
		if !found {
			hold.Last = hold.Base
		}
	}
	return hold.Last.GetProgress().Remaining > 0 && !r.index.IsHoldStateUnknown(hold), nil
}
