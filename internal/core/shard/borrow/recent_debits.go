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
)

// payRecentDebits gives the local share of an account with a stream of local credits to the debits that have just arrived, and returns the sum of
// those that are proposed. In strict order, one debit that waits for a round trip would make all later ones late too (journal/clearing-account.md).
// The older debits get what remains, and everything once the oldest has waited for creditWaitTimeout.
func (b *Borrower) payRecentDebits(queue *debitQueue, share int64) (sum int64) {
	expectedCredits := b.getExpectedCredits(queue.key)
	if expectedCredits == 0 || b.hasOverdueBorrower(queue) {
		return 0
	}
	first := len(queue.debits)
	for first > max(0, len(queue.debits)-maxRecentDebits) && b.turn.Now-queue.debits[first-1].ticket.GetTime() < recentDebitAge {
		first--
	}
	for _, debit := range queue.debits[first:] {
		if debit.state < debitExecuting && debit.amount <= min(expectedCredits, share-max(0, queue.executingAmount)) && !b.endIfExpired(debit) {
			b.executeDebit(debit)
		}
		if debit.state == debitExecuting {
			sum += min(debit.amount, share-sum)
		}
	}
	return sum
}

// hasOverdueBorrower reports whether a debit at the head of queue has waited for creditWaitTimeout, although the account's rights cover it.
func (b *Borrower) hasOverdueBorrower(queue *debitQueue) bool {
	for _, debit := range queue.debits[:min(len(queue.debits), headDebitCount)] {
		if debit.state == debitBorrowing {
			return b.turn.Now-debit.ticket.GetTime() >= creditWaitTimeout
		}
	}
	return false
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
