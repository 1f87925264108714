package replay

import (
	"woodhaven.example/escrowdb/internal/base/money"
)

// reconcileHolds sends the result of listReconciliations, and repeats each for which the ledger needs the sum of its later unlisted captures.
func (r *replayer) reconcileHolds(problems []Problem) ([]Problem, error) {
	for pending := listReconciliations(r.cluster, r.answered, r.unanswered, problems); len(pending) > 0; {
		undecided, err := r.sendWrites(pending, map[string]int{})
		if pending = nil; err != nil {
			return nil, err
		}
		for _, problem := range undecided {
			if timestamp := problem.survivingTimestamp; timestamp == 0 || timestamp == problem.message.HoldSettlement.GetUnlistedAfter() {
				problems = append(problems, problem)
				continue
			}
			if err := r.sumUnlistedCaptures(problem.Write); err != nil {
				return nil, err
			}
			pending = append(pending, problem.Write)
		}
	}
	return problems, nil
}

// sumUnlistedCaptures completes the settlement of the reconciliation w for w.survivingTimestamp. It uses the ledger's timestamps, since that
// of an answer may be from a lost leader whose clock was ahead.
func (r *replayer) sumUnlistedCaptures(w *Write) error {
	followUps, err := r.findSurvivors(w.unlistedFollowUps)
	settlement := w.message.HoldSettlement
	settlement.UnlistedAfter, settlement.UnlistedCaptured = w.survivingTimestamp, 0
	for _, followUp := range followUps {
		if followUp.timestamp > w.survivingTimestamp {
			settlement.UnlistedCaptured = money.AddSaturating(settlement.UnlistedCaptured, followUp.capturedAmount)
		}
	}
	return err
}
