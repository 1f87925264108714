package borrow

import (
	"math"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// activityLifetime is how long an account's activity is logged after its last query, and how long an entry is kept.
	activityLifetime = 3 * time.Second
	// maxLoggedAccounts bounds the accounts of a shard with a log, and the queries that wait for their answer.
	maxLoggedAccounts = 4096
	// maxQueriesPerAccount is the number of unanswered queries that are kept, since a round trip may outlast several.
	maxQueriesPerAccount = int(activityLifetime / reviewInterval)
)

// balanceBounds proves refusals on an account that several regions keep crediting and debiting, where every drawdown is too large.
//
// At one instant, this region notes the sum of the shares and the applied cut, and asks each peer by how much its postings
// beyond that cut can have raised the balance. The sum and these rises bound the balance at that instant.
type balanceBounds struct {
	accounts accountMap[loggedAccount]
	// appliedDebits holds the logged debits of this turn whose arrival is not known yet, by timestamp.
	appliedDebits map[cut.Timestamp]appliedDebit
	// answers wait for the debits that spend the last credits.
	answers []pendingAnswer
}

type appliedDebit struct {
	account  *loggedAccount
	position uint64
}

type loggedAccount struct {
	// log is empty, and releaseWatch nil, until the account is watched. From then on no credit is confirmed before it is posted.
	log          activityLog
	releaseWatch func()
	// netChangeCount is the number of applied net changes at the last posting. The grants in a later one are unknown.
	netChangeCount     int
	startTime, useTime time.Duration
}

// balanceQuery is an unanswered query of this region for one account.
type balanceQuery struct {
	// isRepeatDue means that the messages of the query may be lost.
	isRepeatDue bool
	id          uint64
	sendTime    time.Duration
	// position is the arrival count at sendTime, and debitCount that of the Borrower.
	position, debitCount uint64
	// bound lacks this region's early debits, and the rises of the regions in pendingMask.
	bound       balanceBound
	pendingMask uint32
}

// balanceBound is at least the sum of the shares at one instant, without those of the regions in skippedMask.
type balanceBound struct {
	// amount is math.MaxInt64 if it is unknown.
	amount        int64
	skippedMask   uint32
	hadClosedPeer bool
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
	account := b.bounds.accounts.getItem(key)
	if account == nil {
		if len(b.bounds.accounts.items) >= maxLoggedAccounts {
			return nil
		}
		account = &loggedAccount{startTime: b.turn.Now}
		b.bounds.accounts.addItem(key, account)
		b.watchAccount(key, b.turn.Now+activityLifetime, func(release func()) {
			if b.bounds.accounts.getItem(key) != account {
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
	for key, account := range b.bounds.accounts.items {
		if account.releaseWatch == nil {
			if account.startTime < cutoff {
				b.bounds.accounts.deleteItem(key)
			}
		} else if account.log.dropBefore(cutoff); account.useTime < cutoff {
			account.releaseWatch()
			b.bounds.accounts.deleteItem(key)
		}
	}
}

// logActivity takes a confirmed posting of this region.
func (b *Borrower) logActivity(activity *ledger.Activity) {
	account := b.bounds.accounts.getItem(activity.Account)
	if account == nil || account.releaseWatch == nil {
		return
	}
	if count := b.ledger.History.CountAppliedNetChanges(); count != account.netChangeCount {
		account.netChangeCount = count
		account.log.addIncomingGrant()
	}
	if position := b.ledger.History.GetArrivalCount(); !account.log.addPosting(activity, position, b.turn.Now) {
		b.resetLog(account)
	} else if activity.IsTransactionPart {
		return // It is no write of this leader, and another debit may have its timestamp.
	} else if activity.Change < 0 {
		b.bounds.appliedDebits[activity.Timestamp] = appliedDebit{account, position}
	} else if queue := b.queuesByKey.getItem(activity.Account); queue != nil {
		b.markDue(queue) // The credit is spent in the next entry.
	}
}

func (b *Borrower) logIncomingGrant(key postings.AccountKey) {
	if account := b.bounds.accounts.getItem(key); account != nil && account.releaseWatch != nil {
		account.log.addIncomingGrant()
	}
}

// ObserveDecision takes a write that the last entry has decided, with the timestamp of its posting.
func (b *Borrower) ObserveDecision(operation *call.Operation, timestamp cut.Timestamp) {
	applied, found := b.bounds.appliedDebits[timestamp]
	if !found || operation.ArrivalPosition == 0 {
		return
	}
	delete(b.bounds.appliedDebits, timestamp)
	applied.account.log.advanceDebit(applied.position, operation.ArrivalPosition)
}

// hasClosedPeer reports whether a peer may have lost a deposit that is yet to be replayed.
func (b *Borrower) hasClosedPeer() bool {
	for region := range b.turn.RegionCount {
		if region != b.turn.Region && b.turn.Cluster.IsClosed(region) {
			return true
		}
	}
	return false
}

// findBoundedRefusal returns the refusal that the debit's bound justifies, or none. As after a barrier, a peer is left out only
// once it has been silent for long enough. The others must have passed a barrier, or amount_limit could lack their earlier deposits.
func (b *Borrower) findBoundedRefusal(debit *waitingDebit) pb.Reason {
	bound := &debit.bound
	if bound.amount >= debit.amount || debit.operation.Replay != nil {
		return pb.Reason_none
	}
	for region := range b.turn.RegionCount {
		isSkipped := bound.skippedMask&(1<<region) != 0
		if isSkipped && !b.links.IsUnreachable(region, debit.ticket.GetTime()) || !isSkipped && !b.barrier.IsCovered(debit.firstTicket, region) {
			return pb.Reason_none
		}
	}
	switch {
	case bound.skippedMask != 0 || b.hasClosedPeer():
		return pb.Reason_rights_unavailable
	case bound.hadClosedPeer:
		return pb.Reason_none
	default:
		return pb.Reason_insufficient_funds
	}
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

// queryBalance asks the reachable peers for the debits of queue, unless the last query is recent and unanswered. Each query tests one instant, so
// they overlap while a bound has been too high for a debit.
func (b *Borrower) queryBalance(queue *debitQueue, hasFailedBound bool) {
	count, interval := len(queue.queries), timing.RemoteResendInterval
	if hasFailedBound {
		interval = reviewInterval
	}
	if count > 0 && !queue.queries[count-1].isRepeatDue && b.turn.Now-queue.queries[count-1].sendTime < interval {
		return
	}
	query := &balanceQuery{sendTime: b.turn.Now, debitCount: b.debitCount, position: b.ledger.History.GetArrivalCount()}
	view := b.getView(queue.key)
	for region := range b.turn.RegionCount {
		if !b.links.IsMember(region) {
			continue
		}
		if query.addAmount(view.Shares[region], true); !view.Reachable[region] {
			query.bound.skippedMask |= 1 << region
		} else if region != b.turn.Region {
			query.pendingMask |= 1 << region
		}
	}
	if query.pendingMask == 0 || b.useLog(queue.key) == nil {
		return
	}
	query.id, query.bound.hadClosedPeer = b.turn.Random.Uint64(), b.hasClosedPeer()
	for region := range b.turn.RegionCount {
		if query.pendingMask&(1<<region) != 0 {
			b.barrier.QueueBalanceQuery(region, &wire.BalanceQuery{
				Id: query.id, Account: uint32(queue.key), SeenTimestamp: b.ledger.History.GetCut().Vector[region],
			})
		}
	}
	queue.queries = append(queue.queries[max(0, count+1-maxQueriesPerAccount):], query)
	b.turn.Counters["balance_queries"]++
}

// ReceiveBalanceQueries must be called once the ledger has every posting that this region confirmed before queries arrived.
func (b *Borrower) ReceiveBalanceQueries(peer int, queries []*wire.BalanceQuery) {
	for _, query := range queries {
		key := postings.AccountKey(query.Account)
		if len(b.bounds.answers) >= maxLoggedAccounts {
			return
		}
		if queue := b.queuesByKey.getItem(key); queue != nil {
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
		if queue := b.queuesByKey.getItem(postings.AccountKey(answer.query.Account)); queue != nil && !answer.isReviewed {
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
	queue := b.queuesByKey.getItem(postings.AccountKey(answer.Account))
	if queue == nil {
		return
	}
	index := slices.IndexFunc(queue.queries, func(query *balanceQuery) bool { return query.id == answer.Id && query.pendingMask&(1<<peer) != 0 })
	if index < 0 {
		return
	}
	query := queue.queries[index]
	query.addAmount(answer.Rise, answer.IsKnown)
	if query.pendingMask &^= 1 << peer; query.pendingMask != 0 {
		return
	}
	queue.queries = queue.queries[index+1:]
	b.markDue(queue)
	log := b.useLog(queue.key)
	if log == nil {
		return
	}
	query.addAmount(-log.getEarlyDebits(query.position), true)
	for _, debit := range queue.debits {
		if debit.number < query.debitCount && (debit.bound.amount >= debit.amount || debit.bound.skippedMask != 0 || debit.bound.hadClosedPeer) {
			debit.bound = query.bound
		}
	}
}

func (q *balanceQuery) addAmount(amount int64, isKnown bool) {
	if !isKnown {
		q.bound.amount = math.MaxInt64
	} else if q.bound.amount < math.MaxInt64 {
		q.bound.amount = money.AddSaturating(q.bound.amount, amount)
	}
}
