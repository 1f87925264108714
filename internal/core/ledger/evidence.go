package ledger

import (
	"cmp"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// CollectEvidence adds to write what AppendWrite must include of the history below horizon, the last one that was proposed. The
// error may be an archive.Miss.
func (l *Ledger) CollectEvidence(write *Write, horizon int) (err error) {
	write.evidence, err = l.Index.AppendEvidence(nil, commandEvidence, horizon, func() error { return l.lookUpWrite(write) })
	return err
}

// lookUpWrite makes every lookup that applyWrite or replayWrite may make for write.
func (l *Ledger) lookUpWrite(write *Write) error {
	err := l.lookUpName(write.AccountID, &write.PaymentName)
	if write.IsMatch() {
		return err
	}
	if write.MatchAnyRegion {
		match, matchErr := l.Index.FindMatch(&write.Posting, l.options.Region)
		if !match.IsFound && matchErr == nil && write.Answer == nil && l.version >= version.V7 {
			matchErr = l.Index.CollectOmittedCopies(&write.Posting)
		}
		err = archive.SelectError(err, matchErr)
	}
	var relatedErr error
	switch {
	case write.Kind == postings.KindOpening && write.OpensFrozen:
		relatedErr = l.lookUpName(write.AccountID, l.getOpeningFreezeName(write))
	case write.Kind == postings.KindHold:
		relatedErr = l.lookUpHold(write, []byte(write.PaymentName.String()))
	case write.Kind.FollowsHold():
		relatedErr = l.lookUpHold(write, write.GetRelatedName())
	case write.Kind == postings.KindRefund:
		relatedErr = l.lookUpRefunds(*write)
	case write.Kind.ChangesFreezes():
		var freezes []postings.Freeze
		if named, isNamed := write.GetNamedFreeze(); isNamed {
			freezes = append(freezes, named)
		}
		if write.Answer != nil {
			freezes = append(freezes, write.Answer.LiftedFreezes...)
		}
		for _, freeze := range freezes {
			relatedErr = cmp.Or(relatedErr, l.Index.FindCandidates(lookup.NewPaymentKey(write.AccountID, freeze.Origin, new(postings.NewName([]byte(freeze.Name))))))
			if l.History.GetLifecycles()[freeze.Origin].State.IsRetiring() || write.Answer != nil && freeze.Name == openingFreezeName {
				_, err := l.findRecordedFreeze(write.AccountID, freeze, new(postings.Record))
				relatedErr = cmp.Or(relatedErr, err)
			}
		}
	}
	return cmp.Or(err, relatedErr)
}

// lookUpName looks for an earlier use of an ID that this region decides.
func (l *Ledger) lookUpName(accountID []byte, name *postings.Name) error {
	err := l.Index.FindCandidates(lookup.NewPaymentKey(accountID, l.options.Region, name))
	if postings.IsInheritedName(name.Text) {
		_, err = l.Index.FindNamedPayment(accountID, l.options.Region, name, new(postings.Record))
	}
	return err
}

func (l *Ledger) lookUpHold(write *Write, holdName []byte) error {
	var hold lookup.Hold
	found, err := l.Index.FindHold(write.AccountID, l.options.Region, holdName, &hold)
	if write.Answer == nil {
		return err
	}
	if found && err == nil {
		_, err = l.Index.IsVoidedByRestore(&hold)
	}
	if settlement := write.Answer.Settlement; found && err == nil && settlement != nil {
		var isReleased bool
		if isReleased, err = l.isReleasedOrOutdated(&hold, settlement); isReleased && err == nil {
			_, _, err = l.Index.FindSurvivingState(write.AccountID, &hold, settlement.FollowUpNames, settlement.UnlistedCount)
		}
	}
	key, _ := l.Accounts.FindAccount(write.AccountID)
	sibling := postings.Posting{Kind: postings.KindVoid, Account: key, Detail: postings.AppendVoidDetail(nil, string(holdName), 0)}
	return cmp.Or(err, l.Index.FindCandidates(lookup.NewExpiryKey(&sibling, l.options.Region)))
}

func (l *Ledger) lookUpRefunds(refund Write) (err error) {
	var exists bool
	if refund.Account, exists = l.Accounts.FindAccount(refund.AccountID); !exists {
		return nil
	}
	if _, err = l.Index.FindLastFollowUp(&refund.Posting, l.options.Region, 0, new(postings.Record)); err == nil && l.Restores.IsEnabled() {
		_, err = l.sumRefunds(&refund)
	}
	return err
}
