package barrier_test

import (
	"testing"

	"woodhaven.example/escrowdb/internal/core/shard/barrier"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/wire"
)

// Commands:
//
//	await-owner account=ID [timeout=DURATION]
//	answer from=REGION nonce=N    delivers an answer with the timestamp of that region's newest posting
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 1, func(s *shardtest.Scenario) shardtest.Component {
		var b *barrier.Barrier
		awaitOwner := func() {
			accountID := s.GetString("account")
			b.AwaitOwner(s.NewOperation(&wire.Request{Account: accountID}), accountID, func() {
				_, found := s.Ledger.Accounts.FindAccount([]byte(accountID))
				s.LogEventf("%s passes the barrier: exists=%t", accountID, found)
			})
		}
		receiveAnswer := func() {
			peer := s.GetRegion("from")
			if !b.ReceiveAnswer(peer, &wire.BarrierAnswer{Nonce: s.GetRandomID("nonce"), Timestamp: s.Ledgers[peer].History.GetLatest(peer)}) {
				s.LogEventf("the answer is ignored")
			}
			b.PollAnswers(func() {})
		}
		return shardtest.Component{
			StartTerm: func() { b = barrier.New(barrier.NewEnvironment(s.Turn), s.Ledger, s.Links, s.LogReply) },
			Tick:      func() { b.PollAnswers(func() {}) },
			Flush:     func() { b.Flush() },
			Commands:  map[string]func(){"await-owner": awaitOwner, "answer": receiveAnswer},
		}
	})
}
