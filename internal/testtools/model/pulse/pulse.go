// Package pulse is a randomized model of one region's credit barrier when a hub carries its messages (journal/hub.md).
//
// It shares no code with the server. Unlike package model, it has leaders with volatile state: a deposed one keeps receiving
// and sending, but commits nothing. Any message may be lost, repeated or overtaken, and two hubs run at once. Every read must be
// linearizable. Each Mutation removes one rule, and must make some run fail.
package pulse

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
)

const (
	shardCount, accountsPerShard, hubCount = 3, 2, 2
	stepCount                              = 1200
	// maxMessageCount bounds the messages in flight. The oldest are kept longest, since they do the most harm.
	maxMessageCount = 24
	// maxPostingCount is the size of a postingSet.
	maxPostingCount = 64
)

// Mutation names a rule that a run omits. The zero value is the real protocol.
type Mutation string

// The mutations of the reader, then those of the source.
const (
	AcceptEndWithoutEcho  Mutation = "take the ends of any pulse that follows the read"
	IgnoreEchoTerm        Mutation = "take the echo of an earlier leader's round"
	NoReaderQuorum        Mutation = "answer a read without confirming leadership"
	IgnoreMissingCredits  Mutation = "pass a round before the credits up to its ends are received"
	IgnoreQueuedCredits   Mutation = "look for the account only among the committed credits"
	LiveStateWithoutWatch Mutation = "answer a read with the live state without a watch"
	WatchWithoutCommit    Mutation = "start a watch before the credits up to its ends are committed"
	NoSourceQuorum        Mutation = "echo a round without confirming leadership"
	NoStoredWatches       Mutation = "echo a round before its watch list is committed"
	IgnoreSourceTerm      Mutation = "adopt the round of a leader that has not confirmed its leadership in the source's term"
	AdoptOlderRound       Mutation = "adopt a round that a newer one has overtaken"
	HubAcknowledges       Mutation = "take the hub's receipt of a credit for its commit"
	SwitchDropsWatches    Mutation = "start the pulses with empty watch lists"
)

// Mutations lists every Mutation.
var Mutations = []Mutation{
	AcceptEndWithoutEcho, IgnoreEchoTerm, NoReaderQuorum, IgnoreMissingCredits, IgnoreQueuedCredits, LiveStateWithoutWatch,
	WatchWithoutCommit, NoSourceQuorum, NoStoredWatches, IgnoreSourceTerm, AdoptOlderRound, HubAcknowledges, SwitchDropsWatches,
}

// ErrWrongRead means that a read was not linearizable.
var ErrWrongRead = errors.New("wrong read")

// postingSet has one bit per index of world.postings.
type postingSet uint64

// posting is a debit of an account, or the credit of a transfer to it.
type posting struct {
	shard, account int
	// source is the shard that decides it.
	source int
	// predecessors has the account's postings that a client knew of when it sent this one.
	predecessors postingSet
}

// world is the state of one run.
type world struct {
	random   *rand.Rand
	mutation Mutation
	postings []posting
	// known has, by shard and account, the postings that were confirmed or read.
	known [shardCount][accountsPerShard]postingSet
	// leaders has the current leader of each shard, and deposed the previous one.
	leaders, deposed [shardCount]*leader
	hubs             [hubCount]hub
	messages         []func()
	counters         map[string]int
	err              error
}

// Run executes the run that seed selects, and adds its event counts to counters. It returns the first broken promise.
func Run(seed uint64, mutation Mutation, counters map[string]int) error {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), mutation: mutation, counters: counters}
	for shard := range w.leaders {
		w.leaders[shard] = &leader{world: w, shard: shard, term: 1, usesHub: seed%4 != 0}
		w.deposed[shard] = w.leaders[shard]
	}
	electionWeight := w.random.IntN(4)
	for step := 0; step < stepCount && w.err == nil; step++ {
		w.runStep(electionWeight)
	}
	w.requireProgress()
	return w.err
}

func (w *world) require(condition bool, format string, arguments ...any) {
	if !condition && w.err == nil {
		w.err = fmt.Errorf(format, arguments...)
	}
}

// drawLeader returns the node that a sender takes for the leader of shard.
func (w *world) drawLeader(shard int) *leader {
	if w.random.IntN(4) == 0 {
		return w.deposed[shard]
	}
	return w.leaders[shard]
}

func (w *world) runStep(electionWeight int) {
	// Most requests name one account, so that they race.
	shard, account := w.random.IntN(shardCount), w.random.IntN(4)/3
	target, payee := w.drawLeader(shard), w.drawLeader(w.random.IntN(8)/7)
	switch draw := w.random.IntN(100 + electionWeight); {
	case draw < 5:
		target.submitPosting(payee.shard, account)
	case draw < 6:
		target.retryPosting()
	case draw < 11:
		payee.startRead(account)
	case draw < 30:
		target.commitRound()
	case draw < 48:
		target.sendAnswer()
	case draw < 58:
		w.hubs[w.random.IntN(hubCount)].sendPulse(w)
	case draw < 98:
		w.deliverMessage()
	case draw < 99:
		w.hubs[w.random.IntN(hubCount)] = hub{}
	case draw < 100:
		target.switchToHub()
	default:
		w.electLeader(shard)
	}
}

func (w *world) sendMessage(deliver func()) {
	if w.messages = append(w.messages, deliver); len(w.messages) > maxMessageCount {
		index := max(w.random.IntN(maxMessageCount), w.random.IntN(maxMessageCount))
		w.messages = slices.Delete(w.messages, index, index+1)
	}
}

// deliverMessage prefers recent messages, and keeps one in eight for a second delivery.
func (w *world) deliverMessage() {
	if len(w.messages) == 0 {
		return
	}
	index := max(w.random.IntN(len(w.messages)), w.random.IntN(len(w.messages)))
	deliver := w.messages[index]
	if w.random.IntN(8) != 0 {
		w.messages = slices.Delete(w.messages, index, index+1)
	}
	deliver()
}

// electLeader starts a term, in which some of the previous leader's proposals have committed without its knowledge.
func (w *world) electLeader(shard int) {
	previous := w.leaders[shard]
	next := &leader{world: w, shard: shard, term: previous.term + 1, usesHub: previous.usesHub, state: previous.state}
	for _, queued := range previous.commands[:w.random.IntN(len(previous.commands)+1)] {
		queued.apply(&next.state)
	}
	for peer := range next.peers {
		next.peers[peer].receivedCount, next.peers[peer].watched = next.state.cursors[peer], next.state.storedWatches[peer]
	}
	w.deposed[shard], w.leaders[shard] = previous, next
	w.counters["elections"]++
}

func (w *world) confirmPosting(index int) {
	w.known[w.postings[index].shard][w.postings[index].account] |= 1 << index
}

// checkRead requires that result has what was known when the read arrived, and what was known before any posting in result was sent.
func (w *world) checkRead(shard int, finished *read, result postingSet) {
	expected := finished.required
	for rest := result; rest != 0; rest &= rest - 1 {
		expected |= w.postings[bits.TrailingZeros64(uint64(rest))].predecessors
	}
	w.require(expected&^result == 0, "%w: account %d of shard %d lacks the postings %b",
		ErrWrongRead, finished.account, shard, expected&^result)
	w.known[shard][finished.account] |= result
}

// requireProgress ends all faults. Every read must then end, and every credit commit, within a few pulses, and a read of a
// settled account within three.
func (w *world) requireProgress() {
	const settlePulseCount, readPulseCount = 10, 3
	w.messages, w.deposed = nil, w.leaders
	for _, current := range w.leaders {
		current.switchToHub()
	}
	w.runPulses(settlePulseCount)
	for _, current := range w.leaders {
		w.require(len(current.reads) == 0, "shard %d has a read left after %d pulses", current.shard, settlePulseCount)
		for _, other := range w.leaders {
			w.require(other.state.cursors[current.shard] == len(current.state.streams[other.shard]),
				"shard %d lacks credits of shard %d after %d pulses", other.shard, current.shard, settlePulseCount)
		}
		current.startRead(0)
	}
	w.runPulses(readPulseCount)
	for _, current := range w.leaders {
		w.require(len(current.reads) == 0, "shard %d has not answered a read after %d pulses", current.shard, readPulseCount)
	}
}

func (w *world) runPulses(count int) {
	for range count {
		for _, current := range w.leaders {
			current.commitRound()
			w.hubs[0].answers[current.shard] = current.buildAnswer()
		}
		for _, current := range w.leaders {
			current.receivePulse(w.hubs[0].answers)
		}
	}
}
