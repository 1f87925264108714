package credit

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxRoundsInFlight makes the rounds slow down with their answers, so that they do not add to an overload.
	maxRoundsInFlight = 5
	// maxUnappliedEnds bounds the answers that are kept for a shard whose credits do not arrive.
	maxUnappliedEnds = 64
	// minCarryingPeriodFactor is in multiples of Tuning.BusyRoundInterval; see getPeriod.
	minCarryingPeriodFactor = 5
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
// So a source may skip rounds: each is asked on its own schedule, with the number of the newest round.
//
// A round alone does not make the live state linearizable, which may by then have a later debit without an earlier credit.
// So every round lists the watched accounts, and a source confirms a transfer to one only after its credit. Once a round
// that lists an account has passed, the live state has every confirmed transfer to it. watchList is the source's side.
//
// Rounds start once the shard has committed version.V4, so that every later leader runs them too. Until a source gets its
// first round, it treats every account as watched. journal/one-commit.md has the argument and the measurements.
type Barrier struct {
	turn   Environment
	outbox *outbox.Outbox
	ledger *ledger.Ledger
	log    Log

	requestedRound, startedRound, passedRound uint64
	// sources is indexed by shard.
	sources []source
	waiters []roundWaiter
	watches map[postings.AccountKey]*watch
}

type source struct {
	// sentRounds has the last rounds that the source was sent, the newest first. That left at sendTime, and the next may at dueTime.
	sentRounds        [maxRoundsInFlight]uint64
	sendTime, dueTime time.Duration
	passedRound       uint64
	// unappliedEnds is in ascending order of round.
	unappliedEnds []*wire.CreditEnd
	// seenTerm is the source's newest known term, and confirmedTerm the newest after which this leader has passed a quorum round.
	seenTerm, confirmedTerm uint64
}

type roundWaiter struct {
	round    uint64
	deadline time.Duration
	// expire may be nil.
	resume, expire func()
}

// watch is in effect once round has passed.
type watch struct {
	round     uint64
	userCount int
}

// NewBarrier returns the Barrier of one term.
func NewBarrier(environment Environment, messages *outbox.Outbox, state *ledger.Ledger, log Log) *Barrier {
	return &Barrier{
		turn: environment, outbox: messages, ledger: state, log: log,
		sources: make([]source, environment.ShardCount), watches: map[postings.AccountKey]*watch{},
	}
}

func (b *Barrier) isEnabled() bool { return len(b.sources) > 1 && b.ledger.GetVersion() >= version.V4 }

func (b *Barrier) requestRound() uint64 {
	b.requestedRound = b.startedRound + 1
	return b.requestedRound
}

// AwaitRound calls resume once the ledger has everything that the region confirmed before the call. It drops resume after deadline.
func (b *Barrier) AwaitRound(deadline time.Duration, resume func()) {
	b.addWaiter(roundWaiter{round: b.requestRound(), deadline: deadline, resume: resume})
}

func (b *Barrier) addWaiter(waiter roundWaiter) {
	b.log.Read(func() {
		if waiter.round <= b.passedRound || !b.isEnabled() {
			waiter.resume()
		} else {
			b.waiters = append(b.waiters, waiter)
		}
	})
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
	b.addWaiter(roundWaiter{round: shared.round, deadline: deadline, resume: func() { resume(release) }, expire: release})
}

// ReadAccount calls respond at a moment when the live state of an account is linearizable. If the account does not change
// during a round, it was complete when the read arrived. Otherwise the read watches it.
func (b *Barrier) ReadAccount(key postings.AccountKey, deadline time.Duration, respond func()) {
	if b.watches[key] != nil {
		b.readWatched(key, deadline, respond)
		return
	}
	changeCount := b.countChanges(key)
	b.AwaitRound(deadline, func() {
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
	b.AwaitRound(deadline, func() {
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

// Flush starts a round if one is due.
func (b *Barrier) Flush() {
	if !b.isEnabled() {
		return
	}
	b.confirmTerms()
	var keys []uint32
	for shard := range b.sources {
		if shard != b.ledger.GetShard() && b.isSourceDue(&b.sources[shard]) {
			if keys == nil {
				keys = b.startRound()
			}
			b.sendRound(shard, keys)
		}
	}
}

func (b *Barrier) isSourceDue(peer *source) bool {
	if b.requestedRound <= peer.passedRound {
		return false
	}
	if b.isRoundPending(peer) {
		return b.turn.IsDue(peer.dueTime)
	}
	// A round is repeated after timing.LocalResendInterval, in case a message was lost.
	return b.turn.IsDue(max(peer.dueTime, peer.sendTime+timing.LocalResendInterval))
}

// isRoundPending reports whether peer will be sent a round at its dueTime.
func (b *Barrier) isRoundPending(peer *source) bool {
	return b.requestedRound > peer.sentRounds[0] && peer.sentRounds[maxRoundsInFlight-1] <= peer.passedRound
}

// getPeriod returns the time between two rounds to one source, and whether rounds carry the answers to that source's rounds. Twice
// as many rounds then take the same number of envelopes. That needs half a period to exceed a message's delay through two proxies.
func (b *Barrier) getPeriod() (period time.Duration, carriesAnswers bool) {
	tuning := &b.turn.Tuning
	if period = tuning.CreditRoundInterval / 2; period >= minCarryingPeriodFactor*tuning.BusyRoundInterval {
		return period, true
	}
	return tuning.CreditRoundInterval, false
}

// CanCarryAnswer reports whether the answer to a round of shard should wait for the next round to shard.
func (b *Barrier) CanCarryAnswer(shard int) bool {
	peer := &b.sources[shard]
	period, carriesAnswers := b.getPeriod()
	return carriesAnswers && b.isEnabled() && b.isRoundPending(peer) && peer.dueTime-b.turn.Now <= period/2
}

// getDueTime returns the earliest time for the round to shard that follows one sent now.
//
// With many shards, each pair has its own phase of the period, which avoids bursts, and its two leaders alternate. The phases
// follow the wall clock, whose error only makes more answers take an envelope of their own.
func (b *Barrier) getDueTime(shard int) time.Duration {
	period, _ := b.getPeriod()
	if !b.turn.HasManyShards() {
		return b.turn.Now + period
	}
	phase := period * time.Duration(shard+b.ledger.GetShard()) / time.Duration(len(b.sources))
	if shard < b.ledger.GetShard() {
		phase += period / 2
	}
	return b.turn.Now + period - (b.turn.WallTime.GetNodeTime(b.turn.Now)+phase)%period
}

// confirmTerms passes a quorum round after each election in a source, whose new leader accepts no round before that.
func (b *Barrier) confirmTerms() {
	for shard := range b.sources {
		if peer, term := &b.sources[shard], b.turn.Leaders[shard].Term; term > peer.seenTerm && shard != b.ledger.GetShard() {
			peer.seenTerm = term
			b.log.Read(func() {
				peer.confirmedTerm = max(peer.confirmedTerm, term)
				peer.sendTime, peer.dueTime = math.MinInt64, 0 // The next round is due at once.
				b.requestRound()
			})
		}
	}
}

// startRound returns the watched keys in ascending order, and never nil.
func (b *Barrier) startRound() []uint32 {
	b.startedRound++
	b.turn.Counters["credit_rounds"]++
	keys := make([]uint32, 0, len(b.watches))
	for key := range b.watches {
		keys = append(keys, uint32(key))
	}
	slices.Sort(keys)
	return keys
}

func (b *Barrier) sendRound(shard int, keys []uint32) {
	peer := &b.sources[shard]
	copy(peer.sentRounds[1:], peer.sentRounds[:])
	peer.sentRounds[0], peer.sendTime, peer.dueTime = b.startedRound, b.turn.Now, b.getDueTime(shard)
	if envelope := b.outbox.GetLeaderEnvelope(shard); envelope != nil {
		envelope.CreditRounds = append(envelope.CreditRounds, &wire.CreditRound{
			FromShard: uint32(shard), ToShard: uint32(b.ledger.GetShard()), Term: b.log.GetTerm(), Round: b.startedRound,
			SourceTerm: b.sources[shard].confirmedTerm, WatchedKeys: keys,
		})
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
	b.ObserveApplied()
}

// ObserveApplied resumes the waiters whose round has passed.
func (b *Barrier) ObserveApplied() {
	passedRound := b.startedRound
	for shard := range b.sources {
		peer := &b.sources[shard]
		for len(peer.unappliedEnds) > 0 && peer.unappliedEnds[0].Offset <= b.ledger.GetCreditCursor(shard).Offset {
			peer.passedRound, peer.unappliedEnds = max(peer.passedRound, peer.unappliedEnds[0].Round), peer.unappliedEnds[1:]
		}
		if shard != b.ledger.GetShard() {
			passedRound = min(passedRound, peer.passedRound)
		}
	}
	if passedRound > b.passedRound {
		b.passedRound = passedRound
		b.PollWaiters()
	}
}

// PollWaiters drops the waiters that have expired, and resumes those whose round has passed.
// It relies on Log.Read never calling back at once, so that no waiter is added meanwhile.
func (b *Barrier) PollWaiters() {
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter roundWaiter) bool {
		switch {
		case b.turn.Now >= waiter.deadline:
			if waiter.expire != nil {
				waiter.expire()
			}
		case waiter.round <= b.passedRound:
			waiter.resume()
		default:
			return false
		}
		return true
	})
}
