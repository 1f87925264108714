package query

import (
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// A read of an account with more than maxUnpacedFreezes waits until its freezes fit in the freezesPerTick of one tick.
	maxUnpacedFreezes = 2
	freezesPerTick    = 1024
	maxFrozenReads    = 1 << 15
)

// frozenReadQueue paces the reads of accounts with many freezes. Most of their cost is the encoding of the responses, which follows in
// other turns and on other nodes. So it counts freezes, where a background.Budget would measure time.
type frozenReadQueue struct {
	reads   []frozenRead
	callIDs map[uint64]bool
	// startedCount is the number of freezes of the reads that have started since the last tick.
	startedCount int
}

type frozenRead struct {
	operation   *call.Operation
	freezeCount int
	serve       func(operation *call.Operation)
}

// DeferAccountRead reports whether it has taken over a GET_ACCOUNT, to reject it or to call serve at a later tick.
func (r *Reader) DeferAccountRead(operation *call.Operation, serve func(operation *call.Operation)) bool {
	queue, freezeCount := &r.frozenReads, r.ledger.Accounts.CountFreezes(operation.Account)
	switch {
	case freezeCount <= maxUnpacedFreezes:
		return false
	case len(queue.reads) == 0 && queue.startedCount < freezesPerTick:
		queue.startedCount += freezeCount
		return false
	case queue.callIDs[operation.CallID]:
	case len(queue.reads) >= maxFrozenReads:
		r.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d has %d reads of accounts with many freezes queued", r.shard, maxFrozenReads)
	default:
		if queue.callIDs == nil {
			queue.callIDs = map[uint64]bool{}
		}
		queue.reads, queue.callIDs[operation.CallID] = append(queue.reads, frozenRead{operation, freezeCount, serve}), true
	}
	return true
}

func (r *Reader) startFrozenReads() {
	queue := &r.frozenReads
	for queue.startedCount = 0; len(queue.reads) > 0 && queue.startedCount < freezesPerTick; {
		next := queue.reads[0]
		queue.reads[0], queue.reads = frozenRead{}, queue.reads[1:]
		if delete(queue.callIDs, next.operation.CallID); !next.operation.IsExpired(r.turn.Now) {
			queue.startedCount += next.freezeCount
			next.serve(next.operation)
		}
	}
}
