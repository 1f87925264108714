package replica

import (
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

// keepNetsReady does one tick's work of summing this region's stream for the peers that lag. Followers do it too: a heal
// can cause an election, and summing a long backlog takes longer than the convergence may.
func (s *shardReplica) keepNetsReady() error {
	origin, tuning := s.host.region, &s.host.Tuning
	stepCount := int(min(max((s.host.now-s.readyTime)/TickInterval, 1), maxReadyStepCount))
	budget := stepCount * readyStepFactor * tuning.NetBatchSize
	s.readyTime = s.host.now
	if !s.IsCurrent() {
		clear(s.readyNets[:])
		return nil
	}
	for peer := range s.host.regionCount {
		if peer == origin {
			continue
		}
		if err := s.keepRangeReady(&s.readyNets[peer], origin, s.GetPeerOffset(peer), &budget); err != nil {
			return err
		}
	}
	return s.keepRelayedNetsReady(stepCount)
}

// keepRangeReady does one step of summing the stream of origin from start, or empties ready if that lag is short.
func (s *shardReplica) keepRangeReady(ready *summedRange, origin int, start uint64, budget *int) error {
	if s.GetNetLimit(origin) < start+readyLagFactor*s.host.Tuning.NetThreshold || !s.isOld(origin, start) {
		*ready = summedRange{}
	} else if !ready.isAbandoned {
		if err := s.moveRange(ready, origin, start, budget); err != nil {
			return err
		}
	}
	if ready.builder != nil {
		ready.builder.MergeRuns(budget)
	}
	return nil
}

// RestoreState implements raftgroup.StateMachine.
func (s *shardReplica) RestoreState(state []byte) error {
	clear(s.readyNets[:])
	return s.Ledger.RestoreState(state)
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
