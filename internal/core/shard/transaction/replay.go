package transaction

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// A restore keeps all of a transaction or none, but a summary may hide any of its parts. So each reservation of a replay has the whole
// part, and its shard decides as for a replayed transfer: it finds the part, records it, or reserves its amount.

func (a *attempt) findSurvivor() int {
	return slices.IndexFunc(a.payers, func(p payer) bool { return p.survivor != nil })
}

// describeReplayedPart completes the request for a reservation of a replay.
func (a *attempt) describeReplayedPart(request *wire.Request) {
	source := a.operation.Request
	request.Payees, _ = legs.ListPayees(a.Transaction.Legs, request.Account)
	request.Replay = proto.CloneOf(source.Replay)
	request.Replay.ReturningAmount = source.Replay.ReturningAmounts[request.Account]
	request.Terms.Annotation, request.Terms.Transaction = source.Terms.Annotation, proto.CloneOf(a.Transaction)
	request.Terms.Transaction.RightsUnreachable = source.Terms.Transaction.RightsUnreachable
	// The feed finds the duplicates of a recorded part by this flag.
	request.Terms.MatchAnyRegion, request.Terms.IsPrefixSelected = source.Terms.MatchAnyRegion, source.Terms.MatchAnyRegion
	request.Terms.Reservation.IsInEffect = request.Amount == 0 && a.findSurvivor() >= 0
}

// finishSurvivingReplay takes an attempt whose payers have all answered. It reports whether that has ended, since a part is in effect.
func (d *Decider) finishSurvivingReplay(a *attempt) bool {
	index := a.findSurvivor()
	if index < 0 {
		return false
	}
	response := a.payers[index].survivor
	for _, p := range a.payers {
		if p.amount > 0 {
			response = newReplayFailure(a.operation, pb.ReplayOutcome_ambiguous, "its answer does not tell whether a summary includes the legs of account %q", p.accountID)
			break
		}
		if p.survivor.GetReplayOutcome() == pb.ReplayOutcome_recorded {
			response = p.survivor
		}
	}
	d.endWithoutDecision(a, response)
	return true
}

func newReplayFailure(operation *call.Operation, outcome pb.ReplayOutcome, format string, arguments ...any) *wire.Response {
	response := wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("id %q was not replayed: %s", operation.PaymentId, fmt.Sprintf(format, arguments...)))
	response.ReplayOutcome = outcome
	return response
}
