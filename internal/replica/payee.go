package replica

import (
	"strings"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/wire"
)

// payeeCacheGeneration is the number of payees in each of the cache's two generations.
const payeeCacheGeneration = 1 << 15

// payeeCache keeps the recently used payees of shards that this node has no replica of.
type payeeCache struct{ recent, older map[string]ledger.Payee }

func (c *payeeCache) find(accountID string) (ledger.Payee, bool) {
	payee, found := c.recent[accountID]
	if !found {
		if payee, found = c.older[accountID]; found {
			c.add(accountID, payee)
		}
	}
	return payee, found
}

func (c *payeeCache) add(accountID string, payee ledger.Payee) {
	if c.recent == nil || len(c.recent) >= payeeCacheGeneration {
		c.recent, c.older = map[string]ledger.Payee{}, c.recent
	}
	// accountID points into a whole message, which the cache must not keep alive.
	c.recent[strings.Clone(accountID)] = payee
}

// findPayee resolves a payee without a message. Existence, key and currency never change, so any replica will do.
//
// It raises observedClock past the payee's opening, so that no cut holds the credit without the opening.
func (h *Host) findPayee(accountID string) (ledger.Payee, bool) {
	shard := h.getShard(accountID)
	if replica := h.shards[shard]; replica != nil && replica.IsCurrent() {
		if key, found := replica.FindAccount([]byte(accountID)); found {
			h.observedClock = max(h.observedClock, replica.GetClock())
			return ledger.Payee{Shard: shard, Key: key, Currency: replica.GetCurrency(key)}, true
		}
	}
	return h.payees.find(accountID)
}

// resolvePayees sets operation.payees, and then proposes the write.
func (l *shardLeader) resolvePayees(operation *operation) {
	host := l.host
	operation.payees = operation.payeeStorage[:0]
	var unresolved, shards []int
	var requests []*wire.Request
	for index, requested := range operation.Payees {
		payee, found := host.findPayee(requested.To)
		if operation.payees = append(operation.payees, payee); !found {
			unresolved, shards = append(unresolved, index), append(shards, host.getShard(requested.To))
			requests = append(requests, &wire.Request{Operation: wire.Operation_RESOLVE_PAYEE, Account: requested.To})
		}
	}
	if len(unresolved) == 0 {
		l.proposeFirstAttempt(operation)
		return
	}
	host.counters["payee_lookups"]++
	l.callAll(operation, shards, requests, func(responses []*wire.Response) {
		for position, response := range responses {
			payee := ledger.Payee{
				Shard: shards[position], Key: ledger.AccountKey(response.Payee.GetKey()),
				Currency: money.Currency(response.Payee.GetCurrency()),
			}
			host.observedClock = max(host.observedClock, response.Payee.GetClock())
			host.payees.add(requests[position].Account, payee)
			operation.payees[unresolved[position]] = payee
			operation.crossRegion = operation.crossRegion || response.CrossRegion
		}
		l.proposeFirstAttempt(operation)
	}, func(failure *wire.Response) {
		if failure.Code == wire.Code_NOT_FOUND {
			operation.payees, operation.crossRegion = nil, failure.CrossRegion
			l.proposeFirstAttempt(operation)
		} else {
			l.replyAfterFailedLookup(operation, failure)
		}
	})
}

// replyAfterFailedLookup answers with the stored outcome of operation's ID if it has one, and otherwise with failure.
func (l *shardLeader) replyAfterFailedLookup(operation *operation, failure *wire.Response) {
	if outcome := l.findOutcome(operation); outcome != nil {
		l.replyWithOutcome(operation, outcome)
	} else {
		l.replyToCaller(operation, failure)
	}
}

// callAll is Host.callAll on behalf of operation. It calls neither function once this leader's term has ended.
func (l *shardLeader) callAll(operation *operation, shards []int, requests []*wire.Request,
	succeed func(responses []*wire.Response), fail func(response *wire.Response),
) {
	isCurrent := func() bool { return l.host.err == nil && l.host.findShardLeader(uint32(l.shard)) == l }
	l.host.callAll(shards, requests, operation.deadline, func(responses []*wire.Response) {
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
func (l *shardLeader) servePayeeLookup(operation *operation) {
	if _, found := l.ledger.FindAccount([]byte(operation.Account)); found {
		l.replyWithPayee(operation)
	} else {
		l.serveAccountRead(operation, (*shardLeader).replyWithPayee)
	}
}

func (l *shardLeader) replyWithPayee(operation *operation) {
	key, _ := l.ledger.FindAccount([]byte(operation.Account))
	l.replyToCaller(operation, &wire.Response{Payee: &wire.ResolvedPayee{
		Key: uint32(key), Currency: uint32(l.ledger.GetCurrency(key)), Clock: l.ledger.GetClock(),
	}})
}
