package replica

import "woodhaven.example/escrowdb/internal/cut"

// relayStepDivisor: a leader sums this fraction of Tuning.NetBatchSize per TickInterval for the net changes that it may
// have to relay. The default of 3.3 MB/s is five times a shard's peak, and keeps a new leader's backlog from taking its core.
const relayStepDivisor = 4

// offsetBound is a lower bound on a peer's offset in another origin's stream. It follows from the peer's markers, which
// every replica applies, so a leader that is elected during a partition has it too. It is volatile, and a wrong bound
// would only cost time.
type offsetBound struct {
	// offset is 0 while no bound is known.
	offset uint64
	// nextOffset is a bound once the peer has applied a timestamp of the origin above nextTimestamp.
	nextOffset    uint64
	nextTimestamp cut.Timestamp
}

// keepRelayedNetsReady does stepCount ticks' work of summing other origins' streams for the peers that are cut off, in
// case only the link to this region heals. Followers do not sum, since they may share a core with other shards' leaders.
func (s *shardReplica) keepRelayedNetsReady(stepCount int) error {
	budget := stepCount * s.host.Tuning.NetBatchSize / relayStepDivisor
	for peer := range s.host.regionCount {
		applied := s.GetMarker(peer).Vector
		for origin := range s.host.regionCount {
			if peer == origin || peer == s.host.region || origin == s.host.region {
				continue
			}
			bound := &s.offsetBounds[peer][origin]
			if applied[origin] > bound.nextTimestamp {
				*bound = offsetBound{bound.nextOffset, s.GetNetLimit(origin), s.GetMarker(origin).Vector[origin]}
			}
			if s.leader != nil && bound.offset > 0 {
				if err := s.leader.replication.sumRelayedRange(peer, origin, bound.offset, &budget); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (r *replication) sumRelayedRange(peer, origin int, start uint64, budget *int) error {
	ready := &r.outgoing[peer][origin].readyNet
	if ready.builder == nil && r.links.isDirect(peer) {
		ready.isAbandoned = false
		return nil
	}
	return r.replica.keepRangeReady(ready, origin, start, budget)
}
