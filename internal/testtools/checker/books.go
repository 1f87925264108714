package checker

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// RuleBooks covers the reads that BookReads lists.
const RuleBooks Rule = "books"

// BookReads holds reads that follow from the change feed of one region. CheckBooks compares them with it.
type BookReads struct {
	// Audits have a cut-off, and are from any region.
	Audits   []*pb.Audit
	Holds    []HoldListing
	Refunds  []RefundListing
	Suffixes []FeedSuffix
	Parts    []FeedPart
	Accounts []AccountListing
}

// HoldListing is all pages of an account's open holds, in the feed's region.
type HoldListing struct {
	AccountID string
	// ChangeCount is the number of changes that the feed had given before the first request.
	ChangeCount int
	Holds       []*pb.Hold
}

// RefundListing is all pages of a payment's refunds, in the feed's region.
type RefundListing struct {
	Payment *pb.Payment
	// ChangeCount is the number of changes that the feed had given before the first request.
	ChangeCount int
	Refunds     []*pb.Payment
}

// FeedSuffix is a partition of the feed of any region from a start time to its end.
type FeedSuffix struct {
	StartTime time.Time
	Partition Partition
	Changes   []*pb.Payment
}

// CheckBooks compares reads with changes, which is a whole feed that RecordFeed has verified.
func (c *Checker) CheckBooks(changes []*pb.Payment, reads *BookReads) {
	report := func(err error) {
		if err != nil {
			c.violations.addViolation(RuleBooks, "%v", err)
		}
	}
	finalAudits := map[time.Time]*pb.Audit{}
	for _, audit := range reads.Audits {
		report(checkAuditAtCutOff(changes, audit, finalAudits))
	}
	for _, listing := range reads.Holds {
		report(listing.checkHolds(changes))
	}
	for _, listing := range reads.Refunds {
		report(listing.checkRefunds(changes))
	}
	for _, listing := range reads.Accounts {
		report(listing.checkAccounts(changes))
	}
	for _, part := range reads.Parts {
		report(part.checkOrder(changes))
	}
	for _, suffix := range reads.Suffixes {
		report(suffix.checkChanges(changes))
	}
}

// checkAuditAtCutOff adds the first final audit of each cut-off to finalAudits.
func checkAuditAtCutOff(changes []*pb.Payment, audit *pb.Audit, finalAudits map[time.Time]*pb.Audit) error {
	cutOff := audit.GetTime().AsTime()
	expected := finalAudits[cutOff]
	if expected == nil {
		expected = computeAudit(changes, cutOff)
		expected.Time, expected.Final, expected.Digest = audit.GetTime(), new(true), audit.GetDigest()
	}
	isValid := proto.Equal(expected, audit)
	if audit.GetFinal() {
		finalAudits[cutOff] = expected
	} else {
		isValid = audit.GetAccountCount() <= expected.AccountCount && audit.GetPaymentCount() <= expected.PaymentCount &&
			!slices.ContainsFunc(audit.GetTotals(), func(total *pb.CurrencyTotal) bool { return total.GetBalanceSum() != total.GetNetInflow() })
	}
	if !isValid {
		return fmt.Errorf("an audit is {%v}, and the feed gives {%v}", audit, expected)
	}
	return nil
}

func computeAudit(changes []*pb.Payment, cutOff time.Time) *pb.Audit {
	audit, inflows := new(pb.Audit), map[string]int64{}
	for _, change := range changes {
		if change.GetTime().AsTime().After(cutOff) {
			continue
		}
		switch change.GetKind() {
		case pb.PaymentKind_opening:
			audit.AccountCount++
			inflows[change.GetCurrency()] += change.GetAmount()
		case pb.PaymentKind_deposit:
			audit.PaymentCount++
			inflows[change.GetCurrency()] += change.GetAmount()
		case pb.PaymentKind_withdrawal:
			audit.PaymentCount++
			inflows[change.GetCurrency()] -= change.GetAmount()
		case pb.PaymentKind_transfer, pb.PaymentKind_capture, pb.PaymentKind_refund:
			if change.GetAmount() > 0 && !isForwarding(change) { // The first payer of a transaction may have paid nothing.
				audit.PaymentCount++
			}
		default:
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(inflows)) {
		if sum := strconv.FormatInt(inflows[currency], 10); sum != "0" {
			audit.Totals = append(audit.Totals, &pb.CurrencyTotal{Currency: currency, BalanceSum: sum, NetInflow: sum})
		}
	}
	return audit
}

// checkHolds requires the holds that were open at one point of the feed, which has an account's changes in their order of arrival.
func (l *HoldListing) checkHolds(changes []*pb.Payment) error {
	listed, open := map[string]int64{}, map[string]int64{}
	for _, hold := range l.Holds {
		if listed[hold.GetId()] != 0 || hold.GetState() != pb.HoldState_open {
			return fmt.Errorf("the open holds of %s repeat {%v}, or it is not open", l.AccountID, hold)
		}
		listed[hold.GetId()] = hold.GetRemaining()
	}
	consumer := NewFeedConsumer(nil)
	held := &consumer.getAccount(l.AccountID).held
	for index, change := range changes {
		if change.GetAccountId() != l.AccountID {
			continue
		}
		if index >= l.ChangeCount && maps.Equal(listed, open) {
			return nil
		}
		holdID, heldBefore := change.GetRelatedId(), held.Int64()
		if consumer.applyChange(change); change.GetKind() == pb.PaymentKind_hold {
			holdID = change.GetId()
		}
		if open[holdID] += held.Int64() - heldBefore; open[holdID] == 0 {
			delete(open, holdID)
		}
	}
	if !maps.Equal(listed, open) {
		return fmt.Errorf("the open holds of %s are %v, which the feed does not give after its first %d changes", l.AccountID, listed, l.ChangeCount)
	}
	return nil
}

// checkRefunds requires distinct refunds of the payment, among them all that the feed had given.
func (l *RefundListing) checkRefunds(changes []*pb.Payment) error {
	remainder := l.Refunds
	for _, payee := range l.Payment.GetPayees() {
		for index, change := range changes {
			if change.GetKind() != pb.PaymentKind_refund || change.GetAccountId() != payee.GetTo() ||
				change.GetRelatedId() != l.Payment.GetId() || change.GetPayees()[0].GetTo() != l.Payment.GetAccountId() {
				continue
			}
			position := slices.IndexFunc(remainder, func(refund *pb.Payment) bool { return proto.Equal(refund, change) })
			if position >= 0 {
				remainder = slices.Concat(remainder[:position], remainder[position+1:])
			} else if index < l.ChangeCount {
				return fmt.Errorf("the refunds of {%v} lack {%v}", l.Payment, change)
			}
		}
	}
	if len(remainder) > 0 {
		return fmt.Errorf("the refunds of {%v} include {%v} more often than the feed", l.Payment, remainder[0])
	}
	return nil
}

func (s *FeedSuffix) checkChanges(changes []*pb.Payment) error {
	surplus := map[string]int{}
	for _, change := range s.Changes {
		surplus[change.GetChangeId()]++
	}
	for _, change := range changes {
		if !change.GetTime().AsTime().Before(s.StartTime) && s.Partition.hasAccount(change.GetAccountId()) {
			surplus[change.GetChangeId()]--
		}
	}
	if maps.DeleteFunc(surplus, func(_ string, count int) bool { return count == 0 }); len(surplus) > 0 {
		changeID := slices.Min(slices.Collect(maps.Keys(surplus)))
		return fmt.Errorf("the feed from %v differs from the whole feed in %d changes: the surplus of %s is %d",
			s.StartTime, len(surplus), changeID, surplus[changeID])
	}
	return nil
}

// RecordRefusalLookup records the lookup of a refused payment. If that has an amount_limit, the amount must exceed it.
func (c *Checker) RecordRefusalLookup(payment *pb.Payment) {
	refused := bounds{0, payment.GetAmount()}
	if payment.Transaction != nil {
		refused = computeRefusedRange(payment.Transaction)
	}
	if limit := payment.GetAmountLimit(); payment.AmountLimit != nil && (limit < refused.minimum || limit >= refused.maximum) {
		c.violations.addViolation(RuleBooks, "the amount_limit of {%v} is not from %d to below %d", payment, refused.minimum, refused.maximum)
	}
}

// computeRefusedRange returns the least sum of a payer's legs before the refused one, and the highest sum that includes it. Both omit
// the legs with up_to. A refusal does not tell the amount of a remainder, which is at most that of the leg that it continues.
func computeRefusedRange(transaction *pb.Transaction) (sums bounds) {
	legs, refusedIndex := transaction.GetLegs(), int(transaction.GetRefusedLeg())
	for index, leg := range legs[:min(len(legs), refusedIndex+1)] {
		if leg.GetUpTo() || leg.GetFrom() != legs[min(len(legs)-1, refusedIndex)].GetFrom() {
			continue
		}
		if index < refusedIndex {
			sums.minimum += leg.GetRequestedAmount()
		}
		for leg.RemainderOf != nil {
			leg = legs[leg.GetRemainderOf()]
		}
		sums.maximum += leg.GetRequestedAmount()
	}
	return sums
}
