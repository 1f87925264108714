package ledger

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// RefuseAtFreezeLimit makes the freeze w lift no other. It needs cluster version 4.
func (w *Write) RefuseAtFreezeLimit() { w.Derived = []byte{postings.RefusesAtLimitFormat} }

// prepareFreezeChange is checkWrite for a freeze or unfreeze. It also sets the freezes that write lifts.
func (l *Ledger) prepareFreezeChange(write *Write, exists bool) (Result, error) {
	if !exists || (len(write.Derived) == 0 && write.Kind != postings.KindUnfreeze) {
		return l.checkWrite(write, write.Account, exists), nil
	}
	var lifted []postings.Freeze
	var result Result
	var err error
	switch write.Kind {
	case postings.KindFreeze:
		lifted = slices.DeleteFunc(l.Accounts.GetFreezeList(write.Account),
			func(freeze postings.Freeze) bool { return freeze.Origin != l.options.Region })
		if lifted = lifted[min(len(lifted), postings.MaxFreezesPerOrigin-1):]; len(lifted) > 0 && write.Derived[0] == postings.RefusesAtLimitFormat {
			result.Refusal = pb.Reason_too_many_freezes
		}
	case postings.KindUnfreezeAll:
		lifted, err = l.Freezes.ListFreezesOfVersion3(write.Account)
	default:
		lifted, result.Refusal, err = l.selectFreeze(write)
		// The freeze is in another stream than that of its prefix if a successor has decided it.
		if named, _ := write.GetNamedFreeze(); result.Refusal == pb.Reason_freeze_not_found &&
			(l.History.LacksSeededHistory(named.Origin) || l.version >= version.V7 && l.History.LacksAnySeededHistory()) {
			result = Result{Outcome: HistoryMissing}
		}
	}
	write.Derived = postings.EncodeFreezeList(lifted)
	return result, err
}

// selectFreeze returns the one freeze that unfreeze lifts, or none if there is nothing left to lift, or a refusal.
func (l *Ledger) selectFreeze(unfreeze *Write) ([]postings.Freeze, pb.Reason, error) {
	freezes, err := l.Freezes.ListFreezes(unfreeze.Account)
	named, isNamed := unfreeze.GetNamedFreeze()
	if isNamed {
		freezes = slices.DeleteFunc(freezes, func(freeze postings.Freeze) bool {
			region, name := postings.SplitStoredName(freeze.Origin, freeze.Name)
			return region != named.Origin || name != named.Name
		})
	} else if len(freezes) > 1 {
		return nil, pb.Reason_freeze_id_required, err
	}
	if err != nil || !isNamed || len(freezes) > 0 {
		return freezes, pb.Reason_none, err
	}
	var record postings.Record
	found, err := l.findFreeze(unfreeze.AccountID, named, &record)
	if !found || record.Kind != postings.KindFreeze || record.IsRefused() {
		return nil, pb.Reason_freeze_not_found, err
	}
	return nil, pb.Reason_none, err
}

// findFreeze reads into record the write with the ID that named gives by its region and its name. A successor may have decided it.
func (l *Ledger) findFreeze(accountID []byte, named postings.Freeze, record *postings.Record) (bool, error) {
	if l.History.GetLifecycles()[named.Origin].State.IsStopped() {
		named.Name = postings.NewInheritedName(named.Origin, named.Name)
	}
	return l.Index.FindPayment(accountID, named.Origin, []byte(named.Name), record)
}

// openingFreezeName is the payment name of the freeze that follows an opening with OpensFrozen. The value is stored.
var openingFreezeName = postings.NewName([]byte("opening-freeze"))

// checkFrozenOpening is checkWrite for an opening with OpensFrozen. A refusal can precede an account's opening, so the
// freeze's ID may be in use.
func (l *Ledger) checkFrozenOpening(write *Write) (Result, error) {
	if found, err := l.Index.FindNamedPayment(write.AccountID, l.options.Region, &openingFreezeName, new(postings.Record)); found || err != nil {
		return Result{Outcome: Conflict}, err
	}
	return l.checkWrite(write, 0, false), nil
}

// appendOpeningFreeze posts a freeze with the timestamp of opening, so that every cut covers both or neither.
func (l *Ledger) appendOpeningFreeze(opening *postings.Posting) error {
	return l.AppendPosting(&postings.Posting{
		Kind: postings.KindFreeze, Timestamp: opening.Timestamp, Account: opening.Account, PaymentName: openingFreezeName, Derived: postings.EncodeFreezeList(nil),
		Author: opening.Author,
	})
}
