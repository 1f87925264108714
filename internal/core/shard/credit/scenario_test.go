package credit_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/credit"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

const localAccountID, peerAccountID, peerShard = "us.alice", "us.bob", 1

// Shard 0 is under test. It and shard 1 each have one account with a balance of 100. The credits of each stream are
// numbered from 1. Commands:
//
//	transfer id=ID amount=N [timeout=DURATION]   proposes a transfer to shard 1
//	ack through=N [gap] [forked]                 delivers an acknowledgement from shard 1
//	peer-transfer id=ID amount=N [to=ID]         commits a transfer on shard 1, without sending its credit
//	deliver first=N last=N [forked] [awaited]    delivers credits from shard 1, for which a confirmation may wait
//	peer-new-term                                announces a new leader of shard 1
//	lose-hub                                     switches to another hub
//
// barrier_test.go has the commands of the credit barrier.
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 2, func(s *shardtest.Scenario) shardtest.Component {
		l := &testLeader{Scenario: s, peer: s.OpenLedger(0, peerShard)}
		l.outgoing = []stream.Cursor{s.Ledger.GetCreditBacklog(peerShard).GetStart()}
		l.incoming = []stream.Cursor{l.peer.GetCreditBacklog(0).GetStart()}
		s.OpenAccount(s.Ledger, localAccountID, []int64{100, 0, 0})
		s.OpenAccount(l.peer, peerAccountID, []int64{100, 0, 0})
		return shardtest.Component{
			StartTerm: func() {
				l.proposed, l.exchange = nil, credit.NewExchange(credit.NewEnvironment(s.Turn), s.Outbox, s.Ledger, s.Proposer, s, s.LogReply)
				l.barrier = credit.NewBarrier(l.exchange)
			},
			Tick: func() {
				l.exchange.Tick()
				l.barrier.PollWaiters()
			},
			Flush:          l.logOutput,
			ObserveApplied: l.observeApplied,
			Commands: map[string]func(){
				"transfer": l.startTransfer, "ack": l.receiveAck, "peer-transfer": l.commitPeerTransfer, "deliver": l.receiveBatch,
				"peer-new-term": func() {
					s.Turn.Leaders[peerShard].Term++
					l.exchange.ResendCredits(peerShard)
				},
				"lose-hub": func() {
					l.exchange.ResendCredits(peerShard)
					l.barrier.RepeatRound()
				},
				"enable": l.enableBarrier, "read": l.readAccount, "watch": l.watchAccount, "release": l.releaseWatch, "end": l.receiveEnd,
				"check": l.checkAccount, "read-shard": l.readShard, "round": l.receiveRound, "lookup": l.lookUpTransfer,
			},
		}
	})
}

// testLeader connects an Exchange as shard.Leader does.
type testLeader struct {
	*shardtest.Scenario
	exchange *credit.Exchange
	barrier  *credit.Barrier
	releases []func()
	peer     *ledger.Ledger
	proposed []*call.Operation
	// outgoing[n] and incoming[n] are the cursors after n credits.
	outgoing, incoming []stream.Cursor
	lastPass           uint32
	isHoldingCuts      bool
	alarms             []string
}

func (l *testLeader) buildTransfer(from, to string, payeeLedger *ledger.Ledger) (*call.Operation, *ledger.Write) {
	operation := l.NewOperation(&wire.Request{Account: from, PaymentId: l.GetString("id"), Amount: l.GetInteger("amount")})
	key, write := l.GetAccountKey(payeeLedger, to), shardtest.NewWrite(postings.KindDebit, operation.Request)
	operation.ResolvedPayees = []ledger.Payee{{Shard: payeeLedger.GetShard(), Key: key, Currency: payeeLedger.Accounts.GetCurrency(key)}}
	write.Payees, write.Detail = operation.ResolvedPayees, postings.AppendPayeeList(nil, []*pb.Payee{{To: to, Amount: operation.Amount}})
	return operation, write
}

func (l *testLeader) startTransfer() {
	operation, write := l.buildTransfer(localAccountID, peerAccountID, l.peer)
	require.NoError(l.T, l.Proposer.AddWrite(write))
	l.proposed = append(l.proposed, operation)
}

func (l *testLeader) commitPeerTransfer() {
	payeeID := localAccountID
	if l.Command.HasArg("to") {
		payeeID = l.GetString("to")
	}
	_, write := l.buildTransfer(peerAccountID, payeeID, l.Ledger)
	require.NoError(l.T, l.peer.Apply(ledger.AppendWrite(l.StartEntry(), write)))
	l.incoming = append(l.incoming, l.peer.GetCreditBacklog(0).GetEnd())
}

func (l *testLeader) observeApplied() {
	end := l.outgoing[len(l.outgoing)-1]
	for records := l.Ledger.GetCreditBacklog(peerShard).GetRecordsFrom(end.Offset); len(records) > 0; {
		_, size := stream.SplitRecord(records)
		end, records = end.Advance(records[:size]), records[size:]
		l.outgoing = append(l.outgoing, end)
	}
	results, _ := l.Ledger.GetResults()
	for index, result := range results {
		require.Equal(l.T, ledger.Decided, result.Outcome)
		l.exchange.ReplyAfterCredits(l.proposed[index], &wire.Response{Reason: result.Refusal, Timestamp: result.Timestamp})
	}
	l.proposed = l.proposed[len(results):]
	l.exchange.ObserveApplied()
	l.barrier.ObserveApplied()
	l.LogEventf("balance=%d", l.Ledger.Accounts.GetShare(l.GetAccountKey(l.Ledger, localAccountID), 0))
}

// encodeCursor changes the hash if the command has the argument forked.
func (l *testLeader) encodeCursor(cursor stream.Cursor) *wire.Cursor {
	encoded := cursor.Encode()
	if l.Command.HasArg("forked") {
		encoded.Hash++
	}
	return encoded
}

func (l *testLeader) receiveAck() {
	ack := &wire.CreditAck{ToShard: peerShard, Cursor: l.encodeCursor(l.outgoing[l.GetInteger("through")])}
	if l.Command.HasArg("gap") {
		ack.GapPass = l.lastPass
	}
	l.exchange.ReceiveAck(ack)
}

func (l *testLeader) receiveBatch() {
	start, end := l.incoming[l.GetInteger("first")-1], l.incoming[l.GetInteger("last")]
	records := l.peer.GetCreditBacklog(0).GetRecordsFrom(start.Offset)[:end.Offset-start.Offset]
	l.exchange.ReceiveBatch(&wire.CreditBatch{
		FromShard: peerShard, Start: l.encodeCursor(start), Records: records, Pass: 1, IsBackground: !l.Command.HasArg("awaited"),
	})
}

func countCredits(cursors []stream.Cursor, offset uint64) int {
	return slices.IndexFunc(cursors, func(cursor stream.Cursor) bool { return cursor.Offset == offset })
}

func (l *testLeader) logOutput() {
	l.barrier.Flush()
	l.logMessages("directly to shard 1", l.Outbox.TakeLocal())
	if l.exchange.NeedsAnswer() || l.barrier.NeedsAnswer() {
		l.exchange.FillAnswer(l.Outbox.GetLeaderEnvelope)
		l.barrier.FillAnswer(l.Outbox.GetLeaderEnvelope)
		l.logMessages("to shard 1", l.Outbox.TakeLocal())
	}
	if isHoldingCuts := l.exchange.GetClosedTimestamp() < l.Ledger.GetClock(); isHoldingCuts != l.isHoldingCuts {
		l.isHoldingCuts = isHoldingCuts
		l.LogEventf("closed timestamp is below the clock: %t", isHoldingCuts)
	}
	if alarms := l.Turn.ListAlarms(); !slices.Equal(alarms, l.alarms) {
		l.alarms = alarms
		l.LogEventf("alarms: %q", alarms)
	}
}

func (l *testLeader) logMessages(receiver string, envelope *wire.Envelope) {
	l.logRounds(envelope)
	for _, batch := range envelope.GetCreditBatches() {
		start := batch.Start.GetOffset()
		l.lastPass = batch.Pass
		l.LogEventf("%s: credits first=%d last=%d", receiver,
			countCredits(l.outgoing, start)+1, countCredits(l.outgoing, start+uint64(len(batch.Records))))
	}
	for _, ack := range envelope.GetCreditAcks() {
		l.LogEventf("%s: ack through=%d gap=%t", receiver, countCredits(l.incoming, ack.Cursor.GetOffset()), ack.GapPass != 0)
	}
}
