package shard

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// resolvePayees sets operation.ResolvedPayees, and then proposes the write.
func (l *Leader) resolvePayees(operation *call.Operation) {
	l.resolvePayeeList(operation, operation.Payees)
}

// resolvePayeeList is resolvePayees for payees that the request need not name.
func (l *Leader) resolvePayeeList(operation *call.Operation, payees []*pb.Payee) {
	operation.ResolvedPayees = operation.PayeeStorage[:0]
	var unresolved, shards []int
	var requests []*wire.Request
	for index, requested := range payees {
		payee, found := l.directory.findPayee(requested.To)
		if operation.ResolvedPayees = append(operation.ResolvedPayees, payee); !found {
			unresolved, shards = append(unresolved, index), append(shards, l.turn.GetShard(requested.To))
			requests = append(requests, &wire.Request{Operation: wire.Operation_RESOLVE_PAYEE, Account: requested.To, Replay: operation.Replay})
		}
	}
	if len(unresolved) == 0 {
		l.proposeFirstAttempt(operation)
		return
	}
	l.turn.Counters["payee_lookups"]++
	l.callAll(operation, shards, requests, func(responses []*wire.Response) {
		for position, response := range responses {
			payee := ledger.Payee{
				Shard: shards[position], Key: postings.AccountKey(response.Payee.GetKey()),
				Currency: money.Currency(response.Payee.GetCurrency()),
			}
			l.turn.ObservedClock = max(l.turn.ObservedClock, response.Payee.GetClock())
			l.directory.cache.add(requests[position].Account, payee)
			operation.ResolvedPayees[unresolved[position]] = payee
			operation.CrossRegion = operation.CrossRegion || response.CrossRegion
		}
		l.proposeFirstAttempt(operation)
	}, func(failure *wire.Response) {
		if failure.Code != wire.Code_NOT_FOUND {
			l.replyAfterFailedLookup(operation, failure)
		} else if operation.ResolvedPayees, operation.CrossRegion = nil, failure.CrossRegion; needsDecider(operation) {
			l.startTransaction(operation, failure.MissingAccount)
		} else {
			l.proposeFirstAttempt(operation)
		}
	})
}

// replyAfterFailedLookup answers with the stored outcome of operation's ID if it has one, and otherwise with failure.
func (l *Leader) replyAfterFailedLookup(operation *call.Operation, failure *wire.Response) {
	if !l.replyFromHistory(operation) {
		l.reply(operation, failure)
	}
}

// callAll is Router.CallAll on behalf of operation. It calls neither function once this leader's term has ended.
func (l *Leader) callAll(operation *call.Operation, shards []int, requests []*wire.Request,
	succeed func(responses []*wire.Response), fail func(response *wire.Response),
) {
	isCurrent := func() bool { return l.turn.Err == nil && !l.hasEnded }
	l.router.CallAll(shards, requests, operation.Deadline, func(responses []*wire.Response) {
		if isCurrent() {
			succeed(responses)
		}
	}, func(failure *wire.Response) {
		if isCurrent() {
			fail(failure)
		}
	})
}

// servePayeeLookup needs a linearizable read only to say that the account does not exist.
func (l *Leader) servePayeeLookup(operation *call.Operation) {
	if _, found := l.ledger.Accounts.FindAccount([]byte(operation.Account)); found {
		l.replyWithPayee(operation)
	} else {
		l.serveRead(operation, l.replyWithPayee)
	}
}

func (l *Leader) replyWithPayee(operation *call.Operation) {
	key, _ := l.ledger.Accounts.FindAccount([]byte(operation.Account))
	l.reply(operation, &wire.Response{Payee: &wire.ResolvedPayee{
		Key: uint32(key), Currency: uint32(l.ledger.Accounts.GetCurrency(key)), Clock: l.ledger.GetClock(),
	}})
}
