package transaction

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
	"woodhaven.example/escrowdb/internal/wire"
)

// checkInterval is the time between two searches for abandoned reservations. Each takes those that the previous one has seen, so it
// exceeds the usual delay of a credit stream.
const checkInterval = 300 * time.Millisecond

// ParticipantOptions connects a Participant to the other parts of a shard's leader.
type ParticipantOptions struct {
	Environment
	Ledger   *ledger.Ledger
	Proposer *proposal.Proposer
	// AwaitCredits is credit.Barrier.AwaitRound.
	AwaitCredits func(deadline time.Duration, resume func())
	// ProposeAgain proposes a write that was blocked, and DropWrite ends one that has expired meanwhile.
	ProposeAgain, DropWrite func(operation *call.Operation)
	// ServeAgain starts an operation over.
	ServeAgain func(operation *call.Operation)
	// HasExclusiveDebit is that of borrow.Borrower.
	HasExclusiveDebit func(accountID string) bool
}

// Participant holds the operations that wait for a shard's reservations, and releases those reservations that their Decider has abandoned.
// It is the volatile state of one term.
//
// A write that needs reserved money waits for the outcome of that transaction. So no transaction that is not confirmed causes a refusal.
type Participant struct {
	ParticipantOptions
	// accounts is in order of creation, and accountsByKey indexes it.
	accounts      []*blockedAccount
	accountsByKey map[postings.AccountKey]*blockedAccount
	lookups       waitqueue.Queue[*call.Operation]
	// localReservations wait for an exclusive debit.
	localReservations waitqueue.Queue[*call.Operation]
	streamWaiters     waitqueue.Queue[streamWaiter]
	checkTimer        timing.Timer
	// checkedClock is the shard's clock at the last search.
	checkedClock cut.Timestamp
	// checkedIDs has the reservations that a check has taken since then.
	checkedIDs map[uint64]bool
}

// streamWaiter resumes once the credit stream from shard is applied up to offset.
type streamWaiter struct {
	shard  int
	offset uint64
	resume func()
}

type blockedAccount struct {
	key postings.AccountKey
	// writes are blocked, or proposed again. The oldest blocked one has seen removalCount and share.
	writes       []*call.Operation
	removalCount uint64
	share        int64
	// laterReservations wait until writes is empty. A steady stream of them would otherwise keep a large debit blocked.
	laterReservations waitqueue.Queue[*call.Operation]
}

// NewParticipant returns the Participant of one term.
func NewParticipant(options ParticipantOptions) *Participant {
	return &Participant{
		ParticipantOptions: options, accountsByKey: map[postings.AccountKey]*blockedAccount{}, checkedIDs: map[uint64]bool{},
		checkedClock: options.Ledger.GetClock(),
	}
}

// findReservation returns the reservation with the account and the ID of operation, or nil.
func (p *Participant) findReservation(operation *call.Operation) *wire.StoredReservation {
	if p.Ledger.Reservations.IsEmpty() {
		return nil
	}
	key, exists := p.Ledger.Accounts.FindAccount([]byte(operation.Account))
	if !exists {
		return nil
	}
	name := p.GetStoredName(operation.PaymentId, p.Ledger.History.GetLifecycles())
	return p.Ledger.Reservations.Find(key, new(postings.NewName([]byte(name))))
}

// repeatsStoredReservation reports whether operation requests a reservation that has been made, so that only its reply is missing.
func (p *Participant) repeatsStoredReservation(operation *call.Operation) bool {
	stored := p.findReservation(operation)
	return stored != nil && stored.Id == operation.Terms.GetReservation().GetId()
}

// BlockWrite takes a write whose result is ledger.Blocked.
func (p *Participant) BlockWrite(operation *call.Operation, result *ledger.Result) {
	p.Counters["writes_blocked"]++
	account := p.accountsByKey[result.Account]
	if account == nil {
		account = &blockedAccount{key: result.Account, removalCount: result.Reservation.RemovalCount}
		p.accounts, p.accountsByKey[account.key] = append(p.accounts, account), account
	}
	if operation.BlockState == call.Unblocked {
		account.writes = append(account.writes, operation)
	}
	operation.BlockState, account.removalCount = call.Blocked, min(account.removalCount, result.Reservation.RemovalCount)
	if stored := p.findReservation(operation); stored != nil {
		p.checkReservation(stored) // It is probably that of an attempt whose leader has failed.
	}
}

// DeferReservation reports whether it has taken over a new reservation, because writes on its account are blocked, or because it would
// overtake an exclusive debit. A stored one may be what blocks those, so its request never waits.
func (p *Participant) DeferReservation(operation *call.Operation) bool {
	if p.overtakesExclusiveDebit(operation) {
		p.localReservations.AddItem(operation, operation.Deadline)
		return true
	}
	if len(p.accounts) == 0 {
		return false
	}
	key, exists := p.Ledger.Accounts.FindAccount([]byte(operation.Account))
	account := p.accountsByKey[key]
	if !exists || account == nil || p.repeatsStoredReservation(operation) {
		return false
	}
	account.laterReservations.AddItem(operation, operation.Deadline)
	return true
}

// overtakesExclusiveDebit is false without local_only, since the borrower then queues the reservation.
func (p *Participant) overtakesExclusiveDebit(operation *call.Operation) bool {
	return operation.LocalOnly && p.HasExclusiveDebit(operation.Account) && !p.repeatsStoredReservation(operation)
}

// DeferLookup reports whether it has taken over the lookup of a payment, whose part may be on its way to this shard.
func (p *Participant) DeferLookup(operation *call.Operation) bool {
	isReserved := p.findReservation(operation) != nil
	if isReserved {
		p.lookups.AddItem(operation, operation.Deadline)
	}
	return isReserved
}

// PollWaiters resumes the operations whose reservations may have ended, and drops the expired ones. It must follow each entry.
func (p *Participant) PollWaiters() {
	p.streamWaiters.Poll(p.Now, p.tryResume)
	p.lookups.Poll(p.Now, func(operation *call.Operation) bool {
		isSettled := p.findReservation(operation) == nil
		if isSettled {
			p.ServeAgain(operation)
		}
		return isSettled
	})
	p.localReservations.Poll(p.Now, func(operation *call.Operation) bool {
		mustWait := p.overtakesExclusiveDebit(operation)
		if !mustWait {
			p.ServeAgain(operation)
		}
		return !mustWait
	})
	p.accounts = slices.DeleteFunc(p.accounts, func(account *blockedAccount) bool {
		if p.pollAccount(account); len(account.writes) > 0 {
			account.laterReservations.ExpireItems(p.Now)
			return false
		}
		delete(p.accountsByKey, account.key)
		account.laterReservations.ResumeAll(p.Now, p.ServeAgain)
		return true
	})
}

func (p *Participant) pollAccount(account *blockedAccount) {
	table, share := &p.Ledger.Reservations, p.Ledger.Accounts.GetShare(account.key, p.Region)
	isChanged := table.HasRemovalSince(account.key, account.removalCount) || share > account.share
	if account.share = share; isChanged {
		account.removalCount = table.CountRemovals()
	}
	account.writes = slices.DeleteFunc(account.writes, func(operation *call.Operation) bool {
		switch {
		case operation.IsExpired(p.Now):
			if operation.BlockState == call.Blocked {
				p.DropWrite(operation)
			}
			operation.BlockState = call.Unblocked
		case operation.BlockState == call.Blocked && isChanged:
			operation.BlockState = call.ProposedAgain
			p.ProposeAgain(operation)
		}
		return operation.BlockState == call.Unblocked
	})
}

// SweepReservations is PollWaiters, and checks the old reservations if that is due.
func (p *Participant) SweepReservations() {
	if p.PollWaiters(); !p.checkTimer.TryFire(p.Now, checkInterval) {
		return
	}
	for _, account := range p.accounts { // The first request of a deferred one may have succeeded since.
		account.laterReservations.Poll(p.Now, func(operation *call.Operation) bool {
			isStored := p.repeatsStoredReservation(operation)
			if isStored {
				p.ServeAgain(operation)
			}
			return isStored
		})
	}
	clear(p.checkedIDs)
	for _, stored := range p.Ledger.Reservations.ListAll() {
		if stored.Timestamp <= p.checkedClock {
			p.checkReservation(stored)
		}
	}
	p.checkedClock = p.Ledger.GetClock()
}

// checkReservation releases stored if no decision has used it, and none can. Once the present leader of its Decider's shard lacks it,
// any such decision is committed, and its part is in that shard's credit stream.
func (p *Participant) checkReservation(stored *wire.StoredReservation) {
	if p.checkedIDs[stored.Id] {
		return
	}
	p.checkedIDs[stored.Id] = true
	p.Counters["reservation_checks"]++
	key := postings.AccountKey(stored.Account)
	p.awaitDecider(key, stored.DeciderId, stored.Id, p.Now+controlTimeout, func() {
		if p.Ledger.Reservations.Find(key, new(postings.NewName([]byte(stored.PaymentName)))).GetId() == stored.Id {
			p.Counters["reservations_abandoned"]++
			p.ProposeRelease(key, stored.PaymentName, stored.Id)
		}
	})
}

// AwaitParts calls resume once an account that has reservations has every part that was confirmed before now. It needs only the shards of
// their Deciders, and drops resume after deadline.
func (p *Participant) AwaitParts(key postings.AccountKey, deadline time.Duration, resume func()) {
	deciderIDs := p.Ledger.Reservations.ListDeciders(key)
	slices.SortStableFunc(deciderIDs, func(first, second string) int { return p.GetShard(first) - p.GetShard(second) })
	deciderIDs = slices.CompactFunc(deciderIDs, func(first, second string) bool { return p.GetShard(first) == p.GetShard(second) })
	pendingCount := len(deciderIDs)
	for _, deciderID := range deciderIDs {
		p.awaitDecider(key, deciderID, 0, deadline, func() {
			if pendingCount--; pendingCount == 0 {
				resume()
			}
		})
	}
}

// awaitDecider calls resume once the shard has applied what the shard of deciderID has sent it so far, unless a decision there may still use
// reservationID. Below version.V7, the answer lacks the end of that stream, so it takes a round of the credit barrier, which needs every shard.
func (p *Participant) awaitDecider(key postings.AccountKey, deciderID string, reservationID uint64, deadline time.Duration, resume func()) {
	terms := &wire.Reservation{Id: reservationID}
	if p.ClusterVersion >= version.V7 {
		terms.PayerId = string(p.Ledger.Accounts.GetAccountID(key))
	}
	p.CallShard(&wire.Request{Operation: wire.Operation_CHECK_RESERVATION, Account: deciderID, Terms: &wire.Terms{Reservation: terms}}, deadline, func(response *wire.Response) {
		if response.Code == wire.Code_OK && response.Reservation == nil {
			if response.CreditOffset == nil {
				p.AwaitCredits(deadline, resume)
			} else if waiter := (streamWaiter{p.GetShard(deciderID), *response.CreditOffset, resume}); !p.tryResume(waiter) {
				p.streamWaiters.AddItem(waiter, deadline)
			}
		}
	})
}

func (p *Participant) tryResume(waiter streamWaiter) bool {
	hasCredits := p.Ledger.GetCreditCursor(waiter.shard).Offset >= waiter.offset
	if hasCredits {
		waiter.resume()
	}
	return hasCredits
}

// ProposeRelease removes a reservation that no decision can use. A leader that has yet to learn of version.V6 leaves it to a later check.
func (p *Participant) ProposeRelease(key postings.AccountKey, paymentName string, id uint64) {
	if p.ClusterVersion < version.V6 {
		return
	}
	open := p.Proposer.OpenCommand()
	open.Entry = ledger.AppendRelease(open.Entry, key, paymentName, id)
}
