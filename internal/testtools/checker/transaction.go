package checker

import (
	"fmt"
	"math"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// RuleTransaction covers the amounts of a transaction's legs, and the leg that its refusal names.
const RuleTransaction Rule = "transaction"

// A transaction is recorded as one transfer for each payer, its part, with consecutive indexes. So every rule about transfers applies
// to it. The first index stands for the transaction, and an account set takes all parts as one write.

// TransactionLeg is one leg of a transaction.
type TransactionLeg struct {
	From, To AccountIndex
	// Amount is 0 for a remainder.
	Amount int64
	UpTo   bool
	// RemainderOf is the index of a leg plus 1, or 0.
	RemainderOf int
	// Moved is set in the record, by the first confirmation.
	Moved int64
}

// NewTransaction returns a transaction. Its Account and Payee are those of the first leg.
func NewTransaction(id string, legs ...TransactionLeg) Write {
	return Write{Kind: pb.PaymentKind_transfer, ID: id, Account: legs[0].From, Payee: legs[0].To, Terms: &Terms{Legs: legs}}
}

// WithSecondPayer returns the transaction in which payer and the account of w each pay its amount to its payee.
func (w *Write) WithSecondPayer(payer AccountIndex) Write {
	return NewTransaction(w.ID, TransactionLeg{From: w.Account, To: w.Payee, Amount: w.Amount}, TransactionLeg{From: payer, To: w.Payee, Amount: w.Amount})
}

// IsTransaction reports whether w is from NewTransaction.
func (w *Write) IsTransaction() bool { return w.Terms != nil && len(w.Terms.Legs) > 0 }

func listPayers(legs []TransactionLeg) (payers []AccountIndex) {
	for _, leg := range legs {
		if !slices.Contains(payers, leg.From) {
			payers = append(payers, leg.From)
		}
	}
	return payers
}

// getTarget returns what a leg moves if its payer has enough.
func getTarget(legs []TransactionLeg, index int) int64 {
	if source := legs[index].RemainderOf - 1; source >= 0 {
		return getTarget(legs, source) - legs[source].Moved
	}
	return legs[index].Amount
}

// recordTransaction is RecordWrite. Until the answer, each leg has the highest amount that it can move.
func (c *Checker) recordTransaction(write Write, sentAt time.Duration) WriteIndex {
	first, legs := WriteIndex(c.writes.length+1), slices.Clone(write.Terms.Legs)
	for position, payer := range listPayers(legs) {
		part := Write{Kind: write.Kind, ID: write.ID, Account: payer, LocalOnly: write.LocalOnly}
		for _, leg := range legs {
			if leg.From == payer && !slices.Contains(part.Legs, Leg{Payee: leg.To}) {
				part.Legs = append(part.Legs, Leg{Payee: leg.To})
			}
		}
		if index := c.RecordWrite(part, sentAt); position > 0 {
			c.getWrite(index).flags |= flagLaterPart
			c.pendingIDs.remove(index)
		}
	}
	c.terms[first] = Terms{Legs: legs}
	c.setPartAmounts(first, func(index int) int64 { return getTarget(legs, index) })
	return first
}

// GetPartIndex returns the index of the part of payer, for its refunds and lookups. index is that of the transaction.
func (c *Checker) GetPartIndex(index WriteIndex, payer AccountIndex) WriteIndex {
	return index + WriteIndex(slices.Index(listPayers(c.terms[index].Legs), payer))
}

// getFirstPart returns index, unless that is a later part of a transaction.
func (c *Checker) getFirstPart(index WriteIndex) WriteIndex {
	for c.getWrite(index).flags&flagLaterPart != 0 {
		index--
	}
	return index
}

// hasNextPart reports whether the write after index belongs to the same transaction.
func (c *Checker) hasNextPart(index WriteIndex) bool {
	return int(index) < c.writes.length && c.getWrite(index+1).flags&flagLaterPart != 0
}

// isEmptyLaterPart reports whether w has no record in the ledger, since it is a later part that is refused or has moved nothing.
func (w *writeRecord) isEmptyLaterPart() bool {
	return w.flags&flagLaterPart != 0 && (w.amount == 0 || w.outcome.isRefusal())
}

func (c *Checker) setPartAmounts(first WriteIndex, getAmount func(legIndex int) int64) {
	legs := c.terms[first].Legs
	for position, payer := range listPayers(legs) {
		part := c.getWrite(first + WriteIndex(position))
		part.amount = 0
		payees := c.legs[part.argument:][:part.legCount]
		for index := range payees {
			payees[index].Amount = 0
			for legIndex, leg := range legs {
				if leg.From == payer && leg.To == payees[index].Payee {
					payees[index].Amount += getAmount(legIndex)
				}
			}
			part.amount += payees[index].Amount
		}
	}
}

// RecordResult is RecordAnswer for the result of a write, which a transaction needs. It returns the outcome.
func (c *Checker) RecordResult(index WriteIndex, attempt Attempt, result *pb.Result) Outcome {
	outcome := ParseResult(result)
	c.RecordLegs(index, outcome, result.GetWrite().GetTransaction())
	c.RecordAnswer(index, attempt, outcome)
	return outcome
}

// RecordLegs must precede the RecordAnswer or RecordLookup of a transaction or of one of its parts. It ignores any other write.
func (c *Checker) RecordLegs(index WriteIndex, outcome Outcome, answer *pb.Transaction) {
	if !outcome.IsFinal() || c.getWrite(index).legCount == 0 {
		return
	}
	first := c.getFirstPart(index)
	if len(c.terms[first].Legs) == 0 {
		return
	}
	if problem := c.applyLegs(first, outcome, answer); problem != "" {
		c.violations.addViolation(RuleTransaction, "%s: {%v} %s", c.describeWrite(first), answer, problem)
	}
}

// applyLegs returns what is wrong with answer, or "".
func (c *Checker) applyLegs(first WriteIndex, outcome Outcome, answer *pb.Transaction) string {
	legs, isRepeat := c.terms[first].Legs, c.getWrite(first).outcome != Unknown
	if len(answer.GetLegs()) != len(legs) || (answer.RefusedLeg != nil) != outcome.isRefusal() || int(answer.GetRefusedLeg()) >= len(legs) {
		return "lacks legs, or names a refused one if and only if it is confirmed"
	}
	for index, leg := range answer.Legs {
		switch requested := legs[index]; {
		case leg.From != c.options.GetAccountID(requested.From) || leg.To != c.options.GetAccountID(requested.To):
			return fmt.Sprintf("has other accounts in leg %d", index)
		case (isRepeat || outcome.isRefusal()) && leg.Amount != requested.Moved:
			return fmt.Sprintf("has another amount in leg %d than %d", index, requested.Moved)
		}
	}
	switch {
	case isRepeat:
		return ""
	case outcome == Confirmed:
		return c.applyConfirmedLegs(first, answer)
	default:
		return c.applyRefusedLeg(first, outcome, int(*answer.RefusedLeg))
	}
}

// applyRefusedLeg leaves the refusal to be justified by the part with that leg, and by its amounts without up_to.
func (c *Checker) applyRefusedLeg(first WriteIndex, outcome Outcome, legIndex int) (problem string) {
	legs := c.terms[first].Legs
	c.setPartAmounts(first, func(index int) int64 {
		if legs[index].UpTo {
			return 0
		}
		return getTarget(legs, index)
	})
	for position, payer := range listPayers(legs) {
		// A remainder must also have the currency of a leg of another part.
		if payer != legs[legIndex].From || outcome == CurrencyMismatch && legs[legIndex].RemainderOf > 0 {
			c.getWrite(first + WriteIndex(position)).flags |= flagOtherLegRefused
		}
	}
	if part := c.GetPartIndex(first, legs[legIndex].From); outcome == RightsUnavailable && c.getWrite(part).amount == 0 && !c.mayRefuseUpToLegs(part) {
		return "is refused for the rights of a payer that has only legs with up_to, although it has no remainder or is local_only"
	}
	return ""
}

// mayRefuseUpToLegs reports whether unreachable rights can refuse the legs with up_to of a part: another leg moves the remainder of
// one of them, and the transaction is not local_only.
func (c *Checker) mayRefuseUpToLegs(index WriteIndex) bool {
	part, legs := c.getWrite(index), c.terms[c.getFirstPart(index)].Legs
	return part.flags&flagLocalOnly == 0 &&
		slices.ContainsFunc(legs, func(leg TransactionLeg) bool {
			return leg.RemainderOf > 0 && legs[leg.RemainderOf-1].From == part.account
		})
}

// getRefusedAmount returns what the account of a refused write must have lacked. Legs with up_to count only for unreachable rights,
// with a remainder, and unless the links were healthy.
func (c *Checker) getRefusedAmount(index WriteIndex) int64 {
	write := c.getWrite(index)
	amount := write.amount
	if write.outcome == RightsUnavailable && c.mayRefuseUpToLegs(index) && !c.isHealthy(write.sentAt, write.answeredAt) {
		legs := c.terms[c.getFirstPart(index)].Legs
		for legIndex, leg := range legs {
			if leg.UpTo && leg.From == write.account {
				amount += min(getTarget(legs, legIndex), math.MaxInt64-amount)
			}
		}
	}
	return amount
}

func (c *Checker) applyConfirmedLegs(first WriteIndex, answer *pb.Transaction) (problem string) {
	legs, hasShortfall := c.terms[first].Legs, false
	for index := range legs {
		leg, target := &legs[index], getTarget(legs, index)
		part := c.getWrite(c.GetPartIndex(first, leg.From))
		switch leg.Moved = answer.Legs[index].Amount; {
		case leg.Moved < 0 || leg.Moved > target || leg.Moved < target && !leg.UpTo:
			problem = fmt.Sprintf("has moved %d in leg %d, whose amount is %d", leg.Moved, index, target)
		case leg.UpTo && leg.Moved > 0 && part.flags&flagShortfall != 0:
			problem = fmt.Sprintf("has moved money in leg %d, although an earlier leg of its payer has lacked some", index)
		case leg.Moved < target:
			if part.flags, hasShortfall = part.flags|flagShortfall, true; answer.RightsUnreachable {
				part.flags |= flagRightsUnreachable
			}
		}
	}
	if c.setPartAmounts(first, func(index int) int64 { return legs[index].Moved }); answer.RightsUnreachable && !hasShortfall {
		return "has rights_unreachable without a shortfall"
	}
	if c.getWrite(first).flags&flagLocalOnly != 0 && hasShortfall && !answer.RightsUnreachable {
		return "has a shortfall with local_only, but not rights_unreachable"
	}
	return problem
}

// classifyShortfall is classifyRefusal for a part that has moved less than its legs with up_to. Both bounds are net of the part itself.
func (p *checkPass) classifyShortfall(index WriteIndex, intervalMinimum, minimum int64) {
	switch write := p.getWrite(index); {
	case write.flags&flagRightsUnreachable == 0 && minimum > 0:
		p.found.addViolation(RuleTransaction, "%s: a leg with up_to has left at least %d", p.describeWrite(index), minimum)
	case min(minimum, intervalMinimum) > 0 && p.isHealthy(write.sentAt, write.answeredAt):
		p.found.addViolation(RuleLiveness, "%s: links were healthy and a leg with up_to has left at least %d", p.describeWrite(index), minimum)
	}
}

func (c *Checker) buildTransaction(write Write) *pb.Operation {
	request := &pb.CreateTransactionRequest{Id: write.ID, LocalOnly: write.LocalOnly}
	for _, leg := range write.Terms.Legs {
		built := &pb.Leg{From: c.options.GetAccountID(leg.From), To: c.options.GetAccountID(leg.To), Amount: leg.Amount, UpTo: leg.UpTo}
		if leg.RemainderOf > 0 {
			built.RemainderOf = new(uint32(leg.RemainderOf - 1))
		}
		request.Legs = append(request.Legs, built)
	}
	return &pb.Operation{Request: &pb.Operation_CreateTransaction{CreateTransaction: request}}
}
