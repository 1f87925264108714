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
	// InferredForwardings include those of earlier runs. They need the operator's attention, but do not prevent the opening.
	InferredForwardings []InferredForwarding `json:"inferred_forwardings,omitempty"`
	// UnprovenForwardings are reported like InferredForwardings.
	UnprovenForwardings []UnprovenForwarding `json:"unproven_forwardings,omitempty"`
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

// replayer is the state of one Run.
type replayer struct {
	ctx     context.Context
	cluster *config.Cluster
	regions []int
	send    SendFunc
	// answered has the writes with an answer, from the record or the ledger, in the order of their timestamps.
	answered, unanswered []*Write
	holds                unclosedHolds
	// otherRestrictions are the answered closures, freezes and unfreezes of the regions that are not replayed.
	otherRestrictions []*Write
	// unfinishedPeriods caches listUnfinishedPeriods by region.
	unfinishedPeriods [config.MaxRegions][]config.LostPeriod
	// hasClosures is set once a shard has reported a closed account.
	hasClosures bool
	// counts, inferredForwardings and unprovenForwardings are those of the Report.
	counts              map[string]int
	inferredForwardings []InferredForwarding
	unprovenForwardings []UnprovenForwarding
}

// Run replays the writes whose IDs the given regions own, in the order of their timestamps. A write may depend on one
// that comes later, with an inexact timestamp, so it repeats the undecided ones while any succeeds. It then reconciles the holds.
func Run(ctx context.Context, cluster *config.Cluster, regions []int, writes []*Write, send SendFunc) (*Report, error) {
	report, isListed := &Report{Counts: map[string]int{}, Problems: []Problem{}}, map[writeKey]bool{}
	r := &replayer{ctx: ctx, cluster: cluster, regions: regions, send: send, counts: report.Counts}
	writes = dropRejectedAttempts(writes)
	for _, write := range writes {
		if write.message.GetAnswer() != nil {
			isListed[write.getKey()], isListed[write.getSentKey()] = true, true
		}
	}
	writes, err := expandUnansweredFollowUps(cluster, regions, writes, isListed)
	if err != nil {
		return nil, err
	}
	for _, write := range writes {
		switch {
		case write.message == nil:
			report.Problems = append(report.Problems, Problem{write, pb.ReplayOutcome_invalid.String(), write.attempt.defect})
		case !slices.Contains(regions, write.region):
			if report.Counts[OtherRegion]++; write.message.GetAnswer().GetRegions() != nil {
				r.otherRestrictions = append(r.otherRestrictions, write)
			}
		case write.message.Answer != nil:
			r.answered = append(r.answered, write)
		case !isListed[write.getKey()]:
			r.unanswered = append(r.unanswered, write)
		}
	}
	problems, err := r.replayWrites()
	if err != nil {
		return nil, err
	}
	matchProblems, err := r.restoreMatches(writes)
	if err != nil {
		return nil, err
	}
	problems = append(problems, matchProblems...)
	advances, err := r.listUnpaidAdvances()
	if err != nil {
		return nil, err
	}
	report.Problems, report.InferredForwardings = append(report.Problems, problems...), r.inferredForwardings
	report.UnprovenForwardings = r.unprovenForwardings
	slices.SortStableFunc(report.Problems, func(a, b Problem) int { return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line)) })
	report.Problems = append(report.Problems, advances...)
	for _, problem := range report.Problems {
		report.Counts[problem.Outcome]++
	}
	return report, nil
}

// replayWrites returns the problems of all lines.
func (r *replayer) replayWrites() ([]Problem, error) {
	survivors, err := r.findSurvivors(r.unanswered)
	if err != nil {
		return nil, err
	}
	for _, survivor := range survivors {
		if slices.Contains(r.regions, survivor.region) { // Otherwise a region has decided it before its retirement.
			r.answered = append(r.answered, survivor)
		}
	}
	slices.SortStableFunc(r.answered, compareTimestamps)
	r.holds = listUnclosedHolds(listHoldHistories(r.answered))
	problems, err := r.sendWrites(r.answered, r.counts)
	if err == nil {
		problems, err = r.completeWrites(problems)
	}
	return append(problems, listUnanswered(r.unanswered, survivors)...), err
}

// completeWrites takes the problems of the first pass. It funds those writes, reconciles the holds, and then forwards the closed accounts.
// An expiry on a closed account can fund a debit of its successor, and a forwarding transfer a released hold, so it repeats while that helps.
func (r *replayer) completeWrites(writeProblems []Problem) (problems []Problem, err error) {
	var lastCounts, forwardedCounts [2]int
	var failures []Problem
	for {
		if writeProblems, err = runSteps(writeProblems, r.recordSummarizedReplays, r.fundTemporaryDebits); err == nil {
			problems, err = runSteps(slices.Clone(writeProblems), r.completePeriods, r.reconcileHolds, r.repeatUnfreezes, r.addMissingHolds)
		}
		counts := [2]int{countUnfunded(writeProblems), countUnfunded(problems)}
		hasUnfunded := counts[1] > 0
		if err != nil || hasUnfunded && counts == forwardedCounts {
			return append(problems, failures...), err
		}
		if !r.hasClosures || !hasUnfunded || counts == lastCounts {
			var hasForwarded bool
			if hasForwarded, failures, err = r.forwardShares(problems); err != nil || !hasForwarded || !hasUnfunded {
				return append(problems, failures...), err
			}
			forwardedCounts = counts
		}
		lastCounts = counts
		if writeProblems, err = r.resendUnfunded(writeProblems); err != nil {
			return nil, err
		}
	}
}

func countUnfunded(problems []Problem) int {
	return len(problems) - len(slices.DeleteFunc(slices.Clone(problems), Problem.isUnfunded))
}

func compareTimestamps(a, b *Write) int { return cmp.Compare(a.timestamp, b.timestamp) }

// runSteps passes problems through steps, each of which returns those that remain, with its own.
func runSteps(problems []Problem, steps ...func([]Problem) ([]Problem, error)) (_ []Problem, err error) {
	for _, step := range steps {
		if problems, err = step(problems); err != nil {
			return nil, err
		}
	}
	return problems, nil
}

// findSurvivors looks up the unanswered holds and follow-ups, on which the state of a hold depends. It returns those that the ledger
// has, with the ledger's answer.
func (r *replayer) findSurvivors(writes []*Write) (survivors []*Write, _ error) {
	writes = slices.DeleteFunc(slices.Clone(writes), func(write *Write) bool {
		return write.operation != wire.Operation_HOLD && write.getFollowedHold().id == ""
	})
	results, err := r.lookUpWrites(writes)
	for _, write := range writes {
		if answer := results[write].GetAnswer(); answer != nil {
			answer.Id = write.ID // The lookup is exact, also with match_any_region.
			survivor, err := newWrite(r.cluster, &pb.AnsweredWrite{Request: write.message.Request, Answer: answer})
			if err != nil {
				return nil, err
			}
			survivor.File, survivor.Line, survivor.sentID, survivor.isLookedUp = write.File, write.Line, write.sentID, true
			survivors = append(survivors, survivor)
		}
	}
	return survivors, err
}

// sendOnce is one pass of sendWrites without expiries. With isLookup, it omits the answers.
func (r *replayer) sendOnce(writes []*Write, isLookup bool) (map[*Write]*pb.ReplayResult, error) {
	results := map[*Write]*pb.ReplayResult{}
	for _, queue := range splitByRegion(writes) {
		sent := slices.Clone(queue)
		for index := 0; isLookup && index < len(sent); index++ {
			sent[index] = &Write{region: queue[index].region, message: &pb.AnsweredWrite{Request: queue[index].message.Request}}
		}
		queueResults, err := r.sendBatches(sent...)
		if err != nil {
			return nil, err
		}
		for index, write := range queue {
			results[write] = queueResults[index]
		}
	}
	return results, nil
}

// lookUpWrites returns what the ledger has of each of writes.
func (r *replayer) lookUpWrites(writes []*Write) (map[*Write]*pb.ReplayResult, error) {
	return r.sendOnce(writes, true)
}

// listUnanswered returns a problem for the first line of each of unanswered.
func listUnanswered(unanswered, survivors []*Write) (problems []Problem) {
	messages, isListed := map[writeKey]string{}, map[writeKey]bool{}
	for _, survivor := range survivors {
		messages[survivor.getSentKey()] = survivedMessage
	}
	for _, write := range unanswered {
		if !isListed[write.getSentKey()] {
			sent := *write
			sent.ID = write.getSentKey().id
			problems = append(problems, Problem{&sent, Unanswered, cmp.Or(messages[write.getSentKey()], unansweredMessage)})
		}
		isListed[write.getSentKey()] = true
	}
	return problems
}

// sendWrites adds the writes that are in effect to counts, and returns the others.
func (r *replayer) sendWrites(writes []*Write, counts map[string]int) (problems []Problem, _ error) {
	var undecided []Problem
	for hasProgress := true; hasProgress; {
		queues := splitByRegion(writes)
		hasProgress, writes, undecided = false, nil, nil
		for _, queue := range queues {
			results, err := r.sendWithExpiries(queue)
			if err != nil {
				return nil, err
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

// sendBatches sends writes of one region, one batch at a time. The node replays a batch's writes concurrently, unless one depends on another.
func (r *replayer) sendBatches(writes ...*Write) (results []*pb.ReplayResult, _ error) {
	for len(results) < len(writes) {
		var batch []*pb.AnsweredWrite
		maxCount := countUpToDebitChain(writes[len(results):min(len(writes), len(results)+server.MaxReplayWrites)])
		for size := 0; len(batch) < maxCount && size < fullBatchSize; {
			message := writes[len(results)+len(batch)].message
			batch, size = append(batch, message), size+proto.Size(message)
		}
		batchResults, err := r.send(r.ctx, writes[0].region, batch)
		if err == nil && len(batchResults) != len(batch) {
			err = fmt.Errorf("the response has %d results, expected %d", len(batchResults), len(batch))
		}
		if err != nil {
			return nil, fmt.Errorf("replay in region %s: %w; it is safe to run the command again", r.cluster.Regions[writes[0].region].Name, err)
		}
		results = append(results, batchResults...)
	}
	return results, nil
}
