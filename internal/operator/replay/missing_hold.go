package replay

import (
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// addMissingHolds adds a problem for the first confirmed follow-up of each released hold that has no line, and so no reconciliation.
func (r *replayer) addMissingHolds(problems []Problem) ([]Problem, error) {
	isCovered := map[writeKey]bool{}
	for _, write := range slices.Concat(r.answered, r.unanswered) {
		isCovered[write.getKey()] = true
	}
	var followUps []*Write
	for _, write := range r.answered {
		if hold := write.getFollowedHold(); hold.id != "" && !isCovered[hold] && write.message.Answer.Status == pb.Status_confirmed {
			isCovered[hold], followUps = true, append(followUps, write)
		}
	}
	results, err := r.lookUpWrites(followUps)
	for _, write := range followUps {
		if results[write].GetIsHoldReleased() {
			problems = append(problems, Problem{write, pb.ReplayOutcome_ambiguous.String(), fmt.Sprintf(
				"its hold %q stays released, since the record lacks it; add the lines of that hold, and replay again", write.getFollowedHold().id)})
		}
	}
	return problems, err
}
