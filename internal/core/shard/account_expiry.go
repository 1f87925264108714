package shard

import (
	"math"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxExpiriesPerBatch bounds the expiries of one account that one read causes, and those in one entry.
const maxExpiriesPerBatch = 64

// accountExpiry expires the overdue holds of the accounts that requests need, ahead of holdExpiry and without its budget.
type accountExpiry struct {
	turn     *turn.Context
	ledger   *ledger.Ledger
	proposer *proposal.Proposer
	// appliedCount is the number of the proposer's entries that are applied.
	appliedCount int
	// batches are in flight, in the order of their entries. An account has at most one.
	batches          []*expiryBatch
	batchesByAccount map[postings.AccountKey]*expiryBatch
}

type expiryBatch struct {
	account postings.AccountKey
	// entryNumber is appliedCount once the batch is applied.
	entryNumber int
	waiters     []func()
}

// expireBatch reports whether an account has overdue holds with a deadline up to cutoff. If so, it calls resume after a batch of the
// account's expiries has been applied.
func (e *accountExpiry) expireBatch(key postings.AccountKey, cutoff cut.Timestamp, resume func()) bool {
	if e.ledger.GetOverdueDeadline() == 0 {
		return false
	}
	batch, limit := e.batchesByAccount[key], maxExpiriesPerBatch
	if batch != nil {
		limit = 1
	}
	due := e.ledger.Holds.ListDueHolds(key, min(cutoff, e.ledger.GetExpiryTime()), limit)
	if len(due) == 0 {
		return false
	}
	if batch == nil {
		open := e.proposer.OpenCommand()
		open.Entry = ledger.AppendExpireHolds(open.Entry, due)
		batch = &expiryBatch{account: key, entryNumber: e.appliedCount + e.proposer.CountEntries()}
		e.batches, e.batchesByAccount[key] = append(e.batches, batch), batch
		e.turn.Counters["hold_expiries_proposed"] += uint64(len(due))
	}
	batch.waiters = append(batch.waiters, resume)
	return true
}

// expireUpToShare repeats expireBatch until the local share is at least amount after a batch, or until no such hold is left, which is isComplete.
func (e *accountExpiry) expireUpToShare(key postings.AccountKey, cutoff cut.Timestamp, amount int64, resume func(isComplete bool)) {
	if !e.expireBatch(key, cutoff, func() {
		if e.ledger.Accounts.GetShare(key, e.turn.Region) >= amount {
			resume(false)
		} else {
			e.expireUpToShare(key, cutoff, amount, resume)
		}
	}) {
		resume(true)
	}
}

func (e *accountExpiry) resumeWaiters() {
	for len(e.batches) > 0 && e.batches[0].entryNumber <= e.appliedCount {
		batch := e.batches[0]
		e.batches[0], e.batches = nil, e.batches[1:]
		delete(e.batchesByAccount, batch.account)
		for _, resume := range batch.waiters {
			resume()
		}
	}
}

// hasBacklog is wire.LinkStatus.HasExpiryBacklog.
func (e *accountExpiry) hasBacklog() bool {
	deadline := e.ledger.GetOverdueDeadline()
	return deadline != 0 && e.ledger.GetExpiryTime()-deadline > cut.Timestamp(link.StatusInterval)
}

func (l *Leader) serveExpiryQuery(peer int, query *wire.ExpiryQuery) {
	l.accountExpiry.expireUpToShare(postings.AccountKey(query.Account), query.Cutoff, query.Amount, func(isComplete bool) {
		if isComplete && query.Amount > 0 {
			message := l.links.GetMessage(peer)
			message.ExpiryAnswers = append(message.ExpiryAnswers, query)
		}
	})
}

// hasOverdueHolds reports whether this shard has holds that wait for their expiry, in any region.
func (l *Leader) hasOverdueHolds() bool {
	return l.links.GetExpiryBacklogMask() != 0 || l.ledger.GetOverdueDeadline() != 0
}

// expireHoldsForRead reports whether it has deferred a read of accounts or their holds; see expireAccountHolds.
func (l *Leader) expireHoldsForRead(operation *call.Operation) (isDeferred bool) {
	switch operation.Operation {
	case wire.Operation_GET_ACCOUNT, wire.Operation_GET_HOLD, wire.Operation_LIST_HOLDS:
		return l.hasOverdueHolds() && l.expireAccountHolds([]string{operation.Account}, func() { l.serveOperation(operation) })
	case wire.Operation_GET_POSITION: // The cut of a snapshot covers this position.
		return l.hasOverdueHolds() && l.expireAccountHolds(operation.Accounts, func() { l.serveOperation(operation) })
	default:
		return false
	}
}

// expireAccountHolds reports whether any of accountIDs has overdue holds. If so, it calls resume once a batch of those of each has expired.
// It does not wait for the holds of other regions, whose expiries it only requests.
func (l *Leader) expireAccountHolds(accountIDs []string, resume func()) bool {
	backlogMask, batchCount := l.links.GetExpiryBacklogMask(), 0
	finishBatch := func() {
		if batchCount--; batchCount == 0 {
			resume()
		}
	}
	for _, accountID := range accountIDs {
		key, found := l.ledger.Accounts.FindAccount([]byte(accountID))
		if !found {
			continue
		}
		for peer := range l.turn.RegionCount {
			if link.HasRegion(backlogMask, peer) && l.ledger.Accounts.HasHeldAmount(key, peer) {
				message := l.links.GetMessage(peer)
				message.ExpiryQueries = append(message.ExpiryQueries, &wire.ExpiryQuery{Account: uint32(key), Cutoff: math.MaxUint64})
			}
		}
		if l.accountExpiry.expireBatch(key, math.MaxUint64, finishBatch) {
			batchCount++
		}
	}
	return batchCount > 0
}

// hasOverdueHold reports whether the replica's region has a hold of the account that waits for its expiry.
func (s *Replica) hasOverdueHold(accountID string) bool {
	if s.GetOverdueDeadline() == 0 {
		return false
	}
	key, found := s.Accounts.FindAccount([]byte(accountID))
	return found && len(s.Holds.ListDueHolds(key, s.GetExpiryTime(), 1)) > 0
}
