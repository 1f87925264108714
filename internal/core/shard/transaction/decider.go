package transaction

import (
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxAttempts bounds the undecided transactions of one shard, with their repeats.
	maxAttempts = 1 << 16
	// An attempt that holds reservations, and has had no answer for one to two times firstYieldDelay, releases them until the pending ones
	// are answered. This ends every deadlock, also one between regions. The delay exceeds an uncontended borrow, and doubles each time.
	firstYieldDelay = 400 * time.Millisecond
	// A reservation that has waited for another region gives the next step stepTimeout, also beyond the caller's deadline, but not beyond
	// maxAttemptDuration. Several such steps can exceed the timeout of every call, so a retry must find their results.
	stepTimeout        = 2 * time.Second
	maxAttemptDuration = time.Minute
)

// DeciderOptions connects a Decider to the other parts of a shard's leader.
type DeciderOptions struct {
	Environment
	// FirstID starts the IDs of the reservations, which no other leader may use.
	FirstID uint64
	// ProposeDecision proposes what GetDecision returns. If it reports false, it has taken over the operation.
	ProposeDecision func(operation *call.Operation, refusal pb.Reason) (isProposed bool)
	// ReplyWithoutDecision ends an operation with a response of another shard.
	ReplyWithoutDecision call.ReplyFunc
	// ServeAgain starts an operation over.
	ServeAgain func(operation *call.Operation)
}

// Decider runs the transactions whose first payer is on its shard. It is the volatile state of one term.
type Decider struct {
	DeciderOptions
	attemptsByID map[transactionID]*attempt
	// attempts is in order of arrival, and includes those that have ended since the last SweepAttempts.
	attempts    []*attempt
	repeatCount int
	// activeIDs has the reservations that a decision may still use.
	activeIDs map[uint64]struct{}
	lastID    uint64
}

type transactionID struct{ accountID, paymentID string }

// Decision is what the ledger is to record.
type Decision struct {
	Transaction *pb.Transaction
	// AmountLimit is the postings.Posting.Derived of a refusal.
	AmountLimit []byte
}

type attempt struct {
	operation *call.Operation
	startTime time.Duration
	// deadline is that of the reservations. It can exceed that of operation, which bounds the reply.
	deadline time.Duration
	Decision
	// payers is in the order of legs.SortPayers.
	payers []payer
	// repeats are later calls with the same ID. They start over when this one ends.
	repeats []*call.Operation
	// yieldTime is 0 while the attempt has no reservation.
	yieldTime                      time.Duration
	yieldCount                     int
	isYielding, isProposed, isOver bool
}

type payer struct {
	accountID string
	state     payerState
	// demand is that of the last request, and amount what it has reserved.
	demand legs.Demand
	amount int64
	// reservationID is 0 unless the shard of the payer may have a reservation.
	reservationID     uint64
	rightsUnreachable bool
	// historyMark is that of the last answer.
	historyMark *wire.HistoryMark
	// hasAmounts means that the payer and all whose remainders it pays are reserved. advanceAttempt updates it before those that follow.
	hasAmounts bool
	// survivor is the answer to the replay of a part that is in effect already.
	survivor *wire.Response
}

type payerState uint8

const (
	payerIdle payerState = iota
	payerPending
	payerReserved
)

// NewDecider returns the Decider of one term.
func NewDecider(options DeciderOptions) *Decider {
	return &Decider{DeciderOptions: options, attemptsByID: map[transactionID]*attempt{}, activeIDs: map[uint64]struct{}{}, lastID: options.FirstID}
}

// IsActive reports whether a decision may still use the reservation id.
func (d *Decider) IsActive(id uint64) bool {
	_, isActive := d.activeIDs[id]
	return isActive
}

// JoinEarlierAttempt reports whether it has taken over operation, because another call with its ID is undecided or the shard has too many.
func (d *Decider) JoinEarlierAttempt(operation *call.Operation) bool {
	first := d.attemptsByID[transactionID{operation.Account, operation.PaymentId}]
	if len(d.attemptsByID)+d.repeatCount >= maxAttempts {
		d.ReplyWithoutDecision.SendFailure(operation, wire.Code_OVERLOADED, "shard %d has %d undecided transactions", d.GetShard(operation.Account), maxAttempts)
		return true
	}
	if first != nil {
		first.repeats = append(first.repeats, operation)
		d.repeatCount++
	}
	return first != nil
}

// StartAttempt takes a transaction that JoinEarlierAttempt has not. Unless that is a replay, the history must lack its ID. Its
// ResolvedPayees are the accounts of legs.ListAccounts, unless the account missingID does not exist.
func (d *Decider) StartAttempt(operation *call.Operation, missingID string) {
	requested := operation.Terms.Transaction
	a := &attempt{operation: operation, startTime: d.Now, deadline: operation.Deadline, Decision: Decision{Transaction: legs.CopyRequest(requested)}}
	d.attemptsByID[transactionID{operation.Account, operation.PaymentId}], d.attempts = a, append(d.attempts, a)
	d.Counters["transactions_started"]++
	if refusal, legIndex := a.checkAccounts(missingID); refusal != pb.Reason_none {
		d.refuseAttempt(a, refusal, legIndex)
		return
	}
	payerIDs, _ := legs.SortPayers(requested.Legs)
	if operation.Replay != nil {
		for index, leg := range requested.Legs {
			a.Transaction.Legs[index].Amount = leg.Amount
		}
		// A first part without an amount comes last; see computeDemand.
		payerIDs = slices.Concat(legs.ListPayers(requested.Legs)[1:], []string{operation.Account})
	}
	a.payers = make([]payer, len(payerIDs))
	for index, accountID := range payerIDs {
		a.payers[index].accountID = accountID
	}
	d.advanceAttempt(a)
}

// checkAccounts sets the currencies of the legs, or returns the refusal of the first one whose accounts do not allow it.
func (a *attempt) checkAccounts(missingID string) (refusal pb.Reason, legIndex int) {
	list := a.Transaction.Legs
	if missingID != "" {
		return pb.Reason_account_not_found, slices.IndexFunc(list, func(leg *pb.LegOutcome) bool { return leg.From == missingID || leg.To == missingID })
	}
	accounts, resolved := legs.ListAccounts(list), a.operation.ResolvedPayees
	for index, leg := range list {
		currency := resolved[legs.FindAccount(accounts, leg.From)].Currency
		leg.Currency = currency.String()
		if resolved[legs.FindAccount(accounts, leg.To)].Currency != currency || leg.RemainderOf != nil && list[*leg.RemainderOf].Currency != leg.Currency {
			return pb.Reason_currency_mismatch, index
		}
	}
	return pb.Reason_none, 0
}

func (a *attempt) lacksAmounts(accountID string) bool {
	return slices.ContainsFunc(a.payers, func(p payer) bool { return p.accountID == accountID && !p.hasAmounts })
}

func (a *attempt) hasPendingPayer() bool {
	return slices.ContainsFunc(a.payers, func(p payer) bool { return p.state == payerPending })
}

func (a *attempt) hasUnreachableRights() bool {
	return slices.ContainsFunc(a.payers, func(p payer) bool { return p.rightsUnreachable })
}

// computeDemand returns what p must reserve, unless that depends, directly or through other payers, on one without a reservation.
func (a *attempt) computeDemand(p *payer) (demand legs.Demand, isKnown bool) {
	list := a.Transaction.Legs
	if a.operation.Replay == nil {
		return legs.ComputeDemand(list, p.accountID), legs.FindDependency(list, p.accountID, a.lacksAmounts) < 0
	}
	// No summary counts a first part without an amount, so only the other parts can tell whether it was lost.
	_, sum := legs.ListPayees(list, p.accountID)
	waitsForOthers := sum == 0 && p.accountID == a.operation.Account &&
		slices.ContainsFunc(a.payers[:len(a.payers)-1], func(other payer) bool { return other.state != payerReserved })
	return legs.Demand{Minimum: sum, Maximum: sum}, !waitsForOthers
}

// advanceAttempt requests each reservation that is missing and whose amount is known, or else proposes the decision.
func (d *Decider) advanceAttempt(a *attempt) {
	a.isYielding = a.isYielding && a.hasPendingPayer()
	isComplete := true
	for index := range a.payers {
		p := &a.payers[index]
		demand, isKnown := a.computeDemand(p)
		if isKnown && p.state == payerReserved && p.demand != demand {
			d.releaseReservation(a, p) // The leg whose remainder it pays has been reserved again, with another amount.
		}
		switch {
		case !isKnown || p.state != payerIdle:
		case demand.Maximum == 0 && p.accountID != a.operation.Account:
			*p = payer{accountID: p.accountID, state: payerReserved}
		case !a.isYielding:
			d.requestReservation(a, p, demand)
		}
		if p.hasAmounts = isKnown && p.state == payerReserved; p.hasAmounts && a.operation.Replay == nil {
			legs.DistributeAmount(a.Transaction.Legs, p.accountID, p.amount)
		}
		isComplete = isComplete && p.hasAmounts
	}
	if isComplete && !d.finishSurvivingReplay(a) {
		a.Transaction.RightsUnreachable = a.operation.Terms.Transaction.RightsUnreachable || a.hasUnreachableRights()
		d.proposeDecision(a, pb.Reason_none)
	}
}

func (d *Decider) requestReservation(a *attempt, p *payer, demand legs.Demand) {
	d.lastID = max(1, d.lastID+1)
	id, operation := d.lastID, a.operation
	*p, d.activeIDs[id] = payer{accountID: p.accountID, state: payerPending, demand: demand, reservationID: id}, struct{}{}
	request := &wire.Request{
		Operation: wire.Operation_RESERVE, Account: p.accountID, PaymentId: operation.PaymentId, Amount: demand.Maximum, LocalOnly: operation.LocalOnly,
		Client: operation.Client, Terms: &wire.Terms{Reservation: &wire.Reservation{
			Id: id, DeciderId: operation.Account, MinimumAmount: demand.Minimum, AgeMs: uint32((d.Now - a.startTime).Milliseconds()),
		}},
	}
	if operation.Replay != nil {
		a.describeReplayedPart(request)
	}
	d.CallShard(request, a.deadline, func(response *wire.Response) {
		if p.reservationID == id {
			d.receiveReservation(a, p, response)
		} else if response.Code == wire.Code_OK && response.Reason == pb.Reason_none && response.Reservation != nil {
			d.sendRelease(a, p, id) // It may have followed the first release.
		}
	})
}

// acceptResponse reports whether a step has succeeded, and otherwise ends the attempt.
func (d *Decider) acceptResponse(a *attempt, response *wire.Response) bool {
	a.operation.CrossRegion = a.operation.CrossRegion || response.CrossRegion
	if response.Code != wire.Code_OK {
		d.endWithoutDecision(a, response)
	} else if response.CrossRegion {
		a.deadline = max(a.deadline, min(d.Now+stepTimeout, a.startTime+maxAttemptDuration))
	}
	return response.Code == wire.Code_OK
}

func (d *Decider) receiveReservation(a *attempt, p *payer, response *wire.Response) {
	if !d.acceptResponse(a, response) {
		return
	}
	p.historyMark = response.Reservation.GetHistoryMark()
	if p.state, p.amount = payerReserved, response.Reservation.GetAmount(); response.Reservation == nil || response.Reason != pb.Reason_none {
		d.forgetReservation(p)
	}
	if response.Reason != pb.Reason_none {
		d.receiveRefusal(a, p, response)
		return
	}
	if p.rightsUnreachable = response.Reservation.GetRightsUnreachable(); response.Reservation == nil {
		p.survivor = response
	}
	d.ObservedClock = max(d.ObservedClock, response.Reservation.GetClock())
	if a.yieldTime != 0 || p.amount > 0 {
		delay := firstYieldDelay << a.yieldCount
		a.yieldTime = d.Now + delay + time.Duration(postings.MixHash(d.lastID, p.reservationID)%uint64(delay))
	}
	d.advanceAttempt(a)
}

func (d *Decider) refuseAttempt(a *attempt, refusal pb.Reason, legIndex int) {
	if a.operation.Replay != nil {
		d.endWithoutDecision(a, newReplayFailure(a.operation, pb.ReplayOutcome_unfunded, "leg %d fails with %v", legIndex, refusal))
		return
	}
	a.Transaction = legs.CopyRequest(a.Transaction)
	a.Transaction.RefusedLeg = new(uint32(legIndex))
	for index := range a.payers {
		// An earlier attempt may have borrowed for a payer without a reservation.
		if p := &a.payers[index]; p.reservationID == 0 && !a.operation.LocalOnly && d.ClusterVersion >= version.V7 {
			d.sendRelease(a, p, 0)
		}
	}
	d.releaseAll(a)
	d.proposeDecision(a, refusal)
}

func (d *Decider) proposeDecision(a *attempt, refusal pb.Reason) {
	if a.isProposed = true; !d.ProposeDecision(a.operation, refusal) {
		d.endAttempt(a, false)
	}
}

// GetDecision returns the decision that is being proposed for operation, or nil.
func (d *Decider) GetDecision(operation *call.Operation) *Decision {
	if a := d.attemptsByID[transactionID{operation.Account, operation.PaymentId}]; a != nil && a.operation == operation && a.isProposed {
		return &a.Decision
	}
	return nil
}

// FinishDecision is called once the decision of GetDecision has been applied.
func (d *Decider) FinishDecision(operation *call.Operation, isConfirmed bool) {
	d.endAttempt(d.attemptsByID[transactionID{operation.Account, operation.PaymentId}], isConfirmed)
}

func (d *Decider) endWithoutDecision(a *attempt, response *wire.Response) {
	d.ReplyWithoutDecision(a.operation, response)
	d.endAttempt(a, false)
}

// endAttempt leaves the reservations of a confirmed transaction to its parts, which are in the credit streams. A later payer that
// pays 0 has no part.
func (d *Decider) endAttempt(a *attempt, isConfirmed bool) {
	for index := 0; isConfirmed && index < len(a.payers); index++ {
		if p := &a.payers[index]; p.amount > 0 || p.accountID == a.operation.Account {
			d.forgetReservation(p)
		}
	}
	d.releaseAll(a)
	delete(d.attemptsByID, transactionID{a.operation.Account, a.operation.PaymentId})
	a.isOver, d.repeatCount = true, d.repeatCount-len(a.repeats)
	for _, repeat := range a.repeats {
		if repeat.CrossRegion = repeat.CrossRegion || a.operation.CrossRegion; !repeat.IsExpired(d.Now) {
			d.ServeAgain(repeat)
		}
	}
}

func (d *Decider) forgetReservation(p *payer) {
	delete(d.activeIDs, p.reservationID)
	p.reservationID = 0
}

func (d *Decider) releaseAll(a *attempt) {
	for index := range a.payers {
		d.releaseReservation(a, &a.payers[index])
	}
}

func (d *Decider) releaseReservation(a *attempt, p *payer) {
	if p.state = payerIdle; p.reservationID != 0 {
		d.sendRelease(a, p, p.reservationID)
		d.forgetReservation(p)
	}
}

func (d *Decider) sendRelease(a *attempt, p *payer, id uint64) {
	terms := &wire.Terms{RelatedId: a.operation.PaymentId, Reservation: &wire.Reservation{Id: id, IsRefused: a.Transaction.RefusedLeg != nil}}
	d.CallShard(&wire.Request{Operation: wire.Operation_RELEASE_RESERVATION, Account: p.accountID, Terms: terms}, d.Now+controlTimeout, func(*wire.Response) {})
}

// SweepAttempts makes the attempts yield that have waited too long. None needs to expire, since each of its calls does.
func (d *Decider) SweepAttempts() {
	d.attempts = slices.DeleteFunc(d.attempts, func(a *attempt) bool {
		if !a.isOver && !a.isProposed && a.yieldTime != 0 && d.Now >= a.yieldTime {
			d.Counters["transaction_yields"]++
			a.isYielding, a.yieldTime, a.yieldCount = true, 0, a.yieldCount+1
			for index := range a.payers {
				if p := &a.payers[index]; p.state == payerReserved && p.amount > 0 {
					d.releaseReservation(a, p)
				}
			}
		}
		return a.isOver
	})
}
