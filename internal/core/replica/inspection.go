package replica

import (
	"iter"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// GetCounter returns one of the counts of GetCounters, without copying the others.
func (h *Host) GetCounter(name string) uint64 { return h.Counters[name] }

// IterateLedTerms yields each group whose election this node has won, with the term.
func (h *Host) IterateLedTerms() iter.Seq2[uint32, uint64] {
	return func(yield func(group uint32, term uint64) bool) {
		for _, replica := range h.replicas {
			if group := replica.GetGroup(); group != nil && group.IsRaftLeader() && !yield(group.Group, group.GetTerm()) {
				return
			}
		}
	}
}

// GetLedger returns the state of a shard that this node hosts.
func (h *Host) GetLedger(shard int) *ledger.Ledger { return h.shards[shard].Ledger }

// ListLedgers returns the states of the shards that this node has open.
func (h *Host) ListLedgers() (ledgers []*ledger.Ledger) {
	for _, hosted := range h.shards {
		if hosted != nil && hosted.Ledger != nil {
			ledgers = append(ledgers, hosted.Ledger)
		}
	}
	return ledgers
}

// GetAppliedVersion returns the ledger.Ledger.GetVersion of a shard, or 0 if this node has no state of it.
func (h *Host) GetAppliedVersion(shard int) version.Number {
	if shard >= len(h.shards) || h.shards[shard] == nil || h.shards[shard].Ledger == nil {
		return 0
	}
	return h.shards[shard].GetVersion()
}

// GetArchive returns nil if the region has no archive.
func (h *Host) GetArchive() *archive.Cache { return h.archive }
