package query

import (
	"slices"

	"woodhaven.example/escrowdb/internal/background"
	"woodhaven.example/escrowdb/internal/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const maxQueuedReads = 256

// historyRead is a page of entries, of a statement or of the feed that waits for turn.Context.HistoryReads.
type historyRead struct {
	operation *call.Operation
	runStep   background.Step
}

// scheduleRead calls runStep until it has no more work or the operation expires. The first call is immediate if the budget allows.
func (r *Reader) scheduleRead(operation *call.Operation, runStep background.Step) {
	switch {
	case slices.ContainsFunc(r.reads, func(read historyRead) bool { return read.operation.CallID == operation.CallID }):
	case len(r.reads) >= maxQueuedReads:
		r.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d has %d history reads queued", r.shard, maxQueuedReads)
	case len(r.reads) > 0 || r.turn.HistoryReads.TryStep(runStep):
		r.turn.Counters["history_reads_queued"]++
		r.reads = append(r.reads, historyRead{operation, runStep})
	}
}

// Tick offers the steps of history reads and audits to their budgets.
func (r *Reader) Tick() {
	r.auditor.Tick()
	r.reads = slices.DeleteFunc(r.reads, func(read historyRead) bool { return read.operation.IsExpired(r.turn.Now) })
	if len(r.reads) > 0 {
		r.turn.HistoryReads.OfferStep(r.continueReads)
	}
}

// continueReads is a background.Step that serves the reads in round-robin order.
func (r *Reader) continueReads() bool {
	next := r.reads[0]
	if r.reads = slices.Delete(r.reads, 0, 1); next.runStep() {
		r.reads = append(r.reads, next)
	}
	return len(r.reads) > 0
}
