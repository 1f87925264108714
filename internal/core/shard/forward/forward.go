// Package forward passes writes and payment lookups to the region that owns their ID.
package forward

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// Forwarder repeats each call until the owner answers, it expires, or the owner is unreachable.
type Forwarder struct {
	turn  Environment
	links *link.Table
	reply call.ReplyFunc
	// lastID starts at random, so that a reply to an earlier leader matches no call.
	lastID uint64
	// calls is in ascending order of id.
	calls []forwardedCall
}

type forwardedCall struct {
	id uint64
	// operation is nil once the call has ended.
	operation  *call.Operation
	resendTime time.Duration
}

// New returns the Forwarder of one term.
func New(environment Environment, links *link.Table, reply call.ReplyFunc) *Forwarder {
	return &Forwarder{turn: environment, links: links, reply: reply, lastID: environment.Random.Uint64() >> 1}
}

// ForwardOperation starts a call.
func (f *Forwarder) ForwardOperation(operation *call.Operation) {
	f.turn.Counters["calls_forwarded"]++
	f.lastID++
	f.calls = append(f.calls, forwardedCall{id: f.lastID, operation: operation})
	f.continueCall(&f.calls[len(f.calls)-1])
}

// continueCall sends a call if that is due, or ends it if the owner cannot answer.
func (f *Forwarder) continueCall(pending *forwardedCall) {
	operation := pending.operation
	owner := f.turn.GetOwner(operation.GetWriteID())
	switch {
	case operation.IsExpired(f.turn.Now):
		pending.operation = nil
	case owner == f.turn.Region:
		pending.operation = nil
		f.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "this region has just taken over id %q from a retired one; retry", operation.GetWriteID())
	case f.links.GetState(owner) == link.Unreachable:
		pending.operation = nil
		f.reply(operation, call.NewUnreachableFailure(operation.GetWriteID()))
	case f.turn.Now >= pending.resendTime:
		pending.resendTime = f.turn.Now + router.ResendInterval
		message := f.links.GetMessage(owner)
		message.Calls = append(message.Calls, &wire.Call{
			Id: pending.id, TimeoutMs: f.turn.GetRemainingMilliseconds(operation.Deadline), Request: operation.Request,
		})
	}
}

// RepeatCalls sends the calls to owner again at once.
func (f *Forwarder) RepeatCalls(owner int) {
	for index := range f.calls {
		if pending := &f.calls[index]; pending.operation != nil && f.turn.GetOwner(pending.operation.GetWriteID()) == owner {
			pending.resendTime = 0
			f.continueCall(pending)
		}
	}
}

// SweepCalls repeats and ends calls.
func (f *Forwarder) SweepCalls() {
	for index := range f.calls {
		if f.calls[index].operation != nil {
			f.continueCall(&f.calls[index])
		}
	}
	f.calls = slices.DeleteFunc(f.calls, func(pending forwardedCall) bool { return pending.operation == nil })
}

// FinishCall returns the operation that reply answers, or nil.
func (f *Forwarder) FinishCall(reply *wire.Reply) *call.Operation {
	index, found := slices.BinarySearchFunc(f.calls, reply.Id, func(pending forwardedCall, id uint64) int { return int(pending.id - id) })
	if !found || f.calls[index].operation == nil || reply.Response == nil || int(reply.Response.Origin) >= f.turn.RegionCount {
		return nil
	}
	operation := f.calls[index].operation
	f.calls[index].operation = nil
	return operation
}
