package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

var creditLimits = stream.Limits{BatchSize: 64 << 10, WindowSize: 1 << 20, ResendTimeout: time.Second}

// maxCreditBacklog is the volume of uncommitted credits to one shard at which transfers to it are turned away.
const maxCreditBacklog = 2 << 20

// creditExchange runs a shard's credit streams to and from the other shards of the region.
type creditExchange struct {
	*shardLeader
	peers []creditPeer
	// sending lists the shards whose backlog is not empty, and receiving those that are owed an acknowledgement.
	sending, receiving []int
}

type creditPeer struct {
	sender    stream.Sender
	isSending bool
	// trimmed is the offset in the last proposed trim command.
	trimmed uint64
	// waiters are confirmations that wait for this peer, in nearly ascending timestamp order.
	waiters []*operation

	// proposed is the cursor of the incoming stream after all proposed batches, and acknowledged the last offset sent.
	proposed     stream.Cursor
	acknowledged uint64
	isReceiving  bool
}

func newCreditExchange(leader *shardLeader) creditExchange {
	exchange := creditExchange{shardLeader: leader, peers: make([]creditPeer, len(leader.host.shards))}
	for shard := range exchange.peers {
		backlog := leader.ledger.GetCreditBacklog(shard)
		start := backlog.GetStart().Offset
		exchange.peers[shard] = creditPeer{sender: stream.NewSender(start), trimmed: start, proposed: leader.ledger.GetCreditCursor(shard)}
		if len(backlog.Records) > 0 {
			exchange.markSending(shard)
		}
	}
	return exchange
}

func (e *creditExchange) markSending(shard int) {
	if peer := &e.peers[shard]; !peer.isSending {
		peer.isSending, e.sending = true, append(e.sending, shard)
	}
}

func (e *creditExchange) getUncommitted(shard int) []byte {
	return e.ledger.GetCreditBacklog(shard).GetRecordsFrom(e.peers[shard].sender.GetAcknowledged())
}

func (e *creditExchange) isBacklogged(shard int) bool {
	return len(e.getUncommitted(shard)) > maxCreditBacklog
}

// getCommittedThrough returns the highest timestamp at or below which shard has committed all credits from here.
func (e *creditExchange) getCommittedThrough(shard int) cut.Timestamp {
	if payload, size := stream.SplitRecord(e.getUncommitted(shard)); size > 0 {
		return ledger.GetTimestamp(payload) - 1
	}
	return math.MaxUint64
}

// getClosedTimestamp returns the highest timestamp at or below which this shard will post nothing more, and all its
// credits are committed.
func (e *creditExchange) getClosedTimestamp() cut.Timestamp {
	closed := e.ledger.GetClock()
	for _, shard := range e.sending {
		closed = min(closed, e.getCommittedThrough(shard))
	}
	return closed
}

// replyAfterCredits sends the outcome of a write of this region once its credits are committed at their payees.
func (e *creditExchange) replyAfterCredits(operation *operation, response *wire.Response) {
	for _, payee := range operation.payees {
		if response.Reason == pb.Reason_none && e.getCommittedThrough(payee.Shard) < response.Timestamp {
			operation.uncommittedCredits++
			e.peers[payee.Shard].waiters = append(e.peers[payee.Shard].waiters, operation)
			e.markSending(payee.Shard)
		}
	}
	if operation.response = response; operation.uncommittedCredits == 0 {
		e.replyToCaller(operation, response)
	}
}

func (e *creditExchange) releaseWaiters(shard int) {
	peer, committed := &e.peers[shard], e.getCommittedThrough(shard)
	count := 0
	for _, operation := range peer.waiters {
		if operation.response.Timestamp <= committed {
			if operation.uncommittedCredits--; operation.uncommittedCredits == 0 {
				e.replyToCaller(operation, operation.response)
			}
		} else if !e.isExpired(operation) {
			break
		}
		count++
	}
	peer.waiters = slices.Delete(peer.waiters, 0, count)
}

func (e *creditExchange) sendBatches(shard int) {
	for {
		batch, isDue, err := e.peers[shard].sender.NextBatch(e.ledger.GetCreditBacklog(shard), creditLimits, e.host.now)
		if e.host.recordFailure(err); !isDue {
			return
		}
		if envelope := e.host.getLeaderEnvelope(shard); envelope != nil {
			envelope.CreditBatches = append(envelope.CreditBatches, &wire.CreditBatch{
				FromShard: uint32(e.shard), ToShard: uint32(shard), Start: batch.Start.Encode(), Records: batch.Records,
				Pass: e.peers[shard].sender.GetPass(),
			})
		}
	}
}

// resendCredits repeats what is in flight to shard, which has a new leader.
func (e *creditExchange) resendCredits(shard int) {
	e.peers[shard].sender.Rewind()
	e.sendBatches(shard)
	if e.peers[shard].proposed.Offset > 0 {
		e.sendAck(shard, 0)
	}
}

func (e *creditExchange) receiveAck(ack *wire.CreditAck) {
	shard := int(ack.ToShard)
	if e.peers[shard].sender.Acknowledge(e.ledger.GetCreditBacklog(shard), stream.DecodeCursor(ack.Cursor), e.host.now) != nil {
		e.raiseForkAlarm(e.shard, shard)
		return
	}
	e.peers[shard].sender.ReportGap(ack.GapPass)
	e.cuts.hasNews = true
	e.releaseWaiters(shard)
	e.sendBatches(shard)
}

func (e *creditExchange) raiseForkAlarm(from, to int) {
	e.host.raiseAlarm(fmt.Sprintf("the credit stream from shard %d to shard %d has forked, and is stopped", from, to))
}

func (e *creditExchange) receiveBatch(encoded *wire.CreditBatch) {
	shard := int(encoded.FromShard)
	peer := &e.peers[shard]
	records, err := peer.proposed.Accept(stream.Batch{Start: stream.DecodeCursor(encoded.Start), Records: encoded.Records})
	records = dropUndecodable(records, e.host.regionCount, e.host.raiseAlarm)
	if err != nil && !errors.Is(err, stream.ErrGap) {
		e.raiseForkAlarm(shard, e.shard)
		return
	}
	if len(records) == 0 {
		e.host.counters["credit_batches_dropped"]++
		if err != nil {
			e.sendAck(shard, encoded.Pass)
		} else {
			e.sendAck(shard, 0)
		}
		return
	}
	open := e.proposer.getOpenProposal()
	open.entry = ledger.AppendCredits(open.entry, shard, stream.Batch{Start: peer.proposed, Records: records})
	if peer.proposed = peer.proposed.Advance(records); !peer.isReceiving {
		peer.isReceiving, e.receiving = true, append(e.receiving, shard)
	}
}

func (e *creditExchange) sendAck(shard int, gapPass uint32) {
	cursor := e.ledger.GetCreditCursor(shard)
	e.peers[shard].acknowledged = cursor.Offset
	if envelope := e.host.getLeaderEnvelope(shard); envelope != nil {
		envelope.CreditAcks = append(envelope.CreditAcks,
			&wire.CreditAck{FromShard: uint32(shard), ToShard: uint32(e.shard), Cursor: cursor.Encode(), GapPass: gapPass})
	}
}

func (e *creditExchange) handleApplied() {
	for _, shard := range e.sending {
		e.sendBatches(shard)
	}
	e.receiving = slices.DeleteFunc(e.receiving, func(shard int) bool {
		peer := &e.peers[shard]
		if e.ledger.GetCreditCursor(shard).Offset > peer.acknowledged {
			e.sendAck(shard, 0)
		}
		peer.isReceiving = peer.acknowledged < peer.proposed.Offset
		return !peer.isReceiving
	})
}

func (e *creditExchange) handleTick() {
	for _, shard := range e.sending {
		e.releaseWaiters(shard)
		e.sendBatches(shard)
	}
}

// proposeTrims drops acknowledged credits from the replicated backlogs.
func (e *creditExchange) proposeTrims() {
	e.sending = slices.DeleteFunc(e.sending, func(shard int) bool {
		peer := &e.peers[shard]
		if acknowledged := peer.sender.GetAcknowledged(); acknowledged > peer.trimmed {
			open := e.proposer.getOpenProposal()
			open.entry, peer.trimmed = ledger.AppendTrimCredits(open.entry, shard, acknowledged), acknowledged
		}
		peer.isSending = len(e.getUncommitted(shard)) > 0
		return !peer.isSending
	})
}
