package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// historyRequestCost is the estimated time to receive and store the answer to one request for history.
const historyRequestCost = 2 * time.Millisecond

// offerCopyStep paces the history that this replica sends to a new one, or fetches as one.
func (s *Replica) offerCopyStep() {
	if s.turn.ClusterVersion >= version.V4 {
		s.group.EnablePacedCopies()
	}
	if s.group.HasCopyStep() {
		s.turn.Background.OfferStep(func() bool {
			if s.group.RunCopyStep() {
				s.turn.Background.ChargeDeferredWork(historyRequestCost)
			}
			return s.group.HasCopyStep()
		})
	}
}

// runLedgerWork paces the replay of a copied history if the node hosts another shard. One step per tick exceeds the budget,
// since the replay must outrun the shard's writes.
func (s *Replica) runLedgerWork() error {
	if s.Files.IsCurrent() || !s.group.IsCopyPaced() || s.turn.HostedShardCount == 1 {
		return s.Files.RunBackgroundWork()
	}
	s.turn.Background.OfferStep(func() bool {
		if s.Files.IsCurrent() || s.turn.Err != nil {
			return false
		}
		s.turn.RecordFailure(archive.IgnoreMiss(s.Files.RunShortReplayStep()))
		return true
	})
	return s.Files.RunShortReplayStep()
}
