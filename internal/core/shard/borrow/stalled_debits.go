package borrow

import (
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// stalledDebitLifetime is the length of a generation of stalledDebits, and a client's default timeout for all attempts of a payment.
const stalledDebitLifetime = 10 * time.Second

// stalledDebits has the debits that have recently failed for a stalled peer. Their clients retry them for as long as that lasts, and each
// retry would take a proposal, a queue, a watch and a slot of its gateway (journal/bugs/leaderless-region-slows-other-regions.md).
type stalledDebits struct {
	recent, older map[debitID]stalledDebit
	rotationTime  time.Duration
}

type stalledDebit struct {
	key    postings.AccountKey
	amount int64
	// The debit has waited for peer since startTime.
	peer      int
	startTime time.Duration
}

func (s *stalledDebits) rotateGenerations(now time.Duration) {
	if now >= s.rotationTime || len(s.recent) >= MaxWaitingDebits {
		s.recent, s.older, s.rotationTime = nil, s.recent, now+stalledDebitLifetime
	}
}

// failForStalledPeer answers a debit that cannot be decided without peer.
func (b *Borrower) failForStalledPeer(debit *waitingDebit, peer int) {
	operation := debit.operation
	// The amount of any other write depends on more than its request.
	if kind := operation.Operation; operation.Replay == nil && debit.amount == operation.Amount &&
		(kind == wire.Operation_WITHDRAW || kind == wire.Operation_TRANSFER || kind == wire.Operation_HOLD) {
		if b.stalled.recent == nil {
			b.stalled.recent = map[debitID]stalledDebit{}
		}
		id := debitID{debit.queue.accountID, strings.Clone(operation.PaymentId)}
		b.stalled.recent[id] = stalledDebit{debit.queue.key, debit.amount, peer, debit.ticket.GetTime()}
	}
	b.DequeueDebit(operation)
	b.reply(operation, b.newStalledFailure(peer))
}

func (b *Borrower) newStalledFailure(peer int) *wire.Response {
	return wire.NewFailure(wire.Code_UNAVAILABLE, "the debit needs the postings of region "+b.turn.Cluster.Regions[peer].Name+", which answers, but "+
		"those do not arrive: a shard or the coordinator, there or in this region, has no leader or lags")
}

// FindStalledFailure returns the failure of an earlier attempt of operation if its cause persists, and otherwise nil. The ID may have been
// decided since, which the caller must check.
func (b *Borrower) FindStalledFailure(operation *call.Operation) *wire.Response {
	if len(b.stalled.recent)+len(b.stalled.older) == 0 {
		return nil
	}
	id := debitID{operation.Account, operation.PaymentId}
	earlier, found := b.stalled.recent[id]
	if !found {
		earlier, found = b.stalled.older[id]
	}
	if !found || earlier.amount != operation.Amount || operation.LocalOnly || operation.Replay != nil ||
		!b.links.IsStalled(earlier.peer, earlier.startTime) || b.ledger.GetOverdueDeadline() != 0 ||
		b.ledger.Accounts.CountFreezes(operation.Account) > 0 || b.startReview(earlier.key).obtainable >= earlier.amount {
		return nil
	}
	return b.newStalledFailure(earlier.peer)
}
