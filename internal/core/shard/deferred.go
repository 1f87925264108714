package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/shard/borrow"
	"woodhaven.example/escrowdb/internal/core/shard/call"
)

// deferredWrites holds the hashes of the recent writes that the ledger could not decide without another region. Every
// replica applies those attempts, so the next leader can report cross_region although its own attempt did not wait.
//
// The set is volatile. A generation ends after timing.MaxRequestTimeout, or at borrow.MaxWaitingDebits hashes.
type deferredWrites struct {
	recent, older map[uint64]struct{}
	rotationTime  time.Duration
	// filter has a bit for each hash of both generations, and recentFilter of one. Every write is looked up twice, and most miss.
	filter, recentFilter [deferredFilterBitCount / 64]uint64
}

const deferredFilterBitCount = 1 << 17

func (d *deferredWrites) recordResults(results []ledger.Result, now time.Duration) {
	if now >= d.rotationTime || len(d.recent) >= borrow.MaxWaitingDebits {
		d.recent, d.older, d.rotationTime = map[uint64]struct{}{}, d.recent, now+timing.MaxRequestTimeout
		d.filter = d.recentFilter
		clear(d.recentFilter[:])
	}
	for index := range results {
		if result := &results[index]; result.Outcome.IsDeferred() {
			d.recent[result.IDHash] = struct{}{}
			bit := result.IDHash % deferredFilterBitCount
			d.filter[bit/64] |= 1 << (bit % 64)
			d.recentFilter[bit/64] |= 1 << (bit % 64)
		}
	}
}

func (d *deferredWrites) containsWrite(operation *call.Operation, getStoredName func(id string) string) bool {
	if len(d.recent)+len(d.older) == 0 {
		return false
	}
	hash := ledger.HashWriteID(operation.Account, getStoredName(operation.PaymentId))
	if bit := hash % deferredFilterBitCount; d.filter[bit/64]&(1<<(bit%64)) == 0 {
		return false
	}
	_, isRecent := d.recent[hash]
	_, isOlder := d.older[hash]
	return isRecent || isOlder
}
