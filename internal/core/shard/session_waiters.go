package shard

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
)

// progressKind is one of the rising values of a replica that a session read may wait for.
type progressKind uint8

const (
	cutProgress progressKind = iota
	creditProgress
	clockProgress
	arrivalProgress
)

// progressKey names such a value. index is the origin of a cutProgress, and the source shard of a creditProgress.
type progressKey struct {
	kind  progressKind
	index int
}

// progressWaiters has the reads that wait for the value of key. Those can be many, for as long as a partition or a shard's outage lasts, so
// they are visited only once the value has reached minRequired.
type progressWaiters struct {
	key         progressKey
	minRequired uint64
	reads       waitqueue.Queue[*call.Operation]
}

func (s *sessionReads) getProgress(key progressKey) uint64 {
	switch r := s.replica; key.kind {
	case cutProgress:
		return r.History.GetCut().Vector[key.index]
	case creditProgress:
		// A cut also covers a position for which its source has sent no credit here.
		return max(r.GetCreditTimestamp(key.index), r.History.GetCut().Vector[r.turn.Region])
	case clockProgress:
		return r.GetClock()
	default:
		return r.History.GetArrivalCount()
	}
}

// deferUntilCovered reports whether operation must wait for a posting that its token names, and if so queues it.
func (s *sessionReads) deferUntilCovered(operation *call.Operation) bool {
	for origin, timestamp := range cut.NewVector(operation.Token) {
		if s.deferUntil(operation, progressKey{cutProgress, origin}, timestamp) {
			return true
		}
	}
	required := operation.Session
	for index, source := range required.CreditSources {
		if s.deferUntil(operation, progressKey{creditProgress, int(source)}, required.CreditTimestamps[index]) {
			return true
		}
	}
	return s.deferUntil(operation, progressKey{kind: clockProgress}, required.Clock) ||
		s.deferUntil(operation, progressKey{kind: arrivalProgress}, required.ArrivalCount)
}

func (s *sessionReads) deferUntil(operation *call.Operation, key progressKey, required uint64) bool {
	if required == 0 || s.getProgress(key) >= required {
		return false
	}
	index := slices.IndexFunc(s.waiters, func(waiters *progressWaiters) bool { return waiters.key == key })
	if index < 0 {
		index, s.waiters = len(s.waiters), append(s.waiters, &progressWaiters{key: key})
	}
	waiters := s.waiters[index]
	if waiters.reads.CountItems() == 0 || required < waiters.minRequired {
		waiters.minRequired = required
	}
	waiters.reads.AddItem(operation, operation.Deadline)
	s.replica.turn.Counters["session_read_waits"]++
	return true
}

// resumeWaiters serves the reads whose value may have been reached, or with resumesAll every read.
func (s *sessionReads) resumeWaiters(resumesAll bool) {
	for _, waiters := range s.waiters {
		if waiters.reads.CountItems() > 0 && (resumesAll || s.getProgress(waiters.key) >= waiters.minRequired) {
			s.pollWaiters(&waiters.reads)
		}
	}
}
