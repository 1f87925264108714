package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// Leg is one payee of a transfer.
type Leg struct {
	Payee  AccountIndex
	Amount int64
}

// Write is the body of one write request.
type Write struct {
	Kind pb.PaymentKind
	// ID is the payment ID, or the account's ID for an opening.
	ID string
	// Account is the account in the route: the payer of a debit.
	Account AccountIndex
	// Amount is the total over all payees, or the opening balance.
	Amount int64
	// Payee applies to a transfer without Legs, a hold, a capture, a refund, whose payee is the original payer, and a closure.
	Payee AccountIndex
	// Legs lists the distinct payees of a transfer or capture that has several.
	Legs []Leg
	// Currency applies to an opening.
	Currency  string
	LocalOnly bool
	// Terms applies to a hold and to a follow-up, to an unfreeze that names its freeze, and to rights regions.
	Terms *Terms
}

// Outcome is what one attempt returned.
type Outcome uint8

// Only Confirmed and the refusals are final.
const (
	// Unknown is a retryable error, or no answer.
	Unknown Outcome = iota
	Confirmed
	InsufficientFunds
	RightsUnavailable
	AccountNotFound
	CurrencyMismatch
	AccountFrozen
	HoldNotFound
	HoldClosed
	HoldExpired
	AmountExceedsHold
	PaymentNotFound
	AmountExceedsPayment
	FreezeIDRequired
	FreezeNotFound
	TooManyFreezes
	AmountBelowCaptured
	PayeeMismatch
	AccountClosed
	SuccessorClosed
	// Conflict is the error for an ID that was used with another body.
	Conflict
	// NotFound is the error of a read for an absent account or payment.
	NotFound
	// Invalid is any other answer. Recorded requests must be well-formed, so it is a violation.
	Invalid
)

var outcomeNames = [...]string{
	"unknown", "confirmed", "insufficient_funds", "rights_unavailable", "account_not_found", "currency_mismatch",
	"account_frozen", "hold_not_found", "hold_closed", "hold_expired", "amount_exceeds_hold", "payment_not_found",
	"amount_exceeds_payment", "freeze_id_required", "freeze_not_found", "too_many_freezes", "amount_below_captured", "payee_mismatch",
	"account_closed", "successor_closed", "conflict", "not_found", "invalid",
}

// String returns the outcome's name in the API's casing.
func (o Outcome) String() string { return outcomeNames[o] }

// IsFinal reports whether the outcome is a confirmation or a refusal.
func (o Outcome) IsFinal() bool { return o >= Confirmed && o < Conflict }

func (o Outcome) isRefusal() bool { return o.IsFinal() && o != Confirmed }

// ParseStatus converts the status and reason of a WriteResponse or a Payment.
func ParseStatus(status pb.Status, reason pb.Reason) Outcome {
	if status == pb.Status_confirmed && reason == pb.Reason_none {
		return Confirmed
	}
	if outcome := Outcome(slices.Index(outcomeNames[:], reason.String())); status == pb.Status_refused && outcome.isRefusal() {
		return outcome
	}
	return Invalid
}

// ParseCode converts the gRPC code of an error.
func ParseCode(code codes.Code) Outcome {
	switch code {
	case codes.ResourceExhausted, codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return Unknown
	case codes.AlreadyExists:
		return Conflict
	case codes.NotFound:
		return NotFound
	default:
		return Invalid
	}
}

// ParseResult converts the result of a batched operation. A nil result is Unknown, and an account is Confirmed.
func ParseResult(result *pb.Result) Outcome {
	switch response := result.GetResponse().(type) {
	case *pb.Result_Write:
		return ParseStatus(response.Write.GetStatus(), response.Write.GetReason())
	case *pb.Result_Payment:
		return ParseStatus(response.Payment.GetStatus(), response.Payment.GetReason())
	case *pb.Result_Account:
		return Confirmed
	case *pb.Result_Error:
		return ParseCode(codes.Code(response.Error.GetCode()))
	default:
		return Unknown
	}
}

// Attempt describes one request and the arrival of its answer.
type Attempt struct {
	// Region is where the request was sent.
	Region             int
	SentAt, AnsweredAt time.Duration
	// Timeout is the timeout that the request carried. Zero skips the deadline check, as for a paused node.
	Timeout time.Duration
	// ClientDelay is the part of the latency that stalls of the client's process can have caused.
	ClientDelay time.Duration
	// Token applies to reads: a confirmed write that the request's consistency token covers, or 0.
	Token WriteIndex
}

type writeRecord struct {
	idHash uint64
	amount int64
	// sentAt is that of the first attempt; answeredAt and region are those of the first final answer.
	sentAt, answeredAt time.Duration
	account            AccountIndex
	// argument is the payee, or an index into Checker.legs if legCount > 0, or the packed currency of an opening.
	argument      uint32
	legCount      uint16
	kind          uint8
	outcome       Outcome
	owner, region uint8
	flags         uint8
}

const (
	flagLocalOnly uint8 = 1 << iota
	flagRepeated
	flagFalseRefusal
	flagForwarding
	// The others are for the parts of a transaction.
	flagLaterPart
	flagOtherLegRefused
	flagShortfall
	flagRightsUnreachable
)

func (w *writeRecord) getKind() pb.PaymentKind { return pb.PaymentKind(w.kind) }

// repeatRecord is a confirmation after the first.
type repeatRecord struct {
	answeredAt time.Duration
	write      WriteIndex
	region     uint8
}

func (c *Checker) getWrite(index WriteIndex) *writeRecord { return c.writes.get(int(index) - 1) }

// RecordWrite records a write before its first attempt. Call it once per ID, and once per account for an opening.
// It panics if write.ID does not start with one of Options.Regions.
func (c *Checker) RecordWrite(write Write, sentAt time.Duration) WriteIndex {
	if write.IsTransaction() {
		return c.recordTransaction(write, sentAt)
	}
	prefix, _, _ := strings.Cut(write.ID, ".")
	owner := slices.Index(c.options.Regions, prefix)
	if owner < 0 {
		panic(fmt.Sprintf("checker: ID %q names none of the regions %v", write.ID, c.options.Regions))
	}
	index := WriteIndex(c.writes.length + 1)
	record := writeRecord{
		idHash: xxhash.Sum64String(write.ID), amount: write.Amount, sentAt: sentAt, account: write.Account,
		kind: uint8(write.Kind), owner: uint8(c.getDecider(owner)),
	}
	if write.LocalOnly {
		record.flags = flagLocalOnly
	}
	c.reserveAccount(write.Account)
	switch {
	case write.Kind == pb.PaymentKind_opening:
		c.openings[write.Account] = index
		record.argument = packCurrency(write.Currency)
	case len(write.Legs) > 0:
		record.argument, record.legCount = uint32(len(c.legs)), uint16(len(write.Legs))
		c.legs = append(c.legs, write.Legs...)
		for _, leg := range write.Legs {
			c.reserveAccount(leg.Payee)
		}
	case hasPayee(write.Kind):
		record.argument = uint32(write.Payee)
		c.reserveAccount(write.Payee)
	}
	if write.Terms != nil {
		c.terms[index] = *write.Terms
	}
	if write.Kind == pb.PaymentKind_closure {
		c.closures[write.Account] = append(c.closures[write.Account], index)
	}
	c.writes.append(record)
	c.pendingIDs.add(index, write.ID)
	return index
}

func (c *Checker) reserveAccount(account AccountIndex) {
	if missingCount := int(account) + 1 - len(c.openings); missingCount > 0 {
		c.openings = append(c.openings, make([]WriteIndex, missingCount)...)
	}
}

func packCurrency(currency string) (packed uint32) {
	for _, letter := range []byte(currency) {
		packed = packed<<8 | uint32(letter)
	}
	return packed
}

func unpackCurrency(packed uint32) string {
	return string([]byte{byte(packed >> 16), byte(packed >> 8), byte(packed)})
}

// RecordAnswer records one attempt of a write: the first, or a retry with the same body in any region.
func (c *Checker) RecordAnswer(index WriteIndex, attempt Attempt, outcome Outcome) {
	c.checkDeadline(attempt)
	for index = c.getFirstPart(index); ; index++ {
		if c.recordPartAnswer(index, attempt, outcome); !c.hasNextPart(index) {
			return
		}
	}
}

func (c *Checker) recordPartAnswer(index WriteIndex, attempt Attempt, outcome Outcome) {
	write := c.getWrite(index)
	switch {
	case outcome == Unknown:
	case outcome == Conflict:
		c.violations.addViolation(RuleConflict, "%s: conflict in %s for the same body", c.describeWrite(index),
			c.options.Regions[attempt.Region])
	case !outcome.IsFinal():
		c.violations.addViolation(RuleValidAnswer, "%s: %s in %s", c.describeWrite(index), outcome, c.options.Regions[attempt.Region])
	case write.outcome == Unknown:
		write.outcome, write.answeredAt, write.region = outcome, attempt.AnsweredAt, uint8(attempt.Region)
		if write.flags&flagLaterPart == 0 {
			c.pendingIDs.remove(index)
		}
	case write.outcome != outcome:
		c.violations.addViolation(RuleSingleOutcome, "%s: later %s in %s at %v",
			c.describeWrite(index), outcome, c.options.Regions[attempt.Region], attempt.AnsweredAt)
	case outcome == Confirmed && uint8(attempt.Region) != write.region:
		write.flags |= flagRepeated
		c.repeats = append(c.repeats, repeatRecord{attempt.AnsweredAt, index, uint8(attempt.Region)})
	}
}

// RecordLookup records a GetPayment for a write.
func (c *Checker) RecordLookup(index WriteIndex, attempt Attempt, outcome Outcome) {
	if outcome != NotFound {
		c.RecordAnswer(index, attempt, outcome)
		return
	}
	c.checkDeadline(attempt)
	if write := c.getWrite(index); write.outcome != Unknown && write.answeredAt < attempt.SentAt && !write.isEmptyLaterPart() {
		c.violations.addViolation(RuleFalseNotFound, "%s: not found in %s at %v",
			c.describeWrite(index), c.options.Regions[attempt.Region], attempt.SentAt)
	}
}

// RecordChangedBody records an attempt that reused a write's ID with another body. Send such an attempt only after
// the write's final answer, since either body could win before that.
func (c *Checker) RecordChangedBody(index WriteIndex, attempt Attempt, outcome Outcome) {
	c.checkDeadline(attempt)
	if outcome != Conflict && outcome != Unknown {
		c.violations.addViolation(RuleConflict, "%s: %s in %s for another body, expected conflict",
			c.describeWrite(index), outcome, c.options.Regions[attempt.Region])
	}
}

func (c *Checker) checkDeadline(attempt Attempt) {
	if latency := attempt.AnsweredAt - attempt.SentAt; attempt.Timeout > 0 && latency-attempt.ClientDelay > attempt.Timeout+c.options.DeadlineSlack {
		c.violations.addViolation(RuleDeadline, "request sent to %s at %v took %v with timeout %v and a client delay of %v",
			c.options.Regions[attempt.Region], attempt.SentAt, latency, attempt.Timeout, attempt.ClientDelay)
	}
}

// GetOutcome returns the final outcome of a write, or Unknown.
func (c *Checker) GetOutcome(index WriteIndex) Outcome { return c.getWrite(index).outcome }

// GetLatency returns the time from a write's first attempt to its first final answer, if it has one.
func (c *Checker) GetLatency(index WriteIndex) (latency time.Duration, answered bool) {
	write := c.getWrite(index)
	return write.answeredAt - write.sentAt, write.outcome != Unknown
}

// GetClass returns the verdict on a write. False refusals are known only after Check.
func (c *Checker) GetClass(index WriteIndex) Class {
	switch write := c.getWrite(index); {
	case write.outcome == Unknown:
		return ClassUnknown
	case write.outcome == Confirmed:
		return ClassConfirmed
	case write.flags&flagFalseRefusal != 0:
		return ClassFalseRefusal
	default:
		return ClassJustifiedRefusal
	}
}

// visitPostings calls visit with each account of the write, and what its confirmation adds to that balance.
func (c *Checker) visitPostings(write *writeRecord, visit func(account AccountIndex, amount int64)) {
	if kind := write.getKind(); kind == pb.PaymentKind_opening || kind == pb.PaymentKind_deposit {
		visit(write.account, write.amount)
		return
	}
	if write.getKind() == pb.PaymentKind_hold {
		visit(write.account, 0)
		visit(AccountIndex(write.argument), 0)
		return
	}
	if write.getKind() == pb.PaymentKind_hold_adjustment {
		visit(write.account, 0)
		return
	}
	visit(write.account, -write.amount)
	if write.legCount > 0 {
		for _, leg := range c.legs[write.argument:][:write.legCount] {
			visit(leg.Payee, leg.Amount)
		}
	} else if hasPayee(write.getKind()) {
		visit(AccountIndex(write.argument), write.amount)
	}
}

func (c *Checker) describeWrite(index WriteIndex) string {
	write := c.getWrite(index)
	description := fmt.Sprintf("write %d (%s of %d on %s, owner %s, sent at %v", index, write.getKind(), write.amount,
		c.options.GetAccountID(write.account), c.options.Regions[write.owner], write.sentAt)
	if write.outcome != Unknown {
		description += fmt.Sprintf(", %s in %s at %v", write.outcome, c.options.Regions[write.region], write.answeredAt)
	}
	return description + ")"
}

// getPendingWrite rebuilds the body of a write that has no final answer.
func (c *Checker) getPendingWrite(index WriteIndex) Write {
	record := c.getWrite(index)
	write := Write{
		Kind: record.getKind(), ID: c.pendingIDs.get(index), Account: record.account, Amount: record.amount,
		LocalOnly: record.flags&flagLocalOnly != 0,
	}
	if terms, found := c.terms[index]; found {
		write.Terms = &terms
	}
	switch {
	case write.Kind == pb.PaymentKind_opening:
		write.Currency = unpackCurrency(record.argument)
	case record.legCount > 0:
		write.Legs = c.legs[record.argument:][:record.legCount]
	default:
		write.Payee = AccountIndex(record.argument)
	}
	return write
}

func (c *Checker) buildPayees(legs []Leg) (payees []*pb.Payee) {
	for _, leg := range legs {
		payees = append(payees, &pb.Payee{To: c.options.GetAccountID(leg.Payee), Amount: leg.Amount})
	}
	return payees
}

// BuildOperation returns the API request for a write.
func (c *Checker) BuildOperation(write Write) *pb.Operation {
	if write.IsTransaction() {
		return c.buildTransaction(write)
	}
	accountID := c.options.GetAccountID(write.Account)
	if operation := c.buildCardOperation(write, accountID); operation != nil {
		return operation
	}
	switch write.Kind {
	case pb.PaymentKind_opening:
		return &pb.Operation{Request: &pb.Operation_CreateAccount{CreateAccount: &pb.CreateAccountRequest{
			Id: accountID, Currency: write.Currency, OpeningBalance: write.Amount, RightsRegions: write.Terms.listRightsRegions(),
		}}}
	case pb.PaymentKind_rights_change:
		return &pb.Operation{Request: &pb.Operation_SetRightsRegions{SetRightsRegions: &pb.SetRightsRegionsRequest{
			AccountId: accountID, Id: write.ID, RightsRegions: write.Terms.listRightsRegions(),
		}}}
	case pb.PaymentKind_closure:
		return &pb.Operation{Request: &pb.Operation_CloseAccount{CloseAccount: &pb.CloseAccountRequest{
			AccountId: accountID, Id: write.ID, Successor: c.options.GetAccountID(write.Payee),
		}}}
	case pb.PaymentKind_deposit:
		return &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{
			AccountId: accountID, Id: write.ID, Amount: write.Amount,
		}}}
	case pb.PaymentKind_withdrawal:
		return &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{
			AccountId: accountID, Id: write.ID, Amount: write.Amount, LocalOnly: write.LocalOnly,
		}}}
	default:
		transfer := &pb.TransferRequest{AccountId: accountID, Id: write.ID, LocalOnly: write.LocalOnly, Payees: c.buildPayees(write.Legs)}
		if len(write.Legs) == 0 {
			transfer.To, transfer.Amount = c.options.GetAccountID(write.Payee), write.Amount
		}
		return &pb.Operation{Request: &pb.Operation_Transfer{Transfer: transfer}}
	}
}
