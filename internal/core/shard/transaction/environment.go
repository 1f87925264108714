// Package transaction makes the debits of several payers take effect together, by two-phase commit within one region.
//
//  1. The leader of the first payer's shard, the Decider, asks every payer's shard to reserve that payer's sum. A reservation is
//     checked, borrows and is refused like any debit, but posts nothing.
//  2. With all reservations, or with one refusal, the Decider commits the decision in its own shard. It is dated after every reservation.
//  3. The decision posts the first payer's part, and appends the other parts and all credits to the shard's credit streams, with its
//     own timestamp. So every cut has all of them or none. A part removes its reservation, and cannot fail.
//
// A reservation can be used only by the Decider that has its ID in memory, so the Decider stores nothing before the decision. It releases
// the reservations that it no longer needs. A Participant finds the others by asking. journal/transactions.md has the alternatives.
package transaction

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// Environment is what this package uses of its node.
type Environment struct {
	*turn.Clock
	*turn.Topology
	Counters turn.Counters
	// CallShard sends request to the shard of its account. It calls done by the deadline, unless the leader's term has ended.
	CallShard func(request *wire.Request, deadline time.Duration, done func(response *wire.Response))
}

// controlTimeout is that of a release or a check. A Participant repeats its check if either is lost.
const controlTimeout = time.Second
