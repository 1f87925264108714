package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

const (
	// maxExpiriesPerEntry bounds how long the expiries of one entry delay the payments in it.
	maxExpiriesPerEntry = 512
	// expiryCost is the CPU time that one expiry takes on one replica, with its replication. expiriesPerStep are charged at a time.
	expiryCost      = 2500 * time.Nanosecond
	expiriesPerStep = 16
	// A late commit doubles the charge, up to maxExpirySurcharge times more, and each timely one takes surchargeDecay off. The idle time that the
	// budget measures may belong to other processes.
	maxExpirySurcharge = 7
	surchargeDecay     = 1.0 / 256
	// unpacedExpiryDelay is the time without a write, from any region, after which the expiry bypasses its budget.
	unpacedExpiryDelay = 2 * time.Second
)

// holdExpiry proposes the expiry of this region's holds, one bounded batch at a time.
//
// Every replica of every region applies each expiry, so a mass expiry is paced by the budget of backfill, beside the rate at which
// open holds are added. A write to an overdue hold does not wait for it: it expires that hold itself. Nor does a request that needs an
// account's funds (accountExpiry). That needs version.V6, so nothing is paced below it. journal/open-holds.md has the measurements.
type holdExpiry struct {
	turn     *turn.Context
	ledger   *ledger.Ledger
	proposer *proposal.Proposer
	// pendingEntries is the number of entries still to be applied, up to the one with the last batch.
	pendingEntries int
	// unpaidCount is the number of proposed expiries that the budget has not been charged for. It is at most maxExpiriesPerEntry.
	unpaidCount int
	// remainingCount is the number of open holds that the last batch would have left by itself.
	remainingCount int
	// surcharge is the multiple of expiryCost that is charged in addition.
	surcharge float64
	// isBlocked means that a due hold waits for the archive, as it can below version.V6. The leader's next sweep clears it.
	isBlocked bool
}

func (e *holdExpiry) handleTick(horizon int) {
	if e.pendingEntries == 0 && !e.isBlocked {
		e.proposeBatch(horizon)
	}
	if e.turn.Now-e.turn.LastWriteTime >= unpacedExpiryDelay || e.ledger.GetVersion() < version.V6 {
		e.unpaidCount = 0
	} else if e.unpaidCount >= expiriesPerStep {
		e.turn.Backfill.OfferStep(e.chargeStep)
	}
}

func (e *holdExpiry) proposeBatch(horizon int) {
	openCount := e.ledger.Holds.CountOpenHolds()
	e.unpaidCount, e.remainingCount = max(0, e.unpaidCount-max(0, openCount-e.remainingCount)), openCount
	if openCount == 0 || e.unpaidCount == maxExpiriesPerEntry {
		return
	}
	now := e.ledger.PredictExpiryTime(e.proposer.ReadClock(false))
	commands, count, err := e.ledger.AppendDueExpiries(nil, now, maxExpiriesPerEntry-e.unpaidCount, horizon)
	e.turn.RecordFailure(archive.IgnoreMiss(err))
	if e.isBlocked = err != nil; count > 0 {
		open := e.proposer.OpenCommand()
		open.Entry, e.pendingEntries = append(open.Entry, commands...), e.proposer.CountEntries()
		e.unpaidCount, e.remainingCount = e.unpaidCount+count, openCount-count
		e.turn.Counters["hold_expiries_proposed"] += uint64(count)
	}
}

// chargeStep is a background.Step. It charges the work of all replicas, since a node does that much if all leaders expire holds at once.
func (e *holdExpiry) chargeStep() (hasMore bool) {
	e.turn.Backfill.ChargeDeferredWork(expiriesPerStep * expiryCost * time.Duration(config.ReplicaCount*e.turn.RegionCount))
	e.unpaidCount -= int(expiriesPerStep / (1 + e.surcharge))
	return e.unpaidCount >= expiriesPerStep
}

func (e *holdExpiry) observeApplied(isLate bool) {
	if e.pendingEntries = max(0, e.pendingEntries-1); isLate {
		e.surcharge = min(2*e.surcharge+1, maxExpirySurcharge)
	} else {
		e.surcharge = max(e.surcharge-surchargeDecay, 0)
	}
}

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
