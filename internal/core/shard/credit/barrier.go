package credit

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/hub"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxRoundsInFlight makes the rounds slow down with their answers, so that they do not add to an overload.
	maxRoundsInFlight = 5
	// maxUnappliedEnds bounds the answers that are kept for a shard whose credits do not arrive.
	maxUnappliedEnds = 64
)

// Log is the Raft group of a leader.
type Log interface {
	// Read calls serve once the ledger includes everything that was committed before the call.
	Read(serve func())
	GetTerm() uint64
}

// Barrier tells a shard's leader when it has the credits of the transfers that other shards of its region have confirmed.
//
// A transfer is confirmed when its debit commits, so its credit may still be in the source shard's credit stream. In a
// round, the Barrier asks every source for the committed end of that stream. The round has passed once the ledger has applied
// those offsets. All requests that arrived before a round started share it, and a passed round implies the earlier ones.
// A request for one account resumes a Raft round earlier, when those credits have arrived, if none of them is for that account.
//
// A round alone does not make the live state linearizable, which may by then have a later debit without an earlier credit.
// So every round lists the watched accounts, and a source confirms a transfer to one only after its credit. Once a round
// that lists an account has passed, the live state has every confirmed transfer to it. watchList is the source's side.
//
// Rounds start once the shard has committed version.V4, so that every later leader runs them too. Until a source gets its
// first round, it treats every account as watched. journal/one-commit.md has the argument and the measurements.
type Barrier struct {
	turn    Environment
	ledger  *ledger.Ledger
	log     Log
	credits *Exchange

	// The credits of arrivedRound have arrived, and those of passedRound are applied.
	requestedRound, startedRound, arrivedRound, passedRound uint64
	// startTime is that of startedRound. isRepeatDue means that a source may not have accepted it.
	startTime   time.Duration
	isRepeatDue bool
	// sources is indexed by shard.
	sources []source
	// rounds has the waiters of each round, in ascending order of round.
	rounds []*roundQueue
	// spareQueue, unless nil, is empty and keeps its capacity for the next round.
	spareQueue *roundQueue
	watches    map[postings.AccountKey]*watch
}

type source struct {
	arrivedRound, passedRound uint64
	// unappliedEnds is in ascending order of round.
	unappliedEnds []*wire.CreditEnd
	// seenTerm is the source's newest known term, and confirmedTerm the newest after which this leader has passed a quorum round.
	seenTerm, confirmedTerm uint64
}

type roundQueue struct {
	round   uint64
	waiters waitqueue.Queue[roundWaiter]
}

type roundWaiter struct {
	round uint64
	// key is UnknownKey if the waiter needs the credits to all accounts.
	key      postings.AccountKey
	deadline time.Duration
	// expire may be nil.
	resume, expire func()
}

// watch is in effect once round has passed.
type watch struct {
	round     uint64
	userCount int
}

// NewBarrier returns the Barrier of the term of credits.
func NewBarrier(credits *Exchange) *Barrier {
	return &Barrier{
		turn: credits.turn, ledger: credits.ledger, log: credits.log, credits: credits,
		sources: make([]source, credits.turn.ShardCount), watches: map[postings.AccountKey]*watch{},
	}
}

func (b *Barrier) isEnabled() bool { return len(b.sources) > 1 && b.ledger.GetVersion() >= version.V4 }

func (b *Barrier) requestRound() uint64 {
	b.requestedRound = b.startedRound + 1
	return b.requestedRound
}

// AwaitRound calls resume once the ledger has everything that the region confirmed before the call. It drops resume after deadline.
func (b *Barrier) AwaitRound(deadline time.Duration, resume func()) {
	b.awaitAccount(UnknownKey, deadline, resume)
}

// awaitAccount is AwaitRound for the credits to the account with key.
func (b *Barrier) awaitAccount(key postings.AccountKey, deadline time.Duration, resume func()) {
	b.addWaiter(roundWaiter{round: b.requestRound(), key: key, deadline: deadline, resume: resume})
}

func (b *Barrier) hasCredits(waiter roundWaiter) bool {
	return waiter.round <= b.passedRound || waiter.round <= b.arrivedRound && waiter.key != UnknownKey && !b.credits.hasUncommittedCredit(waiter.key)
}

func (b *Barrier) addWaiter(waiter roundWaiter) {
	b.log.Read(func() {
		if b.hasCredits(waiter) || !b.isEnabled() {
			waiter.resume()
		} else {
			b.getRoundQueue(waiter.round).waiters.AddItem(waiter, waiter.deadline)
		}
	})
}

func (b *Barrier) getRoundQueue(round uint64) *roundQueue {
	index := len(b.rounds)
	for ; index > 0 && b.rounds[index-1].round >= round; index-- {
		if b.rounds[index-1].round == round {
			return b.rounds[index-1]
		}
	}
	queue := b.spareQueue
	if b.spareQueue = nil; queue == nil {
		queue = &roundQueue{waiters: waitqueue.Queue[roundWaiter]{OnExpiry: expireWaiter}}
	}
	queue.round, b.rounds = round, slices.Insert(b.rounds, index, queue)
	return queue
}

func expireWaiter(waiter roundWaiter) {
	if waiter.expire != nil {
		waiter.expire()
	}
}

// WatchAccount calls resume once the live state of an account is linearizable, which it stays until release is called. It
// drops resume after deadline.
func (b *Barrier) WatchAccount(key postings.AccountKey, deadline time.Duration, resume func(release func())) {
	shared := b.watches[key]
	if shared == nil {
		shared = &watch{round: b.requestRound()}
		b.watches[key] = shared
	}
	shared.userCount++
	release := func() {
		if shared.userCount--; shared.userCount == 0 {
			delete(b.watches, key)
			b.requestRound()
		}
	}
	b.addWaiter(roundWaiter{round: shared.round, key: key, deadline: deadline, resume: func() { resume(release) }, expire: release})
}

// ReadAccount calls respond at a moment when the live state of an account is linearizable. If the account does not change
// during a round, it was complete when the read arrived. Otherwise the read watches it.
func (b *Barrier) ReadAccount(key postings.AccountKey, deadline time.Duration, respond func()) {
	if b.watches[key] != nil {
		b.readWatched(key, deadline, respond)
		return
	}
	changeCount := b.countChanges(key)
	b.awaitAccount(key, deadline, func() {
		if b.countChanges(key) == changeCount || !b.isEnabled() {
			respond()
		} else {
			b.readWatched(key, deadline, respond)
		}
	})
}

// CheckAccount is a faster ReadAccount for a caller that has just copied the account's state. It calls useCopy after a round in
// which no credit has arrived, since the copy was then complete. Otherwise it watches the account, and calls respond.
func (b *Barrier) CheckAccount(key postings.AccountKey, deadline time.Duration, useCopy, respond func()) {
	if b.watches[key] != nil {
		b.readWatched(key, deadline, respond)
		return
	}
	arrivalCount := b.ledger.History.GetArrivalCount()
	b.awaitAccount(key, deadline, func() {
		hasCredit, err := b.ledger.History.MayHaveCreditSince(key, arrivalCount)
		if b.turn.RecordFailure(archive.IgnoreMiss(err)); hasCredit {
			b.readWatched(key, deadline, respond)
		} else {
			useCopy()
		}
	})
}

// countChanges returns a number that rises with every change of an account. A net change adds no posting.
func (b *Barrier) countChanges(key postings.AccountKey) uint64 {
	return b.ledger.Accounts.GetPostingCount(key) + uint64(b.ledger.History.CountAppliedNetChanges())
}

func (b *Barrier) readWatched(key postings.AccountKey, deadline time.Duration, respond func()) {
	b.turn.Counters["watched_reads"]++
	b.WatchAccount(key, deadline, func(release func()) {
		respond()
		release()
	})
}

// Flush resumes the waiters for which this turn has brought the last answer or credit. It precedes the work that those may add to.
func (b *Barrier) Flush() {
	if b.credits.hasArrival {
		b.ObserveApplied()
	}
	if b.isEnabled() {
		b.confirmTerms()
	}
}

// confirmTerms passes a quorum round after each election in a source, whose new leader accepts no round before that.
func (b *Barrier) confirmTerms() {
	for shard := range b.sources {
		if peer, term := &b.sources[shard], b.turn.Leaders[shard].Term; term > peer.seenTerm && shard != b.ledger.GetShard() {
			peer.seenTerm = term
			b.log.Read(func() {
				peer.confirmedTerm = max(peer.confirmedTerm, term)
				b.isRepeatDue = true
				b.requestRound()
			})
		}
	}
}

// RepeatRound makes the next round due at once if the last has not passed.
func (b *Barrier) RepeatRound() { b.isRepeatDue = b.isRepeatDue || b.requestedRound > b.passedRound }

// NeedsAnswer reports whether a round is due. One is repeated after timing.LocalResendInterval, in case a message was lost.
func (b *Barrier) NeedsAnswer() bool {
	return b.requestedRound > b.passedRound && b.isEnabled() && (b.isRepeatDue || b.turn.IsDue(b.startTime+timing.LocalResendInterval) ||
		b.requestedRound > b.startedRound && b.startedRound-b.passedRound < maxRoundsInFlight)
}

// FillAnswer starts a round if one is due.
func (b *Barrier) FillAnswer(getEnvelope hub.EnvelopeGetter) {
	if !b.NeedsAnswer() {
		return
	}
	b.startedRound, b.startTime, b.isRepeatDue = b.startedRound+1, b.turn.Now, false
	b.turn.Counters["credit_rounds"]++
	keys := make([]uint32, 0, len(b.watches))
	for key := range b.watches {
		keys = append(keys, uint32(key))
	}
	slices.Sort(keys)
	for shard := range b.sources {
		if shard == b.ledger.GetShard() {
			continue
		}
		if envelope := getEnvelope(shard); envelope != nil {
			envelope.CreditRounds = append(envelope.CreditRounds, &wire.CreditRound{
				FromShard: uint32(shard), ToShard: uint32(b.ledger.GetShard()), Term: b.log.GetTerm(), Round: b.startedRound,
				SourceTerm: b.sources[shard].confirmedTerm, WatchedKeys: keys,
			})
		}
	}
}

// ReceiveEnd takes the answer to a round. Its FromShard must be in range.
func (b *Barrier) ReceiveEnd(end *wire.CreditEnd) {
	peer := &b.sources[end.FromShard]
	count := len(peer.unappliedEnds)
	if end.Term != b.log.GetTerm() || end.Round > b.startedRound || count > 0 && end.Round <= peer.unappliedEnds[count-1].Round {
		return
	}
	peer.unappliedEnds = append(peer.unappliedEnds[:min(count, maxUnappliedEnds-1)], end)
	b.credits.hasArrival = true
}

// ObserveApplied resumes the waiters whose credits have arrived or are applied.
func (b *Barrier) ObserveApplied() {
	arrivedRound, passedRound := b.startedRound, b.startedRound
	for shard := range b.sources {
		peer := &b.sources[shard]
		for len(peer.unappliedEnds) > 0 && peer.unappliedEnds[0].Offset <= b.ledger.GetCreditCursor(shard).Offset {
			peer.passedRound, peer.unappliedEnds = max(peer.passedRound, peer.unappliedEnds[0].Round), peer.unappliedEnds[1:]
		}
		for _, end := range peer.unappliedEnds {
			if end.Offset <= b.credits.peers[shard].proposed.Offset {
				peer.arrivedRound = max(peer.arrivedRound, end.Round)
			}
		}
		if shard != b.ledger.GetShard() {
			arrivedRound, passedRound = min(arrivedRound, max(peer.arrivedRound, peer.passedRound)), min(passedRound, peer.passedRound)
		}
	}
	if b.credits.hasArrival = false; arrivedRound > b.arrivedRound || passedRound > b.passedRound {
		b.arrivedRound, b.passedRound = arrivedRound, passedRound
		b.PollWaiters()
	}
}

// PollWaiters drops the waiters that have expired, and resumes those that have their credits.
// It relies on Log.Read never calling back at once, so that no waiter is added meanwhile.
func (b *Barrier) PollWaiters() {
	b.rounds = slices.DeleteFunc(b.rounds, func(queue *roundQueue) bool {
		if queue.round <= b.arrivedRound {
			queue.waiters.Poll(b.turn.Now, b.tryResume)
		} else {
			queue.waiters.ExpireItems(b.turn.Now)
		}
		if queue.waiters.CountItems() > 0 {
			return false
		}
		b.spareQueue = queue
		return true
	})
}

func (b *Barrier) tryResume(waiter roundWaiter) bool {
	hasCredits := b.hasCredits(waiter)
	if hasCredits {
		waiter.resume()
	}
	return hasCredits
}
