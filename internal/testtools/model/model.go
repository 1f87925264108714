// Package model is a randomized model of the replication protocol: shares, streams, timestamps, cuts, snapshots,
// barriers, payment IDs, net changes and backfill.
//
// It shares no code with the server. A Raft group is one atomic state, and a message is a step that may happen late or
// never, so a run explores orders that the simulator's timers make rare. Each Mutation removes one rule, and must make
// some run fail.
package model

import (
	"fmt"
	"math/rand/v2"
)

const (
	regionCount  = 3
	shardCount   = 2
	accountCount = 4
	// openingShare is the first share of every account in every region.
	openingShare = 5
	stepCount    = 1500
	// settleRoundCount bounds the rounds of fair scheduling that convergence may take.
	settleRoundCount = 16
	// unlimitedStep exceeds every timestamp.
	unlimitedStep = 1 << 30
)

// Mutation names a rule that a run omits. The zero value is the real protocol.
type Mutation string

// The mutations of cuts, reads and IDs, then those of catch-up.
const (
	NoDependencyCheck       Mutation = "adopt a cut before its dependencies are received"
	ReceiptByOneShard       Mutation = "adopt a cut that one shard has received"
	NoCreditWait            Mutation = "close a timestamp before its credits are committed"
	NoRelay                 Mutation = "take a stream from its origin only"
	NoClockCatchUp          Mutation = "do not raise slow clocks with a cut"
	NoSnapshotWait          Mutation = "read a snapshot below the shard's newest posting"
	NoSnapshotUndo          Mutation = "read a snapshot without undoing later postings"
	NoBarrierWait           Mutation = "pass a barrier before a cut covers its answer"
	NoForwarding            Mutation = "execute a retry that the local history lacks"
	NoFloor                 Mutation = "let a cut split a net change"
	NoDiscard               Mutation = "never discard a staged net change"
	NoEpochCheck            Mutation = "plan with a report of a discarded net change"
	NoNetChangeRelay        Mutation = "relay only the history"
	NoOverlapSubtraction    Mutation = "stage a relayed net change without subtracting its overlap"
	SumStagedPostings       Mutation = "net postings that the relay has not applied"
	BackfillChangesShares   Mutation = "apply a backfilled posting to the shares"
	SnapshotAcrossNetChange Mutation = "undo a snapshot across a net change"
	LimitOneOrigin          Mutation = "limit the advance of only one of a cut's components"
)

// Mutations lists every Mutation.
var Mutations = []Mutation{
	NoDependencyCheck, ReceiptByOneShard, NoCreditWait, NoRelay, NoClockCatchUp, NoSnapshotWait, NoSnapshotUndo,
	NoBarrierWait, NoForwarding, NoFloor, NoDiscard, NoEpochCheck, NoNetChangeRelay, NoOverlapSubtraction, SumStagedPostings,
	BackfillChangesShares, SnapshotAcrossNetChange, LimitOneOrigin,
}

// vector holds one timestamp per origin.
type vector [regionCount]int

func (v vector) covers(other vector) bool { return v.merge(other) == v }

func (v vector) merge(other vector) vector {
	for origin := range v {
		v[origin] = max(v[origin], other[origin])
	}
	return v
}

type cut struct {
	number, clock, epoch int
	vector               vector
}

// shares is indexed by account and region. It stands for a state or for an addition to one.
type shares [accountCount][regionCount]int

func (s *shares) add(other *shares, sign int) {
	for account := range s {
		for region := range s[account] {
			s[account][region] += sign * other[account][region]
		}
	}
}

// record is a posting, or a marker if marker is set.
type record struct {
	origin, timestamp int
	// paymentID is 0 for a grant and a credit.
	paymentID int
	changes   shares
	// inflow is the money that enters from outside.
	inflow int
	marker *cut
	// dependencies is the cut that the origin's shard had applied. A credit has none of its own.
	dependencies vector
}

// world is the state of one run.
type world struct {
	random   *rand.Rand
	mutation Mutation
	regions  [regionCount]*region
	// isBlocked is indexed by both ends of a link.
	isBlocked [regionCount][regionCount]bool
	payments  []payment
	counters  map[string]int
}

// violation is the panic value that ends a run.
type violation struct{ error }

func require(condition bool, format string, arguments ...any) {
	if !condition {
		panic(violation{fmt.Errorf(format, arguments...)})
	}
}

// Run executes the run that seed selects, and adds its event counts to counters. It returns the first broken promise.
func Run(seed uint64, mutation Mutation, counters map[string]int) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			broken, isViolation := cause.(violation)
			if !isViolation {
				panic(cause)
			}
			err = broken.error
		}
	}()
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), mutation: mutation, counters: counters}
	for index := range w.regions {
		w.regions[index] = newRegion(w, index)
	}
	for range 1 + w.random.IntN(stepCount) {
		w.runStep()
	}
	isolated := w.random.IntN(regionCount)
	w.isolateRegion(isolated)
	w.requireConvergence(isolated)
	w.isolateRegion(-1)
	w.requireConvergence(-1)
	w.requireCompleteHistory()
	return nil
}

// drawStep returns a step for limitVector.
func (w *world) drawStep(mayLimit bool) int {
	if mayLimit && w.random.IntN(2) == 0 {
		return w.random.IntN(30)
	}
	return unlimitedStep
}

func (w *world) isolateRegion(isolated int) {
	for from := range regionCount {
		for to := range regionCount {
			w.isBlocked[from][to] = from == isolated || to == isolated
		}
	}
}

func (w *world) runStep() {
	home := w.regions[w.random.IntN(regionCount)]
	target, origin := home.shards[w.random.IntN(shardCount)], w.random.IntN(regionCount)
	peer := w.regions[w.random.IntN(regionCount)].shards[target.index]
	switch draw := w.random.IntN(100); {
	case draw < 10:
		w.submitPayment(target)
	case draw < 12:
		w.retryPayment(home)
	case draw < 17:
		target.deliverCredit()
	case draw < 33:
		home.inbox = append(home.inbox, target.buildReport())
	case draw < 48:
		home.receiveReport(w.random.IntN(len(home.inbox) + 1))
	case draw < 56:
		home.planCut(w.random.IntN(4) == 0, w.drawStep(true))
	case draw < 70:
		target.applyCut()
	case draw < 85:
		target.receiveRecords(peer, origin, 1+w.random.IntN(8))
	case draw < 91:
		target.receiveNetChange(peer, origin)
	case draw < 92:
		target.receiveBackfill(peer, origin, 1+w.random.IntN(4))
	case draw < 95:
		home.continueSnapshot()
	case draw < 97:
		target.continueBarrier(peer)
	default:
		w.injectFault(target, peer)
	}
}

func (w *world) injectFault(target, peer *shard) {
	switch from, to := target.region.index, peer.region.index; w.random.IntN(5) {
	case 0:
		target.clock += w.random.IntN(50)
	case 1:
		target.region.planner = planner{}
	case 2:
		target.region.planner.isDiscardRequested = true
	default:
		isBlocked := w.random.IntN(3) == 0
		w.isBlocked[from][to], w.isBlocked[to][from] = isBlocked, isBlocked
	}
}

// requireConvergence schedules fairly, and then requires that the regions other than isolated have applied a new
// posting of each other. No cut is forced, so it also checks that a waiting posting causes the cuts that it needs.
func (w *world) requireConvergence(isolated int) {
	for _, home := range w.regions {
		home.shards[0].post(&record{timestamp: home.shards[0].nextTimestamp()})
	}
	for round := range settleRoundCount {
		for _, home := range w.regions {
			for _, target := range home.shards {
				w.settleShard(target, isolated, round)
			}
			for len(home.inbox) > 0 {
				home.receiveReport(0)
			}
			// An idle region cuts once a second.
			home.planCut(round%4 == 3, w.drawStep(round < settleRoundCount/2))
		}
	}
	for _, home := range w.regions {
		for _, origin := range w.regions {
			for index, target := range home.shards {
				latest := origin.shards[index].logs[origin.index].latest
				require(home.index == isolated || origin.index == isolated || target.cut.vector[origin.index] >= latest,
					"region %d has applied origin %d up to timestamp %d of %d", home.index, origin.index, target.cut.vector[origin.index], latest)
			}
		}
	}
}

func (w *world) settleShard(target *shard, isolated, round int) {
	for isBusy := true; isBusy; {
		isBusy = target.deliverCredit() || target.applyCut()
	}
	for _, other := range w.regions {
		peer := other.shards[target.index]
		for origin := range regionCount {
			// Every stream has had time to flow, so a net change is needed only where the peer lacks the history.
			if !target.receiveRecords(peer, origin, stepCount) && round > 0 {
				target.receiveNetChange(peer, origin)
			}
			// Balances must converge without history.
			if isolated < 0 && round > settleRoundCount/2 {
				target.receiveBackfill(peer, origin, stepCount)
			}
			if staged := target.logs[origin].staged; staged != nil && target.isStuck(peer, origin) {
				target.region.planner.isDiscardRequested = true
			}
		}
	}
	target.region.inbox = append(target.region.inbox, target.buildReport())
}

// requireCompleteHistory requires every posting exactly once in every region's history.
func (w *world) requireCompleteHistory() {
	for _, home := range w.regions {
		for index, target := range home.shards {
			counts := map[*record]int{}
			for _, posting := range target.arrivals {
				counts[posting]++
			}
			for _, origin := range w.regions {
				for _, posting := range origin.shards[index].logs[origin.index].records {
					require(posting.marker != nil || counts[posting] == 1, "region %d has a posting %d times", home.index, counts[posting])
				}
			}
		}
	}
}

// sumPostings returns the true shares and inflow of a shard's accounts at a cut, from the origins' own streams.
func (w *world) sumPostings(shardIndex int, at vector) (sum shares, inflow int) {
	sum = newOpeningShares(shardIndex)
	for _, origin := range w.regions {
		for _, posting := range origin.shards[shardIndex].logs[origin.index].records {
			if posting.timestamp <= at[origin.index] {
				sum.add(&posting.changes, 1)
				inflow += posting.inflow
			}
		}
	}
	return sum, inflow
}

func newOpeningShares(shardIndex int) (opening shares) {
	for account := shardIndex; account < accountCount; account += shardCount {
		for region := range regionCount {
			opening[account][region] = openingShare
		}
	}
	return opening
}
