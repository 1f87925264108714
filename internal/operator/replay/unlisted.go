package replay

import (
	"context"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
)

// sendReconciliations is sendWrites, and repeats each reconciliation for which the ledger needs the sum of its later unlisted captures.
func (h unclosedHolds) sendReconciliations(ctx context.Context, cluster *config.Cluster, pending []*Write, send SendFunc) (problems []Problem, _ error) {
	for len(pending) > 0 {
		undecided, err := h.sendWrites(ctx, cluster, pending, map[string]int{}, send)
		if pending = nil; err != nil {
			return nil, err
		}
		for _, problem := range undecided {
			if timestamp := problem.survivingTimestamp; timestamp == 0 || timestamp == problem.message.HoldSettlement.GetUnlistedAfter() {
				problems = append(problems, problem)
				continue
			}
			if err := problem.sumUnlistedCaptures(ctx, cluster, send); err != nil {
				return nil, err
			}
			pending = append(pending, problem.Write)
		}
	}
	return problems, nil
}

// sumUnlistedCaptures completes the settlement of the reconciliation w for w.survivingTimestamp. It uses the ledger's timestamps, since that
// of an answer may be from a lost leader whose clock was ahead.
func (w *Write) sumUnlistedCaptures(ctx context.Context, cluster *config.Cluster, send SendFunc) error {
	var lookups []*Write
	for _, followUp := range w.unlistedFollowUps {
		lookups = append(lookups, followUp.newLookup())
	}
	followUps, err := findSurvivors(ctx, cluster, lookups, send)
	settlement := w.message.HoldSettlement
	settlement.UnlistedAfter, settlement.UnlistedCaptured = w.survivingTimestamp, 0
	for _, followUp := range followUps {
		if followUp.timestamp > w.survivingTimestamp {
			settlement.UnlistedCaptured = money.AddSaturating(settlement.UnlistedCaptured, followUp.capturedAmount)
		}
	}
	return err
}
