package payeetable

import (
	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// A payee outside a leader's slice is resolved by three roles, so that the leader's packets do not grow with the misses or the shards:
//
//  1. The requester, a leader, sends the IDs to its delegate with the next Raft message.
//  2. The delegate, one of its followers, asks one holder for each slice, and answers in one message.
//  3. A holder, any node that leads no group, answers from its table and replicas.
//
// An answer names its accounts and has a clock after their openings, like a page. So it is valid for any query, and the restore that
// invalidates it fences its envelope. None of the three can deny that an account exists.

// FindPayee resolves a payee without a message. Existence, key and currency never change, so any replica will do.
//
// It raises ObservedClock past the payee's opening, so that no cut holds the credit without the opening.
func (e *Exchange) FindPayee(accountID string) (ledger.Payee, bool) {
	payee, clock, found := e.findPayee(accountID)
	e.turn.ObservedClock = max(e.turn.ObservedClock, clock)
	return payee, found
}

// findPayee also returns a time after the payee's opening.
func (e *Exchange) findPayee(accountID string) (_ ledger.Payee, clock cut.Timestamp, found bool) {
	shard := e.turn.GetShard(accountID)
	if state := e.source.findCurrentLedger(shard); state != nil {
		if key, found := state.Accounts.FindAccount([]byte(accountID)); found {
			return ledger.Payee{Shard: shard, Key: key, Currency: state.Accounts.GetCurrency(key)}, state.GetClock(), true
		}
	}
	if key, currency, found := e.GetTable().FindAccount(accountID); found {
		return ledger.Payee{Shard: shard, Key: key, Currency: currency}, e.fetcher.clock, true
	}
	return ledger.Payee{}, 0, false
}

// AddPayee takes a payee that another node has resolved, and a time after its opening.
func (e *Exchange) AddPayee(accountID string, payee ledger.Payee, clock cut.Timestamp) {
	e.fetcher.observeClock(clock)
	table := e.GetTable()
	if added := (entry{table.hashString(accountID), payee.Key, payee.Currency}); !table.isInSlice(added.partitionIndex) || !e.fetcher.isFull() {
		table.insertEntries([]entry{added})
	}
}

// NeedsDelegate reports whether an account that FindPayee misses may be an old one. A new or unknown one is left to its leader at once.
func (e *Exchange) NeedsDelegate(accountID string) bool {
	slice := e.GetTable().slice
	return slice.depth > 0 && e.turn.ClusterVersion >= version.V6 && e.source.findLedger(e.turn.GetShard(accountID)) == nil &&
		(!slice.hasSegment(getSegment(xxhash.Sum64String(accountID))) || e.isIncomplete())
}

// RequestPayee asks delegate for a payee. It calls done in a later turn, without a payee if none is found within delegateTimeout.
func (e *Exchange) RequestPayee(delegate config.NodeID, accountID string, done func(payee ledger.Payee, found bool)) {
	e.requester.requestPayee(delegate, accountID, done)
}

// FlushLookups expires lookups, and sends the delegate's answers that are due.
func (e *Exchange) FlushLookups() {
	e.requester.expireWaiters()
	e.delegate.flush()
}

func (e *Exchange) isIncomplete() bool { return e.fetcher.isFull() || e.IsFilling() }

func (e *Exchange) receiveQuery(from config.NodeID, query *wire.PayeeQuery) {
	answer := &wire.PayeeAnswer{SliceDepth: uint32(e.GetTable().slice.depth), IsIncomplete: e.isIncomplete()}
	if query.IsDelegated {
		answer = e.delegate.openAnswer(from)
	} else {
		envelope := e.source.outbox.GetUnpacedEnvelope(from)
		envelope.PayeeAnswers = append(envelope.PayeeAnswers, answer)
	}
	e.GetTable().PrefetchAccounts(query.AccountIds)
	for _, accountID := range query.AccountIds {
		if payee, clock, found := e.findPayee(accountID); found {
			appendPayee(answer, accountID, payee, clock)
		} else if query.IsDelegated {
			e.delegate.startLookup(from, accountID)
		} else {
			answer.MissingIds = append(answer.MissingIds, accountID)
		}
	}
}

func appendPayee(answer *wire.PayeeAnswer, accountID string, payee ledger.Payee, clock cut.Timestamp) {
	answer.AccountIds, answer.Clock = append(answer.AccountIds, accountID), max(answer.Clock, clock)
	answer.Keys, answer.Currencies = append(answer.Keys, uint32(payee.Key)), append(answer.Currencies, uint32(payee.Currency))
}

func (e *Exchange) receiveAnswer(from config.NodeID, answer *wire.PayeeAnswer) {
	if len(answer.Keys) != len(answer.AccountIds) || len(answer.Currencies) != len(answer.AccountIds) {
		return
	}
	if !answer.IsDelegated {
		e.delegate.holders.observeAnswer(from, answer)
	}
	e.GetTable().PrefetchAccounts(answer.AccountIds)
	for index, accountID := range answer.AccountIds {
		payee := ledger.Payee{
			Shard: e.turn.GetShard(accountID), Key: postings.AccountKey(answer.Keys[index]), Currency: money.Currency(answer.Currencies[index]),
		}
		if e.AddPayee(accountID, payee, answer.Clock); answer.IsDelegated {
			e.requester.finishWaiters(accountID, payee, true)
		} else {
			e.delegate.receivePayee(accountID, payee, answer.Clock)
		}
	}
	for _, accountID := range answer.MissingIds {
		if answer.IsDelegated {
			e.requester.finishWaiters(accountID, ledger.Payee{}, false)
		} else {
			e.delegate.receiveMiss(from, accountID)
		}
	}
}

// appendToQuery adds accountID to the last query of envelope, if that is of the same kind.
func appendToQuery(envelope *wire.Envelope, accountID string, isDelegated bool) {
	if count := len(envelope.PayeeQueries); count == 0 || envelope.PayeeQueries[count-1].IsDelegated != isDelegated {
		envelope.PayeeQueries = append(envelope.PayeeQueries, &wire.PayeeQuery{IsDelegated: isDelegated})
	}
	query := envelope.PayeeQueries[len(envelope.PayeeQueries)-1]
	query.AccountIds = append(query.AccountIds, accountID)
}
