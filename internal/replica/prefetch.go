package replica

import (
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
