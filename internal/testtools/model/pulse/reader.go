package pulse

import "slices"

// read is a linearizable read of one account.
type read struct {
	account int
	// required has the postings that clients knew of at its arrival.
	required postingSet
	// copied is the account's state at its arrival.
	copied      postingSet
	roundNumber int
	isConfirmed bool
	isWatching  bool
}

// watch is in effect once the credits up to the ends of round roundNumber are committed.
type watch struct {
	roundNumber, userCount int
	isInEffect             bool
}

// startRound returns the round for the next answer. Each answer has a new one, so a read needs no message of its own.
func (l *leader) startRound() round {
	l.roundNumber++
	started := round{term: l.term, number: l.roundNumber}
	for account, current := range l.watches {
		started.watched[account] = current.userCount > 0
	}
	for shard, source := range l.peers {
		started.sourceTerms[shard] = source.confirmedTerm
	}
	return started
}

func (l *leader) startRead(account int) {
	started := &read{
		account: account, required: l.known[l.shard][account], copied: l.state.accounts[account],
		roundNumber: l.roundNumber + 1, isConfirmed: l.mutation == NoReaderQuorum,
	}
	l.reads, l.quorumWaiters = append(l.reads, started), append(l.quorumWaiters, func() { started.isConfirmed = true })
	if l.watches[account].userCount > 0 {
		l.startWatch(started)
	}
}

func (l *leader) startWatch(user *read) {
	shared := &l.watches[user.account]
	if shared.userCount == 0 {
		*shared = watch{roundNumber: l.roundNumber + 1}
	}
	shared.userCount, user.isWatching = shared.userCount+1, true
}

// receiveCredits proposes the credits of part that follow the received ones, and takes its echo.
func (l *leader) receiveCredits(shard int, part answerPart) {
	source := &l.peers[shard]
	for offset, index := range part.credits {
		if account := l.postings[index].account; part.start+offset == source.receivedCount {
			source.receivedCount++
			source.queuedCredits[account] |= 1 << index
			l.commands = append(l.commands, command{apply: func(state *shardState) {
				state.accounts[account] |= 1 << index
				state.cursors[shard]++
			}, finish: func() { source.queuedCredits[account] &^= 1 << index }})
		}
	}
	if l.mutation == AcceptEndWithoutEcho {
		part.echo.term, part.echo.number = l.term, l.roundNumber+1
	}
	isCurrent := part.echo.term == l.term || l.mutation == IgnoreEchoTerm
	isReceived := part.echo.end <= source.receivedCount || l.mutation == IgnoreMissingCredits
	if isCurrent && isReceived && part.echo.number > source.receivedEcho.number {
		source.receivedEcho = part.echo
	}
}

// hasReceivedRound reports whether every source has echoed the round or a later one, and its credits up to that end have arrived.
func (l *leader) hasReceivedRound(number int) bool {
	for shard, source := range l.peers {
		if shard != l.shard && source.receivedEcho.number < number {
			return false
		}
	}
	return true
}

// hasQueuedCredit reports whether a credit to account has arrived and is not committed.
func (l *leader) hasQueuedCredit(account int) bool {
	return slices.ContainsFunc(l.peers[:], func(source peer) bool { return source.queuedCredits[account] != 0 })
}

func (l *leader) hasCreditSince(pending *read) bool {
	for index, applied := range l.postings {
		if (l.state.accounts[pending.account]&^pending.copied)&(1<<index) != 0 && applied.source != l.shard {
			return true
		}
	}
	return l.hasQueuedCredit(pending.account) && l.mutation != IgnoreQueuedCredits
}

// pollReads answers the reads whose round or watch allows it. Neither waits for the commit of another account's credit.
func (l *leader) pollReads() {
	for account := range l.watches {
		if shared := &l.watches[account]; shared.userCount > 0 && l.hasReceivedRound(shared.roundNumber) {
			shared.isInEffect = shared.isInEffect || !l.hasQueuedCredit(account) || l.mutation == WatchWithoutCommit
		}
	}
	l.reads = slices.DeleteFunc(l.reads, func(pending *read) bool {
		switch shared := &l.watches[pending.account]; {
		case !pending.isConfirmed:
			return false
		case pending.isWatching && shared.isInEffect:
			shared.userCount--
			l.counters["watched_reads"]++
			l.checkRead(l.shard, pending, l.state.accounts[pending.account])
		case pending.isWatching || !l.hasReceivedRound(pending.roundNumber):
			return false
		case !l.hasCreditSince(pending):
			l.counters["copied_reads"]++
			l.checkRead(l.shard, pending, pending.copied)
		case l.mutation == LiveStateWithoutWatch && !l.hasQueuedCredit(pending.account):
			l.checkRead(l.shard, pending, l.state.accounts[pending.account])
		default:
			l.startWatch(pending)
			return false
		}
		return true
	})
}
