// Package credit delivers the credits of a shard's transfers to the other shards of its region, and tells those when they
// have all that are confirmed.
package credit

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/hub"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// A session read takes one credit of a payment as proof of all that it has for the same shard, so they share a batch.
var creditLimits = stream.Limits{
	BatchSize: 64 << 10, WindowSize: 1 << 20, ResendTimeout: timing.ReplyTimeout,
	AreInseparable: func(first, second []byte) bool { return postings.GetTimestamp(first) == postings.GetTimestamp(second) },
}

// maxCreditBacklog is the volume of uncommitted credits to one shard at which transfers to it are turned away.
const maxCreditBacklog = 2 << 20

// maxUntrimmedSize is the volume of acknowledged credits to one shard that is trimmed without a cut, since cuts may have stopped.
const maxUntrimmedSize = 256 << 10

// Exchange runs a shard's credit streams to and from the other shards of the region.
//
// Its messages leave in the node's answers to the hub. Only the batches and acknowledgements for which a confirmation waits go
// directly, so that no payment waits for the hub.
type Exchange struct {
	turn     Environment
	outbox   *outbox.Outbox
	shard    int
	ledger   *ledger.Ledger
	proposer *proposal.Proposer
	log      Log
	reply    call.ReplyFunc
	peers    []creditPeer
	// sending lists the shards whose backlog is not empty, receiving those that are owed an acknowledgement, and answering
	// those that are due their end.
	sending, receiving, answering []int
	// appliedEntryCount counts this term's entries. unansweredRounds wait for the one that stores their watched keys.
	appliedEntryCount int
	unansweredRounds  []unansweredRound
	sweepTimer        timing.Timer
	// unconfirmedCount is the number of rounds that wait for a quorum round.
	unconfirmedCount int
	// hasArrival means that a batch or the answer to a round has arrived since the Barrier last looked.
	hasArrival  bool
	needsAnswer bool
}

type unansweredRound struct {
	entryNumber int
	round       *wire.CreditRound
}

type creditPeer struct {
	sender    stream.Sender
	isSending bool
	// trimmed is the offset in the last proposed trim command.
	trimmed uint64
	// waiters are confirmations that wait for this peer, in nearly ascending timestamp order.
	waiters []*call.Operation
	// indirectOffset is the end of the last batch that went in an answer, unless the sender has been rewound since.
	indirectOffset uint64
	watches        watchList
	// end answers the newest round that this leader has confirmed.
	end *wire.CreditEnd

	// proposed is the cursor of the incoming stream after all proposed batches, and acknowledged the last offset sent.
	proposed     stream.Cursor
	acknowledged uint64
	isReceiving  bool
	// awaitedOffset is the end of the last batch for whose acknowledgement the peer withholds a confirmation.
	awaitedOffset uint64
	// gapPass is that of the acknowledgement that is due.
	isAckDue bool
	gapPass  uint32
	// uncommitted holds the credits up to proposed that the ledger has not applied.
	uncommitted uncommittedCredits
}

// NewExchange returns the Exchange of one term.
func NewExchange(environment Environment, messages *outbox.Outbox, state *ledger.Ledger, proposer *proposal.Proposer, log Log,
	reply call.ReplyFunc,
) *Exchange {
	exchange := &Exchange{
		turn: environment, outbox: messages, shard: state.GetShard(), ledger: state, proposer: proposer, log: log, reply: reply,
		peers: make([]creditPeer, environment.ShardCount),
	}
	for shard := range exchange.peers {
		backlog := state.GetCreditBacklog(shard)
		start := backlog.GetStart().Offset
		exchange.peers[shard] = creditPeer{sender: stream.NewSender(start), trimmed: start, proposed: state.GetCreditCursor(shard)}
		exchange.peers[shard].watches.stored = state.GetWatchList(shard)
		if len(backlog.Records) > 0 {
			exchange.MarkSending(shard)
		}
	}
	return exchange
}

// MarkSending must be called once an entry has added a credit for shard, unless ReplyAfterCredits is.
func (e *Exchange) MarkSending(shard int) {
	if peer := &e.peers[shard]; !peer.isSending {
		peer.isSending, e.sending = true, append(e.sending, shard)
	}
}

func (e *Exchange) getUncommitted(shard int) []byte {
	return e.ledger.GetCreditBacklog(shard).GetRecordsFrom(e.peers[shard].sender.GetAcknowledged())
}

// HasBackloggedPeer reports whether IsBacklogged holds for any shard.
func (e *Exchange) HasBackloggedPeer() bool { return slices.ContainsFunc(e.sending, e.IsBacklogged) }

// IsBacklogged reports whether transfers to shard must be turned away.
func (e *Exchange) IsBacklogged(shard int) bool {
	return len(e.getUncommitted(shard)) > maxCreditBacklog
}

// getCommittedThrough returns the highest timestamp at or below which shard has committed all credits from here.
func (e *Exchange) getCommittedThrough(shard int) cut.Timestamp {
	if payload, size := stream.SplitRecord(e.getUncommitted(shard)); size > 0 {
		return postings.GetTimestamp(payload) - 1
	}
	return math.MaxUint64
}

// GetClosedTimestamp returns the highest timestamp at or below which this shard will post nothing more, and all its
// credits are committed.
func (e *Exchange) GetClosedTimestamp() cut.Timestamp {
	closed := e.ledger.GetClock()
	for _, shard := range e.sending {
		closed = min(closed, e.getCommittedThrough(shard))
	}
	return closed
}

// ReplyAfterCredits sends the outcome of a write of this region once its credits to watched accounts are committed.
func (e *Exchange) ReplyAfterCredits(operation *call.Operation, response *wire.Response) {
	for _, payee := range operation.ResolvedPayees {
		if response.Reason == pb.Reason_none && e.getCommittedThrough(payee.Shard) < response.Timestamp {
			if peer := &e.peers[payee.Shard]; peer.watches.isWatched(payee.Key) {
				e.turn.Counters["credit_waits"]++
				operation.UncommittedCredits++
				peer.waiters = append(peer.waiters, operation)
			}
			e.MarkSending(payee.Shard)
		}
	}
	if operation.Response = response; operation.UncommittedCredits == 0 {
		e.reply(operation, response)
	}
}

func (e *Exchange) releaseWaiters(shard int) {
	peer, committed := &e.peers[shard], e.getCommittedThrough(shard)
	count := 0
	for _, operation := range peer.waiters {
		if operation.Response.Timestamp <= committed {
			if operation.UncommittedCredits--; operation.UncommittedCredits == 0 {
				e.reply(operation, operation.Response)
			}
		} else if !operation.IsExpired(e.turn.Now) {
			break
		}
		count++
	}
	peer.waiters = slices.Delete(peer.waiters, 0, count)
}

// releaseUnwatched stops waiting for the credits to shard that ReplyAfterCredits would not wait for now.
func (e *Exchange) releaseUnwatched(shard int) {
	peer := &e.peers[shard]
	isWatched := func(payee ledger.Payee) bool { return payee.Shard == shard && peer.watches.isWatched(payee.Key) }
	peer.waiters = slices.DeleteFunc(peer.waiters, func(operation *call.Operation) bool {
		if slices.ContainsFunc(operation.ResolvedPayees, isWatched) {
			return false
		}
		if operation.UncommittedCredits--; operation.UncommittedCredits == 0 {
			e.reply(operation, operation.Response)
		}
		return true
	})
}

// sendBatches sends the batches that are due for shard directly if a confirmation waits for them, and otherwise asks for an answer.
func (e *Exchange) sendBatches(shard int) {
	peer := &e.peers[shard]
	if len(peer.waiters) == 0 {
		e.needsAnswer = e.needsAnswer || peer.sender.IsDue(e.ledger.GetCreditBacklog(shard), creditLimits, e.turn.Now)
		return
	}
	// A direct batch would overtake those at the hub.
	if peer.indirectOffset > peer.sender.GetAcknowledged() {
		peer.indirectOffset = 0
		peer.sender.Rewind()
	}
	e.addBatches(shard, e.outbox.GetLeaderEnvelope)
}

func (e *Exchange) addBatches(shard int, getEnvelope hub.EnvelopeGetter) {
	for peer := &e.peers[shard]; ; {
		batch, isDue, err := peer.sender.NextBatch(e.ledger.GetCreditBacklog(shard), creditLimits, e.turn.Now)
		if e.turn.RecordFailure(err); !isDue {
			return
		}
		isBackground := len(peer.waiters) == 0
		if isBackground {
			peer.indirectOffset = max(peer.indirectOffset, batch.Start.Offset+uint64(len(batch.Records)))
		}
		if envelope := getEnvelope(shard); envelope != nil {
			envelope.CreditBatches = append(envelope.CreditBatches, &wire.CreditBatch{
				FromShard: uint32(e.shard), ToShard: uint32(shard), Start: batch.Start.Encode(), Records: batch.Records,
				Pass: peer.sender.GetPass(), IsBackground: isBackground,
			})
		}
	}
}

// NeedsAnswer reports whether FillAnswer has a message.
func (e *Exchange) NeedsAnswer() bool { return e.needsAnswer || len(e.answering) > 0 }

// IsAwaitingCommit reports whether the next Raft round will add an acknowledgement or the end of a stream to the answer.
func (e *Exchange) IsAwaitingCommit() bool { return len(e.receiving) > 0 || e.unconfirmedCount > 0 }

// FillAnswer adds the batches, the acknowledgements and the answers to rounds that are due.
func (e *Exchange) FillAnswer(getEnvelope hub.EnvelopeGetter) {
	if e.needsAnswer {
		for shard := range e.peers {
			e.addMessages(shard, getEnvelope)
		}
	}
	e.needsAnswer = false
	e.FillEnds(getEnvelope)
}

// FillEnds is FillAnswer for the shards that are due the answer to a round.
func (e *Exchange) FillEnds(getEnvelope hub.EnvelopeGetter) {
	for _, shard := range e.answering {
		e.addMessages(shard, getEnvelope)
		if envelope := getEnvelope(shard); envelope != nil {
			envelope.CreditEnds = append(envelope.CreditEnds, e.peers[shard].end)
		}
	}
	e.answering = e.answering[:0]
}

func (e *Exchange) addMessages(shard int, getEnvelope hub.EnvelopeGetter) {
	if peer := &e.peers[shard]; peer.isSending && len(peer.waiters) == 0 {
		e.addBatches(shard, getEnvelope)
	}
	if e.peers[shard].isAckDue {
		e.addAck(shard, getEnvelope)
	}
}

func (e *Exchange) markAnswering(shard int) {
	if !slices.Contains(e.answering, shard) {
		e.answering = append(e.answering, shard)
	}
}

// ReceiveRound answers a round of another shard's Barrier. Its ToShard must be in range.
func (e *Exchange) ReceiveRound(round *wire.CreditRound) {
	shard := int(round.ToShard)
	watchedAll := e.peers[shard].watches.adopted == nil
	if !e.peers[shard].watches.adoptRound(round, e.log.GetTerm()) {
		return
	}
	if watchedAll {
		e.releaseUnwatched(shard)
	}
	// The answer puts the round's watches into effect, so the next leader must know them by then.
	e.storeWatchList(shard)
	number := e.peers[shard].watches.storeEntryNumber
	e.unconfirmedCount++
	e.log.Read(func() {
		if e.unconfirmedCount--; number > e.appliedEntryCount {
			e.unansweredRounds = append(e.unansweredRounds, unansweredRound{number, round})
		} else {
			e.answerRound(round)
		}
	})
}

// answerRound requires that this leader has passed a quorum round, and has committed the watch list, since round arrived.
func (e *Exchange) answerRound(round *wire.CreditRound) {
	peer := &e.peers[round.ToShard]
	if round.Term > peer.end.GetTerm() || round.Term == peer.end.GetTerm() && round.Round >= peer.end.GetRound() {
		e.markAnswering(int(round.ToShard))
		peer.end = &wire.CreditEnd{
			FromShard: uint32(e.shard), ToShard: round.ToShard, Term: round.Term, Round: round.Round,
			Offset: e.ledger.GetCreditBacklog(int(round.ToShard)).GetEnd().Offset,
		}
	}
}

// storeWatchList proposes the changes to the stored list of shard that are due.
func (e *Exchange) storeWatchList(shard int) {
	watches := &e.peers[shard].watches
	missing, isReplacing := watches.planStore(e.turn.Now)
	if e.ledger.GetVersion() < version.V5 || !isReplacing && len(missing) == 0 {
		return
	}
	if open := e.proposer.OpenCommand(); isReplacing {
		watches.stored, watches.storeTime = &wire.WatchedKeys{Keys: watches.adopted.WatchedKeys}, e.turn.Now
		open.Entry = ledger.AppendWatchList(open.Entry, shard, watches.stored.Keys)
	} else {
		watches.stored = ledger.MergeWatchedKeys(watches.stored, missing)
		open.Entry = ledger.AppendWatchedKeys(open.Entry, shard, missing)
	}
	watches.storeEntryNumber = e.appliedEntryCount + e.proposer.CountEntries()
}

// ResendCredits repeats what is in flight to shard, which has a new leader or whose messages a hub may have lost.
func (e *Exchange) ResendCredits(shard int) {
	peer := &e.peers[shard]
	peer.sender.Rewind()
	if peer.indirectOffset = 0; peer.end != nil {
		e.markAnswering(shard)
	}
	if e.sendBatches(shard); peer.proposed.Offset > 0 {
		e.sendAck(shard, 0, false)
	}
}

// ReceiveAck takes an acknowledgement, whose ToShard must be in range.
func (e *Exchange) ReceiveAck(ack *wire.CreditAck) {
	shard := int(ack.ToShard)
	if e.peers[shard].sender.Acknowledge(e.ledger.GetCreditBacklog(shard), stream.DecodeCursor(ack.Cursor), e.turn.Now) != nil {
		e.raiseForkAlarm(e.shard, shard)
		return
	}
	// A deposed leader may lack acknowledged credits. No resend fills that gap, and each would be answered with another report.
	if sender := &e.peers[shard].sender; ack.Cursor.GetOffset() >= sender.GetAcknowledged() {
		sender.ReportGap(ack.GapPass)
	}
	e.releaseWaiters(shard)
	e.sendBatches(shard)
}

func (e *Exchange) raiseForkAlarm(from, to int) {
	e.turn.RaiseAlarm(fmt.Sprintf("the credit stream from shard %d to shard %d has forked, and is stopped", from, to))
}

// ReceiveBatch takes a batch, whose FromShard must be in range.
func (e *Exchange) ReceiveBatch(encoded *wire.CreditBatch) {
	shard := int(encoded.FromShard)
	peer := &e.peers[shard]
	records, err := peer.proposed.Accept(stream.Batch{Start: stream.DecodeCursor(encoded.Start), Records: encoded.Records})
	records = e.turn.DropUndecodable(records, e.turn.RegionCount)
	if err != nil && !errors.Is(err, stream.ErrGap) {
		e.raiseForkAlarm(shard, e.shard)
		return
	}
	if !encoded.IsBackground && err == nil {
		peer.awaitedOffset = max(peer.awaitedOffset, encoded.Start.GetOffset()+uint64(len(encoded.Records)))
	}
	if len(records) == 0 {
		e.turn.Counters["credit_batches_dropped"]++
		if err != nil {
			e.sendAck(shard, encoded.Pass, !encoded.IsBackground)
		} else {
			e.sendAck(shard, 0, !encoded.IsBackground)
		}
		return
	}
	open := e.proposer.OpenCommand()
	open.Entry = ledger.AppendCredits(open.Entry, shard, stream.Batch{Start: peer.proposed, Records: records})
	peer.uncommitted.addBatch(stream.Batch{Start: peer.proposed, Records: records})
	e.hasArrival = true
	if peer.proposed = peer.proposed.Advance(records); !peer.isReceiving {
		peer.isReceiving, e.receiving = true, append(e.receiving, shard)
	}
}

// sendAck acknowledges directly if isAwaited is set, and otherwise in the next answer.
func (e *Exchange) sendAck(shard int, gapPass uint32, isAwaited bool) {
	peer := &e.peers[shard]
	peer.gapPass, peer.isAckDue, peer.acknowledged = cmp.Or(gapPass, peer.gapPass), true, e.ledger.GetCreditCursor(shard).Offset
	if isAwaited {
		e.addAck(shard, e.outbox.GetLeaderEnvelope)
	} else {
		e.needsAnswer = true
	}
}

func (e *Exchange) addAck(shard int, getEnvelope hub.EnvelopeGetter) {
	peer := &e.peers[shard]
	if envelope := getEnvelope(shard); envelope != nil {
		envelope.CreditAcks = append(envelope.CreditAcks, &wire.CreditAck{
			FromShard: uint32(shard), ToShard: uint32(e.shard), Cursor: e.ledger.GetCreditCursor(shard).Encode(), GapPass: peer.gapPass,
		})
	}
	peer.gapPass, peer.isAckDue = 0, false
}

// hasUncommittedCredit reports whether a credit to the account with key has arrived, and is not applied.
func (e *Exchange) hasUncommittedCredit(key postings.AccountKey) bool {
	return slices.ContainsFunc(e.receiving, func(shard int) bool { return e.peers[shard].uncommitted.hasAccount(key) })
}

// ObserveApplied sends the credits and the acknowledgements that the last entry has produced.
func (e *Exchange) ObserveApplied() {
	e.appliedEntryCount++
	e.unansweredRounds = slices.DeleteFunc(e.unansweredRounds, func(unanswered unansweredRound) bool {
		if unanswered.entryNumber <= e.appliedEntryCount {
			e.answerRound(unanswered.round)
		}
		return unanswered.entryNumber <= e.appliedEntryCount
	})
	for _, shard := range e.sending {
		e.sendBatches(shard)
	}
	e.receiving = slices.DeleteFunc(e.receiving, func(shard int) bool {
		peer := &e.peers[shard]
		offset := e.ledger.GetCreditCursor(shard).Offset
		if peer.uncommitted.dropApplied(offset); offset > peer.acknowledged {
			e.sendAck(shard, 0, peer.awaitedOffset > peer.acknowledged)
		}
		peer.isReceiving = peer.acknowledged < peer.proposed.Offset
		return !peer.isReceiving
	})
}

// Tick drops expired confirmations, probes silent shards, and shrinks the replicated backlogs and watch lists.
func (e *Exchange) Tick() {
	needsTrim := false
	for _, shard := range e.sending {
		e.releaseWaiters(shard)
		e.sendBatches(shard)
		needsTrim = needsTrim || e.peers[shard].sender.GetAcknowledged() > e.peers[shard].trimmed+maxUntrimmedSize
	}
	if needsTrim {
		e.ProposeTrims()
	}
	if e.sweepTimer.TryFire(e.turn.Now, storedKeyLifetime) {
		for shard := range e.peers {
			e.storeWatchList(shard)
		}
	}
}

// ProposeTrims drops acknowledged credits from the replicated backlogs.
func (e *Exchange) ProposeTrims() {
	e.sending = slices.DeleteFunc(e.sending, func(shard int) bool {
		peer := &e.peers[shard]
		if acknowledged := peer.sender.GetAcknowledged(); acknowledged > peer.trimmed {
			open := e.proposer.OpenCommand()
			open.Entry, peer.trimmed = ledger.AppendTrimCredits(open.Entry, shard, acknowledged), acknowledged
		}
		peer.isSending = len(e.getUncommitted(shard)) > 0
		return !peer.isSending
	})
}
