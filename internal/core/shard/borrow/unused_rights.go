package borrow

import (
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rights"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// A reservation borrows before its transaction is decided. The rights go back to the regions that had them once that is refused, or has
// had no attempt for loanLifetime. Until then they stay, since the retry of an attempt that has timed out needs them.

const (
	loanLifetime       = time.Minute
	loanReviewInterval = time.Second
	// maxLoans bounds the loans of one shard. The rights of further reservations are left to the placement policy.
	maxLoans = 1 << 16
	// maxLoanReviewsPerTick bounds the lookups in the history.
	maxLoanReviewsPerTick = 1024
)

// transactionLoan is what the reservations of one transaction on one account may have borrowed, in all its attempts.
type transactionLoan struct {
	id  debitID
	key postings.AccountKey
	// peakShares has this region's share before the first attempt, and each other's highest while one has waited.
	peakShares rights.Amounts
	// These are the highest of any attempt.
	requestedAmount, reservedAmount int64
	useTime, reviewTime             time.Duration
	isRefused                       bool
}

type transactionLoans struct {
	byID map[debitID]*transactionLoan
	// ordered is in ascending order of reviewTime. It may have loans that byID no longer has.
	ordered []*transactionLoan
}

// trackLoan returns the loan of a debit that starts to wait, or nil.
func (b *Borrower) trackLoan(operation *call.Operation, key postings.AccountKey) *transactionLoan {
	if operation.Operation != wire.Operation_RESERVE || operation.Replay != nil || b.turn.ClusterVersion < version.V7 {
		return nil
	}
	loan := b.loans.byID[debitID{operation.Account, operation.PaymentId}]
	if loan == nil {
		if len(b.loans.ordered) >= maxLoans {
			return nil
		}
		loan = &transactionLoan{
			id: debitID{strings.Clone(operation.Account), strings.Clone(operation.PaymentId)}, key: key, peakShares: b.getView(key).Shares,
			reviewTime: b.turn.Now + loanReviewInterval,
		}
		b.loans.byID[loan.id], b.loans.ordered = loan, append(b.loans.ordered, loan)
	}
	loan.requestedAmount, loan.useTime = max(loan.requestedAmount, operation.Amount), b.turn.Now
	return loan
}

// observeShares does nothing for a nil loan.
func (l *transactionLoan) observeShares(view *rights.View, localRegion int) {
	if l == nil {
		return
	}
	for region, share := range view.Shares {
		if region != localRegion {
			l.peakShares[region] = max(l.peakShares[region], share)
		}
	}
}

// ObserveReservation takes each answer to a reservation, whose amount is 0 if it is refused.
func (b *Borrower) ObserveReservation(operation *call.Operation, amount int64) {
	if loan := b.loans.byID[debitID{operation.Account, operation.PaymentId}]; loan != nil {
		loan.reservedAmount, loan.useTime = max(loan.reservedAmount, amount), b.turn.Now
	}
}

// ReturnRights returns what a refused transaction has borrowed for an account, at most once. It must follow the proposal of the release
// of releasedID, unless that is 0. While the transaction has any other reservation, it leaves the return to a later call or to reviewLoans.
func (p *Placer) ReturnRights(accountID, paymentID string, releasedID uint64) {
	if loan := p.borrower.loans.byID[debitID{accountID, paymentID}]; loan != nil {
		if loan.isRefused = true; !p.borrower.isLoanInUse(loan, releasedID) {
			p.repayLoan(loan)
		}
	}
}

func (b *Borrower) getPaymentName(loan *transactionLoan) []byte {
	return []byte(b.turn.GetStoredName(loan.id.paymentID, b.ledger.History.GetLifecycles()))
}

// isLoanInUse reports whether a reservation of the transaction waits, or one other than releasedID is stored.
func (b *Borrower) isLoanInUse(loan *transactionLoan, releasedID uint64) bool {
	stored := b.ledger.Reservations.Find(loan.key, new(postings.NewName(b.getPaymentName(loan))))
	return b.debitsByID[loan.id] != nil || stored != nil && stored.Id != releasedID
}

// reviewLoans ends the loans whose transactions are confirmed, refused or abandoned.
func (p *Placer) reviewLoans() {
	loans := &p.borrower.loans
	for count := 0; count < maxLoanReviewsPerTick && len(loans.ordered) > 0 && loans.ordered[0].reviewTime <= p.turn.Now; count++ {
		loan := loans.ordered[0]
		if loans.ordered[0], loans.ordered = nil, loans.ordered[1:]; loans.byID[loan.id] == loan {
			p.reviewLoan(loan)
		}
		if loans.byID[loan.id] == loan {
			loan.reviewTime, loans.ordered = p.turn.Now+loanReviewInterval, append(loans.ordered, loan)
		}
	}
}

func (p *Placer) reviewLoan(loan *transactionLoan) {
	if p.borrower.isLoanInUse(loan, 0) {
		loan.useTime = p.turn.Now
		return
	}
	var part postings.Record
	// An error is a miss in the archive's cache, and the part of a recent transaction is not archived.
	switch found, _ := p.ledger.Index.FindPayment([]byte(loan.id.accountID), p.turn.Region, p.borrower.getPaymentName(loan), &part); {
	case found && !part.IsRefused():
		delete(p.borrower.loans.byID, loan.id)
	case found, loan.isRefused, p.turn.Now-loan.useTime >= loanLifetime:
		p.repayLoan(loan)
	}
}

// repayLoan grants to each reachable region what its share has fallen by, as far as the transaction has taken it and no waiting debit needs it.
// It keeps the loan for the other regions, within loanLifetime.
func (p *Placer) repayLoan(loan *transactionLoan) {
	var amounts rights.Amounts
	view, local := p.GetView(loan.key), p.turn.Region
	// A grant may have arrived after its attempt has ended.
	remaining := max(loan.reservedAmount, min(loan.requestedAmount, view.Shares[local])) - loan.peakShares[local]
	hasUnreachableLender := false
	for region := range p.turn.RegionCount {
		if !view.Reachable[region] {
			hasUnreachableLender = hasUnreachableLender || loan.peakShares[region] > p.ledger.Accounts.GetShare(loan.key, region)
		} else if region != local {
			amount := max(0, min(remaining, loan.peakShares[region]-view.Shares[region]))
			amounts[region], loan.peakShares[region], remaining = amount, 0, remaining-amount
			loan.requestedAmount, loan.reservedAmount = loan.requestedAmount-amount, loan.reservedAmount-amount
		}
	}
	if !hasUnreachableLender || p.turn.Now-loan.useTime >= loanLifetime {
		delete(p.borrower.loans.byID, loan.id)
	}
	var reserve int64
	if queue := p.borrower.queuesByKey.getItem(loan.key); queue != nil {
		reserve = queue.reserve
	}
	if amounts != (rights.Amounts{}) {
		p.Grant(loan.key, &amounts, reserve)
	}
}
