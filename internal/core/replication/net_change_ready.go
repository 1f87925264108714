package replication

import (
	"errors"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

const (
	// readyLagFactor times Tuning.NetChangeThreshold is the lag from which a net change is kept ready. The stored offset of a
	// connected peer lags by up to one threshold, and a few more are quickly summed on demand.
	readyLagFactor = 3
	// storedLagFactor times Tuning.NetChangeThreshold is the lag from which the sums are stored too.
	storedLagFactor = 8
	// verbatimLimitFactor times Tuning.NetChangeBatchSize is the most postings that the net changes of all shards carry verbatim, unless there
	// are more shards than that. One cut applies them all, and a node may host every shard.
	verbatimLimitFactor = 4
)

// netChangeStallPeriod is how long after the first batch of a net change the replicas expect their leader to be slow.
const netChangeStallPeriod = 6 * time.Second

// ReadySums holds the net changes that a replica keeps ready for the peers that lag. It outlives the terms of leaders.
type ReadySums struct {
	turn   Environment
	ledger *ledger.Ledger
	// readyNetChanges is indexed by peer and origin.
	readyNetChanges [config.MaxRegions][config.MaxRegions]summedRange
	// netChangeFreeTime is when the ledger was last absorbing no net change.
	netChangeFreeTime time.Duration
	// files is indexed like readyNetChanges, and filled on demand.
	files        [config.MaxRegions][config.MaxRegions]*netchange.SumFile
	isRebuilding bool
	// backlogStarts is indexed like readyNetChanges. It saves a read at each tick, which would go to the archive in a long partition.
	backlogStarts [config.MaxRegions][config.MaxRegions]recordTime
	// backlogWorkingSets is indexed like readyNetChanges, and belongs to retainBacklogStart.
	backlogWorkingSets [config.MaxRegions][config.MaxRegions]archive.WorkingSet
}

// NewReadySums returns the empty sums of a replica.
func NewReadySums(environment Environment, state *ledger.Ledger) *ReadySums {
	return &ReadySums{turn: environment, ledger: state}
}

// Reset drops the sums, which a snapshot makes invalid.
func (s *ReadySums) Reset() { clear(s.readyNetChanges[:]) }

// IsRebuilding reports whether some sums have not yet reached the end of their stream, as after a restart.
func (s *ReadySums) IsRebuilding() bool { return s.isRebuilding }

// IsBusyWithNetChanges reports whether the shard has recently begun to absorb a net change.
func (s *ReadySums) IsBusyWithNetChanges() bool {
	return s.netChangeFreeTime < s.turn.Now && s.turn.Now < s.netChangeFreeTime+netChangeStallPeriod
}

// summedRange is the sums of a range of one origin's stream.
type summedRange struct {
	builder *netchange.Builder
	// isAbandoned means that the range holds too many postings that are no sums, as it does during an import. Its net
	// change would be no smaller than the records, and would have to fit in memory.
	isAbandoned bool
	// hasCaughtUp means that a ready range has once been summed to its end.
	hasCaughtUp bool
	workingSet  archive.WorkingSet
}

// recordTime is the timestamp of the record at an offset of a stream, or 0 if it is not known.
type recordTime struct {
	offset    uint64
	timestamp cut.Timestamp
}

// isReusable reports whether moving the range to the offsets from start to limit costs less than summing those.
func (r *summedRange) isReusable(start, limit uint64) bool {
	if r.builder == nil {
		return false
	}
	oldStart, oldEnd := r.builder.GetRange()
	return oldStart <= start && start <= oldEnd && start-oldStart <= limit-start
}

// Tick sums for the peers that lag: first this region's stream, and then the others, in case this region must relay them.
// Followers do it too: a heal can cause an election, and summing a long backlog takes longer than the convergence may.
//
// One step per tick keeps up with the payments and merges the runs. A backlog gets further steps from the recovery budget.
func (s *ReadySums) Tick() {
	if !s.ledger.History.IsAbsorbingNetChanges() {
		s.netChangeFreeTime = s.turn.Now
	}
	if s.runStep() {
		s.turn.Recovery.OfferStep(s.runStep)
	}
	for peer := range s.turn.RegionCount {
		for origin := range s.turn.RegionCount {
			s.offerFileStep(peer, origin)
			s.retainBacklogStart(peer, origin)
		}
	}
}

// retainBacklogStart keeps what a catch-up reads besides the sums: the records from the stored offset of peer to its exact one, or a
// backlog that is too short for ready sums.
func (s *ReadySums) retainBacklogStart(peer, origin int) {
	if s.isPeer(peer, origin) && s.ledger.History.GetArchive() != nil && s.ledger.Files.IsCurrent() {
		size := (readyLagFactor+1)*s.turn.Tuning.NetChangeThreshold + 2*netchange.ScanChunkSize
		err := s.ledger.History.GetArchive().RunAttempt(&s.backlogWorkingSets[peer][origin], func() error {
			return s.ledger.History.RetainBacklogStart(peer, origin, size, s.isCutOff(peer))
		})
		s.turn.RecordFailure(archive.IgnoreMiss(err))
	}
}

// isPeer reports whether this replica may have to send peer a net change of origin.
func (s *ReadySums) isPeer(peer, origin int) bool {
	lifecycles := s.ledger.History.GetLifecycles()
	return peer != origin && peer != s.turn.Region && lifecycles.IsMember(peer) && lifecycles.IsMember(s.turn.Region)
}

// runStep is a background.Step.
func (s *ReadySums) runStep() (hasMore bool) {
	if s.isRebuilding = false; !s.ledger.Files.IsCurrent() {
		s.Reset()
		return false
	}
	budget := s.turn.Tuning.NetChangeBatchSize
	for distance := range s.turn.RegionCount {
		origin := (s.turn.Region + distance) % s.turn.RegionCount
		for peer := range s.turn.RegionCount {
			if !s.isPeer(peer, origin) {
				continue
			}
			if err := s.keepRangeReady(peer, origin, &budget); errors.Is(err, netchange.ErrOwnershipUnknown) {
				continue // These sums wait for another region, so the replica does not count as rebuilding.
			} else if err != nil {
				s.turn.RecordFailure(archive.IgnoreMiss(err))
				return false
			}
			if ready := &s.readyNetChanges[peer][origin]; ready.builder != nil {
				s.isRebuilding = s.isRebuilding || !ready.hasCaughtUp
			}
		}
	}
	hasMore = budget <= 0
	for index := 0; index < s.turn.RegionCount*s.turn.RegionCount && !s.IsBusyWithNetChanges(); index++ {
		if builder := s.readyNetChanges[index/s.turn.RegionCount][index%s.turn.RegionCount].builder; builder != nil {
			builder.MergeRuns(&budget)
		}
	}
	return hasMore
}

// keepRangeReady does one step of summing what peer lacks of the stream of origin, or drops the sums if that is little.
func (s *ReadySums) keepRangeReady(peer, origin int, budget *int) error {
	ready, start := &s.readyNetChanges[peer][origin], s.ledger.History.GetPeerOffset(peer, origin)
	if s.files[peer][origin] == nil {
		s.files[peer][origin] = s.ledger.NetChanges.NewSumFile(peer, origin)
	}
	file := s.files[peer][origin]
	switch {
	case s.ledger.History.GetNetChangeLimit(origin) < start+readyLagFactor*s.turn.Tuning.NetChangeThreshold || !s.isOld(peer, origin, start):
		*ready = summedRange{}
		file.Remove()
	case origin != s.turn.Region && start == 0:
		// No bound is known, and the sums of the whole history would not be reusable.
	case origin != s.turn.Region && (s.IsBusyWithNetChanges() || !s.isCutOff(peer)):
		// At a heal, every peer seems to lack the net changes that have just arrived. Summing those would delay the others.
	case !ready.isAbandoned:
		stored := summedRange{builder: file.TakeBuilder(s.getNetChangeBufferLength())}
		if !ready.hasCaughtUp && stored.isReusable(start, s.ledger.History.GetNetChangeLimit(origin)) {
			s.turn.Counters["sums_loaded"]++
			*ready = stored
		}
		if err := s.moveRange(ready, origin, start, budget); err != nil || ready.builder == nil {
			return err
		}
		ready.hasCaughtUp = ready.hasCaughtUp || *budget > 0
	}
	return nil
}

func (s *ReadySums) offerFileStep(peer, origin int) {
	if s.hasFileStep(peer, origin) {
		s.turn.Background.OfferStep(func() bool {
			if s.hasFileStep(peer, origin) { // The recovery budget has run meanwhile.
				s.files[peer][origin].RunStep(s.readyNetChanges[peer][origin].builder)
			}
			return false
		})
	}
}

func (s *ReadySums) hasFileStep(peer, origin int) bool {
	builder := s.readyNetChanges[peer][origin].builder
	return builder != nil && s.files[peer][origin].HasStep(builder, storedLagFactor*s.turn.Tuning.NetChangeThreshold)
}

func (s *ReadySums) isCutOff(peer int) bool {
	return s.ledger.GetClock() >= s.ledger.History.GetMarker(peer).Vector[peer]+uint64(s.turn.Tuning.NetChangeAge)
}

// isOld tells a peer that was cut off at offset from one that only has a window in flight.
func (s *ReadySums) isOld(peer, origin int, offset uint64) bool {
	start := &s.backlogStarts[peer][origin]
	if start.offset != offset || start.timestamp == 0 {
		*start = recordTime{offset, s.readTimestamp(origin, offset)}
	}
	return s.ledger.GetClock() >= start.timestamp+uint64(s.turn.Tuning.NetChangeAge)
}

// readTimestamp returns the timestamp of the record at offset, or 0 if it cannot be read.
func (s *ReadySums) readTimestamp(origin int, offset uint64) cut.Timestamp {
	span := s.ledger.History.GetSpan(origin, offset)
	records, err := stream.ReadRecords(&span, offset, 64)
	if payload, _ := stream.SplitRecord(records); err == nil && len(payload) > 0 {
		return postings.GetTimestamp(payload)
	}
	return 0 // Building the net change reports the fork or the read error.
}

// getNetChangeBufferLength returns the number of additions that are sorted at a time. The default takes under 1 ms.
func (s *ReadySums) getNetChangeBufferLength() int { return s.turn.Tuning.NetChangeBatchSize / 16 }

// exceedsVerbatimLimit reports whether the net change of builder would stall its receiver.
func (s *ReadySums) exceedsVerbatimLimit(builder *netchange.Builder) bool {
	batchSize := s.turn.Tuning.NetChangeBatchSize
	return builder.IsOversized() || builder.CountVerbatimPostings() > max(batchSize, verbatimLimitFactor*batchSize/s.turn.ShardCount)
}

// moveRange does one step of summing the records from start to the limit. It leaves the builder idle once it is there.
func (s *ReadySums) moveRange(netChange *summedRange, origin int, start uint64, budget *int) error {
	return s.ledger.History.GetArchive().RunAttempt(&netChange.workingSet, func() error { return s.tryMoveRange(netChange, origin, start, budget) })
}

func (s *ReadySums) tryMoveRange(netChange *summedRange, origin int, start uint64, budget *int) error {
	limit := s.ledger.History.GetNetChangeLimit(origin)
	if !netChange.isReusable(start, limit) {
		builder, err := s.ledger.NetChanges.NewBuilder(origin, start, s.getNetChangeBufferLength())
		if err != nil {
			return err
		}
		netChange.builder = builder
	}
	if err := netChange.builder.RunStep(budget); err != nil {
		return err
	}
	if span := s.ledger.History.GetSpan(origin, start); s.exceedsVerbatimLimit(netChange.builder) && span.GetEnd().Offset >= limit {
		s.turn.Counters["nets_abandoned"]++
		*netChange = summedRange{isAbandoned: true}
		return nil
	}
	if !netChange.builder.IsIdle() {
		return nil
	}
	if err := netChange.builder.MoveEnd(limit); err != nil {
		return err
	}
	if err := netChange.builder.MoveStart(start); err != nil {
		return err
	}
	return netChange.builder.RunStep(budget)
}
