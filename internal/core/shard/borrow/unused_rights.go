package borrow

import (
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/rights"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// A reservation borrows before its transaction is decided. The rights go back to the regions that had them once that is refused, or has
// had no attempt for loanLifetime. Until then they stay, since the retry of an attempt that has timed out needs them.
// The shard stores a loan before it requests any rights for it, so that a later leader can return them.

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
	isRefused, isStored             bool
}

type transactionLoans struct {
	proposer *proposal.Proposer
	byID     map[debitID]*transactionLoan
	// ordered is in ascending order of reviewTime. It may have loans that byID no longer has.
	ordered []*transactionLoan
}

func (b *Borrower) addLoan(loan *transactionLoan) {
	loan.useTime, loan.reviewTime = b.turn.Now, b.turn.Now+loanReviewInterval
	b.loans.byID[loan.id], b.loans.ordered = loan, append(b.loans.ordered, loan)
}

// loadLoans takes over those of earlier terms.
func (b *Borrower) loadLoans() {
	for _, stored := range b.ledger.ListLoans() {
		key := postings.AccountKey(stored.Account)
		loan := &transactionLoan{
			id: debitID{string(b.ledger.Accounts.GetAccountID(key)), stored.PaymentId}, key: key, isStored: true,
			requestedAmount: stored.RequestedAmount, reservedAmount: stored.ReservedAmount,
		}
		copy(loan.peakShares[:], stored.PeakShares)
		b.addLoan(loan)
	}
}

// storeLoan proposes the present state of loan, or its removal once it has ended.
func (b *Borrower) storeLoan(loan *transactionLoan) {
	stored := &wire.StoredLoan{Account: uint32(loan.key), PaymentId: loan.id.paymentID}
	if loan.isStored = b.loans.byID[loan.id] == loan; loan.isStored {
		stored.PeakShares, stored.RequestedAmount, stored.ReservedAmount = loan.peakShares[:b.turn.RegionCount], loan.requestedAmount, loan.reservedAmount
	}
	open := b.loans.proposer.OpenCommand()
	open.Entry = ledger.AppendLoan(open.Entry, stored)
}

func (b *Borrower) endLoan(loan *transactionLoan) {
	if delete(b.loans.byID, loan.id); loan.isStored {
		b.storeLoan(loan)
	}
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
		loan = &transactionLoan{id: debitID{strings.Clone(operation.Account), strings.Clone(operation.PaymentId)}, key: key}
		loan.peakShares[b.turn.Region] = b.ledger.Accounts.GetShare(key, b.turn.Region)
		b.addLoan(loan)
	}
	loan.requestedAmount, loan.useTime = max(loan.requestedAmount, operation.Amount), b.turn.Now
	return loan
}

// observeShares must precede each request for rights. It does nothing for a nil loan.
func (b *Borrower) observeShares(loan *transactionLoan, view *rights.View) {
	if loan == nil {
		return
	}
	hasRisen := false
	for region, share := range view.Shares {
		if region != b.turn.Region && share > loan.peakShares[region] {
			loan.peakShares[region], hasRisen = share, true
		}
	}
	if hasRisen {
		b.storeLoan(loan)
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
	if loan := p.borrower.loans.byID[debitID{accountID, paymentID}]; loan != nil && p.turn.ClusterVersion >= version.V7 {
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

// reviewLoans ends the loans whose transactions are confirmed, refused or abandoned. A new leader may have yet to learn of version.V7.
func (p *Placer) reviewLoans() {
	if p.turn.ClusterVersion < version.V7 {
		return
	}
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
	if p.ledger.Accounts.IsForeign(loan.key) { // The other half of a split has its own copy.
		p.borrower.endLoan(loan)
		return
	}
	if p.borrower.isLoanInUse(loan, 0) {
		loan.useTime = p.turn.Now
		return
	}
	var part postings.Record
	// An error is a miss in the archive's cache, and the part of a recent transaction is not archived.
	switch found, _ := p.ledger.Index.FindPayment([]byte(loan.id.accountID), p.turn.Region, p.borrower.getPaymentName(loan), &part); {
	case found && !part.IsRefused():
		p.borrower.endLoan(loan)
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
	// The grant comes last, so that no later leader repeats it.
	if !hasUnreachableLender || p.turn.Now-loan.useTime >= loanLifetime {
		p.borrower.endLoan(loan)
	} else if amounts != (rights.Amounts{}) {
		p.borrower.storeLoan(loan)
	}
	var reserve int64
	if queue := p.borrower.queuesByKey.getItem(loan.key); queue != nil {
		reserve = queue.reserve
	}
	if amounts != (rights.Amounts{}) {
		p.Grant(loan.key, &amounts, reserve)
	}
}
