package borrow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
	"woodhaven.example/escrowdb/internal/core/shard/borrow"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/wire"
)

const accountID = "us.alice"

// Commands, all on the account us.alice, whose placement policy is static:
//
//	withdraw id=ID amount=N [timeout=DURATION]
//	grant from=REGION amount=N                    commits a grant to us in that region, without replicating it
//	answer from=REGION nonce=N                    delivers a barrier answer
//	request from=REGION amount=N [age=DURATION]   delivers a borrow request for a debit of that age
//	check from=REGION                             delivers that region's account check
//	unchanged from=REGION nonce=N                 delivers the answer to an account check
//	count-visits                                  prints the number of visits to waiting debits since its last use
//	defer-watches                                 makes watches wait for pass-round
//	pass-round                                    puts the requested watches into effect
//	credit id=ID amount=N                         adds to the local share, as a pending credit does
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 1, func(s *shardtest.Scenario) shardtest.Component {
		s.Turn.Tuning.RightsPolicy = "static"
		l := &testLeader{Scenario: s}
		return shardtest.Component{
			StartTerm: l.startTerm, Tick: l.handleTick, Flush: l.flushParts, ObserveApplied: l.observeApplied,
			Commands: map[string]func(){
				"withdraw": l.startWithdrawal, "grant": l.commitRemoteGrant, "answer": l.receiveAnswer, "request": l.receiveRequest,
				"defer-watches": func() { l.defersWatches = true }, "pass-round": l.passRound, "credit": l.commitDeposit,
				"check": l.receiveCheck, "unchanged": l.receiveCheckAnswer, "count-visits": l.logVisitCount,
			},
		}
	})
}

// testLeader connects the parts as shard.Leader does.
type testLeader struct {
	*shardtest.Scenario
	barrier  *barrier.Barrier
	borrower *borrow.Borrower
	lender   *borrow.Lender
	proposed []*call.Operation

	defersWatches bool
	watches       []func()
}

func (l *testLeader) startTerm() {
	l.proposed, l.barrier = nil, barrier.New(barrier.NewEnvironment(l.Turn), l.Ledger, l.Links, l.LogReply)
	l.borrower, l.lender, _ = borrow.New(borrow.Options{
		Turn: borrow.NewEnvironment(l.Turn), Ledger: l.Ledger, Links: l.Links, Barrier: l.barrier, Proposer: l.Proposer,
		Reply: l.LogReply, ProposeWrite: l.proposeWrite,
		WatchAccount: l.watchAccount,
		ExpireHolds:  func(postings.AccountKey, cut.Timestamp, func()) bool { return false },
	})
}

func (l *testLeader) watchAccount(_ postings.AccountKey, _ time.Duration, resume func(release func())) {
	if !l.defersWatches {
		resume(func() {})
		return
	}
	l.LogEventf("a watch is requested")
	l.watches = append(l.watches, func() { resume(func() { l.LogEventf("a watch is released") }) })
}

func (l *testLeader) passRound() {
	for _, resume := range l.watches {
		resume()
	}
	l.watches = nil
}

func (l *testLeader) commitDeposit() {
	deposit := shardtest.NewWrite(postings.KindDeposit, &wire.Request{Account: accountID, PaymentId: l.GetString("id"), Amount: l.GetInteger("amount")})
	require.NoError(l.T, l.Ledger.Apply(ledger.AppendWrite(l.StartEntry(), deposit)))
}

func (l *testLeader) handleTick() {
	l.barrier.PollAnswers(func() { l.borrower.MarkAllDue(false) })
	l.borrower.Tick(false)
	l.lender.Tick()
}

func (l *testLeader) flushParts() {
	l.borrower.Flush()
	l.barrier.Flush()
}

func (l *testLeader) proposeWrite(operation *call.Operation, refusal pb.Reason, reserve int64) {
	write := shardtest.NewWrite(postings.KindWithdrawal, operation.Request)
	write.Refusal, write.Reserve = refusal, reserve
	require.NoError(l.T, l.Proposer.AddWrite(write))
	l.proposed = append(l.proposed, operation)
}

func (l *testLeader) observeApplied() {
	results, grants := l.Ledger.GetResults()
	for index, result := range results {
		operation := l.proposed[index]
		if result.Outcome == ledger.ShareTooSmall {
			l.LogEventf("%s waits for rights", operation.PaymentId)
			l.borrower.EnqueueDebit(operation, result.Account, operation.Amount)
			continue
		}
		require.Equal(l.T, ledger.Decided, result.Outcome)
		l.borrower.DequeueDebit(operation)
		l.LogReply(operation, &wire.Response{Reason: result.Refusal})
	}
	l.proposed = l.proposed[len(results):]
	for _, grant := range grants {
		l.LogEventf("granted amount=%d", grant.Amount)
	}
	l.lender.FinishGrants(grants)
	key := l.GetAccountKey(l.Ledger, accountID)
	l.LogEventf("shares=(%d,%d,%d)", l.Ledger.Accounts.GetShare(key, 0), l.Ledger.Accounts.GetShare(key, 1), l.Ledger.Accounts.GetShare(key, 2))
}

func (l *testLeader) startWithdrawal() {
	operation := l.NewOperation(&wire.Request{Account: accountID, PaymentId: l.GetString("id"), Amount: l.GetInteger("amount")})
	if !l.borrower.JoinEarlierAttempt(operation) {
		l.proposeWrite(operation, pb.Reason_account_not_found, l.borrower.GetReserve(operation))
	}
}

func (l *testLeader) commitRemoteGrant() {
	donor, amounts := l.Ledgers[l.GetRegion("from")], []int64{l.GetInteger("amount"), 0, 0}
	require.NoError(l.T, donor.Apply(ledger.AppendGrant(l.StartEntry(), l.GetAccountKey(donor, accountID), amounts, 0)))
}

func (l *testLeader) receiveAnswer() {
	peer := l.GetRegion("from")
	answer := &wire.BarrierAnswer{Nonce: l.GetRandomID("nonce"), Timestamp: l.Ledgers[peer].History.GetLatest(peer)}
	require.True(l.T, l.barrier.ReceiveAnswer(peer, answer))
}

func (l *testLeader) listAccountKeys() []uint32 {
	return []uint32{uint32(l.GetAccountKey(l.Ledger, accountID))}
}

func (l *testLeader) receiveCheck() {
	peer := l.GetRegion("from")
	seen := l.Ledgers[peer].History.GetCut().Vector[l.Turn.Region]
	l.borrower.ReceiveAccountChecks(peer, []*wire.AccountCheck{{Nonce: 1, SeenTimestamp: seen, Accounts: l.listAccountKeys()}})
}

func (l *testLeader) receiveCheckAnswer() {
	l.borrower.ReceiveAccountAnswer(l.GetRegion("from"), &wire.AccountCheck{Nonce: l.GetRandomID("nonce"), Accounts: l.listAccountKeys()})
}

func (l *testLeader) logVisitCount() {
	l.LogEventf("visits=%d", l.Turn.Counters["debit_visits"])
	l.Turn.Counters["debit_visits"] = 0
}

func (l *testLeader) receiveRequest() {
	peer, key := l.GetRegion("from"), l.GetAccountKey(l.Ledger, accountID)
	request := &wire.BorrowRequest{Account: uint32(key), Amount: l.GetInteger("amount"), Priority: l.GetWallTime()}
	if l.Command.HasArg("age") {
		request.Priority -= cut.Timestamp(l.GetDuration("age"))
	}
	l.lender.ReceiveRequest(peer, request, l.Ledgers[peer].History.GetCut().Vector[l.Turn.Region])
}
