package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

// Outcomes in a Report, besides the names of pb.ReplayOutcome.
const (
	// Unanswered is a request that got no final answer in any line.
	Unanswered = "unanswered"
	// OtherRegion is a write of a region that is not replayed.
	OtherRegion = "other_region"
	// UnpaidAdvance is an account that owes more for advances than it has. Its Problem has no line and no ID.
	UnpaidAdvance = "unpaid_advance"
)

// fullBatchSize is the size in bytes at which a batch ends. With one more line, it is within the SDK's limit of 1 MiB.
const fullBatchSize = 256 << 10

const (
	unansweredMessage = "it may be in effect; send it again once the region is open"
	survivedMessage   = "it has survived; send it again once the region is open, to get its answer"
)

// SendFunc calls ReplayWrites in region, with retries.
type SendFunc func(ctx context.Context, region int, writes []*pb.AnsweredWrite) ([]*pb.ReplayResult, error)

// Report is the result of Run.
type Report struct {
	// Counts is indexed by outcome.
	Counts map[string]int `json:"counts"`
	// Problems lists the writes that need the operator's attention, in the order of their lines, and then the unpaid advances.
	Problems []Problem `json:"problems"`
}

// Problem is a write that is not known to be in effect.
type Problem struct {
	*Write
	Outcome string `json:"outcome"`
	Message string `json:"message"`
}

// HasAllAnsweredWrites reports whether only requests without an answer need attention, of which no client knows an effect.
func (r *Report) HasAllAnsweredWrites() bool {
	return !slices.ContainsFunc(r.Problems, func(problem Problem) bool { return problem.Outcome != Unanswered && problem.attempt == nil })
}

// Run replays the writes whose IDs the given regions own, in the order of their timestamps. A write may depend on one
// that comes later, with an inexact timestamp, so it repeats the undecided ones while any succeeds. It then reconciles the holds.
func Run(ctx context.Context, cluster *config.Cluster, regions []int, writes []*Write, send SendFunc) (*Report, error) {
	report, isListed := &Report{Counts: map[string]int{}, Problems: []Problem{}}, map[writeKey]bool{}
	var answered, unanswered []*Write
	writes = dropRejectedAttempts(writes)
	for _, write := range writes {
		isListed[write.getKey()] = isListed[write.getKey()] || write.message.GetAnswer() != nil
	}
	for _, write := range writes {
		switch {
		case write.message == nil:
			report.Problems = append(report.Problems, Problem{write, pb.ReplayOutcome_invalid.String(), write.attempt.defect})
		case !slices.Contains(regions, write.region):
			report.Counts[OtherRegion]++
		case write.message.Answer != nil:
			answered = append(answered, write)
		case !isListed[write.getKey()]:
			unanswered = append(unanswered, write)
		}
	}
	survivors, err := findSurvivors(ctx, cluster, unanswered, send)
	if err != nil {
		return nil, err
	}
	answered = append(answered, survivors...)
	slices.SortStableFunc(answered, func(a, b *Write) int { return cmp.Compare(a.timestamp, b.timestamp) })
	holds := listUnclosedHolds(listHoldHistories(answered))
	problems, err := holds.sendWrites(ctx, cluster, answered, report.Counts, send)
	if err == nil {
		problems, err = holds.recordSummarizedReplays(ctx, cluster, problems, unanswered, report.Counts, send)
	}
	if err == nil {
		problems, err = holds.fundTemporaryDebits(ctx, cluster, regions, answered, problems, report.Counts, send)
	}
	if err != nil {
		return nil, err
	}
	if err := completePeriods(ctx, cluster, answered, unanswered, send); err != nil {
		return nil, err
	}
	holdProblems, err := holds.sendReconciliations(ctx, cluster, listReconciliations(cluster, answered, unanswered, problems), send)
	if err != nil {
		return nil, err
	}
	advances, err := listUnpaidAdvances(ctx, cluster, regions, send)
	if err != nil {
		return nil, err
	}
	missingHolds, err := listMissingHolds(ctx, cluster, answered, unanswered, send)
	if err != nil {
		return nil, err
	}
	report.Problems = append(report.Problems, slices.Concat(problems, holdProblems, missingHolds, listUnanswered(unanswered, survivors))...)
	slices.SortStableFunc(report.Problems, func(a, b Problem) int { return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line)) })
	report.Problems = append(report.Problems, advances...)
	for _, problem := range report.Problems {
		report.Counts[problem.Outcome]++
	}
	return report, nil
}

// findSurvivors looks up the unanswered holds and follow-ups, on which the state of a hold depends. It returns those that the ledger
// has, with the ledger's answer.
func findSurvivors(ctx context.Context, cluster *config.Cluster, unanswered []*Write, send SendFunc) (survivors []*Write, _ error) {
	lookups := slices.DeleteFunc(slices.Clone(unanswered), func(write *Write) bool {
		return write.operation != wire.Operation_HOLD && write.getFollowedHold().id == ""
	})
	for _, queue := range splitByRegion(lookups) {
		results, err := sendBatches(ctx, queue[0].region, queue, send)
		if err != nil {
			return nil, newRegionError(cluster, queue[0].region, err)
		}
		for index, result := range results {
			if result.GetAnswer() == nil {
				continue
			}
			survivor, err := newWrite(cluster, &pb.AnsweredWrite{Request: queue[index].message.Request, Answer: result.Answer})
			if err != nil {
				return nil, newRegionError(cluster, queue[0].region, err)
			}
			survivor.File, survivor.Line, survivor.isLookedUp = queue[index].File, queue[index].Line, true
			survivors = append(survivors, survivor)
		}
	}
	return survivors, nil
}

// listUnanswered returns a problem for the first line of each of unanswered.
func listUnanswered(unanswered, survivors []*Write) (problems []Problem) {
	messages, isListed := map[writeKey]string{}, map[writeKey]bool{}
	for _, survivor := range survivors {
		messages[survivor.getKey()] = survivedMessage
	}
	for _, write := range unanswered {
		if !isListed[write.getKey()] {
			problems = append(problems, Problem{write, Unanswered, cmp.Or(messages[write.getKey()], unansweredMessage)})
		}
		isListed[write.getKey()] = true
	}
	return problems
}

func newRegionError(cluster *config.Cluster, region int, err error) error {
	return fmt.Errorf("replay in region %s: %w; it is safe to run the command again", cluster.Regions[region].Name, err)
}

// sendWrites adds the writes that are in effect to counts, and returns the others.
func (h unclosedHolds) sendWrites(
	ctx context.Context, cluster *config.Cluster, writes []*Write, counts map[string]int, send SendFunc,
) (problems []Problem, _ error) {
	var undecided []Problem
	for hasProgress := true; hasProgress; {
		queues := splitByRegion(writes)
		hasProgress, writes, undecided = false, nil, nil
		for _, queue := range queues {
			region := queue[0].region
			results, err := h.sendWithExpiries(ctx, region, queue, send)
			if err != nil {
				return nil, newRegionError(cluster, region, err)
			}
			for index, result := range results {
				queue[index].survivingTimestamp = result.GetSurvivingTimestamp()
				switch outcome, problem := result.GetOutcome(), (Problem{queue[index], result.GetOutcome().String(), result.GetMessage()}); {
				case problem.countIfInEffect(outcome, counts):
					// A skipped write also counts as progress, since an attempt whose response was lost may have applied it.
					hasProgress = true
				case outcome == pb.ReplayOutcome_unfunded || outcome == pb.ReplayOutcome_ambiguous:
					writes, undecided = append(writes, queue[index]), append(undecided, problem)
				default:
					problems = append(problems, problem)
				}
			}
		}
	}
	return append(problems, undecided...), nil
}

// countIfInEffect reports whether outcome is skipped, recorded or applied, and then adds w to counts.
func (w *Write) countIfInEffect(outcome pb.ReplayOutcome, counts map[string]int) bool {
	if outcome != pb.ReplayOutcome_skipped && outcome != pb.ReplayOutcome_recorded && outcome != pb.ReplayOutcome_applied {
		return false
	}
	if w.isReposted = outcome != pb.ReplayOutcome_skipped; !w.isLookedUp {
		counts[outcome.String()]++
	}
	return true
}

// sendBatches sends one batch at a time. The node replays a batch's writes concurrently, unless one depends on another.
func sendBatches(ctx context.Context, region int, writes []*Write, send SendFunc) (results []*pb.ReplayResult, _ error) {
	for len(results) < len(writes) {
		var batch []*pb.AnsweredWrite
		maxCount := countUpToDebitChain(writes[len(results):min(len(writes), len(results)+server.MaxReplayWrites)])
		for size := 0; len(batch) < maxCount && size < fullBatchSize; {
			message := writes[len(results)+len(batch)].message
			batch, size = append(batch, message), size+proto.Size(message)
		}
		batchResults, err := send(ctx, region, batch)
		if err != nil {
			return nil, err
		}
		if len(batchResults) != len(batch) {
			return nil, fmt.Errorf("the response has %d results, expected %d", len(batchResults), len(batch))
		}
		results = append(results, batchResults...)
	}
	return results, nil
}
