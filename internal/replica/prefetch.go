package replica

import (
	"runtime"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// prefetchPayees loads the payees of the first ledger.PrefetchBatchSize calls, so that their cache misses overlap.
func (h *Host) prefetchPayees(calls []*wire.Call) {
	if len(calls) == 1 {
		return
	}
	var prefetcher ledger.Prefetcher
	for _, call := range calls[:min(len(calls), ledger.PrefetchBatchSize)] {
		for _, payee := range call.Request.GetPayees() {
			if replica := h.shards[h.getShard(payee.GetTo())]; replica != nil {
				prefetcher.Add(replica.Ledger, []byte(payee.GetTo()))
			}
		}
	}
	prefetcher.Load()
}

// prefetchOperations is prefetchPayees for operations, which leave the cache while they wait for their commit.
func prefetchOperations(operations []*operation) {
	touched := 0
	for _, operation := range operations[:min(len(operations), ledger.PrefetchBatchSize)] {
		touched |= int(operation.Operation) | len(operation.payees) | operation.uncommittedCredits
	}
	runtime.KeepAlive(touched)
}

// prefetchCalls is prefetchPayees for the calls that replies answer.
func (r *router) prefetchCalls(replies []*wire.Reply) {
	var touched uint64
	for _, reply := range replies[:min(len(replies), ledger.PrefetchBatchSize)] {
		if slot := getCallSlot(reply.Id); slot < len(r.slots) {
			touched |= r.slots[slot].id | uint64(r.slots[slot].index)
		}
	}
	runtime.KeepAlive(touched)
}
