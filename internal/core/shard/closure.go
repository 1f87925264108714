package shard

import (
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/closure"
	"woodhaven.example/escrowdb/internal/wire"
)

func (l *Leader) newShareForwarder() *closure.Forwarder {
	return closure.NewForwarder(closure.Options{
		Clock: &l.turn.Clock, Topology: &l.turn.Topology, Diagnostics: &l.turn.Diagnostics, Counters: l.turn.Counters,
		Ledger: l.ledger, Proposer: l.proposer, CallShard: l.callAccountShard, IsBacklogged: l.credits.IsBacklogged, SendCredits: l.credits.MarkSending,
	})
}

// resolveSuccessor is resolvePayees for a closure. It asks the successor's shard, since no cache tells whether an account is closed.
func (l *Leader) resolveSuccessor(operation *call.Operation) {
	successorID := operation.Payees[0].To
	l.callAccountShard(&wire.Request{Operation: wire.Operation_RESOLVE_SUCCESSOR, Account: successorID}, operation.Deadline, func(response *wire.Response) {
		operation.ResolvedPayees, operation.CrossRegion = nil, operation.CrossRegion || response.CrossRegion
		if payee := response.Payee; payee != nil {
			operation.ResolvedPayees = []ledger.Payee{{Shard: l.turn.GetShard(successorID), Key: postings.AccountKey(payee.Key), Currency: money.Currency(payee.Currency)}}
			operation.IsSuccessorClosed, l.turn.ObservedClock = payee.Successor != "", max(l.turn.ObservedClock, payee.Clock)
		} else if response.Code != wire.Code_NOT_FOUND {
			l.replyAfterFailedLookup(operation, response)
			return
		}
		l.proposeFirstAttempt(operation)
	})
}

// serveClosedAccountQuery requires a confirmed leadership. The list of the accounts, which a replay reads first, waits for the credits of the other
// shards, and for the other regions, since a restored one gets their latest postings only after its start.
func (l *Leader) serveClosedAccountQuery(operation *call.Operation) {
	if !operation.Replay.ClosedAccountQuery.ListsAccounts {
		l.reader.ReplyWithAccountHistory(operation)
		return
	}
	listAccounts := func() {
		l.creditBarrier.AwaitRound(operation.Deadline, func() { l.reader.ReplyWithClosedAccounts(operation) })
	}
	if l.ledger.Accounts.HasClosures() {
		l.barrier.AwaitReachablePeers(operation, listAccounts)
	} else {
		listAccounts()
	}
}
