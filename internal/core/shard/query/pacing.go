package query

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/background"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	maxQueuedReads = 256
	// A page of a statement keeps its entries between its steps. So of those above maxSmallPageSize entries, only the oldest maxLargePages in
	// the queue take turns, and the others wait before their first step.
	maxSmallPageSize, maxLargePages = 100, 8
)

// historyRead is a page of entries, of a statement or of the feed that waits for Environment.HistoryReads.
type historyRead struct {
	operation *call.Operation
	runStep   background.Step
	// hasStarted means that runStep has been called.
	hasStarted bool
}

func (h *historyRead) isLargePage() bool {
	return h.operation.Operation == wire.Operation_GET_STATEMENT && h.operation.PageSize > maxSmallPageSize
}

// scheduleRead calls tryStep until it has no more work or the operation expires. The first call is immediate if the budget allows.
// A step that misses the archive's cache is repeated, with all that it has read before.
func (r *Reader) scheduleRead(operation *call.Operation, tryStep func() (hasMore bool, err error)) {
	r.schedulePage(operation, tryStep, func() bool { return false })
}

// schedulePage is scheduleRead for a page that may end early. Once a step has missed the cache and half the timeout has passed, each
// unfinished step is followed by tryEnd, which replies unless the page has made no progress. A retry would start over.
func (r *Reader) schedulePage(operation *call.Operation, tryStep func() (hasMore bool, err error), tryEnd func() bool) {
	endTime, hasMissed := r.turn.Now+(operation.Deadline-r.turn.Now)/2, false
	var workingSet archive.WorkingSet
	r.queueRead(operation, func() (hasMore bool, err error) {
		err = r.ledger.History.GetArchive().RunAttempt(&workingSet, func() (err error) {
			hasMore, err = tryStep()
			return err
		})
		isMiss := archive.FindMiss(err) != nil
		if hasMissed = hasMissed || isMiss; (isMiss || hasMore && err == nil) && hasMissed && r.turn.Now >= endTime && tryEnd() {
			r.turn.Counters["history_pages_ended_early"]++
			return false, nil
		}
		return hasMore, err
	})
}

// isScheduled reports whether an earlier copy of the operation's call waits for the budget or the archive.
func (r *Reader) isScheduled(operation *call.Operation) bool {
	isRepeat := func(other *call.Operation) bool { return other.CallID == operation.CallID }
	return slices.ContainsFunc(r.reads, func(read historyRead) bool { return isRepeat(read.operation) }) || slices.ContainsFunc(r.waitingReads, isRepeat)
}

func (r *Reader) queueRead(operation *call.Operation, tryStep func() (hasMore bool, err error)) {
	isRepeat := func(other *call.Operation) bool { return other.CallID == operation.CallID }
	runStep := func() bool {
		if !r.ledger.Files.IsCurrent() { // The accounts lack a part of the history, so the caller must repeat the read on another replica.
			return false
		}
		hasMore, err := tryStep()
		if err != nil {
			r.waitingReads = append(r.waitingReads, operation)
			r.AwaitArchive(err, func(error) { r.waitingReads = slices.DeleteFunc(r.waitingReads, isRepeat) })
			r.HandleError(operation, err, func(*call.Operation) { r.queueRead(operation, tryStep) })
		}
		return hasMore && err == nil
	}
	switch {
	case r.isScheduled(operation):
	case len(r.reads)+len(r.waitingReads) >= maxQueuedReads:
		r.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d has %d history reads queued", r.shard, maxQueuedReads)
	case len(r.reads) > 0 || r.turn.HistoryReads.TryStep(runStep):
		r.turn.Counters["history_reads_queued"]++
		r.reads = append(r.reads, historyRead{operation: operation, runStep: runStep})
	}
}

// Tick offers the steps of history reads and audits to their budgets.
func (r *Reader) Tick() {
	r.auditor.Tick()
	r.startFrozenReads()
	r.feedCache.dropIfUnused(r.turn.Now)
	r.balanceCache.dropUnused(r.turn.Now)
	r.reads = slices.DeleteFunc(r.reads, func(read historyRead) bool { return read.operation.IsExpired(r.turn.Now) })
	if len(r.reads) > 0 {
		r.turn.HistoryReads.OfferStep(r.continueReads)
	}
}

// ListRunning returns the audits and history reads that have started.
func (r *Reader) ListRunning() []*call.Operation {
	operations := append(r.auditor.ListRunning(), r.waitingReads...)
	for _, read := range r.reads {
		operations = append(operations, read.operation)
	}
	return operations
}

// continueReads is a background.Step that serves the reads in round-robin order.
func (r *Reader) continueReads() bool {
	largePageCount := 0
	for index := range r.reads {
		if read := &r.reads[index]; read.hasStarted && read.isLargePage() {
			largePageCount++
		}
	}
	index := slices.IndexFunc(r.reads, func(read historyRead) bool {
		return read.hasStarted || largePageCount < maxLargePages || !read.isLargePage()
	})
	next := r.reads[index]
	if r.reads, next.hasStarted = slices.Delete(r.reads, index, index+1), true; next.runStep() {
		r.reads = append(r.reads, next)
	}
	return len(r.reads) > 0
}
