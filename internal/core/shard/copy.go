package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/storage/archive"
)

const (
	// historyByteCost is the estimated time, outside the step, to send or to receive one byte of history.
	historyByteCost = 5 * time.Nanosecond
	// followerReplayStepCount is the number of short replay steps per tick that exceed the budget on a node that leads no shard. Payments
	// rarely wait for such a node.
	followerReplayStepCount = 3
)

// offerCopyStep paces the history that this replica sends to a new one, or fetches as one. A copy uses the budget of the backfill,
// which includes the idle CPU time. One step per tick, or about 11 MB/s, exceeds it, since the copy must outrun the shard's writes.
func (s *Replica) offerCopyStep() {
	s.group.EnablePacedCopies()
	if s.group.RunCopyStep(); s.group.HasCopyStep() {
		s.turn.Backfill.OfferStep(func() bool {
			s.turn.Backfill.ChargeDeferredWork(time.Duration(s.group.RunCopyStep()) * historyByteCost)
			return s.group.HasCopyStep()
		})
	}
}

// runLedgerWork runs or offers this tick's replay and file steps. If the node hosts another shard, the replay of a copied history is
// paced like its transfer, and so is the index that it builds.
func (s *Replica) runLedgerWork() {
	fileBudget := &s.turn.Background
	switch {
	case s.Files.IsCurrent() && s.Accounts.IsFolding():
		s.turn.Backfill.OfferStep(s.runFoldStep)
	case s.Files.IsCurrent() || !s.group.IsCopyPaced() || s.turn.HostedShardCount == 1:
		s.turn.RecordFailure(archive.IgnoreMiss(s.Files.RunBackgroundWork()))
	case s.runUnbudgetedReplay():
		fileBudget = &s.turn.Backfill
		s.turn.Backfill.OfferStep(s.runShortReplayStep)
	}
	if s.Files.HasFileStep() {
		fileBudget.OfferStep(func() bool {
			s.turn.RecordFailure(s.Files.RunFileStep())
			return s.Files.HasFileStep()
		})
	}
}

// runFoldStep is a background.Step. No balance waits for it, since an account is folded when it is read. One step per tick is enough:
// more would raise a lightly loaded leader to the budget's utilization while its payments are still behind.
func (s *Replica) runFoldStep() (hasMore bool) {
	if s.Files.IsCurrent() && s.Accounts.IsFolding() && s.turn.Err == nil {
		s.turn.RecordFailure(s.Files.RunBackgroundWork())
	}
	return false
}

// runUnbudgetedReplay runs one short step if the node leads a shard, and followerReplayStepCount otherwise.
func (s *Replica) runUnbudgetedReplay() (hasMore bool) {
	for shard := range s.turn.ShardCount {
		if s.turn.HasLeader(shard) && s.turn.Leaders[shard].Node == s.turn.Node {
			return s.runShortReplayStep()
		}
	}
	for range followerReplayStepCount {
		hasMore = s.runShortReplayStep()
	}
	return hasMore
}

// runShortReplayStep is a background.Step.
func (s *Replica) runShortReplayStep() (hasMore bool) {
	if s.Files.IsCurrent() || s.turn.Err != nil {
		return false
	}
	err := s.Files.RunShortReplayStep()
	s.turn.RecordFailure(archive.IgnoreMiss(err))
	return err == nil
}
