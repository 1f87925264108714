package shard

import (
	"slices"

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
	var unresolved []int
	for index, requested := range payees {
		payee, found := l.directory.FindPayee(requested.To)
		if operation.ResolvedPayees = append(operation.ResolvedPayees, payee); !found {
			unresolved = append(unresolved, index)
		}
	}
	if slices.ContainsFunc(unresolved, func(index int) bool { return l.directory.NeedsDelegate(payees[index].To) }) {
		l.askDelegate(operation, payees, unresolved)
	} else {
		l.askPayeeLeaders(operation, payees, unresolved)
	}
}

// askDelegate resolves the payees with the indexes in unresolved through a follower, and leaves the missing ones to their leaders.
func (l *Leader) askDelegate(operation *call.Operation, payees []*pb.Payee, unresolved []int) {
	l.turn.Counters["payee_delegations"]++
	// The write takes room in the window meanwhile. Otherwise a batch would pass the admission as a whole.
	l.admission.ObserveProposed(operation)
	var missing []int
	remainingCount := len(unresolved)
	for _, index := range unresolved {
		l.directory.RequestPayee(l.group.GetFasterFollower(), payees[index].To, func(payee ledger.Payee, found bool) {
			if l.turn.Err != nil || l.hasEnded {
				return
			}
			if operation.ResolvedPayees[index] = payee; !found {
				missing = append(missing, index)
			}
			if remainingCount--; remainingCount == 0 {
				l.admission.ObserveWithdrawn(operation)
				slices.Sort(missing)
				l.askPayeeLeaders(operation, payees, missing)
			}
		})
	}
}

// askPayeeLeaders resolves the payees with the indexes in unresolved at their shards' leaders, and then proposes the write.
func (l *Leader) askPayeeLeaders(operation *call.Operation, payees []*pb.Payee, unresolved []int) {
	if len(unresolved) == 0 {
		l.proposeFirstAttempt(operation)
		return
	}
	shards, requests := make([]int, len(unresolved)), make([]*wire.Request, len(unresolved))
	for position, index := range unresolved {
		shards[position] = l.turn.GetShard(payees[index].To)
		requests[position] = &wire.Request{Operation: wire.Operation_RESOLVE_PAYEE, Account: payees[index].To, Replay: operation.Replay}
	}
	l.turn.Counters["payee_lookups"]++
	l.callAll(operation, shards, requests, func(responses []*wire.Response) {
		for position, response := range responses {
			payee := ledger.Payee{
				Shard: shards[position], Key: postings.AccountKey(response.Payee.GetKey()),
				Currency: money.Currency(response.Payee.GetCurrency()),
			}
			l.directory.AddPayee(requests[position].Account, payee, response.Payee.GetClock())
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
	payee := &wire.ResolvedPayee{Key: uint32(key), Currency: uint32(l.ledger.Accounts.GetCurrency(key)), Clock: l.ledger.GetClock()}
	if operation.Operation == wire.Operation_RESOLVE_SUCCESSOR {
		closure, _ := l.ledger.Accounts.FindClosure(key)
		payee.Successor, payee.ClosureTimestamp = closure.SuccessorID, closure.DecisionTime
	}
	l.reply(operation, &wire.Response{Payee: payee})
}
