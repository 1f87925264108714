package model

import "slices"

// payment is a confirmed request. Its ID is its index in world.payments plus 1.
type payment struct {
	owner, shard int
}

// submitPayment makes a deposit, withdrawal, grant or transfer, as far as the local share covers it.
func (w *world) submitPayment(target *shard) {
	origin, account := target.region.index, target.index+shardCount*w.random.IntN(accountCount/shardCount)
	posting := &record{timestamp: target.nextTimestamp()}
	amount := w.random.IntN(target.shares[account][origin] + 1)
	posting.changes[account][origin] = -amount
	switch kind, payee := w.random.IntN(8), w.random.IntN(accountCount); {
	case kind == 0:
		posting.inflow = 1 + w.random.IntN(openingShare)
		posting.changes[account][origin] = posting.inflow
	case kind == 1:
		posting.inflow = -amount
	case kind < 5:
		posting.changes[account][w.random.IntN(regionCount)] += amount
	case payee%shardCount == target.index:
		posting.changes[payee][origin] += amount
	default:
		credit := &record{timestamp: posting.timestamp}
		credit.changes[payee][origin] = amount
		target.credits = append(target.credits, credit)
	}
	w.payments = append(w.payments, payment{origin, target.index})
	posting.paymentID = len(w.payments)
	target.post(posting)
}

// retryPayment repeats a payment in any region, which answers from its history or forwards it to the owner.
func (w *world) retryPayment(home *region) {
	if len(w.payments) == 0 {
		return
	}
	paymentID := 1 + w.random.IntN(len(w.payments))
	retried := w.payments[paymentID-1]
	hasPayment := func(decider *region) bool {
		return slices.ContainsFunc(decider.shards[retried.shard].arrivals,
			func(posting *record) bool { return posting.paymentID == paymentID })
	}
	if !hasPayment(home) && w.mutation != NoForwarding {
		home = w.regions[retried.owner]
	}
	require(hasPayment(home), "region %d executes payment %d again", home.index, paymentID)
}

// snapshot is a read of all accounts. It collects each shard's position, chooses a cut, and reads each shard there.
type snapshot struct {
	// confirmed holds the timestamps of the region's postings that preceded the request.
	confirmed int
	required  cut
	floors    []int
	chosen    *cut
	readCount int
	// total is the sum of the balances read, less the inflow at the cut.
	total int
}

func (r *region) continueSnapshot() {
	read := r.snapshot
	switch {
	case read == nil:
		r.snapshot = new(snapshot)
		for _, target := range r.shards {
			r.snapshot.confirmed = max(r.snapshot.confirmed, target.logs[r.index].latest)
		}
	case len(read.floors) < shardCount:
		target := r.shards[len(read.floors)]
		read.floors, read.required.number = append(read.floors, len(target.arrivals)), max(read.required.number, target.cut.number)
		if r.mutation != NoSnapshotWait {
			read.required.vector[r.index] = max(read.required.vector[r.index], target.logs[r.index].latest)
		}
	case read.chosen == nil:
		if applied := r.shards[0].cut; applied.number >= read.required.number && applied.vector.covers(read.required.vector) {
			read.chosen = &applied
			require(applied.vector[r.index] >= read.confirmed, "a snapshot in region %d lacks a confirmed posting", r.index)
		}
	case read.readCount < shardCount:
		r.readShard(r.shards[read.readCount])
	default:
		require(read.total == accountCount*regionCount*openingShare, "a snapshot in region %d sums to %d", r.index, read.total)
		r.snapshot = nil
		r.counters["snapshots"]++
	}
}

// readShard undoes the arrivals since the shard's position that the chosen cut does not cover.
func (r *region) readShard(target *shard) {
	read := r.snapshot
	if target.cut.number < read.chosen.number {
		return
	}
	if !read.chosen.vector.covers(target.netChangeFloors) && r.mutation != SnapshotAcrossNetChange {
		r.snapshot = nil
		r.counters["snapshots_restarted"]++
		return
	}
	actual := target.shares
	for _, posting := range target.arrivals[read.floors[target.index]:] {
		if posting.timestamp > read.chosen.vector[posting.origin] && r.mutation != NoSnapshotUndo {
			actual.add(&posting.changes, -1)
		}
	}
	expected, inflow := r.sumPostings(target.index, read.chosen.vector)
	require(actual == expected, "a snapshot in region %d has the shares %v, expected %v", r.index, actual, expected)
	read.readCount, read.total = read.readCount+1, read.total-inflow
	for _, accountShares := range actual {
		for _, share := range accountShares {
			require(share >= 0, "a snapshot in region %d has the share %d", r.index, share)
			read.total += share
		}
	}
}

// barrier is one peer's part of a barrier.
type barrier struct {
	peer *shard
	// confirmed holds the peer's own records when the request arrived.
	confirmed  []*record
	isAnswered bool
	answer     int
}

// continueBarrier requires that a shard which has passed a barrier includes what the peer confirmed before it.
func (s *shard) continueBarrier(peer *shard) {
	if s.barrier == nil {
		s.barrier = &barrier{peer: peer, confirmed: peer.logs[peer.region.index].records}
		return
	}
	origin := s.barrier.peer.region.index
	switch {
	case !s.barrier.isAnswered:
		s.barrier.isAnswered, s.barrier.answer = true, s.barrier.peer.logs[origin].latest
	case s.cut.vector[origin] >= s.barrier.answer || s.mutation == NoBarrierWait:
		for _, posting := range s.barrier.confirmed {
			require(posting.marker != nil || posting.timestamp <= s.cut.vector[origin],
				"a barrier in region %d lacks a posting of region %d", s.region.index, origin)
		}
		s.barrier = nil
		s.counters["barriers"]++
	}
}
