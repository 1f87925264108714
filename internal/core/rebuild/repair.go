package rebuild

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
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
	// RepairDebit is the debit of surviving credits.
	RepairDebit RepairKind = "debit"
	// RepairOpening opens, without its opening balance, an account that a surviving posting names.
	RepairOpening RepairKind = "opening"
	// RepairHold is the part of a lost hold that a RepairDebit captures.
	RepairHold RepairKind = "hold"
	// RepairAdvance is a deposit that replaces the lost funding of a RepairDebit or a RepairHold.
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
	// PaymentID is the payment that needed the posting. A release has none.
	PaymentID string `json:"payment_id,omitempty"`
	AccountID string `json:"account_id"`
	Amount    int64  `json:"amount"`
}

// Repair completes every transfer of which a half survives, and brings all shards to the same cut. An added posting
// keeps the timestamp of its other half, so that every cut holds both or neither.
func (r *Rebuilder) Repair() ([]Repair, error) {
	type creditKey struct {
		timestamp        cut.Timestamp
		payerID, payeeID string
		amount           int64
	}
	surplus := map[creditKey]int{}
	getKey := func(credit *tailPosting) creditKey {
		return creditKey{credit.Timestamp, credit.payerID, credit.payeeID, credit.Amount}
	}
	for index := range r.credits {
		surplus[getKey(&r.credits[index])]++
	}
	var unmatched []tailPosting
	for _, credit := range r.expectedCredits {
		if surplus[getKey(&credit)]--; surplus[getKey(&credit)] < 0 {
			unmatched = append(unmatched, credit)
		}
	}
	for _, credit := range r.credits {
		if surplus[getKey(&credit)] > 0 {
			unmatched = append(unmatched, credit)
		}
	}
	comparePayments := func(a, b tailPosting) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.payerID, b.payerID))
	}
	slices.SortStableFunc(unmatched, comparePayments)

	for len(unmatched) > 0 {
		first, count := unmatched[0], 1
		err := r.applyCutsBefore(first.Timestamp)
		if err == nil && surplus[getKey(&first)] < 0 {
			err = r.addCredit(first)
		} else if err == nil {
			for count < len(unmatched) && comparePayments(first, unmatched[count]) == 0 {
				count++
			}
			err = r.addDebit(unmatched[:count])
		}
		if err != nil {
			return nil, fmt.Errorf("complete payment %q of account %q: %w", first.PaymentName, first.payerID, err)
		}
		unmatched = unmatched[count:]
	}
	err := r.applyCutsBefore(math.MaxUint64)
	for _, l := range r.Shards {
		if err == nil {
			err = r.releaseSummarizedHolds(l)
		}
	}
	for _, hold := range r.holds {
		if err == nil {
			err = r.voidOrphanedHold(hold)
		}
	}
	for _, l := range r.Shards {
		if err == nil {
			err = l.RepayAdvances()
		}
		if err == nil {
			err = restartLaggingHolds(l)
		}
	}
	if err == nil {
		err = r.postFeedCorrections()
	}
	return r.repairs, err
}

func (r *Rebuilder) getShard(accountID string) *ledger.Ledger {
	return r.Shards[ids.GetShard(accountID, len(r.Shards))]
}

func (r *Rebuilder) getCurrency(accountID string) money.Currency {
	key, _ := r.getShard(accountID).Accounts.FindAccount([]byte(accountID))
	return r.getShard(accountID).Accounts.GetCurrency(key)
}

// reportRepair returns the name in the repair's ID, which no payment of the account has.
func (r *Rebuilder) reportRepair(kind RepairKind, cause postings.Name, accountID string, amount int64) (name postings.Name, err error) {
	l := r.getShard(accountID)
	for isUsed := true; isUsed && err == nil; r.nameCount++ {
		name = postings.NewName(fmt.Appendf(nil, "%s-%d", r.NamePrefix, r.nameCount))
		isUsed, err = l.Index.FindNamedPayment([]byte(accountID), l.GetRegion(), &name, new(postings.Record))
	}
	repair := Repair{ID: r.RegionName + "." + name.String(), Kind: kind, AccountID: accountID, Amount: amount}
	if cause.String() != "" {
		repair.PaymentID = r.RegionName + "." + cause.String()
	}
	r.repairs = append(r.repairs, repair)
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
	l := r.getShard(accountID)
	l.RaiseClock(posting.Timestamp)
	return l.AppendPosting(&posting)
}

// resolveAccount returns the key of an account that cause names. If the account's opening is lost, it posts a partial one.
func (r *Rebuilder) resolveAccount(accountID string, currency money.Currency, cause *tailPosting) (postings.AccountKey, error) {
	l := r.getShard(accountID)
	if key, found := l.Accounts.FindAccount([]byte(accountID)); found {
		return key, nil
	}
	if owner, _ := ids.Split(accountID); owner != r.RegionName {
		return r.adoptOpening(l, accountID)
	}
	if cause.Timestamp < l.History.GetLatest(l.GetRegion()) {
		return 0, fmt.Errorf("%w: account %q is unknown, although its shard has later postings", postings.ErrInvariant, accountID)
	}
	key := l.Accounts.GetNextKey(l.GetRegion())
	return key, r.postRepair(RepairOpening, cause.PaymentName, accountID, postings.Posting{
		Kind: postings.KindOpening, Role: postings.RolePartial, Timestamp: cause.Timestamp, Account: key, AccountID: []byte(accountID),
		Detail: postings.AppendOpeningDetail(nil, currency, nil),
	})
}

// adoptOpening replaces the lost cut that covered the opening of another region's account on l. The new cut adopts the
// first marker of that region that covers the opening.
func (r *Rebuilder) adoptOpening(l *ledger.Ledger, accountID string) (postings.AccountKey, error) {
	for origin := range l.History.CountOrigins() {
		marker, found, err := l.History.FindMarkerAfterOpening(origin, accountID)
		if err != nil {
			return 0, err
		}
		if next := r.GetLastCut(); found {
			next.Number++
			next.Vector.Merge(&marker.Vector)
			r.cuts = append(r.cuts, next)
			err = r.applyCutsBefore(math.MaxUint64)
			key, _ := l.Accounts.FindAccount([]byte(accountID))
			return key, err
		}
	}
	return 0, fmt.Errorf("the opening of account %q is in no source", accountID)
}

func (r *Rebuilder) addCredit(credit tailPosting) (err error) {
	if credit.Account, err = r.resolveAccount(credit.payeeID, r.getCurrency(credit.payerID), &credit); err != nil {
		return err
	}
	return r.postRepair(RepairCredit, credit.PaymentName, credit.payeeID, credit.Posting)
}

// addDebit posts the debit of credits, which are all that survive of one payment.
func (r *Rebuilder) addDebit(credits []tailPosting) error {
	first := &credits[0]
	key, err := r.resolveAccount(first.payerID, r.getCurrency(first.payeeID), first)
	if err != nil {
		return err
	}
	debit := postings.Posting{
		Kind: first.GetSource(), Role: postings.RolePartial, Timestamp: first.Timestamp, Account: key, PaymentName: first.PaymentName,
		Annotation: first.Annotation,
	}
	var payees []*pb.Payee
	for _, credit := range credits {
		payees, debit.Amount = append(payees, &pb.Payee{To: credit.payeeID, Amount: credit.Amount}), debit.Amount+credit.Amount
	}
	switch {
	case debit.Kind == postings.KindCapture && first.Derived[0]&postings.CreditDetachedBit != 0:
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
	return r.postRepair(RepairDebit, first.PaymentName, first.payerID, debit)
}

// addAdvance deposits what the payer's share lacks for debit.
func (r *Rebuilder) addAdvance(debit *postings.Posting, credit *tailPosting) error {
	l := r.getShard(credit.payerID)
	shortfall := debit.Amount - l.Accounts.GetShare(debit.Account, l.GetRegion())
	if shortfall <= 0 {
		return nil
	}
	return r.postRepair(RepairAdvance, credit.PaymentName, credit.payerID, postings.Posting{
		Kind: postings.KindDeposit, Role: postings.RoleAdvance, Timestamp: debit.Timestamp, Account: debit.Account, Amount: shortfall,
	})
}

// prepareCapture sets the Detail and Progress of the capture that made credit. Its hold stays open, since the credit does
// not tell whether it was final. If the hold is lost, it first posts the captured part of that.
func (r *Rebuilder) prepareCapture(capture *postings.Posting, credit *tailPosting, payees []*pb.Payee) error {
	l, holdName := r.getShard(credit.payerID), credit.GetRelatedName()
	var hold lookup.Hold
	found, err := l.Index.FindHold([]byte(credit.payerID), l.GetRegion(), holdName, &hold)
	if err != nil {
		return err
	}
	progress := postings.Progress{PayeeKey: credit.Account}
	if found {
		progress = hold.Last.GetProgress()
	}
	if progress.Remaining < capture.Amount {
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
		if err := r.postRepair(RepairHold, part.PaymentName, credit.payerID, part); err != nil {
			return err
		}
	}
	next := progress.GetNext(capture.Amount, true)
	next.PayeeID = []byte(credit.payeeID)
	capture.Detail, capture.Derived = postings.AppendCaptureDetail(nil, string(holdName), postings.KeepOpen, nil), next.AppendTo(nil)
	return nil
}

// prepareRefund sets the Detail and Progress of the refund that made credit. The original payment precedes credit on its
// shard. Only a summary hides it, and nothing is then left to refund.
func (r *Rebuilder) prepareRefund(refund *postings.Posting, credit *tailPosting, payees []*pb.Payee) error {
	l := r.getShard(credit.payerID)
	refund.Detail = postings.AppendRefundDetail(nil, string(credit.GetRelatedName()), payees)
	var original, last postings.Record
	var previous postings.Progress
	found, err := r.getShard(credit.payeeID).Index.FindPayment([]byte(credit.payeeID), l.GetRegion(), credit.GetRelatedName(), &original)
	if err != nil {
		return err
	}
	original.VisitPayees(func(payeeID []byte, amount int64) {
		if found && string(payeeID) == credit.payerID {
			previous.Remaining = amount
		}
	})
	if found, err = l.Index.FindLastFollowUp(refund, l.GetRegion(), 0, &last); found {
		previous = last.GetProgress()
	}
	next := postings.Progress{Sequence: previous.Sequence + 1, Remaining: max(0, previous.Remaining-refund.Amount)}
	refund.Derived = next.AppendTo(nil)
	return err
}

// voidOrphanedHold closes a hold whose stored key no longer is that of its payee. From version.V4 that includes one that is no
// longer open, but would accept a capture with AllowExcess.
func (r *Rebuilder) voidOrphanedHold(posting tailPosting) error {
	if key, found := r.getShard(posting.payeeID).Accounts.FindAccount([]byte(posting.payeeID)); found && key == posting.GetProgress().PayeeKey {
		return nil
	}
	l := r.getShard(posting.payerID)
	var hold lookup.Hold
	_, err := l.Index.FindHold([]byte(posting.payerID), l.GetRegion(), []byte(posting.PaymentName.String()), &hold)
	last := hold.Last.GetProgress()
	if err != nil || l.Index.IsEnded(&hold) || (last.Remaining == 0 && !l.Restores.IsEnabled()) {
		return err
	}
	return r.postVoid(RepairVoid, l, hold.Account, hold.PaymentName, new(last.GetNext(0, false)))
}

func (r *Rebuilder) postVoid(kind RepairKind, l *ledger.Ledger, key postings.AccountKey, holdName postings.Name, progress *postings.Progress) error {
	return r.postRepair(kind, holdName, string(l.Accounts.GetAccountID(key)), postings.Posting{
		Kind: postings.KindVoid, Timestamp: l.GetClock() + 1, Account: key, Detail: postings.AppendVoidDetail(nil, holdName.String(), 0),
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
	l.Holds.Clock.Restart(oldest, lagging)
	return err
}
