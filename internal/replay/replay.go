package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/server"
)

// Outcomes in a Report, besides the names of pb.ReplayOutcome.
const (
	// Unanswered is a request that got no final answer in any line.
	Unanswered = "unanswered"
	// OtherRegion is a write of a region that is not replayed.
	OtherRegion = "other_region"
)

// fullBatchSize is the size in bytes at which a batch ends. With one more line, it is within the SDK's limit of 1 MiB.
const fullBatchSize = 256 << 10

const unansweredMessage = "it may be in effect; send it again once the region is open, unless that took --accept-unreplayed"

// SendFunc calls ReplayWrites in region, with retries.
type SendFunc func(ctx context.Context, region int, writes []*pb.AnsweredWrite) ([]*pb.ReplayResult, error)

// Report is the result of Run.
type Report struct {
	// Counts is indexed by outcome.
	Counts map[string]int `json:"counts"`
	// Problems lists the writes that need the operator's attention, in the order of their lines.
	Problems []Problem `json:"problems"`
}

// Problem is a write that is not known to be in effect.
type Problem struct {
	*Write
	Outcome string `json:"outcome"`
	Message string `json:"message"`
}

// Run replays the writes whose IDs the given regions own, in the order of their timestamps. A write may depend on one
// that comes later, in another region or with an inexact timestamp, so it repeats the undecided ones while any succeeds.
func Run(ctx context.Context, cluster *config.Cluster, regions []int, writes []*Write, send SendFunc) (*Report, error) {
	report, queues := &Report{Counts: map[string]int{}, Problems: []Problem{}}, make([][]*Write, len(cluster.Regions))
	isListed := map[writeKey]bool{}
	for _, write := range writes {
		isListed[write.getKey()] = isListed[write.getKey()] || write.message.Answer != nil
	}
	for _, write := range writes {
		switch {
		case !slices.Contains(regions, write.region):
			report.Counts[OtherRegion]++
		case write.message.Answer != nil:
			queues[write.region] = append(queues[write.region], write)
		case !isListed[write.getKey()]:
			isListed[write.getKey()] = true
			report.Problems = append(report.Problems, Problem{write, Unanswered, unansweredMessage})
		}
	}
	for _, queue := range queues {
		slices.SortStableFunc(queue, func(a, b *Write) int { return cmp.Compare(a.timestamp, b.timestamp) })
	}
	var undecided []Problem
	holds := listUnclosedHolds(slices.Concat(queues...))
	for hasProgress := true; hasProgress; {
		hasProgress, undecided = false, nil
		for region, queue := range queues {
			results, err := holds.sendWithExpiries(ctx, region, queue, send)
			if err != nil {
				return nil, fmt.Errorf("replay in region %s: %w; it is safe to run the command again", cluster.Regions[region].Name, err)
			}
			queues[region] = nil
			for index, result := range results {
				switch problem := (Problem{queue[index], result.GetOutcome().String(), result.GetMessage()}); result.GetOutcome() {
				case pb.ReplayOutcome_skipped, pb.ReplayOutcome_recorded, pb.ReplayOutcome_applied:
					// A skipped write also counts as progress, since an attempt whose response was lost may have applied it.
					hasProgress = true
					report.Counts[problem.Outcome]++
				case pb.ReplayOutcome_unfunded, pb.ReplayOutcome_ambiguous:
					queues[region], undecided = append(queues[region], queue[index]), append(undecided, problem)
				default:
					report.Problems = append(report.Problems, problem)
				}
			}
		}
	}
	report.Problems = append(report.Problems, undecided...)
	slices.SortStableFunc(report.Problems, func(a, b Problem) int { return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line)) })
	for _, problem := range report.Problems {
		report.Counts[problem.Outcome]++
	}
	return report, nil
}

// sendBatches sends one batch at a time. The node replays a batch's writes concurrently, unless one depends on another.
func sendBatches(ctx context.Context, region int, writes []*Write, send SendFunc) (results []*pb.ReplayResult, _ error) {
	for len(results) < len(writes) {
		var batch []*pb.AnsweredWrite
		for size := 0; len(results)+len(batch) < len(writes) && len(batch) < server.MaxReplayWrites && size < fullBatchSize; {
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
