package pulse

import "slices"

// shardState is the committed state of a shard. A copy shares no mutable memory with the original.
type shardState struct {
	accounts [accountsPerShard]postingSet
	// decided has the postings whose source is this shard.
	decided postingSet
	// These are indexed by the other shard: the credits to it, the number of credits from it, and the accounts that it watches.
	streams       [shardCount][]int
	cursors       [shardCount]int
	storedWatches [shardCount]watchList
}

// command is part of a Raft entry. Only its proposer calls finish, if that is set.
type command struct {
	apply  func(state *shardState)
	finish func()
}

// leader is a shard's leader for one term. This file has its side as a source, and reader.go that as a destination.
type leader struct {
	*world
	shard, term int
	usesHub     bool
	state       shardState
	commands    []command
	// quorumWaiters run after the next Raft round.
	quorumWaiters []func()
	peers         [shardCount]peer

	roundNumber int
	reads       []*read
	watches     [accountsPerShard]watch
}

// peer is a leader's volatile state for another shard.
type peer struct {
	adopted           round
	watched           watchList
	sentEcho          echo
	acknowledgedCount int
	// withheld lists the transfers whose confirmation waits for their credit.
	withheld []int

	// receivedCount includes the credits in leader.commands, and queuedCredits has those by account.
	receivedCount int
	queuedCredits [accountsPerShard]postingSet
	receivedEcho  echo
	confirmedTerm int
}

// commitRound is one Raft round, which a deposed leader cannot finish.
func (l *leader) commitRound() {
	if l != l.leaders[l.shard] {
		return
	}
	commands, waiters := l.commands, l.quorumWaiters
	l.commands, l.quorumWaiters = nil, nil
	for _, committed := range commands {
		if committed.apply(&l.state); committed.finish != nil {
			committed.finish()
		}
	}
	for _, resume := range waiters {
		resume()
	}
	for shard, current := range l.leaders {
		l.peers[shard].confirmedTerm = current.term
	}
	l.pollReads()
}

// submitPosting starts a transfer to an account of another shard, or a debit of one of this shard.
func (l *leader) submitPosting(shard, account int) {
	if len(l.postings) < maxPostingCount {
		l.postings = append(l.postings, posting{shard: shard, account: account, source: l.shard, predecessors: l.known[shard][account]})
		l.proposePosting(len(l.postings) - 1)
	}
}

// retryPosting repeats the shard's newest request that has no answer.
func (l *leader) retryPosting() {
	for index, sent := range slices.Backward(l.postings) {
		if sent.source == l.shard && l.known[sent.shard][sent.account]&(1<<index) == 0 {
			l.proposePosting(index)
			return
		}
	}
}

func (l *leader) proposePosting(index int) {
	proposed := l.postings[index]
	l.commands = append(l.commands, command{apply: func(state *shardState) {
		switch {
		case state.decided&(1<<index) != 0:
		case proposed.shard == l.shard:
			state.accounts[proposed.account] |= 1 << index
		default:
			state.streams[proposed.shard] = append(slices.Clip(state.streams[proposed.shard]), index)
		}
		state.decided |= 1 << index
	}, finish: func() {
		if payee := &l.peers[proposed.shard]; payee.watched[proposed.account] {
			payee.withheld = append(payee.withheld, index)
			l.counters["withheld_confirmations"]++
		} else {
			l.confirmPosting(index)
		}
	}})
}

func (l *leader) acknowledgeCredits(shard, cursor int) {
	payee := &l.peers[shard]
	payee.acknowledgedCount = max(payee.acknowledgedCount, cursor)
	payee.withheld = slices.DeleteFunc(payee.withheld, func(index int) bool {
		isCommitted := slices.Index(l.state.streams[shard], index) < payee.acknowledgedCount
		if isCommitted {
			l.confirmPosting(index)
		}
		return isCommitted
	})
}

// receiveRound adopts the watch list of a round, and echoes the round once that list is committed and this leader confirmed.
func (l *leader) receiveRound(shard int, received round) {
	reader := &l.peers[shard]
	order := slices.Compare([]int{received.term, received.number}, []int{reader.adopted.term, reader.adopted.number})
	if order == 0 || order < 0 && l.mutation != AdoptOlderRound || received.sourceTerms[l.shard] < l.term && l.mutation != IgnoreSourceTerm {
		return
	}
	reader.adopted, reader.watched = received, received.watched
	l.commands = append(l.commands, command{apply: func(state *shardState) { state.storedWatches[shard] = received.watched }})
	sendEcho := func() { reader.sentEcho = echo{received.term, received.number, len(l.state.streams[shard])} }
	switch {
	case l.mutation == NoSourceQuorum && received.watched == l.state.storedWatches[shard]:
		sendEcho()
	case l.mutation == NoStoredWatches && l == l.leaders[l.shard]:
		sendEcho()
	default:
		l.quorumWaiters = append(l.quorumWaiters, sendEcho)
	}
}
