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
		lifted = l.listFreezesOfSameLimit(write)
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

// listFreezesOfSameLimit returns the account's freezes that have the ID prefix of write, or below version.V7 its origin.
func (l *Ledger) listFreezesOfSameLimit(write *Write) []postings.Freeze {
	prefix, _ := postings.SplitStoredName(l.options.Region, write.PaymentName.Text)
	return slices.DeleteFunc(l.Accounts.GetFreezeList(write.Account), func(freeze postings.Freeze) bool {
		if l.version < version.V7 {
			return freeze.Origin != l.options.Region
		}
		region, _ := postings.SplitStoredName(freeze.Origin, freeze.Name)
		return region != prefix
	})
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

// findRecordedFreeze is findFreeze for a freeze in a recorded answer. Below version.V7, a successor gave the freeze of an opening its own
// prefix, and the replay of that opening gives it the account's.
func (l *Ledger) findRecordedFreeze(accountID []byte, named postings.Freeze, record *postings.Record) (bool, error) {
	found, err := l.findFreeze(accountID, named, record)
	if named.Name != openingFreezeName || l.version < version.V7 {
		return found, err
	}
	for region := 0; region < l.History.CountRegions() && !found && err == nil; region++ {
		found, err = l.findFreeze(accountID, postings.Freeze{Origin: region, Name: named.Name}, record)
		found = found && record.Kind == postings.KindFreeze && !record.IsRefused() && record.Origin == record.Account.GetOwner()
	}
	return found, err
}

// openingFreezeName is the name in the ID of the freeze that follows an opening with OpensFrozen. The value is stored.
const openingFreezeName = "opening-freeze"

// NewOpeningFreezeName returns the stored name of the freeze with which origin opens an account whose ID has the prefix of region.
func NewOpeningFreezeName(origin, region int) *postings.Name {
	if region != origin {
		return new(postings.NewName([]byte(postings.NewInheritedName(region, openingFreezeName))))
	}
	return new(postings.NewName([]byte(openingFreezeName)))
}

// InheritOpeningFreeze gives the freeze of the opening w the prefix of a retired region. It needs version.V7.
func (w *Write) InheritOpeningFreeze(region int) { w.Derived = []byte{byte(region)} }

// getOpeningFreezeName returns nil unless write is an opening with OpensFrozen.
func (l *Ledger) getOpeningFreezeName(write *Write) *postings.Name {
	switch {
	case write.Kind != postings.KindOpening || !write.OpensFrozen:
		return nil
	case len(write.Derived) > 0:
		return NewOpeningFreezeName(l.options.Region, int(write.Derived[0])%l.History.CountRegions())
	}
	return NewOpeningFreezeName(l.options.Region, l.options.Region)
}

// checkFrozenOpening is checkWrite for an opening with OpensFrozen. A refusal can precede an account's opening, so the
// freeze's ID may be in use.
func (l *Ledger) checkFrozenOpening(write *Write) (Result, error) {
	if found, err := l.Index.FindNamedPayment(write.AccountID, l.options.Region, l.getOpeningFreezeName(write), new(postings.Record)); found || err != nil {
		return Result{Outcome: Conflict}, err
	}
	return l.checkWrite(write, 0, false), nil
}

// appendOpeningFreeze posts a freeze with the timestamp of opening, so that every cut covers both or neither.
func (l *Ledger) appendOpeningFreeze(opening *postings.Posting, name *postings.Name) error {
	return l.AppendPosting(&postings.Posting{
		Kind: postings.KindFreeze, Timestamp: opening.Timestamp, Account: opening.Account, PaymentName: *name, Derived: postings.EncodeFreezeList(nil),
		Author: opening.Author,
	})
}
