package checker

import (
	"fmt"
	"math"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// followUpBounds is what the record tells about the state of a hold or payment when one of its follow-ups was decided.
type followUpBounds struct {
	// total is the range of the hold's amount, or the amount of the payment.
	total bounds
	// highestTotal is the highest that the hold can have had at any time.
	highestTotal int64
	// The hold's deadline lies between these times, apart from expirySlack.
	earliestDeadline, latestDeadline time.Duration
	// The sums are over the other captures or refunds. limitedSum has the confirmed ones without AllowExcess, earlierSum those that
	// were confirmed before the request, and possibleSum those that may have preceded it.
	limitedSum, earlierSum, possibleSum int64
	// These tell whether another void or final capture was confirmed, was so before the request, or may have preceded it.
	isEndedByOther, isEndedBefore, isPossiblyEnded bool
	// hasPossibleExcess means that a capture with AllowExcess may have preceded the follow-up.
	hasPossibleExcess bool
}

// listPossibleSetters returns those of a hold and its adjustments that satisfy sets, and may have been the last to do so before index.
func (p *checkPass) listPossibleSetters(index, parentIndex WriteIndex, sets func(WriteIndex) bool) []WriteIndex {
	write, setters := p.getWrite(index), []WriteIndex{parentIndex}
	// lastSentAt is that of the last adjustment that certainly preceded write.
	lastSentAt := time.Duration(math.MinInt64)
	for _, otherIndex := range p.followUps[parentIndex] {
		other := p.getWrite(otherIndex)
		if otherIndex == index || other.getKind() != pb.PaymentKind_hold_adjustment || other.outcome.isRefusal() ||
			other.sentAt > write.answeredAt || !sets(otherIndex) {
			continue
		}
		if setters = append(setters, otherIndex); other.isConfirmedBefore(write) {
			lastSentAt = max(lastSentAt, other.sentAt)
		}
	}
	return slices.DeleteFunc(setters, func(setterIndex WriteIndex) bool {
		if setterIndex == parentIndex {
			return lastSentAt != math.MinInt64
		}
		setter := p.getWrite(setterIndex)
		return setter.outcome == Confirmed && setter.answeredAt < lastSentAt
	})
}

func (w *writeRecord) isConfirmedBefore(other *writeRecord) bool {
	return w.outcome == Confirmed && w.answeredAt < other.sentAt
}

// computeTotalBounds returns the range of a hold's amount when its follow-up at index was decided.
func (p *checkPass) computeTotalBounds(index WriteIndex) bounds {
	total := bounds{math.MaxInt64, 0}
	for _, setter := range p.listPossibleSetters(index, p.terms[index].Related, func(WriteIndex) bool { return true }) {
		amount := p.getWrite(setter).amount
		total = bounds{min(total.minimum, amount), max(total.maximum, amount)}
	}
	return total
}

func (p *checkPass) computeFollowUpBounds(index, parentIndex WriteIndex) followUpBounds {
	write, parent := p.getWrite(index), p.getWrite(parentIndex)
	b := followUpBounds{total: p.computeTotalBounds(index), highestTotal: parent.amount, earliestDeadline: math.MaxInt64}
	if write.getKind() == pb.PaymentKind_refund {
		b.highestTotal = p.getAmount(parent, write.account)
		b.total = bounds{b.highestTotal, b.highestTotal}
	}
	for _, setterIndex := range p.listPossibleSetters(index, parentIndex, func(other WriteIndex) bool { return p.terms[other].Timeout > 0 }) {
		setter, timeout, latestStart := p.getWrite(setterIndex), p.terms[setterIndex].Timeout, write.answeredAt
		if setter.outcome == Confirmed {
			latestStart = setter.answeredAt
		}
		b.earliestDeadline, b.latestDeadline = min(b.earliestDeadline, setter.sentAt+timeout), max(b.latestDeadline, latestStart+timeout)
	}
	for _, otherIndex := range p.followUps[parentIndex] {
		other, allowsExcess, closes := p.getWrite(otherIndex), p.terms[otherIndex].AllowExcess, p.closesHold(otherIndex)
		if otherIndex == index || other.account != write.account || other.outcome.isRefusal() {
			continue
		}
		if other.getKind() == pb.PaymentKind_hold_adjustment {
			b.highestTotal = max(b.highestTotal, other.amount)
			continue
		}
		if b.isEndedByOther = b.isEndedByOther || (other.outcome == Confirmed && closes); other.outcome == Confirmed && !allowsExcess {
			b.limitedSum += other.amount
		}
		if other.isConfirmedBefore(write) {
			b.earlierSum, b.isEndedBefore = b.earlierSum+other.amount, b.isEndedBefore || closes
		}
		if other.sentAt <= write.answeredAt {
			b.possibleSum, b.isPossiblyEnded, b.hasPossibleExcess = b.possibleSum+other.amount, b.isPossiblyEnded || closes, b.hasPossibleExcess || allowsExcess
		}
	}
	return b
}

// checkFollowUp checks the outcome of an adjustment, capture, void or refund against its parent and the parent's other follow-ups.
func (p *checkPass) checkFollowUp(index, parentIndex WriteIndex) {
	write, parent := p.getWrite(index), p.getWrite(parentIndex)
	if write.getKind() == pb.PaymentKind_unfreeze || write.outcome == Unknown {
		return // See checkUnfreeze.
	}
	b := p.computeFollowUpBounds(index, parentIndex)
	if parent.getKind() != pb.PaymentKind_hold || parent.outcome != Confirmed || !p.isHealthy(parent.sentAt, write.answeredAt) {
		b.earliestDeadline, b.latestDeadline = 0, math.MaxInt64-expirySlack
	}
	if write.outcome == Confirmed {
		if problem := p.findFalseConfirmation(index, parentIndex, &b); problem != "" {
			p.found.addViolation(RuleFollowUp, "%s, which follows %s: %s", p.describeWrite(index), p.describeWrite(parentIndex), problem)
		}
	} else if evidence := p.findFalseRefusal(index, parent, &b); evidence != "" {
		p.reportFalseRefusal(index, evidence)
	}
}

// findFalseConfirmation returns why the follow-up at index should have been refused, or "".
func (p *checkPass) findFalseConfirmation(index, parentIndex WriteIndex, b *followUpBounds) string {
	write, parent, terms := p.getWrite(index), p.getWrite(parentIndex), p.terms[index]
	isAdjustment := write.getKind() == pb.PaymentKind_hold_adjustment
	closedAt, isClosed := p.getCloseTime(p.followUps[parentIndex])
	switch {
	case terms.AllowMissing && parent.outcome != Confirmed:
		return ""
	case parent.outcome.isRefusal():
		return "that was refused"
	case write.answeredAt < parent.sentAt:
		return "that was sent later"
	case write.getKind() == pb.PaymentKind_capture && !p.paysHoldPayee(write, parent):
		return "it does not pay the hold's payee"
	case b.isEndedBefore || (b.isEndedByOther && p.closesHold(index)):
		return "the hold was voided, or had a final capture"
	case terms.AllowExcess, terms.AllowMissing, write.getKind() == pb.PaymentKind_hold_void:
		return ""
	case isAdjustment && write.amount < b.earlierSum:
		return fmt.Sprintf("%d had been captured", b.earlierSum)
	case !isAdjustment && b.limitedSum+write.amount > b.highestTotal:
		return fmt.Sprintf("the confirmed total of %d exceeds %d", b.limitedSum+write.amount, b.highestTotal)
	case !isAdjustment && b.earlierSum+write.amount > b.total.maximum:
		return fmt.Sprintf("at most %d remained", b.total.maximum-b.earlierSum)
	case isClosed && closedAt < write.sentAt:
		return "the hold was closed"
	case write.sentAt > b.latestDeadline+expirySlack:
		return "the hold had expired"
	default:
		return ""
	}
}

// findFalseRefusal returns why the refusal of the follow-up at index is wrong, or "".
func (p *checkPass) findFalseRefusal(index WriteIndex, parent *writeRecord, b *followUpBounds) string {
	write, terms := p.getWrite(index), p.terms[index]
	isAdjustment := write.getKind() == pb.PaymentKind_hold_adjustment
	isVoid := write.getKind() == pb.PaymentKind_hold_void
	needsOpenHold := !terms.AllowExcess && !terms.AllowMissing && !isVoid
	switch outcome := write.outcome; {
	case terms.AllowExcess && (outcome == HoldExpired || outcome == AmountExceedsHold),
		terms.AllowMissing && (outcome == HoldExpired || outcome == HoldNotFound):
		return "its option rules out that reason"
	case outcome == HoldExpired && !needsOpenHold:
		return "a void ends an expired hold"
	case outcome == HoldExpired && write.answeredAt < b.earliestDeadline-expirySlack:
		return "the hold's timeout had not passed"
	case (outcome == HoldNotFound || outcome == PaymentNotFound) && parent.isConfirmedBefore(write):
		return "what it follows was confirmed before the request"
	case outcome == HoldClosed && !b.isPossiblyEnded && (!needsOpenHold || (!b.hasPossibleExcess && b.possibleSum < b.total.minimum)):
		return "nothing can have closed the hold"
	case (outcome == AmountExceedsHold || outcome == AmountExceedsPayment) && (isAdjustment || b.possibleSum+write.amount <= b.total.minimum):
		return fmt.Sprintf("at least %d remained", b.total.minimum-b.possibleSum)
	case outcome == AmountBelowCaptured && (!isAdjustment || write.amount >= b.possibleSum):
		return fmt.Sprintf("at most %d had been captured", b.possibleSum)
	case outcome == PayeeMismatch && (write.legCount == 0 || p.paysHoldPayee(write, parent)):
		return "it pays the hold's payee"
	case (outcome == InsufficientFunds || outcome == RightsUnavailable || outcome == AccountFrozen) && isAdjustment && write.amount <= b.total.minimum:
		return "it does not raise the hold"
	default:
		return ""
	}
}

func (c *Checker) paysHoldPayee(capture, hold *writeRecord) bool {
	return c.getAmount(capture, AccountIndex(hold.argument)) > 0
}

// mayFollowVoid reports whether a void with AllowMissing may have preceded the hold at index.
func (p *checkPass) mayFollowVoid(index WriteIndex) bool {
	return slices.ContainsFunc(p.followUps[index], func(voidIndex WriteIndex) bool {
		void := p.getWrite(voidIndex)
		return p.terms[voidIndex].AllowMissing && !void.outcome.isRefusal() && void.sentAt <= p.getWrite(index).answeredAt
	})
}

// mayNeedFunds reports whether the write at index may spend available money.
func (c *Checker) mayNeedFunds(index WriteIndex) bool {
	kind := c.getWrite(index).getKind()
	return needsFunds(kind) || kind == pb.PaymentKind_hold_adjustment || (kind == pb.PaymentKind_capture && c.terms[index].AllowExcess)
}

// mustNeedFunds reports whether the confirmed write at index has certainly spent available money.
func (p *checkPass) mustNeedFunds(index WriteIndex) bool {
	write := p.getWrite(index)
	if needsFunds(write.getKind()) {
		return write.amount > 0 // A payer of a transaction may have paid nothing.
	}
	return p.mayNeedFunds(index) && write.amount > p.computeTotalBounds(index).maximum
}

// heldPeriod is a period in which a hold or adjustment may keep amount from the available balance.
type heldPeriod struct {
	amount     int64
	start, end time.Duration
}

// getHeldPeriod returns an amount of 0 for any other write. The end of a hold that may be open is math.MaxInt64.
func (p *checkPass) getHeldPeriod(index WriteIndex) heldPeriod {
	write, holdIndex := p.getWrite(index), index
	period := heldPeriod{write.amount, write.sentAt, math.MaxInt64}
	if write.getKind() == pb.PaymentKind_hold_adjustment {
		holdIndex = p.terms[index].Related
		period.amount = max(0, write.amount-p.getWrite(holdIndex).amount)
	}
	if write.outcome.isRefusal() || p.getWrite(holdIndex).getKind() != pb.PaymentKind_hold {
		return heldPeriod{}
	}
	if at, closed := p.getCloseTime(p.followUps[holdIndex]); closed {
		period.end = max(at, period.start)
	}
	return period
}

// sumOwnHeld returns what the sweep counts as held for the hold of the adjustment or capture at index, which may spend it.
func (p *checkPass) sumOwnHeld(index WriteIndex) (sum int64) {
	write := p.getWrite(index)
	if needsFunds(write.getKind()) {
		return 0
	}
	holdIndex := p.terms[index].Related
	for _, other := range append([]WriteIndex{holdIndex}, p.followUps[holdIndex]...) {
		if period := p.getHeldPeriod(other); period.start <= write.answeredAt && period.end >= write.sentAt {
			sum += period.amount
		}
	}
	return sum
}
