package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// paymentKinds is indexed by postings.Posting.GetSource.
var paymentKinds = [math.MaxUint8 + 1]pb.PaymentKind{
	postings.KindOpening:    pb.PaymentKind_opening,
	postings.KindDeposit:    pb.PaymentKind_deposit,
	postings.KindWithdrawal: pb.PaymentKind_withdrawal,
	postings.KindDebit:      pb.PaymentKind_transfer,
	postings.KindHold:       pb.PaymentKind_hold,
	postings.KindCapture:    pb.PaymentKind_capture,
	postings.KindVoid:       pb.PaymentKind_hold_void,
	postings.KindExpiry:     pb.PaymentKind_hold_expiry,
	postings.KindAdjustment: pb.PaymentKind_hold_adjustment,
	postings.KindRefund:     pb.PaymentKind_refund,
	postings.KindFreeze:     pb.PaymentKind_freeze,
	postings.KindUnfreeze:   pb.PaymentKind_unfreeze,
	postings.KindClosure:    pb.PaymentKind_closure,

	postings.KindRightsChange:      pb.PaymentKind_rights_change,
	postings.KindUnfreezeAll:       pb.PaymentKind_unfreeze,
	postings.KindSummaryCredit:     pb.PaymentKind_summary,
	postings.KindSummaryDebit:      pb.PaymentKind_summary,
	postings.KindSummaryDeposit:    pb.PaymentKind_summary,
	postings.KindSummaryWithdrawal: pb.PaymentKind_summary,
	// The only grants that are described are feed corrections.
	postings.KindGrant: pb.PaymentKind_summary,
}

func describeTime(timestamp cut.Timestamp) *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, int64(timestamp)))
}

// formatID returns the ID that record stores as name, or "" if name is empty.
func (r *Reader) formatID(record *postings.Record, name []byte) string {
	if len(name) == 0 {
		return ""
	}
	return postings.FormatID(r.turn.Cluster, record.Origin, string(name))
}

// getPaymentID returns the ID of the request that made record. That of an opening is the account's.
func (r *Reader) getPaymentID(record *postings.Record) string {
	switch {
	case record.Kind == postings.KindOpening:
		return string(record.AccountID)
	case record.GetSource() == postings.KindOpening:
		return string(r.ledger.Accounts.GetAccountID(record.Account))
	case record.IsSummary() || record.Kind == postings.KindGrant:
		return r.formatID(record, fmt.Appendf(nil, "restore-summary-%d", record.GetSortKey().Offset))
	default:
		return r.formatID(record, []byte(record.PaymentName.String()))
	}
}

func (r *Reader) describeAccount(state *wire.AccountState, accountID string, account *accounts.Account) (err error) {
	// The currency and the sums are substrings of one allocation.
	const typicalSumLength = 8
	var text strings.Builder
	text.Grow(typicalSumLength * (r.turn.RegionCount + 1))
	formatSum := func(sum money.Sum) string {
		var buffer [money.MaxDecimalLength]byte
		start := text.Len()
		text.Write(sum.AppendDecimal(buffer[:0]))
		return text.String()[start:]
	}
	text.WriteString(account.Currency.String())
	state.Id, state.Currency, state.Held, state.Frozen = accountID, text.String(), "0", account.Frozen
	regionCount := r.ledger.History.GetLifecycles().CountCommitted()
	state.Balance, state.Shares = formatSum(account.GetBalance()), slices.Grow(state.Shares, regionCount)[:regionCount]
	if state.Available = state.Balance; account.Held.Clamp() != 0 {
		state.Held, state.Available = formatSum(account.Held), formatSum(account.GetAvailable())
	}
	for region := range state.Shares {
		state.Shares[region] = formatSum(account.Shares[region])
	}
	if account.HasPlacement {
		r.describePlacement(state)
	}
	if account.IsClosed {
		state.Closure = r.describeClosure(accountID)
	}
	if account.Frozen {
		state.Freezes, err = r.describeFreezes(accountID)
	}
	if account.IsAnnotated && err == nil {
		key, _ := r.ledger.Accounts.FindAccount([]byte(accountID))
		state.Annotation, err = r.ledger.Index.FindAnnotation(accountID, key.GetOwner())
	}
	return err
}

// DescribePayment converts a requested posting or an expiry.
func (r *Reader) DescribePayment(record *postings.Record) *pb.Payment {
	return r.describePaymentIn(new(pb.Payment), record)
}

// describePaymentIn overwrites and returns payment.
func (r *Reader) describePaymentIn(payment *pb.Payment, record *postings.Record) *pb.Payment {
	*payment = pb.Payment{
		Id: r.getPaymentID(record), Status: pb.Status_confirmed, Reason: record.Refusal,
		Kind: paymentKinds[record.GetSource()], Amount: record.Amount, Payees: record.GetPayees(), Time: describeTime(record.GetDecisionTime()),
		RelatedId: r.formatID(record, record.GetRelatedName()),
	}
	payment.Reference, payment.Metadata = annotation.Decode(record.Annotation)
	payment.TokenName, payment.ReplayTokenName = describeAuthor(record)
	payment.RightsRegions = r.describeRegions(record.GetRightsRegions())
	r.describeFreezeChange(record, payment)
	if record.Kind == postings.KindClosure {
		payment.Successor = new(string(record.Detail))
	} else if record.IsForwarding() {
		payment.RelatedId = payment.Reference
	}
	if payment.Transaction = record.DecodeTransaction(); record.MatchAnyRegion {
		payment.MatchAnyRegion = new(true)
	}
	if record.IsRefused() {
		payment.Status, payment.AccountId, payment.AmountLimit = pb.Status_refused, string(record.AccountID), record.GetAmountLimit()
		return payment
	}
	payment.AccountId, payment.Currency = string(r.ledger.Accounts.GetAccountID(record.Account)), r.ledger.Accounts.GetCurrency(record.Account).String()
	// The kind separates an expiry from its hold, and an opening from a payment that has the account's ID.
	payment.ChangeId = payment.AccountId + "/" + payment.Kind.String() + "/" + cmp.Or(payment.Id, payment.RelatedId)
	// A replayed adjustment may have reopened a hold that then expires again.
	mayRepeat := record.Kind == postings.KindExpiry && record.GetProgress().Totals.Amount != 0
	if mayRepeat || record.Role == postings.RoleCompletion || (record.IsPartial() && record.Kind == postings.KindHold) {
		payment.ChangeId += fmt.Sprint("/", record.GetSortKey().Offset)
	}
	switch record.Kind {
	case postings.KindSummaryCredit, postings.KindSummaryDebit, postings.KindSummaryDeposit, postings.KindSummaryWithdrawal:
		payment.Amount, payment.HeldChange = record.GetBalanceChange(), new(record.GetSummaryHeld())
	case postings.KindGrant:
		payment.Amount, payment.HeldChange = record.GetFeedCorrection(), new(int64(0))
	case postings.KindHold:
		progress := record.GetProgress()
		payment.ExpireTime = describeTime(cmp.Or(progress.AnswerDeadline, progress.Hold.Deadline))
	case postings.KindAdjustment:
		// One that a replay has only recorded may have no deadline, and has an unknown effect on the held amount.
		progress := record.GetProgress()
		if record.Role != postings.RoleRecorded {
			payment.HeldChange = new(progress.Drawn)
		}
		if deadline := cmp.Or(progress.AnswerDeadline, progress.Hold.Deadline); deadline != 0 {
			payment.ExpireTime = describeTime(deadline)
		}
	case postings.KindCapture:
		payment.Released, payment.Excess = record.GetReleased(), omitZero(record.GetExcess())
	case postings.KindVoid, postings.KindExpiry:
		payment.Released = record.GetProgress().Released
		payment.Amount = payment.Released
	default:
	}
	return payment
}

// describeEntry may fail with an archive.Miss.
func (r *Reader) describeEntry(record *postings.Record) (_ *pb.Entry, err error) {
	entry := &pb.Entry{
		PaymentId: r.getPaymentID(record), Amount: record.GetBalanceChange(), Time: describeTime(record.Timestamp),
		Kind: paymentKinds[record.GetSource()], Payees: record.GetPayees(), RelatedId: r.formatID(record, record.GetRelatedName()),
	}
	entry.Reference, entry.Metadata = annotation.Decode(record.Annotation)
	entry.TokenName, entry.ReplayTokenName = describeAuthor(record)
	if record.IsForwarding() {
		entry.RelatedId = entry.Reference
	}
	if record.Kind == postings.KindCredit {
		entry.Counterparty = string(record.Detail)
	} else if len(entry.Payees) == 1 {
		entry.Counterparty = entry.Payees[0].To
	}
	entry.DuplicateOf, err = r.FindOriginalID(record)
	return entry, err
}

func omitZero(amount int64) *int64 {
	if amount == 0 {
		return nil
	}
	return new(amount)
}

// DescribeHold converts a hold and its progress.
func (r *Reader) DescribeHold(hold *lookup.Hold) *pb.Hold {
	payment, progress := r.DescribePayment(&hold.Record), hold.Last.GetProgress()
	described := &pb.Hold{
		Id: payment.Id, AccountId: payment.AccountId, To: payment.Payees[0].To, Currency: payment.Currency, State: pb.HoldState_unknown,
		Amount:     hold.GetAmount(),
		CreateTime: payment.Time, ExpireTime: describeTime(progress.Hold.Deadline),
		Reference: payment.Reference, Metadata: payment.Metadata,
	}
	if !r.ledger.Index.IsHoldStateUnknown(hold) {
		described.State, described.Captured, described.Remaining = hold.GetState(), hold.GetCaptured(), progress.Remaining
		described.Released, described.Excess = progress.Released+progress.Totals.EarlierReleased, omitZero(progress.Totals.Excess)
	}
	return described
}
