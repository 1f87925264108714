package transaction

import (
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// A reservation excludes debits, but no credits. So when the payer of a remainder is refused, the earlier payers may have more than they
// have reserved, even the very money that it lacks. The Decider then asks all of them for bounds on their balances.
// It refuses only if those bounds, which hold at one common instant, do not cover the transaction. Otherwise it starts over.
//
// A bound covers a period from a mark in the payer's history, and may grow with the turnover of that period. So the Decider first fetches
// recent marks, and the common instant is that of their last answer.

// refusalCheck collects the bounds for the refusal of one payer.
type refusalCheck struct {
	refusal                pb.Reason
	legIndex, pendingCount int
	// surplus is what the earlier payers may have been able to pay beyond their reservations, at the common instant.
	surplus int64
	// hadSurplus means that one of them may have had more than its reservation at any instant since its answer.
	hadSurplus bool
	// shortfall is what the refused payer has lacked at least. It may be negative.
	shortfall int64
}

func (d *Decider) receiveRefusal(a *attempt, p *payer, response *wire.Response) {
	list, refusal := a.Transaction.Legs, response.Reason
	a.AmountLimit = response.Reservation.GetAmountLimit()
	var limit int64
	if stored := (&postings.Posting{Refusal: refusal, Derived: a.AmountLimit}).GetAmountLimit(); stored != nil {
		limit = *stored
	}
	// Only legs with up_to lack the rights, and no other payer pays for that. A refusal would consume the ID of a sweep.
	if refusal == pb.Reason_rights_unavailable && p.demand.Minimum < p.demand.Maximum && p.demand.Minimum <= limit && !legs.HasRemainder(list, p.accountID) {
		d.endWithoutDecision(a, wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("a leg with up_to needs the rights of account %q in an unreachable region; "+
			"retry with the same ID, or set local_only to move only this region's share", p.accountID)))
		return
	}
	lacksFunds, sources := refusal == pb.Reason_insufficient_funds || refusal == pb.Reason_rights_unavailable, a.listShortSources(p)
	if lacksFunds && slices.ContainsFunc(sources, func(source payer) bool { return source.rightsUnreachable }) {
		refusal = pb.Reason_rights_unavailable
	}
	legIndex := legs.FindUncoveredLeg(list, p.accountID, limit)
	// The shortfall of a local_only transaction claims no proof.
	if lacksFunds && len(sources) > 0 && a.operation.Replay == nil && !a.operation.LocalOnly && d.ClusterVersion >= version.V7 {
		d.checkRefusal(a, &refusalCheck{refusal: refusal, legIndex: legIndex}, *p, sources)
	} else {
		d.refuseAttempt(a, refusal, legIndex)
	}
}

// listShortSources returns the payers whose shortfalls may have raised a remainder that p pays, also through further payers.
func (a *attempt) listShortSources(p *payer) (sources []payer) {
	dependentIDs := []string{p.accountID}
	for _, other := range slices.Backward(a.payers) {
		isOther := func(payerID string) bool { return payerID == other.accountID }
		isSource := slices.ContainsFunc(dependentIDs, func(payerID string) bool { return legs.FindDependency(a.Transaction.Legs, payerID, isOther) >= 0 })
		if isSource && other.amount < other.demand.Maximum {
			dependentIDs, sources = append(dependentIDs, other.accountID), append(sources, other)
		}
	}
	return sources
}

// checkRefusal releases all reservations, since the bounds need none. The mark of the refused payer is recent already.
func (d *Decider) checkRefusal(a *attempt, check *refusalCheck, refused payer, sources []payer) {
	d.releaseAll(a)
	a.yieldTime, check.pendingCount = 0, len(sources)
	recentMarks := map[string]*wire.HistoryMark{refused.accountID: refused.historyMark}
	for _, p := range sources {
		d.CallShard(&wire.Request{Operation: wire.Operation_GET_HISTORY_MARK, Account: p.accountID}, a.deadline, func(response *wire.Response) {
			if a.isOver || !d.acceptResponse(a, response) {
				return
			}
			recentMarks[p.accountID] = response.Reservation.GetHistoryMark()
			if check.pendingCount--; check.pendingCount == 0 {
				d.requestBounds(a, check, append(sources, refused), recentMarks)
			}
		})
	}
}

// requestBounds takes the refused payer as the last of payers.
func (d *Decider) requestBounds(a *attempt, check *refusalCheck, payers []payer, recentMarks map[string]*wire.HistoryMark) {
	check.pendingCount = len(payers)
	for index, p := range payers {
		terms := &wire.Terms{Reservation: &wire.Reservation{
			HistoryMark: p.historyMark, RecentMark: recentMarks[p.accountID], AgeMs: uint32((d.Now - a.startTime).Milliseconds()),
		}}
		d.CallShard(&wire.Request{Operation: wire.Operation_BOUND_BALANCE, Account: p.accountID, Terms: terms}, a.deadline, func(response *wire.Response) {
			if a.isOver || !d.acceptResponse(a, response) {
				return
			}
			if bound := response.Reservation.GetRecentAmount(); index == len(payers)-1 {
				check.shortfall = p.demand.Minimum - bound
			} else {
				check.surplus = money.AddSaturating(check.surplus, max(0, min(bound, p.demand.Maximum)-p.amount))
				check.hadSurplus = check.hadSurplus || response.Reservation.GetAmount() > p.amount
			}
			if response.Reservation.GetRightsUnreachable() {
				check.refusal = pb.Reason_rights_unavailable
			}
			if check.pendingCount--; check.pendingCount == 0 {
				d.finishRefusalCheck(a, check)
			}
		})
	}
}

// finishRefusalCheck needs no shortfall without hadSurplus, since the earlier payers then had no more at the instant of the refusal's own proof.
func (d *Decider) finishRefusalCheck(a *attempt, check *refusalCheck) {
	if !check.hadSurplus || check.surplus < check.shortfall {
		d.refuseAttempt(a, check.refusal, check.legIndex)
		return
	}
	d.Counters["transaction_restarts"]++
	a.AmountLimit = nil
	d.advanceAttempt(a)
}
