package credit_test

import (
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/shard/credit"
	"woodhaven.example/escrowdb/internal/wire"
)

// Commands for shard 0 as the reader, on its one account:
//
//	enable                             commits the version, which the first proposed entry does too
//	read id=ID [timeout=DURATION]
//	read-shard id=ID                   waits for the credits to all accounts
//	check id=ID                        copies the balance, and then checks the copy
//	watch id=ID [timeout=DURATION]     holds a watch until release
//	release                            releases the oldest watch that is in effect
//	end round=N through=N [term=N]     delivers an answer of shard 1, whose stream ends after that credit
//
// Commands for shard 0 as the source:
//
//	round term=N round=N source-term=N [watched]   delivers a round of shard 1, which may list its account
//	lookup id=ID                                   answers a lookup of the newest transfer

func (l *testLeader) enableBarrier() {
	require.NoError(l.T, l.Ledger.Apply(ledger.AppendVersion(nil, version.Latest)))
}

func (l *testLeader) readAccount() {
	name, key := l.GetString("id"), l.GetAccountKey(l.Ledger, localAccountID)
	l.barrier.ReadAccount(key, l.NewOperation(nil).Deadline, func() { l.LogEventf("%s reads %d", name, l.Ledger.Accounts.GetShare(key, 0)) })
}

func (l *testLeader) readShard() {
	name := l.GetString("id")
	l.barrier.AwaitRound(l.NewOperation(nil).Deadline, func() { l.LogEventf("%s has all credits", name) })
}

func (l *testLeader) checkAccount() {
	name, key := l.GetString("id"), l.GetAccountKey(l.Ledger, localAccountID)
	copied := l.Ledger.Accounts.GetShare(key, 0)
	l.barrier.CheckAccount(key, l.NewOperation(nil).Deadline, func() { l.LogEventf("%s reads its copy, %d", name, copied) },
		func() { l.LogEventf("%s reads %d", name, l.Ledger.Accounts.GetShare(key, 0)) })
}

func (l *testLeader) watchAccount() {
	name := l.GetString("id")
	l.barrier.WatchAccount(l.GetAccountKey(l.Ledger, localAccountID), l.NewOperation(nil).Deadline, func(release func()) {
		l.LogEventf("%s is in effect", name)
		l.releases = append(l.releases, release)
	})
}

func (l *testLeader) releaseWatch() {
	l.releases[0]()
	l.releases = l.releases[1:]
}

func (l *testLeader) receiveEnd() {
	end := &wire.CreditEnd{
		FromShard: peerShard, Term: l.GetTerm(), Round: uint64(l.GetInteger("round")), Offset: l.incoming[l.GetInteger("through")].Offset,
	}
	if l.Command.HasArg("term") {
		end.Term = uint64(l.GetInteger("term"))
	}
	l.barrier.ReceiveEnd(end)
}

func (l *testLeader) receiveRound() {
	round := &wire.CreditRound{
		ToShard: peerShard, Term: uint64(l.GetInteger("term")), Round: uint64(l.GetInteger("round")), SourceTerm: uint64(l.GetInteger("source-term")),
	}
	if l.Command.HasArg("watched") {
		round.WatchedKeys = []uint32{uint32(l.GetAccountKey(l.peer, peerAccountID))}
	}
	l.exchange.ReceiveRound(round)
}

func (l *testLeader) lookUpTransfer() {
	operation := l.NewOperation(&wire.Request{PaymentId: l.GetString("id")})
	operation.ResolvedPayees = []ledger.Payee{{Shard: peerShard, Key: credit.UnknownKey}}
	l.exchange.ReplyAfterCredits(operation, &wire.Response{Timestamp: l.Ledger.History.GetLatest(0)})
}

func (l *testLeader) logRounds(envelope *wire.Envelope) {
	for _, round := range envelope.GetCreditRounds() {
		l.LogEventf("to shard 1: round=%d source-term=%d watched=%t", round.Round, round.SourceTerm, len(round.WatchedKeys) > 0)
	}
	for _, end := range envelope.GetCreditEnds() {
		l.LogEventf("to shard 1: end term=%d round=%d through=%d", end.Term, end.Round, countCredits(l.outgoing, end.Offset))
	}
}
