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
// have reserved, even the very money that it lacks. The Decider then asks all of them for a bound on their balances since their answers.
// It refuses only if those bounds, which hold at one common instant, do not cover the transaction. Otherwise it starts over.

// refusalCheck collects the bounds for the refusal of one payer.
type refusalCheck struct {
	refusal                pb.Reason
	legIndex, pendingCount int
	// surplus is what the earlier payers may have been able to pay beyond their reservations.
	surplus int64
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
		d.checkRefusal(a, &refusalCheck{refusal: refusal, legIndex: legIndex, pendingCount: len(sources) + 1}, *p, sources)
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

// checkRefusal releases all reservations, since the bounds need none.
func (d *Decider) checkRefusal(a *attempt, check *refusalCheck, refused payer, sources []payer) {
	d.releaseAll(a)
	a.yieldTime = 0
	for _, p := range append(sources, refused) {
		terms := &wire.Terms{Reservation: &wire.Reservation{HistoryMark: p.historyMark, AgeMs: uint32((d.Now - a.startTime).Milliseconds())}}
		d.CallShard(&wire.Request{Operation: wire.Operation_BOUND_BALANCE, Account: p.accountID, Terms: terms}, a.deadline, func(response *wire.Response) {
			if a.isOver || !d.acceptResponse(a, response) {
				return
			}
			if bound := response.Reservation.GetAmount(); p.accountID == refused.accountID {
				check.shortfall = p.demand.Minimum - bound
			} else {
				check.surplus = money.AddSaturating(check.surplus, max(0, min(bound, p.demand.Maximum)-p.amount))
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

// finishRefusalCheck needs no shortfall without a surplus, since the earlier payers' bounds also hold at the instant of the refusal's own proof.
func (d *Decider) finishRefusalCheck(a *attempt, check *refusalCheck) {
	if check.surplus == 0 || check.surplus < check.shortfall {
		d.refuseAttempt(a, check.refusal, check.legIndex)
		return
	}
	d.Counters["transaction_restarts"]++
	a.AmountLimit = nil
	d.advanceAttempt(a)
}
