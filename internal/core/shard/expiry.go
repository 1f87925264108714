package shard

import (
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// maxExpiriesPerEntry bounds how long the expiries of one entry delay the payments in it.
const maxExpiriesPerEntry = 512

// holdExpiry proposes the expiry of this region's holds, one bounded batch at a time.
type holdExpiry struct {
	diagnostics *turn.Diagnostics
	ledger      *ledger.Ledger
	proposer    *proposal.Proposer
	// pendingEntries is the number of entries still to be applied, up to the one with the last batch.
	pendingEntries int
	// isBlocked means that a due hold waits for the archive, as it can below version.V6. The leader's next sweep clears it.
	isBlocked bool
}

func (e *holdExpiry) handleTick(horizon int) {
	if e.pendingEntries > 0 || e.isBlocked || e.ledger.Holds.CountOpenHolds() == 0 {
		return
	}
	now := e.ledger.PredictExpiryTime(e.proposer.ReadClock(false))
	commands, count, err := e.ledger.AppendDueExpiries(nil, now, maxExpiriesPerEntry, horizon)
	e.diagnostics.RecordFailure(archive.IgnoreMiss(err))
	if e.isBlocked = err != nil; count > 0 {
		open := e.proposer.OpenCommand()
		open.Entry, e.pendingEntries = append(open.Entry, commands...), e.proposer.CountEntries()
	}
}

func (e *holdExpiry) observeApplied() { e.pendingEntries = max(0, e.pendingEntries-1) }

// awaitsHoldStates reports whether the replica lacks states of holds that the next entry may need.
func (s *Replica) awaitsHoldStates() bool {
	return s.turn.ClusterVersion >= version.V6 && !s.Holds.OpenHolds.HasAllStates()
}

// loadHoldStates completes the holds of an earlier version's image, in the background unless the replica waits for that.
func (s *Replica) loadHoldStates() {
	if s.Holds.OpenHolds.HasAllStates() {
		return
	}
	budget := &s.turn.Background
	if s.awaitsHoldStates() {
		budget = &s.turn.Recovery
	}
	budget.OfferStep(func() bool {
		if !s.Files.IsCurrent() || s.turn.Err != nil {
			return false
		}
		err := s.LoadHoldStates()
		s.turn.RecordFailure(archive.IgnoreMiss(err))
		if miss := archive.FindMiss(err); miss != nil && miss.IsFailing {
			s.turn.RaiseAlarm("open holds of an earlier release must be read from the archive, which fails; cluster version 6 needs them")
		}
		return err == nil && !s.Holds.OpenHolds.HasAllStates()
	})
}
