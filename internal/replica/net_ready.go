package replica

import (
	"time"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/stream"
)

const (
	// readyLagFactor times Tuning.NetThreshold is the lag from which a net change is kept ready. The stored offset of a
	// connected peer lags by up to one threshold, and a few more are quickly summed on demand.
	readyLagFactor = 3
	// readyStepFactor times Tuning.NetBatchSize is the volume of postings that a replica sums for that per TickInterval.
	// A late tick makes up for at most maxReadyStepCount of them.
	readyStepFactor   = 2
	maxReadyStepCount = 4
	// rebuildSlowdown is how much slower than that a restarted replica may sum, since its node's replicas share a core.
	rebuildSlowdown = 4
	// maxRebuildTime caps the estimate of the rebuild, which could otherwise grow faster than time passes.
	maxRebuildTime = 2 * time.Minute
)

// summedRange is the sums of a range of one origin's stream.
type summedRange struct {
	builder *ledger.NetBuilder
	// isAbandoned means that the range holds too many postings that are no sums, as it does during an import. Its net
	// change would be no smaller than the records, and would have to fit in memory.
	isAbandoned bool
}

// isReusable reports whether moving the range to the offsets from start to limit costs less than summing those.
func (r *summedRange) isReusable(start, limit uint64) bool {
	if r.builder == nil {
		return false
	}
	oldStart, oldEnd := r.builder.GetRange()
	return oldStart <= start && start <= oldEnd && start-oldStart <= limit-start
}

// keepNetsReady does one tick's work of summing for the peers that lag: first this region's stream, and then the others, in
// case this region must relay them. Followers do it too: a heal can cause an election, and summing a long backlog takes
// longer than the convergence may.
func (s *shardReplica) keepNetsReady() error {
	stepSize := readyStepFactor * s.host.Tuning.NetBatchSize
	budget := stepSize * int(min(max((s.host.now-s.readyTime)/TickInterval, 1), maxReadyStepCount))
	s.readyTime = s.host.now
	if !s.IsCurrent() {
		clear(s.readyNets[:])
		return nil
	}
	var summedSize uint64
	for distance := range s.host.regionCount {
		origin := (s.host.region + distance) % s.host.regionCount
		for peer := range s.host.regionCount {
			if peer == origin || peer == s.host.region {
				continue
			}
			if err := s.keepRangeReady(peer, origin, &budget); err != nil {
				return err
			}
			if builder := s.readyNets[peer][origin].builder; builder != nil && s.isCutOff(peer) {
				start, end := builder.GetRange()
				summedSize += end - start
			}
		}
	}
	// A preferred leader that has restarted needs this long to have the same sums.
	s.group.SetExtraHandbackDelay(min(time.Duration(summedSize/uint64(stepSize))*rebuildSlowdown*TickInterval, maxRebuildTime))
	return nil
}

// keepRangeReady does one step of summing what peer lacks of the stream of origin, or drops the sums if that is little.
func (s *shardReplica) keepRangeReady(peer, origin int, budget *int) error {
	ready, start := &s.readyNets[peer][origin], s.GetPeerOffset(peer, origin)
	switch {
	case s.GetNetLimit(origin) < start+readyLagFactor*s.host.Tuning.NetThreshold || !s.isOld(origin, start):
		*ready = summedRange{}
	case origin != s.host.region && start == 0:
		// No bound is known, and the sums of the whole history would not be reusable.
	case origin != s.host.region && (s.isBusyWithNets() || !s.isCutOff(peer)):
		// At a heal, every peer seems to lack the net changes that have just arrived. Summing those would delay the others.
	case !ready.isAbandoned:
		if err := s.moveRange(ready, origin, start, budget); err != nil || ready.builder == nil {
			return err
		}
		ready.builder.MergeRuns(budget)
	}
	return nil
}

func (s *shardReplica) isCutOff(peer int) bool {
	return s.GetClock() >= s.GetMarker(peer).Vector[peer]+uint64(s.host.Tuning.NetAge)
}

// RestoreState implements raftgroup.StateMachine.
func (s *shardReplica) RestoreState(state []byte) error {
	clear(s.readyNets[:])
	err := s.Ledger.RestoreState(state)
	s.clock.ObserveCommitted(s.GetClock(), s.host.now)
	return err
}

// isOld tells a peer that was cut off at offset from one that only has a window in flight.
func (s *shardReplica) isOld(origin int, offset uint64) bool {
	span := s.GetSpan(origin, offset)
	records, err := stream.ReadRecords(&span, offset, 64)
	if payload, _ := stream.SplitRecord(records); err == nil && len(payload) > 0 {
		return s.GetClock() >= ledger.GetTimestamp(payload)+uint64(s.host.Tuning.NetAge)
	}
	return true // Building the net change reports the fork or the read error.
}

// getNetBufferLength returns the number of additions that are sorted at a time. The default takes under 1 ms.
func (h *Host) getNetBufferLength() int { return h.Tuning.NetBatchSize / 16 }

// moveRange does one step of summing the records from start to the limit. It leaves the builder idle once it is there.
func (s *shardReplica) moveRange(net *summedRange, origin int, start uint64, budget *int) (err error) {
	limit := s.GetNetLimit(origin)
	if !net.isReusable(start, limit) {
		net.builder, err = s.NewNetBuilder(origin, start, s.host.getNetBufferLength())
	}
	if err == nil {
		err = net.builder.RunStep(budget)
	}
	if err != nil {
		return err
	}
	if span := s.GetSpan(origin, start); net.builder.CountVerbatimPostings() > s.host.Tuning.NetBatchSize &&
		span.GetEnd().Offset >= limit {
		s.host.counters["nets_abandoned"]++
		*net = summedRange{isAbandoned: true}
		return nil
	}
	if !net.builder.IsIdle() {
		return nil
	}
	if err := net.builder.MoveEnd(limit); err != nil {
		return err
	}
	if err := net.builder.MoveStart(start); err != nil {
		return err
	}
	return net.builder.RunStep(budget)
}
