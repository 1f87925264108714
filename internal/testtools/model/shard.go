package model

import (
	"math"
	"slices"
)

// shard is the committed state of one shard in one region.
type shard struct {
	*world
	region *region
	index  int

	clock int
	cut   cut
	logs  [regionCount]originLog
	// credits are not committed at their payees yet, oldest first.
	credits  []*record
	shares   shares
	arrivals []*record
	// netChangeFloors holds, by origin, the floor of the last applied net change.
	netChangeFloors vector
	barrier         *barrier
}

type originLog struct {
	// records is nil where a net change has been applied and the history has not arrived.
	records []*record
	latest  int
	marker  cut
	applied []netChange
	staged  *stagedNetChange
}

func (s *shard) nextTimestamp() int {
	s.clock++
	return s.clock
}

func (s *shard) post(posting *record) {
	log := &s.logs[s.region.index]
	posting.origin, posting.dependencies = s.region.index, s.cut.vector
	log.records, log.latest = append(log.records, posting), max(log.latest, posting.timestamp)
	s.applyPosting(posting)
}

func (s *shard) applyPosting(posting *record) {
	s.shares.add(&posting.changes, 1)
	s.arrivals = append(s.arrivals, posting)
}

// deliverCredit commits the oldest credit at the other shard.
func (s *shard) deliverCredit() bool {
	if len(s.credits) == 0 {
		return false
	}
	payee, credit := s.region.shards[1-s.index], s.credits[0]
	s.credits, payee.clock = s.credits[1:], max(payee.clock, credit.timestamp)
	payee.post(credit)
	credit.dependencies = vector{}
	return true
}

func (s *shard) canReceive(peer *shard, origin int) bool {
	return origin != s.region.index && peer != s && !s.isBlocked[s.region.index][peer.region.index] &&
		(s.mutation != NoRelay || peer.region.index == origin)
}

// getCursor returns the offset of the next record that the shard takes.
func (l *originLog) getCursor() int {
	if l.staged != nil {
		return l.staged.end + len(l.staged.tail)
	}
	return len(l.records)
}

// receiveRecords stages at most limit records from peer, and reports whether peer had any.
func (s *shard) receiveRecords(peer *shard, origin, limit int) (received bool) {
	log, source := &s.logs[origin], peer.logs[origin].records
	for ; s.canReceive(peer, origin) && limit > 0 && log.getCursor() < len(source) && source[log.getCursor()] != nil; limit-- {
		if next := source[log.getCursor()]; log.staged != nil {
			log.staged.tail = append(log.staged.tail, next)
		} else {
			log.appendRecord(next)
		}
		received = true
	}
	return received
}

func (l *originLog) appendRecord(next *record) {
	if l.records = append(l.records, next); next.marker != nil {
		l.marker = *next.marker
	} else {
		l.latest = max(l.latest, next.timestamp)
	}
}

func (s *shard) applyCut() bool {
	if s.cut.number == len(s.region.cuts) {
		return false
	}
	next := s.region.cuts[s.cut.number]
	for origin := range s.logs {
		log := &s.logs[origin]
		if s.clock = max(s.clock, next.vector[origin]); origin == s.region.index {
			continue
		}
		if log.staged != nil && next.vector[origin] > log.marker.vector[origin] {
			s.applyNetChange(origin)
		}
		for offset, posting := range log.records {
			if posting != nil && posting.marker == nil && !log.isNetted(offset) &&
				posting.timestamp > s.cut.vector[origin] && posting.timestamp <= next.vector[origin] {
				required := posting.dependencies
				required[s.region.index] = 0
				require(next.vector.covers(required), "cut %v of region %d lacks the dependencies %v", next.vector, s.region.index, required)
				s.applyPosting(posting)
			}
		}
		if next.epoch != s.cut.epoch && log.staged != nil {
			log.staged = nil
			s.counters["nets_discarded"]++
		}
	}
	if s.cut = next; s.mutation != NoClockCatchUp {
		s.clock = max(s.clock, next.clock)
	}
	s.clock++
	s.logs[s.region.index].appendRecord(&record{marker: &next, timestamp: next.vector[s.region.index]})
	s.requireExactShares()
	return true
}

// requireExactShares requires that the shares are those of the cut and the region's own postings, and not negative.
func (s *shard) requireExactShares() {
	at := s.cut.vector
	at[s.region.index] = math.MaxInt
	expected, _ := s.sumPostings(s.index, at)
	require(s.shares == expected, "region %d has the shares %v at cut %v, expected %v", s.region.index, s.shares, s.cut.vector, expected)
	for account := range s.shares {
		require(slices.Min(s.shares[account][:]) >= 0, "account %d has the shares %v in region %d", account, s.shares[account],
			s.region.index)
	}
}

func (s *shard) buildReport() report {
	built := report{shard: s.index, closed: s.clock, clock: s.clock, epoch: s.cut.epoch}
	if len(s.credits) > 0 && s.mutation != NoCreditWait {
		built.closed = s.credits[0].timestamp - 1
	}
	for origin, log := range s.logs {
		built.latest[origin], built.markers[origin] = log.latest, log.marker
		if log.staged == nil {
			continue
		}
		built.latest[origin] = log.staged.floor
		for _, next := range log.staged.tail {
			if built.latest[origin] = max(built.latest[origin], next.timestamp); next.marker != nil {
				built.netChanges[origin] = netChangeReport{floor: log.staged.floor, marker: *next.marker}
			}
		}
	}
	return built
}
