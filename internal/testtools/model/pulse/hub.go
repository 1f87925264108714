package pulse

// round asks every source for the end of its credit stream.
type round struct {
	term, number int
	watched      watchList
	// sourceTerms has, by source, the newest term in which the sender has confirmed that it leads.
	sourceTerms [shardCount]int
}

// watchList is indexed by account.
type watchList [accountsPerShard]bool

// echo answers a round.
type echo struct{ term, number, end int }

// answer is a leader's one message per pulse. It is not modified once sent.
type answer struct {
	round round
	// parts is indexed by destination.
	parts [shardCount]answerPart
}

type answerPart struct {
	echo echo
	// credits are the indexes of the postings from offset start of the stream to the destination.
	start   int
	credits []int
	// cursor is the committed length of the stream from the destination.
	cursor int
}

// hub has the last answer that arrived from each shard, and nothing that must survive.
type hub struct{ answers [shardCount]*answer }

// sendPulse sends every leader all answers. It sometimes omits the credits, as for a leader that has been silent.
func (h *hub) sendPulse(w *world) {
	for shard := range shardCount {
		target, answers := w.drawLeader(shard), h.answers
		for source, original := range answers {
			if original != nil && w.random.IntN(4) == 0 {
				answers[source] = new(*original)
				answers[source].parts[shard].credits = nil
			}
		}
		w.sendMessage(func() { target.receivePulse(answers) })
	}
}

// sendAnswer sends the leader's answer to a hub. Before the switch to version 6, it sends each part directly.
func (l *leader) sendAnswer() {
	sent := l.buildAnswer()
	if l.usesHub {
		target := &l.hubs[l.random.IntN(hubCount)]
		l.sendMessage(func() {
			if target.answers[l.shard] = sent; l.mutation == HubAcknowledges {
				for shard, part := range sent.parts {
					l.acknowledgeCredits(shard, part.start+len(part.credits))
				}
			}
		})
		return
	}
	var answers [shardCount]*answer
	answers[l.shard] = sent
	for shard := range shardCount {
		target := l.drawLeader(shard)
		l.sendMessage(func() { target.receivePulse(answers) })
	}
}

func (l *leader) switchToHub() {
	if !l.usesHub && l.mutation == SwitchDropsWatches {
		for shard := range l.peers {
			l.peers[shard].watched = watchList{}
		}
	}
	l.usesHub = true
}

func (l *leader) buildAnswer() *answer {
	built := &answer{round: l.startRound()}
	for shard, other := range l.peers {
		stream := l.state.streams[shard]
		start := min(other.acknowledgedCount, len(stream))
		built.parts[shard] = answerPart{echo: other.sentEcho, start: start, credits: stream[start:], cursor: l.state.cursors[shard]}
	}
	return built
}

func (l *leader) receivePulse(answers [shardCount]*answer) {
	for source, received := range answers {
		if received != nil && source != l.shard {
			part := received.parts[l.shard]
			l.receiveRound(source, received.round)
			l.acknowledgeCredits(source, part.cursor)
			l.receiveCredits(source, part)
		}
	}
	l.pollReads()
}
