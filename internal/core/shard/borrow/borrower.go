// Package borrow moves an account's rights between regions: for waiting debits, for other regions' requests, and as the
// placement policy decides.
package borrow

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/rights"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// requestInterval is the least time between two rounds of borrow requests for one account. A request is repeated
	// unchanged only after timing.RemoteResendInterval, in case a message was lost.
	requestInterval = 110 * time.Millisecond
	// contentionDelay is longer than an uncontended borrow. After it, a debit starts a barrier and asks every region.
	contentionDelay = 350 * time.Millisecond
	// Rights in flight serve no debit, and local credits may come sooner. So a region borrows less by the credits that it
	// expects within creditHorizon, and a debit that they cover yields only to one older than creditWaitTimeout.
	creditHorizon     = 500 * time.Millisecond
	creditWaitTimeout = time.Second
	// reviewInterval is the longest that a queue goes without a review, which timeouts need.
	reviewInterval = 25 * time.Millisecond
	// priorityLifetime is how long a debit that timed out keeps its priority and its waiting time for a retry.
	priorityLifetime = 5 * time.Second
	// overtakeDivisor: a debit above this fraction of the largest waiting one may use the local share before it.
	overtakeDivisor = 4
	// grantTimeout is the longest time between two grants of a lender that works: requestInterval, a round trip and two cuts.
	grantTimeout = 500 * time.Millisecond
	// The cuts of a busy lender are at most maxCutGapFactor times Tuning.CutInterval apart.
	maxCutGapFactor = 3
	// maxFoldingReviews bounds the reviews of one turn after a net change. Thousands of debits have waited for it, and each folds its account.
	maxFoldingReviews = 32
	// MaxWaitingDebits bounds the debits that wait on one shard.
	MaxWaitingDebits = 1 << 16
)

// Options connects a Borrower to the other parts of a shard's leader.
type Options struct {
	Turn     Environment
	Ledger   *ledger.Ledger
	Links    *link.Table
	Barrier  *barrier.Barrier
	Proposer *proposal.Proposer
	Reply    call.ReplyFunc
	// ProposeWrite proposes a debit. refusal is the reason to record if the local share less reserve does not cover it.
	ProposeWrite func(operation *call.Operation, refusal pb.Reason, reserve int64)
	// WatchAccount is credit.Barrier.WatchAccount.
	WatchAccount func(key postings.AccountKey, deadline time.Duration, resume func(release func()))
	// ExpireHolds reports whether the account has overdue holds in this region with a deadline up to cutoff. If so, it calls resume once some have expired.
	ExpireHolds func(key postings.AccountKey, cutoff cut.Timestamp, resume func()) bool
}

// New returns the parts of one term. The Placer's policy observes the ledger.
func New(options Options) (*Borrower, *Lender, *Placer) {
	borrower := &Borrower{
		turn: options.Turn, ledger: options.Ledger, links: options.Links, barrier: options.Barrier,
		reply: options.Reply, proposeWrite: options.ProposeWrite, watchAccount: options.WatchAccount, expireHolds: options.ExpireHolds,
		queuesByID: map[string]*debitQueue{}, debitsByID: map[debitID]*waitingDebit{}, loans: transactionLoans{proposer: options.Proposer, byID: map[debitID]*transactionLoan{}},
		bounds: balanceBounds{appliedDebits: map[cut.Timestamp]appliedDebit{}},
	}
	borrower.suspension.queues.OnExpiry = borrower.resumeQueue
	borrower.loadLoans()
	lender := newLender(borrower, options.Proposer)
	placer := newPlacer(borrower, lender)
	borrower.policy, borrower.answerRequest = placer.Policy, lender.answerRequest
	return borrower, lender, placer
}

// Borrower holds the debits that the local share does not cover, in one queue per account, and gets them rights or
// refuses them.
type Borrower struct {
	turn         Environment
	ledger       *ledger.Ledger
	links        *link.Table
	barrier      *barrier.Barrier
	policy       rights.Policy
	reply        call.ReplyFunc
	proposeWrite func(operation *call.Operation, refusal pb.Reason, reserve int64)
	watchAccount func(key postings.AccountKey, deadline time.Duration, resume func(release func()))
	expireHolds  func(key postings.AccountKey, cutoff cut.Timestamp, resume func()) bool
	// answerRequest is that of the Lender.
	answerRequest func(peer int, request *wire.BorrowRequest, seen cut.Timestamp)

	// queues has those that are not suspended. The maps have all.
	queues      []*debitQueue
	suspension  suspension
	queuesByID  map[string]*debitQueue
	queuesByKey accountMap[debitQueue]
	due         []*debitQueue
	debitsByID  map[debitID]*waitingDebit
	stalled     stalledDebits
	loans       transactionLoans
	// waitingCount includes the repeats.
	waitingCount int
	reviewTime   time.Duration
	// debitCount is the number of debits that were ever queued.
	debitCount uint64
	bounds     balanceBounds
	// streamSamples is in ascending order.
	streamSamples []streamSample
}

type debitID struct{ accountID, paymentID string }

type debitQueue struct {
	accountID string
	key       postings.AccountKey
	// debits is in ascending order of priority, so the oldest is first, apart from the retries since the last complete review.
	debits []*waitingDebit
	reviewState
	suspensionState
	// reserve is the sum of the debits that wait for rights, and largestBorrow the largest of those that have responsive lenders.
	reserve, largestBorrow int64
	// executingAmount is the sum of the debits in debitExecuting. It may wrap around.
	executingAmount int64
	isDue           bool
	requestTime     time.Duration
	// arrivalTime is that of the last new debit.
	arrivalTime time.Duration
	// requests is indexed by donor.
	requests []sentRequest
	// peerRequests is in ascending order of priority. hasNewGrant means that rights have arrived since the last review.
	peerRequests []peerRequest
	hasNewGrant  bool
	// grantDeadline is grantTimeout after the last grant.
	grantDeadline time.Duration
	expired       expiredDebits
	progress      barrier.Progress
	// drawdowns is in the order of their barriers.
	drawdowns []*drawdown
	// queries is in order of sending.
	queries []*balanceQuery
	// peerDebits is the sum of other regions' debits since the queue was created. It may wrap around.
	peerDebits int64
	expiries   queueExpiries
	// exclusiveDebit is nil, or one with isExclusive.
	exclusiveDebit *waitingDebit
}

// sentRequest is the last borrow request to a donor, whose share was donorShare then.
type sentRequest struct {
	amount, donorShare int64
	priority           cut.Timestamp
	time               time.Duration
}

type waitingDebit struct {
	operation *call.Operation
	// amount is that of the operation, less any part that its hold covers or a restore has kept, at its last proposal.
	amount int64
	queue  *debitQueue
	// priority is the shard's clock when the debit first had to wait, also at an earlier leader.
	priority cut.Timestamp
	ticket   barrier.Ticket
	// arrivalCut is the applied cut at the debit's arrival.
	arrivalCut cut.Vector
	// firstTicket is ticket before any renewal.
	firstTicket barrier.Ticket
	// drawdown belongs to ticket. It is nil once the shares have covered the debit after its barrier.
	drawdown             *drawdown
	isWatchedSinceTicket bool
	// isRenewed means that a drawdown has been too large for a refusal.
	isRenewed bool
	// loan is nil unless this is a reservation.
	loan *transactionLoan
	// isExclusive means that no later debit may overtake this one; see claimRights.
	isExclusive bool
	// number is the Borrower's debitCount at the debit's arrival.
	number uint64
	// earlierPeerDebits is the queue's peerDebits then.
	earlierPeerDebits int64
	// bound is that of an instant since then.
	bound    balanceBound
	expiries debitExpiries
	state    debitState
	// isBarrierPending is the last result of decideRefusal.
	isBarrierPending bool
	// proposalCount counts the changes to debitExecuting.
	proposalCount int
	// releaseWatch is set once the requested watch on the account is in effect.
	isWatchRequested bool
	releaseWatch     func()
	// repeats are later calls with the same ID, and with isExclusive also local_only debits. They claim no rights, and are proposed when this one ends.
	repeats []*call.Operation
}

type debitState uint8

const (
	// debitUncovered waits for the barrier, or for older debits to be decided.
	debitUncovered debitState = iota
	// debitBorrowing waits for rights that reachable regions hold.
	debitBorrowing
	debitExecuting
	debitRefusing
	debitEnded
)

func (b *Borrower) getView(key postings.AccountKey) rights.View {
	view := rights.View{IsBorrowing: b.isBorrowing(key)}
	for region := range b.turn.RegionCount {
		if region == b.turn.Region || b.links.GetState(region) != link.Unreachable {
			view.Reachable[region], view.Shares[region] = true, b.ledger.Accounts.GetShare(key, region)
		}
	}
	return view
}

// JoinEarlierAttempt reports whether operation repeats a debit that still waits, and if so defers it until that ends. A local_only debit
// has no other way to wait for an exclusive one. A reservation may be stored already and block that debit, so its Participant defers it.
func (b *Borrower) JoinEarlierAttempt(operation *call.Operation) bool {
	queue := b.queuesByID[operation.Account]
	if queue == nil { // This lookup is cheaper, and GetReserve repeats it anyway.
		return false
	}
	first := b.debitsByID[debitID{operation.Account, operation.PaymentId}]
	operation.CrossRegion = operation.CrossRegion || first != nil
	if first == nil && operation.LocalOnly && operation.Operation != wire.Operation_RESERVE {
		first = queue.exclusiveDebit
	}
	if first == nil || b.waitingCount >= MaxWaitingDebits {
		return false
	}
	first.repeats = append(first.repeats, operation)
	b.waitingCount++
	return true
}

// HasExclusiveDebit reports whether a debit of the account waits that no later one may overtake.
func (b *Borrower) HasExclusiveDebit(accountID string) bool {
	queue := b.queuesByID[accountID]
	return queue != nil && queue.exclusiveDebit != nil
}

// GetReserve returns the part of the local share that a new debit must leave to the debits that wait. A local_only debit
// cannot wait behind them, so it leaves none.
func (b *Borrower) GetReserve(operation *call.Operation) int64 {
	if queue := b.queuesByID[operation.Account]; queue != nil && !operation.LocalOnly {
		return queue.getReserve(operation.Amount)
	}
	return 0
}

// getReserve protects a large debit from a stream of small ones. Debits of similar size may overtake each other: in
// strict order, a thin account's rights sit in fragments that each wait for the rest (journal/borrowing.md).
func (q *debitQueue) getReserve(amount int64) int64 {
	if amount > q.largestBorrow/overtakeDivisor {
		return 0
	}
	return q.reserve
}

// isBorrowing reports whether a debit waits for the account's rights.
func (b *Borrower) isBorrowing(key postings.AccountKey) bool {
	queue := b.queuesByKey.getItem(key)
	return queue != nil && queue.reserve > 0
}

// EnqueueDebit adds a debit to its account's queue, or returns it there after a proposal that did not decide it.
func (b *Borrower) EnqueueDebit(operation *call.Operation, key postings.AccountKey, amount int64) {
	if operation.IsQueued {
		debit := b.debitsByID[debitID{operation.Account, operation.PaymentId}]
		debit.finishExecution()
		debit.state, debit.amount = debitUncovered, amount
		b.markDue(debit.queue)
		return
	}
	if b.JoinEarlierAttempt(operation) {
		return
	}
	if b.waitingCount >= MaxWaitingDebits {
		b.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d has %d debits waiting for rights", b.ledger.GetShard(), MaxWaitingDebits)
		return
	}
	queue := b.queuesByKey.getItem(key)
	if queue == nil {
		queue = &debitQueue{accountID: strings.Clone(operation.Account), key: key, requestTime: b.turn.Now - requestInterval}
		queue.completeReviewTime = b.turn.Now
		b.queues, b.queuesByID[queue.accountID] = append(b.queues, queue), queue
		b.queuesByKey.addItem(key, queue)
	}
	debit := &waitingDebit{
		operation: operation, amount: amount, queue: queue, priority: b.ledger.GetClock(), ticket: b.barrier.IssueTicket(),
		number: b.debitCount, earlierPeerDebits: queue.peerDebits, bound: balanceBound{amount: math.MaxInt64},
		arrivalCut: b.ledger.History.GetCut().Vector, expiries: debitExpiries{cutoff: b.ledger.GetClock()},
	}
	b.debitCount++
	queue.arrivalTime = b.turn.Now
	if earlier, found := queue.expired.byID[operation.PaymentId]; found {
		debit.priority, debit.ticket = earlier.priority, debit.ticket.ContinueWait(earlier.ticket)
	} else { // The call may have waited at the last leader.
		debit.priority -= min(debit.priority-1, cut.Timestamp(operation.WaitedMs)*cut.Timestamp(time.Millisecond))
	}
	debit.ticket = debit.ticket.ExtendWait(b.turn.Now - time.Duration(operation.Terms.GetReservation().GetAgeMs())*time.Millisecond)
	if operation.Replay != nil && b.turn.Cluster.HasFencedRegion() {
		// That region cannot answer, and the refusal of a replay is not final.
		debit.ticket = debit.ticket.SkipWait()
	}
	debit.firstTicket, debit.loan = debit.ticket, b.trackLoan(operation, key)
	b.trackDrawdown(debit)
	queue.appendDebit(debit)
	operation.IsQueued, operation.CrossRegion = true, true
	b.waitingCount++
	b.debitsByID[debitID{operation.Account, operation.PaymentId}] = debit
	b.turn.Counters["debits_queued"]++
	b.markDue(queue)
}

// DequeueDebit removes a decided or expired operation from its queue, if it is in one.
func (b *Borrower) DequeueDebit(operation *call.Operation) {
	if !operation.IsQueued {
		return
	}
	debit := b.debitsByID[debitID{operation.Account, operation.PaymentId}]
	debit.finishExecution()
	if debit.state, operation.IsQueued = debitEnded, false; debit.releaseWatch != nil {
		debit.releaseWatch()
	}
	delete(b.debitsByID, debitID{operation.Account, operation.PaymentId})
	if b.waitingCount -= 1 + len(debit.repeats); debit.queue.exclusiveDebit == debit {
		debit.queue.exclusiveDebit = nil
	}
	b.markDue(debit.queue)
	for _, repeat := range debit.repeats {
		if !repeat.IsExpired(b.turn.Now) {
			b.proposeWrite(repeat, pb.Reason_none, b.GetReserve(repeat))
		}
	}
}

func (b *Borrower) markDue(queue *debitQueue) {
	b.markChanged(queue)
	if !queue.isDue {
		queue.isDue, b.due = true, append(b.due, queue)
	}
}

// MarkAllDue makes the next Flush review every queue for which anything may have changed.
func (b *Borrower) MarkAllDue(isCatchingUp bool) {
	// Thousands of debits wait for a net change, which needs the CPU more than their review does.
	if isCatchingUp && b.turn.Now < b.reviewTime+8*reviewInterval {
		return
	}
	b.reviewTime = b.turn.Now + reviewInterval
	b.expireLogs()
	b.stalled.rotateGenerations(b.turn.Now)
	b.sampleStream()
	b.resumeQueues(isCatchingUp)
	b.queues = slices.DeleteFunc(b.queues, func(queue *debitQueue) bool {
		queue.expired.dropBefore(b.turn.Now - priorityLifetime)
		if len(queue.debits) > 0 {
			if b.trySuspend(queue) {
				return true
			}
			b.markDue(queue)
		} else if len(queue.expired.byID) == 0 && b.turn.Now-queue.requestTime >= requestInterval {
			delete(b.queuesByID, queue.accountID)
			b.queuesByKey.deleteItem(queue.key)
			return true
		}
		return false
	})
}

// Tick schedules the periodic review.
func (b *Borrower) Tick(isCatchingUp bool) {
	if b.turn.Now >= b.reviewTime {
		b.MarkAllDue(isCatchingUp)
	}
}

// Flush reviews the queues that are due.
func (b *Borrower) Flush() {
	count := len(b.due)
	if b.ledger.Accounts.IsFolding() {
		count = min(count, maxFoldingReviews)
	}
	for _, queue := range b.due[:count] {
		b.reviewQueue(queue)
		b.repeatPeerRequests(queue)
		queue.isDue = false
	}
	b.due = slices.Delete(b.due, 0, count)
	b.flushAnswers()
}

// canLend reports whether a grant of a reachable peer can arrive. A debit that needs any other peer must reserve no rights.
func (b *Borrower) canLend(peer int) bool {
	return !b.links.IsStalled(peer, 0) && (!b.turn.Cluster.IsClosed(peer) || b.turn.Cluster.IsClosed(b.turn.Region))
}

func (b *Borrower) hasRecentCut(peer int) bool {
	return b.links.GetCutAge(peer) <= maxCutGapFactor*b.turn.Tuning.CutInterval
}

// sumUnresponsiveShares sums the shares in view of the peers whose cuts may have stopped: none has arrived since debit, or neither a
// cut nor a grant has recently. A debit that needs them must not delay those within the local share.
func (b *Borrower) sumUnresponsiveShares(debit *waitingDebit, view *rights.View) (sum int64) {
	for region, share := range view.Shares[:b.turn.RegionCount] {
		isActive := b.turn.Now < debit.queue.grantDeadline || b.hasRecentCut(region)
		if region != b.turn.Region && (!isActive || b.ledger.History.GetCut().Vector[region] <= debit.arrivalCut[region]) {
			sum = money.AddSaturating(sum, share)
		}
	}
	return sum
}

// requireWatch reports whether the account has every credit that this region has confirmed, and will until debit ends.
// Otherwise the queue is reviewed again once that holds.
func (b *Borrower) requireWatch(debit *waitingDebit) bool {
	if !debit.isWatchRequested {
		debit.isWatchRequested = true
		b.watchAccount(debit.queue.key, debit.operation.Deadline, func(release func()) {
			if debit.state == debitEnded {
				release()
				return
			}
			debit.releaseWatch = release
			b.markDue(debit.queue)
		})
	}
	return debit.releaseWatch != nil
}

// decideRefusal returns the reason to refuse a debit that the local share does not cover, or none to keep it waiting, and whether
// its barrier is pending. A refusal is final, so the funds must have been too small at one instant: the start of the barrier, or of a balanceQuery.
// If only the live shares are too small, the debit gets a new ticket. reachable is the sum of the shares in the view.
func (b *Borrower) decideRefusal(debit *waitingDebit, reachable int64) (refusal pb.Reason, isPending bool) {
	if refusal = b.findBoundedRefusal(debit); refusal != pb.Reason_none {
		if refusal == pb.Reason_insufficient_funds {
			debit.operation.UncoveredAmount = debit.amount
		}
		return refusal, false
	}
	// The drawdown only rises, so a barrier that can no longer justify a refusal is not waited for.
	if reachable < debit.amount && b.barrier.IsPending(debit.getTicket()) && b.getDrawdown(debit) >= debit.amount-reachable {
		b.renewTicket(debit)
	}
	for !b.barrier.IsPending(debit.getTicket()) {
		refusal, shortfall := b.findRefusal(debit)
		if refusal == pb.Reason_none {
			debit.drawdown = nil
		}
		if refusal == pb.Reason_none || b.getDrawdown(debit) < shortfall {
			return refusal, false
		}
		b.renewTicket(debit)
	}
	return pb.Reason_none, true
}

func (b *Borrower) renewTicket(debit *waitingDebit) {
	debit.ticket, debit.isRenewed = b.barrier.RenewTicket(debit.ticket), true
	b.trackDrawdown(debit)
	b.turn.Counters["barrier_repeats"]++
}

// findRefusal returns the refusal that the live shares suggest for a debit that has passed its barrier, and the positive amount
// by which they are too small. It returns none if they cover the debit.
func (b *Borrower) findRefusal(debit *waitingDebit) (refusal pb.Reason, shortfall int64) {
	var balance, reachable int64
	allCovered := true
	for region := range b.turn.RegionCount {
		share := b.ledger.Accounts.GetShare(debit.queue.key, region)
		balance = money.AddSaturating(balance, share)
		if !b.barrier.IsCovered(debit.getTicket(), region) {
			allCovered = false
		} else if region == b.turn.Region || !b.links.IsUnreachable(region, debit.ticket.GetTime()) {
			reachable = money.AddSaturating(reachable, share)
		}
		// A closed region may have lost a deposit that is yet to be replayed.
		allCovered = allCovered && (region == b.turn.Region || !b.turn.Cluster.IsClosed(region))
	}
	switch {
	case allCovered && balance < debit.amount:
		return pb.Reason_insufficient_funds, debit.amount - balance
	case reachable < debit.amount:
		return pb.Reason_rights_unavailable, debit.amount - reachable
	default:
		return pb.Reason_none, 0
	}
}

// getExpectedCredits returns the volume that this region is expected to credit to an account within creditHorizon.
func (b *Borrower) getExpectedCredits(key postings.AccountKey) int64 {
	return int64(min(b.policy.GetCreditRate(key)*creditHorizon.Seconds(), math.MaxInt64/2))
}

// sendRequests asks for shortfall. It leaves out the donors for which nothing has changed since the last request.
func (b *Borrower) sendRequests(queue *debitQueue, view *rights.View, shortfall int64, oldestBorrower *waitingDebit) {
	if queue.requests == nil {
		queue.requests = make([]sentRequest, b.turn.RegionCount)
	}
	if expected := b.getExpectedCredits(queue.key); expected >= oldestBorrower.amount {
		shortfall = max(min(shortfall, oldestBorrower.amount), shortfall-expected)
	}
	amounts := b.policy.PlanBorrow(queue.key, view, shortfall)
	isContended := b.turn.Now-oldestBorrower.ticket.GetTime() >= contentionDelay || len(b.listCompetingRequests(queue)) > 0
	for donor := range queue.requests {
		if donor != b.turn.Region && view.Reachable[donor] && isContended {
			// The shares change faster than this region sees them, so any region may be the one that has the rights.
			amounts[donor] = max(amounts[donor], min(shortfall, oldestBorrower.amount))
		}
		last, next := &queue.requests[donor], sentRequest{amounts[donor], view.Shares[donor], oldestBorrower.priority, b.turn.Now}
		isChanged := next.amount > last.amount || next.donorShare != last.donorShare || next.priority != last.priority
		if next.amount > 0 && (isChanged || next.time-last.time >= timing.RemoteResendInterval) {
			*last, queue.requestTime = next, b.turn.Now
			b.sendRequest(queue.key, donor, next.amount, next.priority, b.needsOnlyIdleRights(oldestBorrower))
		}
	}
}

// RepeatRequests makes the next review of each queue repeat its request to donor and its balance query, which may be lost.
func (b *Borrower) RepeatRequests(donor int) {
	b.suspension.queues.ResumeAll(b.turn.Now, b.resumeQueue)
	for _, queue := range b.queues {
		if queue.requests != nil {
			queue.requests[donor] = sentRequest{}
		}
		if count := len(queue.queries); count > 0 {
			queue.queries[count-1].isRepeatDue = true
		}
		b.markDue(queue)
	}
}

func (b *Borrower) sendRequest(key postings.AccountKey, donor int, amount int64, priority cut.Timestamp, isIdleOnly bool) {
	b.barrier.QueueBorrowRequest(donor, &wire.BorrowRequest{Account: uint32(key), Amount: amount, Priority: priority, IsIdleOnly: isIdleOnly})
	b.turn.Counters["borrow_requests"]++
}

// getReserveAgainst returns the rights that this region keeps from a peer's debit with the given priority: those of
// its own older debits, and at first of those that expect a credit. The oldest debit of all therefore collects the rights.
func (b *Borrower) getReserveAgainst(key postings.AccountKey, peer int, priority cut.Timestamp) (reserve int64) {
	queue := b.queuesByKey.getItem(key)
	if queue == nil {
		return 0
	}
	var expected int64
	if time.Duration(b.ledger.GetClock()-priority) < creditWaitTimeout {
		expected = b.getExpectedCredits(key)
	}
	for _, debit := range queue.debits {
		isOlder := cmp.Or(cmp.Compare(debit.priority, priority), cmp.Compare(b.turn.Region, peer)) < 0
		if debit.state == debitBorrowing && (isOlder || debit.amount <= expected) {
			reserve = money.AddSaturating(reserve, debit.amount)
		}
	}
	return reserve
}
