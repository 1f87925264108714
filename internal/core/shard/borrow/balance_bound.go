package borrow

import (
	"maps"
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// activityLifetime is how long an account's activity is logged after its last query, and how long an entry is kept.
	activityLifetime = 3 * time.Second
	// maxLoggedAccounts bounds the accounts of a shard with a log, and the queries that wait for their answer.
	maxLoggedAccounts = 4096
	// maxExecutedDebits and maxBoundsPerDebit bound the work of lowerBounds.
	maxExecutedDebits, maxBoundsPerDebit = 32, 4
)

// balanceBounds proves refusals on an account that several regions keep crediting and debiting, where every drawdown is too large.
//
// At one instant, this region notes the sum of the shares and the applied cut, and asks each peer by how much its postings
// beyond that cut can have raised the balance. The sum and these rises bound the balance at that instant.
type balanceBounds struct {
	accounts map[postings.AccountKey]*loggedAccount
	// appliedDebits holds the logged debits of this turn whose arrival is not known yet, by timestamp.
	appliedDebits map[cut.Timestamp]appliedDebit
	// answers wait for the debits that spend the last credits.
	answers []pendingAnswer
}

type appliedDebit struct {
	account  *loggedAccount
	position uint64
	amount   int64
}

type loggedAccount struct {
	// log is empty, and releaseWatch nil, until the account is watched. From then on no credit is confirmed before it is posted.
	log          activityLog
	releaseWatch func()
	// netChangeCount is the number of applied net changes at the last posting. The grants in a later one are unknown.
	netChangeCount     int
	startTime, useTime time.Duration
}

// balanceQuery is this region's unanswered query for one account.
type balanceQuery struct {
	id       uint64
	sendTime time.Duration
	// position is the arrival count at sendTime.
	position uint64
	// bound lacks this region's early debits, and the rises of the regions in pendingMask.
	bound       balanceBound
	pendingMask uint32
}

// balanceBound is at least the balance at an instant when the debits with a number below debitCount had arrived.
type balanceBound struct {
	// amount is math.MaxInt64 if it is unknown.
	amount     int64
	debitCount uint64
}

// executedDebit is a debit that has waited, and was confirmed since the last review of its queue.
type executedDebit struct {
	number uint64
	amount int64
}

type pendingAnswer struct {
	peer  int
	query *wire.BalanceQuery
	// endPosition is the arrival count after the query arrived.
	endPosition uint64
	// lastDebit is the last one that was proposed once isReviewed, and proposalCount its count then.
	isReviewed    bool
	lastDebit     *waitingDebit
	proposalCount int
}

// useLog returns the log of an account, or starts it and returns nil.
func (b *Borrower) useLog(key postings.AccountKey) *activityLog {
	account := b.bounds.accounts[key]
	if account == nil {
		if len(b.bounds.accounts) >= maxLoggedAccounts {
			return nil
		}
		account = &loggedAccount{startTime: b.turn.Now}
		b.bounds.accounts[key] = account
		b.watchAccount(key, b.turn.Now+activityLifetime, func(release func()) {
			if b.bounds.accounts[key] != account {
				release()
				return
			}
			account.releaseWatch = release
			b.resetLog(account)
		})
	}
	if account.useTime = b.turn.Now; account.releaseWatch == nil {
		return nil
	}
	return &account.log
}

func (b *Borrower) resetLog(account *loggedAccount) {
	account.log.reset(b.ledger.History.GetArrivalCount(), b.ledger.History.GetLatest(b.turn.Region))
}

// expireLogs ends the logs that are unused or got no watch, and shortens the others.
func (b *Borrower) expireLogs() {
	cutoff := b.turn.Now - activityLifetime
	maps.DeleteFunc(b.bounds.accounts, func(_ postings.AccountKey, account *loggedAccount) bool {
		if account.releaseWatch == nil {
			return account.startTime < cutoff
		}
		if account.log.dropBefore(cutoff); account.useTime < cutoff {
			account.releaseWatch()
		}
		return account.useTime < cutoff
	})
}

// logActivity takes a confirmed posting of this region.
func (b *Borrower) logActivity(activity *ledger.Activity) {
	account := b.bounds.accounts[activity.Account]
	if account == nil || account.releaseWatch == nil {
		return
	}
	if count := b.ledger.History.CountAppliedNetChanges(); count != account.netChangeCount {
		account.netChangeCount = count
		account.log.addIncomingGrant()
	}
	if position := b.ledger.History.GetArrivalCount(); !account.log.addPosting(activity, position, b.turn.Now) {
		b.resetLog(account)
	} else if activity.Change < 0 {
		b.bounds.appliedDebits[activity.Timestamp] = appliedDebit{account, position, -activity.Change}
	}
}

func (b *Borrower) logIncomingGrant(key postings.AccountKey) {
	if account := b.bounds.accounts[key]; account != nil && account.releaseWatch != nil {
		account.log.addIncomingGrant()
	}
}

// ObserveDecision takes a write that the last entry has decided, with the timestamp of its posting. It must precede DequeueDebit.
func (b *Borrower) ObserveDecision(operation *call.Operation, timestamp cut.Timestamp) {
	applied, found := b.bounds.appliedDebits[timestamp]
	if !found || operation.ArrivalPosition == 0 {
		return
	}
	delete(b.bounds.appliedDebits, timestamp)
	applied.account.log.advanceDebit(applied.position, operation.ArrivalPosition)
	if operation.IsQueued {
		if debit := b.debitsByID[debitID{operation.Account, operation.PaymentId}]; len(debit.queue.executed) < maxExecutedDebits {
			debit.queue.executed = append(debit.queue.executed, executedDebit{debit.number, applied.amount})
		}
	}
}

// lowerBounds subtracts from each debit's bounds the executed debits that had arrived at their instants and are no larger than it. Had the
// balance covered it throughout, each of those could have taken effect at that instant.
func (q *debitQueue) lowerBounds() {
	for _, executed := range q.executed {
		for _, debit := range q.debits {
			for index := range debit.bounds {
				if bound := &debit.bounds[index]; executed.number < bound.debitCount && executed.amount <= debit.amount && bound.amount >= debit.amount {
					bound.amount -= executed.amount
				}
			}
		}
	}
	q.executed = q.executed[:0]
}

// canBoundBalance reports whether every region can answer a query. A closed one may have lost a deposit that is yet to be replayed.
func (b *Borrower) canBoundBalance() bool {
	for region := range b.turn.RegionCount {
		if region != b.turn.Region && (b.turn.Cluster.IsClosed(region) || b.links.GetState(region) == link.Unreachable) {
			return false
		}
	}
	return b.turn.RegionCount > 1 && b.turn.ClusterVersion >= version.V5
}

// needsBound reports whether the barrier has failed to decide a waiting debit because of the peers' debits. reachable is the sum of
// the live shares, which those may have spent already.
func (b *Borrower) needsBound(debit *waitingDebit, reachable int64) bool {
	switch waited := b.turn.Now - debit.ticket.GetTime(); {
	case debit.operation.Replay != nil || debit.queue.peerDebits-debit.earlierPeerDebits <= max(0, reachable-debit.amount):
		return false
	case debit.state == debitBorrowing:
		return waited >= 2*contentionDelay
	default:
		return debit.isRenewed || waited >= contentionDelay
	}
}

// queryBalance asks the peers for the debits of queue, unless an earlier query may still be answered.
func (b *Borrower) queryBalance(queue *debitQueue) {
	if queue.query != nil && b.turn.Now-queue.query.sendTime < timing.RemoteResendInterval || !b.canBoundBalance() || b.useLog(queue.key) == nil {
		return
	}
	query := &balanceQuery{
		id: b.turn.Random.Uint64(), sendTime: b.turn.Now, bound: balanceBound{debitCount: b.debitCount},
		position: b.ledger.History.GetArrivalCount(),
	}
	for region := range b.turn.RegionCount {
		if query.bound.addAmount(b.ledger.Accounts.GetShare(queue.key, region), true); region != b.turn.Region {
			b.barrier.QueueBalanceQuery(region, &wire.BalanceQuery{
				Id: query.id, Account: uint32(queue.key), SeenTimestamp: b.ledger.History.GetCut().Vector[region],
			})
			query.pendingMask |= 1 << region
		}
	}
	queue.query = query
	b.turn.Counters["balance_queries"]++
}

// ReceiveBalanceQueries must be called once the ledger has every posting that this region confirmed before queries arrived.
func (b *Borrower) ReceiveBalanceQueries(peer int, queries []*wire.BalanceQuery) {
	for _, query := range queries {
		key := postings.AccountKey(query.Account)
		if len(b.bounds.answers) >= maxLoggedAccounts {
			return
		}
		if queue := b.queuesByKey[key]; queue != nil {
			b.markDue(queue)
		}
		b.bounds.answers = append(b.bounds.answers, pendingAnswer{peer: peer, query: query, endPosition: b.ledger.History.GetArrivalCount()})
	}
}

// flushAnswers must follow the reviews. An answer would be valid at once, but would count a credit that a proposed debit spends.
func (b *Borrower) flushAnswers() {
	clear(b.bounds.appliedDebits)
	waiting := b.bounds.answers[:0]
	for _, answer := range b.bounds.answers {
		if queue := b.queuesByKey[postings.AccountKey(answer.query.Account)]; queue != nil && !answer.isReviewed {
			for _, debit := range queue.debits {
				if debit.state == debitExecuting {
					answer.lastDebit, answer.proposalCount = debit, debit.proposalCount
				}
			}
		}
		answer.isReviewed = true
		if debit := answer.lastDebit; debit != nil && debit.state == debitExecuting && debit.proposalCount == answer.proposalCount {
			waiting = append(waiting, answer)
		} else {
			b.sendAnswer(&answer)
		}
	}
	clear(b.bounds.answers[len(waiting):])
	b.bounds.answers = waiting
}

func (b *Borrower) sendAnswer(pending *pendingAnswer) {
	answer := &wire.BalanceAnswer{Id: pending.query.Id, Account: pending.query.Account}
	if key := postings.AccountKey(answer.Account); b.ledger.Accounts.HasAccount(key) {
		if log := b.useLog(key); log != nil {
			answer.Rise, answer.IsKnown = log.getRise(pending.query.SeenTimestamp, pending.endPosition)
		}
	}
	b.barrier.QueueBalanceAnswer(pending.peer, answer)
}

// ReceiveBalanceAnswer takes a peer's answer. The last one gives the debits of the query their bound.
func (b *Borrower) ReceiveBalanceAnswer(peer int, answer *wire.BalanceAnswer) {
	queue := b.queuesByKey[postings.AccountKey(answer.Account)]
	if queue == nil || queue.query == nil || queue.query.id != answer.Id || queue.query.pendingMask&(1<<peer) == 0 {
		return
	}
	query := queue.query
	query.bound.addAmount(answer.Rise, answer.IsKnown)
	if query.pendingMask &^= 1 << peer; query.pendingMask != 0 {
		return
	}
	queue.query = nil
	b.markDue(queue)
	log := b.useLog(queue.key)
	if log == nil || !b.canBoundBalance() {
		return
	}
	queue.lowerBounds() // The early debits account for the debits that were executed so far.
	query.bound.addAmount(-log.getEarlyDebits(query.position), true)
	for _, debit := range queue.debits {
		if debit.number < query.bound.debitCount && query.bound.amount < math.MaxInt64 && !debit.isProvedUncovered() {
			debit.bounds = append(debit.bounds[max(0, len(debit.bounds)+1-maxBoundsPerDebit):], query.bound)
		}
	}
}

func (d *waitingDebit) isProvedUncovered() bool {
	return d.operation.Replay == nil && slices.ContainsFunc(d.bounds, func(bound balanceBound) bool { return bound.amount < d.amount })
}

func (b *balanceBound) addAmount(amount int64, isKnown bool) {
	if !isKnown {
		b.amount = math.MaxInt64
	} else if b.amount < math.MaxInt64 {
		b.amount = money.AddSaturating(b.amount, amount)
	}
}
