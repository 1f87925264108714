package payeetable

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
)

// delegateTimeout exceeds the stalls of a slow machine, since the lookup at the payee's leader that follows it costs two leaders their packets.
const delegateTimeout = 100 * time.Millisecond

// requester holds the writes of a node's leaders that wait for a delegate.
type requester struct {
	turn   Environment
	outbox *outbox.Outbox
	// waiters is indexed by account ID. queue has them in the order of their deadlines, and some finished ones.
	waiters map[string][]*payeeWaiter
	queue   []*payeeWaiter
}

// payeeWaiter is one call of RequestPayee. done is nil once it has been called.
type payeeWaiter struct {
	accountID string
	deadline  time.Duration
	done      func(payee ledger.Payee, found bool)
}

func (r *requester) requestPayee(delegate config.NodeID, accountID string, done func(payee ledger.Payee, found bool)) {
	waiter, earlier := &payeeWaiter{accountID, r.turn.Now + delegateTimeout, done}, r.waiters[accountID]
	if r.waiters[accountID], r.queue = append(earlier, waiter), append(r.queue, waiter); len(earlier) == 0 {
		appendToQuery(r.outbox.GetEnvelope(delegate, false), accountID, true)
	}
}

func (r *requester) finishWaiters(accountID string, payee ledger.Payee, found bool) {
	waiters := r.waiters[accountID]
	delete(r.waiters, accountID)
	for _, waiter := range waiters {
		done := waiter.done
		waiter.done = nil
		done(payee, found)
	}
}

// expireWaiters sets no timer, since the next tick is soon enough for a write that is late anyway.
func (r *requester) expireWaiters() {
	for len(r.queue) > 0 && (r.queue[0].done == nil || r.turn.Now >= r.queue[0].deadline) {
		oldest := r.queue[0]
		if r.queue[0], r.queue = nil, r.queue[1:]; oldest.done != nil {
			r.turn.Counters["payee_delegate_timeouts"]++
			r.finishWaiters(oldest.accountID, ledger.Payee{}, false)
		}
	}
}
