package replay

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

var paymentOperations = []wire.Operation{
	wire.Operation_DEPOSIT, wire.Operation_WITHDRAW, wire.Operation_TRANSFER, wire.Operation_CAPTURE, wire.Operation_REFUND,
}

// isPayment reports whether w changes a balance, unless it is refused.
func (w *Write) isPayment() bool {
	return slices.Contains(paymentOperations, w.operation) && w.message.Answer.GetStatus() != pb.Status_refused
}

// recordSummarizedReplays sends the undecided ones of problems again if a digest proves that a summary has the ambiguous ones, as when
// a second restore has summarized their first replay. It returns the remaining problems.
func (r *replayer) recordSummarizedReplays(problems []Problem) ([]Problem, error) {
	isUndecided := func(problem Problem) bool {
		return problem.Outcome == pb.ReplayOutcome_ambiguous.String() || problem.Outcome == pb.ReplayOutcome_unfunded.String()
	}
	var ambiguous, undecided []*Write
	for _, problem := range problems {
		if problem.Outcome == pb.ReplayOutcome_ambiguous.String() {
			ambiguous = append(ambiguous, problem.Write)
		}
	}
	// A summarized refund or capture is unfunded while its payment or hold is ambiguous.
	for _, problem := range problems {
		if len(ambiguous) > 0 && problem.Outcome == pb.ReplayOutcome_unfunded.String() &&
			(problem.operation == wire.Operation_REFUND || problem.operation == wire.Operation_CAPTURE) {
			ambiguous = append(ambiguous, problem.Write)
		}
	}
	periodEnds := map[writeKey]uint64{}
	for _, writes := range groupByShard(r.cluster, listParts(slices.Concat(ambiguous, r.unanswered)...)) {
		if writes[0].message.Answer == nil {
			continue
		}
		if err := r.findSummarizedWrites(writes, periodEnds); err != nil {
			return nil, err
		}
	}
	if len(periodEnds) == 0 {
		return problems, nil
	}
	for _, problem := range problems {
		write := problem.Write
		if periodEnd, isSummarized := periodEnds[write.getKey()]; isSummarized {
			write = new(*write)
			write.message = proto.CloneOf(write.message)
			write.message.Answer.Timestamp, write.message.IsSummarized, write.mayNeedFunds = periodEnd, new(true), false
		}
		if isUndecided(problem) {
			undecided = append(undecided, write)
		}
	}
	remaining, err := r.sendWrites(undecided, r.counts)
	return append(slices.DeleteFunc(problems, isUndecided), remaining...), err
}

// findSummarizedWrites takes the ambiguous and the unanswered writes of one shard. If the ambiguous payments that a period may have
// are its unreplayed ones, except for unanswered ones, it stores the period's end in periodEnds for those and for its holds.
//
// A hold needs no proof, since its reconciliation gives it the same state whether it is recorded or applied. An adjustment or a void is
// applied again, which keeps the order of their timestamps.
func (r *replayer) findSummarizedWrites(writes []*Write, periodEnds map[writeKey]uint64) error {
	periods, err := r.fetchPeriods(writes[0])
	if err != nil {
		return err
	}
	for _, period := range periods {
		candidates := slices.DeleteFunc(slices.Clone(writes), func(write *Write) bool {
			isLater := write.message.Answer.GetTimestamp() > period.Until
			return (!write.isPayment() && write.operation != wire.Operation_HOLD) || isLater || !period.digest.MayContain(convertToName(r.cluster, write.ID))
		})
		results, err := r.lookUpWrites(candidates)
		if err != nil {
			return err
		}
		var required, optional []uint64
		var summarized []*Write
		for _, write := range candidates {
			switch checksum := results[write].PaymentChecksum; {
			case checksum == nil: // A part of the write has survived, or its account is unknown.
			case write.message.Answer != nil && write.isPayment():
				required, summarized = append(required, *checksum), append(summarized, write)
			case write.message.Answer != nil:
				summarized = append(summarized, write)
			case write.isPayment():
				optional = append(optional, *checksum)
			}
		}
		if period.UnreplayedPaymentCount > 0 && period.digest.HasPayments(required, optional) {
			for _, write := range summarized {
				if mayRemainInPeriod(r.cluster, write, period) {
					// The periods that have the parts of a transaction all include the earliest of their ends.
					if key := write.getWhole().getKey(); write.whole == nil || periodEnds[key] == 0 || period.Until < periodEnds[key] {
						periodEnds[key] = period.Until
					}
				}
			}
		}
	}
	return nil
}
