package replica

import (
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/wire"
)

// forwarder serves writes and payment lookups whose ID another region owns. It answers from this region's copy of
// the history if that has the ID, and otherwise asks the owner. It never executes them.
type forwarder struct {
	*shardLeader
	// lastID starts at random, so that a reply to an earlier leader matches no call.
	lastID uint64
	// calls is in ascending order of id.
	calls     []forwardedCall
	sweepTime time.Duration
}

type forwardedCall struct {
	id uint64
	// operation is nil once the call has ended.
	operation  *operation
	resendTime time.Duration
}

func newForwarder(leader *shardLeader) forwarder {
	return forwarder{shardLeader: leader, lastID: leader.host.Random.Uint64() >> 1}
}

func (f *forwarder) serveOperation(operation *operation) {
	operation.crossRegion = true
	if outcome := f.findOutcome(operation); outcome != nil {
		f.host.counters["answers_from_copy"]++
		f.replyWithOutcome(operation, outcome)
		return
	}
	f.host.counters["calls_forwarded"]++
	f.lastID++
	f.calls = append(f.calls, forwardedCall{id: f.lastID, operation: operation})
	f.continueCall(&f.calls[len(f.calls)-1])
}

// continueCall sends a call if that is due, or ends it if the owner cannot answer.
func (f *forwarder) continueCall(call *forwardedCall) {
	operation := call.operation
	owner := f.host.getOwner(operation.getWriteID())
	switch {
	case f.isExpired(operation):
		call.operation = nil
	case f.links.getState(owner) == linkUnreachable:
		call.operation = nil
		f.replyUnreachable(operation, operation.getWriteID())
	case f.host.now >= call.resendTime:
		call.resendTime = f.host.now + callResendInterval
		message := f.links.getMessage(owner)
		message.Calls = append(message.Calls, &wire.Call{
			Id: call.id, TimeoutMs: f.host.getRemainingMilliseconds(operation.deadline), Request: operation.Request,
		})
	}
}

func (f *forwarder) handleTick() {
	if f.host.now < f.sweepTime {
		return
	}
	f.sweepTime = f.host.now + sweepInterval
	for index := range f.calls {
		if f.calls[index].operation != nil {
			f.continueCall(&f.calls[index])
		}
	}
	f.calls = slices.DeleteFunc(f.calls, func(call forwardedCall) bool { return call.operation == nil })
}

func (f *forwarder) receiveReply(reply *wire.Reply) {
	index, found := slices.BinarySearchFunc(f.calls, reply.Id, func(call forwardedCall, id uint64) int { return int(call.id - id) })
	if !found || f.calls[index].operation == nil || reply.Response == nil || int(reply.Response.Origin) >= f.host.regionCount {
		return
	}
	operation := f.calls[index].operation
	f.calls[index].operation = nil
	f.setPayeeShards(operation, slices.Concat(operation.Payees, reply.Response.Payment.GetPayees()))
	f.replyWithOutcome(operation, reply.Response)
}

// replyAfterCut sends the outcome of another region's write once this region's shards of the payer and the payees
// have applied a cut that covers it.
func (f *forwarder) replyAfterCut(operation *operation, response *wire.Response) {
	if response.Reason != pb.Reason_none {
		f.replyToCaller(operation, response)
		return
	}
	wait := &wire.Request{Operation: wire.Operation_WAIT_FOR_CUT, Token: make([]cut.Timestamp, f.host.regionCount)}
	wait.Token[response.Origin] = response.Timestamp
	shards := []int{f.shard}
	for _, payee := range operation.payees {
		if !slices.Contains(shards, payee.Shard) {
			shards = append(shards, payee.Shard)
		}
	}
	f.callAll(operation, shards, slices.Repeat([]*wire.Request{wait}, len(shards)),
		func([]*wire.Response) { f.replyToCaller(operation, response) },
		func(failure *wire.Response) { f.replyToCaller(operation, failure) })
}
