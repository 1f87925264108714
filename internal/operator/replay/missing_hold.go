package replay

import (
	"context"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// listMissingHolds returns a problem for the first confirmed follow-up of each released hold that has no line, and so no reconciliation.
func listMissingHolds(ctx context.Context, cluster *config.Cluster, answered, unanswered []*Write, send SendFunc) (problems []Problem, _ error) {
	isCovered := map[writeKey]bool{}
	for _, write := range slices.Concat(answered, unanswered) {
		isCovered[write.getKey()] = true
	}
	var lookups []*Write
	for _, write := range answered {
		if hold := write.getFollowedHold(); hold.id != "" && !isCovered[hold] && write.message.Answer.Status == pb.Status_confirmed {
			isCovered[hold], lookups = true, append(lookups, write.newLookup())
		}
	}
	for _, queue := range splitByRegion(lookups) {
		results, err := sendBatches(ctx, queue[0].region, queue, send)
		if err != nil {
			return nil, newRegionError(cluster, queue[0].region, err)
		}
		for index, result := range results {
			if result.GetIsHoldReleased() {
				problems = append(problems, Problem{queue[index], pb.ReplayOutcome_ambiguous.String(), fmt.Sprintf(
					"its hold %q stays released, since the record lacks it; add the lines of that hold, and replay again", queue[index].getFollowedHold().id)})
			}
		}
	}
	return problems, nil
}

// newLookup returns a copy of w without its answer.
func (w *Write) newLookup() *Write {
	lookup := *w
	lookup.message = &pb.AnsweredWrite{Request: w.message.Request}
	return &lookup
}
