package rebuild

import (
	"cmp"
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// RepairKind says what a Repair posted.
type RepairKind string

// Only the last two kinds need the operator's attention.
const (
	// RepairCredit is the credit of a surviving debit.
	RepairCredit RepairKind = "credit"
	// RepairDebit is the debit of surviving credits, or a part of a surviving transaction.
	RepairDebit RepairKind = "debit"
	// RepairOpening opens, without its opening balance, an account that a surviving posting names.
	RepairOpening RepairKind = "opening"
	// RepairFreeze is the freeze of a surviving opening.
	RepairFreeze RepairKind = "freeze"
	// RepairHold is the part of a lost hold that a RepairDebit captures.
	RepairHold RepairKind = "hold"
	// RepairGrant moves the rights to another lost region that its surviving postings have spent.
	RepairGrant RepairKind = "grant"
	// RepairAdvance is a deposit that replaces the lost funding of a RepairDebit, a RepairHold or a RepairGrant.
	RepairAdvance RepairKind = "advance"
	// RepairVoid closes a hold whose payee's opening is lost, or whose follow-ups a summary may include.
	RepairVoid RepairKind = "void"
	// RepairRelease releases the held amount of the holds that a summary includes.
	RepairRelease RepairKind = "release"
)

// Repair describes a posting that a rebuild added.
type Repair struct {
	// ID is unique. An advance, a void and a release are posted under it.
	ID   string     `json:"id"`
	Kind RepairKind `json:"kind"`
	// PaymentID is the payment that needed the posting. A release has none, nor has a grant or its advance.
	PaymentID string `json:"payment_id,omitempty"`
	AccountID string `json:"account_id"`
	Amount    int64  `json:"amount"`
}

// completePayments posts the missing halves in order. It stops at one whose account another region has opened after the shard's cut.
func (r *Rebuilder) completePayments() error {
	for len(r.unmatched) > 0 {
		first, count := r.unmatched[0], 1
		err := r.applyCutsBefore(first.Timestamp)
		if err == nil {
			// The cut with the opening may have a later component of another region. No cut that covers the payment may precede it.
			err = r.applyCutsWhile(func(next *cut.Cut) bool {
				return next.Vector[r.Ledger.GetRegion()] < first.Timestamp && r.lacksRemoteOpening(first.getRepairedAccountID())
			})
		}
		if err != nil || r.lacksRemoteOpening(first.getRepairedAccountID()) {
			return err
		}
		switch {
		case first.IsTransactionPart():
			err = r.addPart(first)
		case first.IsDebitLost:
			for count < len(r.unmatched) && comparePayments(first, r.unmatched[count]) == 0 {
				count++
			}
			err = r.addDebit(r.unmatched[:count])
		default:
			err = r.addCredit(first)
		}
		if err != nil {
			return fmt.Errorf("complete payment %q of account %q: %w", first.PaymentName, first.PayerID, err)
		}
		r.unmatched = r.unmatched[count:]
	}
	return nil
}

func (r *Rebuilder) lacksRemoteOpening(accountID string) bool {
	if _, found := r.Ledger.Accounts.FindAccount([]byte(accountID)); found {
		return false
	}
	prefix, _ := ids.Split(accountID)
	owner, _ := r.Cluster.FindRegion(prefix)
	// A successor has opened an account only after it had applied all openings of the retired region.
	for lifecycles := r.Cluster.GetLifecycles(); lifecycles.IsRetired(owner) && r.Ledger.History.GetCut().Vector[owner] >= lifecycles[owner].FinalTimestamp; {
		owner = int(lifecycles[owner].Successor)
	}
	return owner != r.Ledger.GetRegion()
}

func (r *Rebuilder) formatID(name postings.Name) string {
	return postings.FormatID(r.Cluster, r.Ledger.GetRegion(), name.String())
}

// reportRepair returns the name in the repair's ID, which no payment of the account has.
func (r *Rebuilder) reportRepair(kind RepairKind, cause postings.Name, accountID string, amount int64) (name postings.Name, err error) {
	l := r.Ledger
	for isUsed := true; isUsed && err == nil; r.nameCount++ {
		name = postings.NewName(fmt.Appendf(nil, "%s-%d-%d", r.NamePrefix, l.GetShard(), r.nameCount))
		isUsed, err = l.Index.FindNamedPayment([]byte(accountID), l.GetRegion(), &name, new(postings.Record))
	}
	repair := Repair{ID: r.formatID(name), Kind: kind, AccountID: accountID, Amount: amount}
	if cause.String() != "" {
		repair.PaymentID = r.formatID(cause)
	}
	r.Repairs = append(r.Repairs, repair)
	return name, err
}

// postRepair reports and appends posting. An advance or a void gets the repair's name.
func (r *Rebuilder) postRepair(kind RepairKind, cause postings.Name, accountID string, posting postings.Posting) error {
	amount := posting.Amount
	if posting.Kind == postings.KindVoid {
		amount = posting.GetProgress().Released
	}
	name, err := r.reportRepair(kind, cause, accountID, amount)
	if err != nil {
		return err
	}
	if posting.Kind == postings.KindVoid || kind == RepairAdvance {
		posting.PaymentName = name
	}
	l := r.Ledger
	// Another region never applies a posting that follows a marker which covers it.
	if covered := l.History.GetCut().Vector[l.GetRegion()]; posting.Timestamp <= covered {
		return fmt.Errorf("%w: a repair has timestamp %d, expected one above the last marker's %d", postings.ErrInvariant, posting.Timestamp, covered)
	}
	l.RaiseClock(posting.Timestamp)
	return l.AppendPosting(&posting)
}

// resolveAccount returns the key of the account that lacks its half of cause. If the account's opening is lost, it posts a partial one.
func (r *Rebuilder) resolveAccount(cause *TailPosting) (postings.AccountKey, error) {
	l, accountID := r.Ledger, cause.getRepairedAccountID()
	if key, found := l.Accounts.FindAccount([]byte(accountID)); found {
		return key, nil
	}
	if cause.Timestamp < l.History.GetLatest(l.GetRegion()) {
		return 0, fmt.Errorf("%w: account %q is unknown, although its shard has later postings", postings.ErrInvariant, accountID)
	}
	key := l.Accounts.GetNextKey(l.GetRegion())
	return key, r.postRepair(RepairOpening, cause.PaymentName, accountID, postings.Posting{
		Kind: postings.KindOpening, Role: postings.RolePartial, Timestamp: cause.Timestamp, Account: key, AccountID: []byte(accountID),
		Detail: postings.AppendOpeningDetail(nil, cause.Currency, nil),
	})
}

// findOpeningVector merges, for each opening in another region that the missing halves need, that region's first marker after it.
func (r *Rebuilder) findOpeningVector() (vector cut.Vector, _ error) {
	for _, half := range r.unmatched {
		accountID := half.getRepairedAccountID()
		for origin := 0; origin < r.Ledger.History.CountOrigins() && r.lacksRemoteOpening(accountID); origin++ {
			marker, _, err := r.Ledger.History.FindMarkerAfterOpening(origin, accountID)
			if err != nil {
				return vector, err
			}
			vector.Merge(&marker.Vector)
		}
	}
	return vector, nil
}

func (r *Rebuilder) addCredit(credit TailPosting) (err error) {
	if credit.Account, err = r.resolveAccount(&credit); err != nil {
		return err
	}
	return r.postRepair(RepairCredit, credit.PaymentName, credit.PayeeID, credit.Posting)
}

// addDebit posts the debit of credits, which are all that survive of one payment.
func (r *Rebuilder) addDebit(credits []TailPosting) error {
	first := &credits[0]
	key, err := r.resolveAccount(first)
	if err != nil {
		return err
	}
	debit := postings.Posting{
		Kind: first.GetSource(), Role: postings.RolePartial, Timestamp: first.Timestamp, Account: key, PaymentName: first.PaymentName,
		Annotation: first.Annotation,
	}
	var payees []*pb.Payee
	for _, credit := range credits {
		payees, debit.Amount = append(payees, &pb.Payee{To: credit.PayeeID, Amount: credit.Amount}), debit.Amount+credit.Amount
	}
	isDetached, err := r.needsDetachedCapture(first)
	switch {
	case err != nil:
	case isDetached:
		debit.SetDetachedCapture(first.GetRelatedName(), payees)
		err = r.addAdvance(&debit, first)
	case debit.Kind == postings.KindCapture:
		err = r.prepareCapture(&debit, first, payees)
	case debit.Kind == postings.KindRefund:
		err = cmp.Or(r.prepareRefund(&debit, first, payees), r.addAdvance(&debit, first))
	default:
		debit.Detail, err = postings.AppendPayeeList(nil, payees), r.addAdvance(&debit, first)
	}
	if err != nil {
		return err
	}
	return r.postRepair(RepairDebit, first.PaymentName, first.PayerID, debit)
}

// needsDetachedCapture reports whether credit is of a capture whose reconstruction must leave its hold unchanged. If an earlier restore
// has released that after a summary, a further sequence number could lead a lookup to a later follow-up, which shows the hold as open.
func (r *Rebuilder) needsDetachedCapture(credit *TailPosting) (bool, error) {
	if isCapture := credit.GetSource() == postings.KindCapture; !isCapture || credit.Derived[0]&postings.CreditDetachedBit != 0 {
		return isCapture, nil
	}
	l := r.Ledger
	var hold lookup.Hold
	found, err := l.Index.FindHold([]byte(credit.PayerID), l.GetRegion(), credit.GetRelatedName(), &hold)
	return found && !hold.IsPartial() && hold.Base.Role != postings.RoleRecorded && hold.Last.GetProgress().Remaining == 0 &&
		l.Index.IsHoldStateUnknown(&hold), err
}

// addAdvance deposits what the payer's share lacks for debit.
func (r *Rebuilder) addAdvance(debit *postings.Posting, credit *TailPosting) error {
	l := r.Ledger
	shortfall := debit.Amount - l.Accounts.GetShare(debit.Account, l.GetRegion())
	if shortfall <= 0 {
		return nil
	}
	return r.postRepair(RepairAdvance, credit.PaymentName, credit.PayerID, postings.Posting{
		Kind: postings.KindDeposit, Role: postings.RoleAdvance, Timestamp: debit.Timestamp, Account: debit.Account, Amount: shortfall,
	})
}

// prepareCapture sets the Detail and Progress of the capture that made credit. Its hold stays open, since the credit does
// not tell whether it was final. If the hold is lost, it first posts the captured part of that.
func (r *Rebuilder) prepareCapture(capture *postings.Posting, credit *TailPosting, payees []*pb.Payee) error {
	l, holdName := r.Ledger, credit.GetRelatedName()
	var hold lookup.Hold
	found, err := l.Index.FindHold([]byte(credit.PayerID), l.GetRegion(), holdName, &hold)
	if err != nil {
		return err
	}
	progress := postings.Progress{PayeeKey: credit.Account}
	if found {
		progress = hold.Last.GetProgress()
	}
	next := progress.GetNext(capture.Amount, true)
	if progress.Remaining < capture.Amount {
		// A whole hold lacks the amount only if it has released that before an earlier replay of the capture.
		if next.Remaining = 0; found && !hold.IsPartial() {
			next.Totals = progress.GetNextAfterCapture(&postings.Posting{Amount: capture.Amount}).Totals
		}
		part := postings.Posting{
			Kind: postings.KindHold, Role: postings.RolePartial, Timestamp: capture.Timestamp, Account: capture.Account,
			Amount: capture.Amount - progress.Remaining, PaymentName: postings.NewName(holdName), Detail: postings.AppendHoldDetail(nil, 0, payees),
		}
		if err := r.addAdvance(&part, credit); err != nil {
			return err
		}
		if progress.Remaining == 0 {
			progress.Hold = postings.OpenHold{Deadline: part.Timestamp, Offset: l.History.GetOwnLength()}
		}
		progress = postings.Progress{Sequence: progress.Sequence, Remaining: capture.Amount, Hold: progress.Hold, PayeeKey: progress.PayeeKey}
		part.Derived = progress.AppendTo(nil)
		if err := r.postRepair(RepairHold, part.PaymentName, credit.PayerID, part); err != nil {
			return err
		}
	}
	next.Hold, next.PayeeID, next.Totals.Accuracy = progress.Hold, []byte(credit.PayeeID), max(next.Totals.Accuracy, postings.AccuracyReplayed)
	capture.Detail, capture.Derived = postings.AppendCaptureDetail(nil, string(holdName), postings.KeepOpen, nil), next.AppendTo(nil)
	return nil
}

// findOriginalAmount returns what the payer of a refund's credit got from the original payment, which precedes credit on its shard.
// Only a summary hides it, and nothing is then left to refund.
func (r *Rebuilder) findOriginalAmount(credit *TailPosting) (originalAmount int64, _ error) {
	var original postings.Record
	found, err := r.Ledger.Index.FindPayment([]byte(credit.PayeeID), r.Ledger.GetRegion(), credit.GetRelatedName(), &original)
	if err != nil || !found {
		return 0, err
	}
	original.VisitPayees(func(payeeID []byte, amount int64) {
		if string(payeeID) == credit.PayerID {
			originalAmount = amount
		}
	})
	return originalAmount, nil
}

// prepareRefund sets the Detail and Progress of the refund that made credit.
func (r *Rebuilder) prepareRefund(refund *postings.Posting, credit *TailPosting, payees []*pb.Payee) error {
	refund.Detail = postings.AppendRefundDetail(nil, string(credit.GetRelatedName()), payees)
	var last postings.Record
	previous := postings.Progress{Remaining: credit.OriginalAmount}
	found, err := r.Ledger.Index.FindLastFollowUp(refund, r.Ledger.GetRegion(), 0, &last)
	if found {
		previous = last.GetProgress()
	}
	next := postings.Progress{Sequence: previous.Sequence + 1, Remaining: max(0, previous.Remaining-refund.Amount)}
	refund.Derived = next.AppendTo(nil)
	return err
}

// voidOrphanedHold closes a hold whose stored key no longer is that of its payee. From version.V4 that includes one that is no
// longer open, but would accept a capture with AllowExcess.
func (r *Rebuilder) voidOrphanedHold(posting TailPosting) error {
	l := r.Ledger
	var hold lookup.Hold
	_, err := l.Index.FindHold([]byte(posting.PayerID), l.GetRegion(), []byte(posting.PaymentName.String()), &hold)
	last := hold.Last.GetProgress()
	if err != nil || l.Index.IsEnded(&hold) || (last.Remaining == 0 && !l.Restores.IsEnabled()) {
		return err
	}
	next := last.GetNext(0, false)
	next.Totals.Accuracy = postings.AccuracyReleased
	return r.postVoid(RepairVoid, hold.Account, hold.PaymentName, &next)
}

func (r *Rebuilder) postVoid(kind RepairKind, key postings.AccountKey, holdName postings.Name, progress *postings.Progress) error {
	if r.Ledger.Accounts.IsForeign(key) {
		return nil
	}
	return r.postRepair(kind, holdName, string(r.Ledger.Accounts.GetAccountID(key)), postings.Posting{
		Kind: postings.KindVoid, Timestamp: r.Ledger.GetClock() + 1, Account: key, Detail: postings.AppendVoidDetail(nil, holdName.String(), 0),
		Derived: progress.AppendTo(nil),
	})
}

// restartLaggingHolds replaces the postponements, which no stream holds, after a restore. It sets the expiry clock back to
// the oldest open hold whose deadline may lag, so that the next agreed time gives each such hold its whole timeout again.
func restartLaggingHolds(l *ledger.Ledger) (err error) {
	var lagging []postings.OpenHold
	oldest := l.GetClock()
	l.Holds.OpenHolds.Ascend(func(open postings.OpenHold) bool {
		var hold lookup.Hold
		if hold, err = l.Index.ReadOwnHold(open.Offset); err == nil && !hold.GetProgress().HasAgreedDate {
			lagging, oldest = append(lagging, open), min(oldest, hold.Timestamp)
		}
		return err == nil
	})
	l.Holds.RestartClock(oldest, lagging)
	return err
}
