package borrow

import (
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/shard/barrier"
)

// expiredDebits keeps the priorities of an account's debits that timed out.
type expiredDebits struct {
	byID map[string]*expiredDebit
	// ordered is in order of expiry. It may have earlier attempts of an ID, which byID no longer has.
	ordered []*expiredDebit
}

type expiredDebit struct {
	paymentID string
	priority  cut.Timestamp
	ticket    barrier.Ticket
	time      time.Duration
}

func (e *expiredDebits) addDebit(debit *waitingDebit, now time.Duration) {
	if e.byID == nil {
		e.byID = map[string]*expiredDebit{}
	}
	expired := &expiredDebit{strings.Clone(debit.operation.PaymentId), debit.priority, debit.ticket, now}
	e.byID[expired.paymentID], e.ordered = expired, append(e.ordered, expired)
}

func (e *expiredDebits) dropBefore(cutoff time.Duration) {
	for len(e.ordered) > 0 && e.ordered[0].time < cutoff {
		if oldest := e.ordered[0]; e.byID[oldest.paymentID] == oldest {
			delete(e.byID, oldest.paymentID)
		}
		e.ordered[0], e.ordered = nil, e.ordered[1:]
	}
}
