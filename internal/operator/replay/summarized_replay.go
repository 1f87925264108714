package replay

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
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
func (h unclosedHolds) recordSummarizedReplays(
	ctx context.Context, cluster *config.Cluster, problems []Problem, unanswered []*Write, counts map[string]int, send SendFunc,
) ([]Problem, error) {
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
	for _, writes := range groupByShard(cluster, slices.Concat(ambiguous, unanswered)) {
		if writes[0].message.Answer == nil {
			continue
		}
		if err := findSummarizedWrites(ctx, cluster, writes, periodEnds, send); err != nil {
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
	remaining, err := h.sendWrites(ctx, cluster, undecided, counts, send)
	return append(slices.DeleteFunc(problems, isUndecided), remaining...), err
}

// findSummarizedWrites takes the ambiguous and the unanswered writes of one shard. If the ambiguous payments that a period may have
// are its unreplayed ones, except for unanswered ones, it stores the period's end in periodEnds for those and for its holds.
//
// A hold needs no proof, since its reconciliation gives it the same state whether it is recorded or applied. An adjustment or a void is
// applied again, which keeps the order of their timestamps.
func findSummarizedWrites(ctx context.Context, cluster *config.Cluster, writes []*Write, periodEnds map[writeKey]uint64, send SendFunc) error {
	periods, err := fetchPeriods(ctx, cluster, writes[0], send)
	if err != nil {
		return err
	}
	for _, period := range periods {
		candidates := slices.DeleteFunc(slices.Clone(writes), func(write *Write) bool {
			isLater := write.message.Answer.GetTimestamp() > period.Until
			return (!write.isPayment() && write.operation != wire.Operation_HOLD) || isLater || !period.digest.MayContain(convertToName(write.ID))
		})
		var lookups []*Write
		for _, write := range candidates {
			lookups = append(lookups, write.newLookup())
		}
		results, err := sendBatches(ctx, writes[0].region, lookups, send)
		if err != nil {
			return newRegionError(cluster, writes[0].region, err)
		}
		var required, optional []uint64
		var summarized []*Write
		for index, write := range candidates {
			switch checksum := results[index].PaymentChecksum; {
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
				if mayRemainInPeriod(cluster, write, period) {
					periodEnds[write.getKey()] = period.Until
				}
			}
		}
	}
	return nil
}
