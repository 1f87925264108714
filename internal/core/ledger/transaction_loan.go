package ledger

import (
	"cmp"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/wire"
)

// The ledger stores the loans of package borrow for later leaders. They affect no other command.

type loanID struct {
	account   uint32
	paymentID string
}

// AppendLoan appends the command that stores loan, or removes it if it has no PeakShares. It needs version.V7.
func AppendLoan(entry []byte, loan *wire.StoredLoan) []byte {
	return codec.AppendBytes(append(entry, commandLoan), wire.Marshal(loan))
}

func (l *Ledger) applyLoan(encoded []byte) error {
	loan := new(wire.StoredLoan)
	if err := loan.UnmarshalVT(encoded); err != nil {
		return err
	}
	l.setLoan(loan)
	return nil
}

func (l *Ledger) setLoan(loan *wire.StoredLoan) {
	if l.loans == nil {
		l.loans = map[loanID]*wire.StoredLoan{}
	}
	if id := (loanID{loan.Account, loan.PaymentId}); len(loan.PeakShares) == 0 {
		delete(l.loans, id)
	} else {
		l.loans[id] = loan
	}
}

// ListLoans returns the loans in the order of their accounts and IDs. The caller must not modify them.
func (l *Ledger) ListLoans() []*wire.StoredLoan {
	return slices.SortedFunc(maps.Values(l.loans), func(a, b *wire.StoredLoan) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.PaymentId, b.PaymentId))
	})
}

func (l *Ledger) replaceLoans(loans []*wire.StoredLoan) {
	l.loans = nil
	for _, loan := range loans {
		l.setLoan(loan)
	}
}
