package borrow

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	// A debit that has waited less than recentDebitAge can still be confirmed within 30 ms of its request.
	recentDebitAge = 18 * time.Millisecond
	// maxRecentDebits bounds the visits of one review.
	maxRecentDebits = 32
	// A debit is small up to smallDebitFactor times the mean of its account.
	smallDebitFactor = 2
)

// payRecentDebits gives the local share of an account with a stream of local credits to the debits that have just arrived, and returns the sum of
// those that are proposed. In strict order, one debit that waits for a round trip would make all later ones late too (journal/clearing-account.md).
// The older debits get what remains. Once the oldest has waited for creditWaitTimeout, only small debits still pass it: those are most of the
// count and little of the volume. Their limit falls to 0 in as long again, so that no debit starves.
func (b *Borrower) payRecentDebits(queue *debitQueue, share int64) (sum int64) {
	amountLimit := b.getExpectedCredits(queue.key)
	if overdue := b.getBorrowerWait(queue) - creditWaitTimeout; overdue >= 0 && amountLimit > 0 {
		smallAmount := smallDebitFactor * b.policy.GetMeanDebit(queue.key) * (1 - overdue.Seconds()/creditWaitTimeout.Seconds())
		amountLimit = int64(min(float64(amountLimit), smallAmount))
	}
	if amountLimit <= 0 {
		return 0
	}
	first := len(queue.debits)
	for first > max(0, len(queue.debits)-maxRecentDebits) && b.turn.Now-queue.debits[first-1].ticket.GetTime() < recentDebitAge {
		first--
	}
	for _, debit := range queue.debits[first:] {
		if debit.state < debitExecuting && debit.amount <= min(amountLimit, share-max(0, queue.executingAmount)) && !b.endIfExpired(debit) {
			b.executeDebit(debit)
		}
		if debit.state == debitExecuting {
			sum += min(debit.amount, share-sum)
		}
	}
	return sum
}

// getBorrowerWait returns how long the oldest debit at the head of queue that the account's rights cover has waited, or 0.
func (b *Borrower) getBorrowerWait(queue *debitQueue) time.Duration {
	for _, debit := range queue.debits[:min(len(queue.debits), headDebitCount)] {
		if debit.state == debitBorrowing {
			return b.turn.Now - debit.ticket.GetTime()
		}
	}
	return 0
}

// executeDebit proposes a waiting debit that the local share is expected to cover.
func (b *Borrower) executeDebit(debit *waitingDebit) {
	debit.state = debitExecuting
	debit.proposalCount++
	debit.queue.executingAmount += debit.amount
	b.proposeWrite(debit.operation, pb.Reason_none, 0)
}

// finishExecution must precede the change of state that follows a debit's proposal.
func (d *waitingDebit) finishExecution() {
	if d.state == debitExecuting {
		d.queue.executingAmount -= d.amount
	}
}
