package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// expirySlack is how far a healthy cluster's clock may be from the record's.
const expirySlack = time.Second

// Terms is the rest of the body of a hold, adjustment, capture, void or refund, or of an unfreeze that names its freeze.
type Terms struct {
	// RelatedID and Related identify the hold of an adjustment, capture or void, the original payment of a refund, or the
	// freeze of an unfreeze. The RelatedID of a hold is its own ID.
	RelatedID string
	Related   WriteIndex
	// Timeout is 0 in an adjustment that keeps the deadline.
	Timeout                             time.Duration
	KeepOpen, AllowExcess, AllowMissing bool
	// RightsRegions has the names of an opening or a rights change, separated by spaces.
	RightsRegions string
	// Legs makes a transfer a transaction.
	Legs []TransactionLeg
}

// NewHold returns a hold.
func NewHold(id string, payer, payee AccountIndex, amount int64, timeout time.Duration) Write {
	return Write{
		Kind: pb.PaymentKind_hold, ID: id, Account: payer, Payee: payee, Amount: amount, Terms: &Terms{RelatedID: id, Timeout: timeout},
	}
}

// NewFollowUp returns an adjustment, capture or void of the hold w, or a refund by w.Payee of the transfer or capture w. index is
// that of w, and id must have the prefix of w.ID.
func (w *Write) NewFollowUp(index WriteIndex, kind pb.PaymentKind, id string, amount int64) Write {
	followUp := Write{Kind: kind, ID: id, Account: w.Account, Payee: w.Payee, Amount: amount, Terms: &Terms{RelatedID: w.ID, Related: index}}
	switch kind {
	case pb.PaymentKind_refund:
		followUp.Account, followUp.Payee = w.Payee, w.Account
	case pb.PaymentKind_hold_void:
		followUp.Amount = 0
	}
	return followUp
}

func hasPayee(kind pb.PaymentKind) bool {
	return kind == pb.PaymentKind_transfer || kind == pb.PaymentKind_hold || kind == pb.PaymentKind_capture || kind == pb.PaymentKind_refund ||
		kind == pb.PaymentKind_closure
}

// needsFunds reports whether a kind always spends available money, which a freeze forbids.
func needsFunds(kind pb.PaymentKind) bool {
	return kind == pb.PaymentKind_withdrawal || (hasPayee(kind) && kind != pb.PaymentKind_capture && kind != pb.PaymentKind_closure)
}

// isCounted reports whether an audit's payment_count includes the write once it is confirmed.
func (w *writeRecord) isCounted() bool {
	return w.amount > 0 && w.flags&flagForwarding == 0 &&
		w.getKind() != pb.PaymentKind_opening && w.getKind() != pb.PaymentKind_hold && w.getKind() != pb.PaymentKind_hold_adjustment
}

// buildCardOperation returns nil for an opening, deposit, withdrawal or transfer.
func (c *Checker) buildCardOperation(write Write, accountID string) *pb.Operation {
	switch write.Kind {
	case pb.PaymentKind_hold:
		return &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: &pb.CreateHoldRequest{
			AccountId: accountID, Id: write.ID, To: c.options.GetAccountID(write.Payee), Amount: write.Amount,
			Timeout: durationpb.New(write.Terms.Timeout), LocalOnly: write.LocalOnly,
		}}}
	case pb.PaymentKind_hold_adjustment:
		request := &pb.AdjustHoldRequest{AccountId: accountID, HoldId: write.Terms.RelatedID, Id: write.ID, Amount: write.Amount, LocalOnly: write.LocalOnly}
		if write.Terms.Timeout > 0 {
			request.Timeout = durationpb.New(write.Terms.Timeout)
		}
		return &pb.Operation{Request: &pb.Operation_AdjustHold{AdjustHold: request}}
	case pb.PaymentKind_capture:
		return &pb.Operation{Request: &pb.Operation_CaptureHold{CaptureHold: &pb.CaptureHoldRequest{
			AccountId: accountID, HoldId: write.Terms.RelatedID, Id: write.ID, Amount: write.Amount, KeepOpen: write.Terms.KeepOpen,
			AllowExcess: write.Terms.AllowExcess, LocalOnly: write.LocalOnly, Payees: c.buildPayees(write.Legs),
		}}}
	case pb.PaymentKind_hold_void:
		return &pb.Operation{Request: &pb.Operation_VoidHold{VoidHold: &pb.VoidHoldRequest{
			AccountId: accountID, HoldId: write.Terms.RelatedID, Id: write.ID, AllowMissing: write.Terms.AllowMissing,
		}}}
	case pb.PaymentKind_refund:
		return &pb.Operation{Request: &pb.Operation_Refund{Refund: &pb.RefundRequest{
			AccountId: accountID, Id: write.ID, Payer: c.options.GetAccountID(write.Payee), PaymentId: write.Terms.RelatedID,
			Amount: write.Amount, LocalOnly: write.LocalOnly,
		}}}
	case pb.PaymentKind_freeze:
		return &pb.Operation{Request: &pb.Operation_FreezeAccount{FreezeAccount: &pb.FreezeRequest{AccountId: accountID, Id: write.ID}}}
	case pb.PaymentKind_unfreeze:
		request := &pb.UnfreezeRequest{AccountId: accountID, Id: write.ID}
		if write.Terms != nil {
			request.FreezeId = new(write.Terms.RelatedID)
		}
		return &pb.Operation{Request: &pb.Operation_UnfreezeAccount{UnfreezeAccount: request}}
	default:
		return nil
	}
}

// groupFollowUps lists, by hold or original payment, the writes that follow it, in ascending order.
func (c *Checker) groupFollowUps() map[WriteIndex][]WriteIndex {
	followUps := map[WriteIndex][]WriteIndex{}
	for _, index := range slices.Sorted(maps.Keys(c.terms)) {
		if related := c.terms[index].Related; related != 0 {
			followUps[related] = append(followUps[related], index)
		}
	}
	return followUps
}

// closesHold reports whether a follow-up releases the rest of its hold if it is confirmed.
func (c *Checker) closesHold(index WriteIndex) bool {
	kind := c.getWrite(index).getKind()
	return kind == pb.PaymentKind_hold_void || (kind == pb.PaymentKind_capture && !c.terms[index].KeepOpen)
}

// getCloseTime returns the first time at which an answer showed that a hold with these follow-ups was closed.
func (c *Checker) getCloseTime(followUps []WriteIndex) (at time.Duration, closed bool) {
	for _, index := range followUps {
		write := c.getWrite(index)
		isEvidence := write.outcome == HoldClosed || write.outcome == HoldExpired || (write.outcome == Confirmed && c.closesHold(index))
		if isEvidence && (!closed || write.answeredAt < at) {
			at, closed = write.answeredAt, true
		}
	}
	return at, closed
}

func (c *Checker) isHealthy(start, end time.Duration) bool {
	return slices.ContainsFunc(c.healthyPeriods, func(healthy period) bool { return healthy.start <= start && end <= healthy.end })
}

// listOpenHolds returns the confirmed holds that are not known to be closed.
func (c *Checker) listOpenHolds() (holds []WriteIndex) {
	followUps := c.groupFollowUps()
	for _, index := range slices.Sorted(maps.Keys(c.terms)) {
		write := c.getWrite(index)
		if _, closed := c.getCloseTime(followUps[index]); write.getKind() == pb.PaymentKind_hold && write.outcome == Confirmed && !closed {
			holds = append(holds, index)
		}
	}
	return holds
}

// settleWrites gets every write a final answer and voids the open holds, so that nothing changes afterwards.
func (v *verifier) settleWrites() bool {
	if !v.resolvePendingWrites() {
		return false
	}
	for _, index := range v.listOpenHolds() {
		record := v.getWrite(index)
		hold := Write{ID: v.terms[index].RelatedID, Account: record.account}
		prefix, _, _ := strings.Cut(hold.ID, ".")
		id := fmt.Sprintf("%s.verify-void-%d", prefix, index)
		v.RecordWrite(hold.NewFollowUp(index, pb.PaymentKind_hold_void, id, 0), v.cluster.Now())
	}
	return v.resolvePendingWrites()
}
