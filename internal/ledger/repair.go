package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/money"
)

// RepairKind says what a Repair posted.
type RepairKind string

// The first two kinds complete a payment as it was made. The others need the operator's attention.
const (
	// RepairCredit is the credit of a surviving debit.
	RepairCredit RepairKind = "credit"
	// RepairDebit is the debit of surviving credits.
	RepairDebit RepairKind = "debit"
	// RepairFunding is a deposit that replaces the lost funding of a RepairDebit.
	RepairFunding RepairKind = "funding"
	// RepairSuspense opens an account that stands in for one whose opening is lost.
	RepairSuspense RepairKind = "suspense"
	// RepairVoid closes a hold whose payee's opening is lost.
	RepairVoid RepairKind = "void"
)

// Repair describes a posting that a rebuild added.
type Repair struct {
	Kind RepairKind `json:"kind"`
	// PaymentID is the payment that needed the posting.
	PaymentID string `json:"payment_id"`
	AccountID string `json:"account_id"`
	Amount    int64  `json:"amount"`
	// LostAccountID is the account for which a suspense account stands in.
	LostAccountID string `json:"lost_account_id,omitempty"`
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
	for _, hold := range r.holds {
		if err == nil {
			err = r.voidOrphanedHold(hold)
		}
	}
	return r.repairs, err
}

func (r *Rebuilder) getShard(accountID string) *Ledger {
	return r.Shards[ids.GetShard(accountID, len(r.Shards))]
}

func (r *Rebuilder) getCurrency(accountID string) money.Currency {
	key, _ := r.getShard(accountID).FindAccount([]byte(accountID))
	return r.getShard(accountID).GetCurrency(key)
}

func (r *Rebuilder) reportRepair(kind RepairKind, cause *tailPosting, accountID string, amount int64) {
	r.repairs = append(r.repairs, Repair{
		Kind: kind, PaymentID: r.RegionName + "." + cause.PaymentName.String(), AccountID: accountID, Amount: amount,
	})
}

// newName returns a payment name that is unique as long as each is followed by a report.
func (r *Rebuilder) newName() Name {
	return NewName(fmt.Appendf(nil, "%s-%d", r.NamePrefix, len(r.repairs)))
}

// resolveAccount returns an account that a payment names or, if its opening is lost, a new suspense account on its shard.
func (r *Rebuilder) resolveAccount(accountID string, currency money.Currency, cause *tailPosting) (string, AccountKey, error) {
	l := r.getShard(accountID)
	if key, found := l.FindAccount([]byte(accountID)); found {
		return accountID, key, nil
	}
	if cause.Timestamp < l.GetLatest(l.options.Region) {
		return "", 0, fmt.Errorf("%w: account %q is unknown, although its shard has later postings", ErrInvariant, accountID)
	}
	suspenseID := ""
	for attempt := 0; suspenseID == "" || r.getShard(suspenseID) != l; attempt++ {
		suspenseID = fmt.Sprintf("%s.%s-%d", r.RegionName, r.newName(), attempt)
	}
	r.reportRepair(RepairSuspense, cause, suspenseID, 0)
	r.repairs[len(r.repairs)-1].LostAccountID = accountID
	key := l.accounts.getNextKey(l.options.Region)
	return suspenseID, key, l.postRepair(&Posting{
		Kind: KindOpening, Timestamp: cause.Timestamp, Account: key, AccountID: []byte(suspenseID),
		Detail: AppendOpeningDetail(nil, currency, nil),
	})
}

func (l *Ledger) postRepair(posting *Posting) error {
	l.clock = max(l.clock, posting.Timestamp)
	return l.appendPosting(posting)
}

func (r *Rebuilder) addCredit(credit tailPosting) (err error) {
	if credit.payeeID, credit.Account, err = r.resolveAccount(credit.payeeID, r.getCurrency(credit.payerID), &credit); err != nil {
		return err
	}
	r.reportRepair(RepairCredit, &credit, credit.payeeID, credit.Amount)
	return r.getShard(credit.payeeID).postRepair(&credit.Posting)
}

// addDebit posts the debit of credits, which are all that survive of one payment.
func (r *Rebuilder) addDebit(credits []tailPosting) error {
	first := &credits[0]
	l := r.getShard(first.payerID)
	payerID, key, err := r.resolveAccount(first.payerID, r.getCurrency(first.payeeID), first)
	if err != nil {
		return err
	}
	debit := Posting{Kind: KindDebit, Timestamp: first.Timestamp, Account: key, PaymentName: first.PaymentName, Annotation: first.Annotation}
	if payerID != first.payerID {
		debit.PaymentName = r.newName()
	}
	var payees []*pb.Payee
	for _, credit := range credits {
		payees, debit.Amount = append(payees, &pb.Payee{To: credit.payeeID, Amount: credit.Amount}), debit.Amount+credit.Amount
	}
	debit.Detail = AppendPayeeList(nil, payees)
	if err := l.restoreFollowUp(&debit, first, payerID, payees); err != nil {
		return err
	}
	share := l.accounts.getShare(key, l.accounts.getRow(key), l.options.Region).Clamp()
	if debit.Kind != KindCapture && share < debit.Amount {
		funding := Posting{
			Kind: KindDeposit, Timestamp: debit.Timestamp, Account: key, Amount: debit.Amount - share, PaymentName: r.newName(),
		}
		r.reportRepair(RepairFunding, first, payerID, funding.Amount)
		if err := l.postRepair(&funding); err != nil {
			return err
		}
	}
	r.reportRepair(RepairDebit, first, payerID, debit.Amount)
	return l.postRepair(&debit)
}

// restoreFollowUp turns debit into the capture or refund that made credit. What the credit does not tell is chosen so
// that no money is freed: a hold stays open, and a first refund ends the refunds of its payment. A capture whose hold
// is lost stays a plain debit.
func (l *Ledger) restoreFollowUp(debit *Posting, credit *tailPosting, payerID string, payees []*pb.Payee) error {
	switch relatedName := credit.GetRelatedName(); credit.GetSource() {
	case KindCapture:
		var hold Hold
		found, err := l.FindHold([]byte(payerID), l.options.Region, relatedName, &hold)
		if progress := hold.Last.GetProgress(); found && progress.Remaining >= debit.Amount {
			next := progress.getNext(debit.Amount, true)
			next.PayeeID = []byte(credit.payeeID)
			debit.Kind, debit.Detail = KindCapture, AppendCaptureDetail(nil, string(relatedName), next.Remaining > 0)
			debit.Derived = next.appendTo(nil)
		}
		return err
	case KindRefund:
		debit.Kind, debit.Detail = KindRefund, AppendRefundDetail(nil, string(relatedName), payees)
		var last Record
		found, err := l.findLastFollowUp(debit, l.options.Region, &last)
		next := Progress{Sequence: 1}
		if previous := last.GetProgress(); found {
			next = Progress{Sequence: previous.Sequence + 1, Remaining: max(0, previous.Remaining-debit.Amount)}
		}
		debit.Derived = next.appendTo(nil)
		return err
	default:
		return nil
	}
}

// voidOrphanedHold closes an open hold whose stored key no longer is that of its payee.
func (r *Rebuilder) voidOrphanedHold(posting tailPosting) error {
	if key, found := r.getShard(posting.payeeID).FindAccount([]byte(posting.payeeID)); found && key == posting.GetProgress().PayeeKey {
		return nil
	}
	l := r.getShard(posting.payerID)
	var hold Hold
	_, err := l.FindHold([]byte(posting.payerID), l.options.Region, []byte(posting.PaymentName.String()), &hold)
	remaining := hold.Last.GetProgress().Remaining
	if err != nil || remaining == 0 {
		return err
	}
	void := Posting{Kind: KindVoid, AccountID: []byte(posting.payerID), PaymentName: r.newName(), Detail: AppendVoidDetail(nil,
		posting.PaymentName.String())}
	r.reportRepair(RepairVoid, &posting, posting.payerID, remaining)
	return l.Apply(AppendWrite(nil, &Write{Posting: void}))
}
