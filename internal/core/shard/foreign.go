package shard

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// serveForeignID serves a write or a payment lookup whose ID another region owns. It answers from this region's copy of
// the history if that has the ID at hand, and otherwise asks the owner. It waits for the archive only while that is unreachable. It never executes the write.
func (l *Leader) serveForeignID(operation *call.Operation) {
	operation.CrossRegion = true
	outcome, err := l.findOutcome(operation)
	if l.turn.RecordFailure(archive.IgnoreMiss(err)); outcome != nil {
		l.turn.Counters["answers_from_copy"]++
		l.replyWithOutcome(operation, outcome)
	} else if l.links.GetState(l.turn.GetOwner(operation.GetWriteID())) != link.Unreachable || !l.handleReadError(operation, err) {
		l.forwarder.ForwardOperation(operation)
	}
}

func (l *Leader) receiveOwnerReply(reply *wire.Reply) {
	if operation := l.forwarder.FinishCall(reply); operation != nil {
		payment := reply.Response.Payment
		l.setPayeeShards(operation, slices.Concat(operation.Payees, payment.GetPayees(), legs.ListChangedAccounts(payment.GetTransaction().GetLegs())))
		l.replyWithOutcome(operation, reply.Response)
	}
}

// replyAfterCut sends the outcome of another region's write once this region's shards of the payer and the payees
// have applied a cut that covers it.
func (l *Leader) replyAfterCut(operation *call.Operation, response *wire.Response) {
	if response.Reason != pb.Reason_none {
		l.reply(operation, response)
		return
	}
	wait := &wire.Request{Operation: wire.Operation_WAIT_FOR_CUT, Token: make([]cut.Timestamp, l.turn.RegionCount)}
	wait.Token[response.Origin] = response.Timestamp
	shards := []int{l.shard}
	for _, payee := range operation.ResolvedPayees {
		if !slices.Contains(shards, payee.Shard) {
			shards = append(shards, payee.Shard)
		}
	}
	l.callAll(operation, shards, slices.Repeat([]*wire.Request{wait}, len(shards)),
		func([]*wire.Response) { l.reply(operation, response) },
		func(failure *wire.Response) { l.reply(operation, failure) })
}
