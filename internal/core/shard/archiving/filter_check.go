package archiving

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// filterChecker runs a lookup.FilterCheck on the leader, while its region is the successor of a draining one.
type filterChecker struct {
	turn       Environment
	ledger     *ledger.Ledger
	check      lookup.FilterCheck
	workingSet archive.WorkingSet
}

func (c *filterChecker) handleTick(isLeader bool) {
	isSucceeded := func(lifecycle config.Lifecycle) bool {
		return lifecycle.State == config.RegionDraining && int(lifecycle.Successor) == c.turn.Region
	}
	if isLeader && c.hasStep() && slices.ContainsFunc(c.turn.Lifecycles[:], isSucceeded) {
		c.turn.Background.OfferStep(c.runStep)
	}
}

func (c *filterChecker) hasStep() bool {
	return c.ledger.Files.IsCurrent() && c.ledger.Index.CountUncheckedSegments(&c.check) > 0
}

func (c *filterChecker) runStep() (hasMore bool) {
	if !c.hasStep() {
		return false
	}
	err := c.ledger.History.GetArchive().RunAttempt(&c.workingSet, func() error { return c.ledger.Index.RunFilterCheckStep(&c.check) })
	c.turn.RecordFailure(archive.IgnoreMiss(err))
	return err == nil && c.hasStep()
}

// FillFilterCheckStatus adds to the status of a successor's leader whether it finds the archived IDs of other regions.
func (w *Worker) FillFilterCheckStatus(status *pb.RetirementStatus) {
	check := &w.filterChecker.check
	status.UncheckedSegmentCount, status.MissesArchivedIds = uint64(w.ledger.Index.CountUncheckedSegments(check)), check.HasOmittedKeys
}
