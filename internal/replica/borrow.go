package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/rights"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// requestInterval is the least time between two rounds of borrow requests for one account. A request is repeated
	// unchanged only after requestRepeatInterval, in case a message was lost.
	requestInterval       = 110 * time.Millisecond
	requestRepeatInterval = 400 * time.Millisecond
	// contentionDelay is longer than an uncontended borrow. After it, a debit starts a barrier and asks every region.
	contentionDelay = 350 * time.Millisecond
	// Rights in flight serve no debit, and local credits may come sooner. So a region borrows less by the credits that it
	// expects within creditHorizon, and a debit that they cover yields only to one older than creditWaitTimeout.
	creditHorizon     = 500 * time.Millisecond
	creditWaitTimeout = time.Second
	// reviewInterval is the longest that a queue goes without a review, which timeouts need.
	reviewInterval = 25 * time.Millisecond
	// priorityLifetime is how long a debit that timed out keeps its priority for a retry.
	priorityLifetime = 5 * time.Second
	// overtakeDivisor: a debit above this fraction of the largest waiting one may use the local share before it.
	overtakeDivisor  = 4
	maxWaitingDebits = 1 << 16
)

// borrowing holds the debits that the local share does not cover, in one queue per account, and gets them rights or
// refuses them.
type borrowing struct {
	*shardLeader
	// queues is in order of creation, and the maps index it.
	queues      []*debitQueue
	queuesByID  map[string]*debitQueue
	queuesByKey map[ledger.AccountKey]*debitQueue
	due         []*debitQueue
	debitsByID  map[debitID]*waitingDebit
	// waitingCount includes the repeats.
	waitingCount int
	reviewTime   time.Duration
}

type debitID struct{ accountID, paymentID string }

type debitQueue struct {
	accountID string
	key       ledger.AccountKey
	// debits is in ascending order of priority, so the oldest is first.
	debits []*waitingDebit
	// reserve is the sum of the debits that wait for rights, and largestBorrow the largest of them.
	reserve, largestBorrow int64
	isDue                  bool
	requestTime            time.Duration
	// requests is indexed by donor.
	requests []sentRequest
	// expired keeps the priorities of debits that timed out, by payment ID.
	expired map[string]expiredDebit
}

// sentRequest is the last borrow request to a donor, whose share was donorShare then.
type sentRequest struct {
	amount, donorShare int64
	priority           cut.Timestamp
	time               time.Duration
}

type expiredDebit struct {
	priority cut.Timestamp
	time     time.Duration
}

type waitingDebit struct {
	*operation
	// Amount is that of the operation, less any part that a restore has kept.
	Amount int64
	queue  *debitQueue
	// priority is the shard's clock when the debit first had to wait.
	priority cut.Timestamp
	ticket   barrierTicket
	state    debitState
	// repeats are later calls with the same ID. They claim no rights, and are proposed when this one ends.
	repeats []*operation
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

func newBorrowing(leader *shardLeader) borrowing {
	return borrowing{
		shardLeader: leader, queuesByID: map[string]*debitQueue{}, queuesByKey: map[ledger.AccountKey]*debitQueue{},
		debitsByID: map[debitID]*waitingDebit{},
	}
}

// joinEarlierAttempt reports whether operation repeats a debit that still waits, and if so defers it until that ends.
func (b *borrowing) joinEarlierAttempt(operation *operation) bool {
	first := b.debitsByID[debitID{operation.Account, operation.PaymentId}]
	operation.crossRegion = operation.crossRegion || first != nil
	if first == nil || b.waitingCount >= maxWaitingDebits {
		return false
	}
	first.repeats = append(first.repeats, operation)
	b.waitingCount++
	return true
}

// getReserve returns the part of the local share that a new debit must leave to the debits that wait.
func (b *borrowing) getReserve(operation *operation) int64 {
	if queue := b.queuesByID[operation.Account]; queue != nil {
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
func (b *borrowing) isBorrowing(key ledger.AccountKey) bool {
	queue := b.queuesByKey[key]
	return queue != nil && queue.reserve > 0
}

// enqueueDebit adds a debit to its account's queue, or returns it there after a proposal that did not decide it.
func (b *borrowing) enqueueDebit(operation *operation, key ledger.AccountKey, amount int64) {
	if operation.waiter != nil {
		operation.waiter.state = debitUncovered
		b.markDue(operation.waiter.queue)
		return
	}
	if b.joinEarlierAttempt(operation) {
		return
	}
	if b.waitingCount >= maxWaitingDebits {
		b.replyFailure(operation, wire.Code_OVERLOADED, "shard %d has %d debits waiting for rights", b.shard, maxWaitingDebits)
		return
	}
	queue := b.queuesByKey[key]
	if queue == nil {
		queue = &debitQueue{accountID: strings.Clone(operation.Account), key: key, requestTime: b.host.now - requestInterval}
		b.queues, b.queuesByID[queue.accountID], b.queuesByKey[key] = append(b.queues, queue), queue, queue
	}
	debit := &waitingDebit{operation: operation, Amount: amount, queue: queue, priority: b.ledger.GetClock(), ticket: b.barrier.getTicket()}
	if earlier, found := queue.expired[operation.PaymentId]; found {
		debit.priority = earlier.priority
	}
	index, _ := slices.BinarySearchFunc(queue.debits, debit.priority+1, func(queued *waitingDebit, priority cut.Timestamp) int {
		return cmp.Compare(queued.priority, priority)
	})
	queue.debits = slices.Insert(queue.debits, index, debit)
	operation.waiter, operation.crossRegion = debit, true
	b.waitingCount++
	b.debitsByID[debitID{operation.Account, operation.PaymentId}] = debit
	b.host.counters["debits_queued"]++
	b.markDue(queue)
}

// dequeueDebit removes a decided or expired operation from its queue, if it is in one.
func (b *borrowing) dequeueDebit(operation *operation) {
	debit := operation.waiter
	if debit == nil {
		return
	}
	debit.state, operation.waiter = debitEnded, nil
	delete(b.debitsByID, debitID{operation.Account, operation.PaymentId})
	b.waitingCount -= 1 + len(debit.repeats)
	b.markDue(debit.queue)
	for _, repeat := range debit.repeats {
		if !b.isExpired(repeat) {
			b.proposeWrite(repeat, pb.Reason_none, debit.queue.getReserve(repeat.Amount))
		}
	}
}

func (b *borrowing) markDue(queue *debitQueue) {
	if !queue.isDue {
		queue.isDue, b.due = true, append(b.due, queue)
	}
}

func (b *borrowing) markAllDue() {
	// Thousands of debits wait for a net change, which needs the CPU more than their review does.
	if b.replication.isCatchingUp() && b.host.now < b.reviewTime+8*reviewInterval {
		return
	}
	b.reviewTime = b.host.now + reviewInterval
	b.queues = slices.DeleteFunc(b.queues, func(queue *debitQueue) bool {
		maps.DeleteFunc(queue.expired, func(_ string, debit expiredDebit) bool { return b.host.now-debit.time > priorityLifetime })
		if len(queue.debits) > 0 {
			b.markDue(queue)
		} else if len(queue.expired) == 0 && b.host.now-queue.requestTime >= requestInterval {
			delete(b.queuesByID, queue.accountID)
			delete(b.queuesByKey, queue.key)
			return true
		}
		return false
	})
}

func (b *borrowing) handleTick() {
	if b.host.now >= b.reviewTime {
		b.markAllDue()
	}
}

func (b *borrowing) flush() {
	for _, queue := range b.due {
		b.reviewQueue(queue)
		queue.isDue = false
	}
	clear(b.due)
	b.due = b.due[:0]
}

// reviewQueue assigns the account's rights to its waiting debits, oldest first. It proposes those that the local share
// covers, refuses those that nothing covers, and asks for the rights that the rest need.
func (b *borrowing) reviewQueue(queue *debitQueue) {
	b.dropEnded(queue)
	view := b.placer.GetView(queue.key)
	local, obtainable := view.Shares[b.host.region], int64(0)
	for _, share := range view.Shares[:b.host.regionCount] {
		obtainable = money.AddSaturating(obtainable, share)
	}
	var oldestBorrower *waitingDebit
	queue.reserve, queue.largestBorrow = 0, 0
	for _, debit := range queue.debits {
		if debit.state == debitRefusing {
			continue
		}
		if debit.state == debitExecuting || debit.Amount <= local-queue.getReserve(debit.Amount) {
			if debit.state != debitExecuting {
				debit.state = debitExecuting
				b.proposeWrite(debit.operation, pb.Reason_none, 0)
			}
			local, obtainable = max(0, local-debit.Amount), max(0, obtainable-debit.Amount)
			continue
		}
		isPending := b.barrier.isPending(debit.ticket)
		if !isPending {
			if refusal := b.findRefusal(debit, &view); refusal != pb.Reason_none {
				debit.state = debitRefusing
				b.proposeWrite(debit.operation, refusal, queue.getReserve(debit.Amount))
				continue
			}
		}
		debit.state = debitUncovered
		if debit.Amount <= obtainable-queue.reserve {
			debit.state, queue.reserve = debitBorrowing, queue.reserve+debit.Amount
			oldestBorrower, queue.largestBorrow = cmp.Or(oldestBorrower, debit), max(queue.largestBorrow, debit.Amount)
		}
		if isPending && (debit.state == debitUncovered || b.host.now-debit.ticket.time >= contentionDelay) {
			b.barrier.requestBarrier(debit.ticket)
		}
	}
	if oldestBorrower != nil && b.host.now-queue.requestTime >= requestInterval {
		b.sendRequests(queue, &view, queue.reserve-local, oldestBorrower)
	}
}

func (b *borrowing) dropEnded(queue *debitQueue) {
	queue.debits = slices.DeleteFunc(queue.debits, func(debit *waitingDebit) bool {
		if debit.state < debitExecuting && b.isExpired(debit.operation) {
			queue.recordExpiry(debit, b.host.now)
			b.dequeueDebit(debit.operation)
		}
		return debit.state == debitEnded
	})
}

func (q *debitQueue) recordExpiry(debit *waitingDebit, now time.Duration) {
	if q.expired == nil {
		q.expired = map[string]expiredDebit{}
	}
	q.expired[strings.Clone(debit.PaymentId)] = expiredDebit{debit.priority, now}
}

// findRefusal returns the reason to refuse a debit that has passed its barrier and that the local share does not
// cover, or none to keep it waiting.
func (b *borrowing) findRefusal(debit *waitingDebit, view *rights.View) pb.Reason {
	var balance, reachable int64
	allCovered := true
	for region := range b.host.regionCount {
		balance = money.AddSaturating(balance, b.ledger.GetShare(debit.queue.key, region))
		if b.barrier.getPeerState(debit.ticket, region) == peerCovered {
			reachable = money.AddSaturating(reachable, view.Shares[region])
		} else {
			allCovered = false
		}
	}
	switch {
	case allCovered && balance < debit.Amount:
		return pb.Reason_insufficient_funds
	case reachable < debit.Amount:
		return pb.Reason_rights_unavailable
	default:
		return pb.Reason_none
	}
}

// getExpectedCredits returns the volume that this region is expected to credit to an account within creditHorizon.
func (b *borrowing) getExpectedCredits(key ledger.AccountKey) int64 {
	return int64(min(b.placer.policy.GetCreditRate(key)*creditHorizon.Seconds(), math.MaxInt64/2))
}

// sendRequests asks for shortfall. It leaves out the donors for which nothing has changed since the last request.
func (b *borrowing) sendRequests(queue *debitQueue, view *rights.View, shortfall int64, oldestBorrower *waitingDebit) {
	if queue.requests == nil {
		queue.requests = make([]sentRequest, b.host.regionCount)
	}
	if expected := b.getExpectedCredits(queue.key); expected >= oldestBorrower.Amount {
		shortfall = max(min(shortfall, oldestBorrower.Amount), shortfall-expected)
	}
	amounts := b.placer.policy.PlanBorrow(queue.key, view, shortfall)
	for donor := range queue.requests {
		if donor != b.host.region && view.Reachable[donor] && b.host.now-oldestBorrower.ticket.time >= contentionDelay {
			// The shares change faster than this region sees them, so any region may be the one that has the rights.
			amounts[donor] = max(amounts[donor], min(shortfall, oldestBorrower.Amount))
		}
		last, next := &queue.requests[donor], sentRequest{amounts[donor], view.Shares[donor], oldestBorrower.priority, b.host.now}
		isChanged := next.amount > last.amount || next.donorShare != last.donorShare || next.priority != last.priority
		if next.amount > 0 && (isChanged || next.time-last.time >= requestRepeatInterval) {
			*last, queue.requestTime = next, b.host.now
			b.sendRequest(queue.key, donor, next.amount, next.priority)
		}
	}
}

func (b *borrowing) sendRequest(key ledger.AccountKey, donor int, amount int64, priority cut.Timestamp) {
	b.barrier.queueBorrowRequest(donor, &wire.BorrowRequest{Account: uint32(key), Amount: amount, Priority: priority})
	b.host.counters["borrow_requests"]++
}

// getReserveAgainst returns the rights that this region keeps from a peer's debit with the given priority: those of
// its own older debits, and at first of those that expect a credit. The oldest debit of all therefore collects the rights.
func (b *borrowing) getReserveAgainst(key ledger.AccountKey, peer int, priority cut.Timestamp) (reserve int64) {
	queue := b.queuesByKey[key]
	if queue == nil {
		return 0
	}
	var expected int64
	if time.Duration(b.ledger.GetClock()-priority) < creditWaitTimeout {
		expected = b.getExpectedCredits(key)
	}
	for _, debit := range queue.debits {
		isOlder := cmp.Or(cmp.Compare(debit.priority, priority), cmp.Compare(b.host.region, peer)) < 0
		if debit.state == debitBorrowing && (isOlder || debit.Amount <= expected) {
			reserve = money.AddSaturating(reserve, debit.Amount)
		}
	}
	return reserve
}
