package sim

import (
	"bytes"

	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// verifyHoldStates compares each replica's open holds with its local history. A replica that has loaded an image of an earlier version
// takes them from there, and must post the same expiries as the others.
func (s *simulation) verifyHoldStates() {
	for _, target := range s.nodes {
		for shard := 0; shard < s.cluster.ShardCount && target.process != nil && target.process.host != nil; shard++ {
			if target.process.host.GetAppliedVersion(shard) == 0 {
				continue
			}
			state := target.process.host.GetLedger(shard)
			if !state.Files.IsCurrent() || state.History.GetArchiveProgress().DeletedCount > 0 {
				continue
			}
			state.Holds.OpenHolds.VisitStates(postings.OpenHold{}, func(hold postings.OpenHold, actual holds.State) bool {
				// Damage that the scrub has not repaired yet can fail the read.
				if expected, err := state.ReadHoldState(hold); err == nil && len(actual) > 0 && !bytes.Equal(actual, expected) {
					failRun("hold_state: %s has the state %x for the hold at offset %d of shard %d, but its history has %x",
						target.name, actual, hold.Offset, shard, expected)
				}
				return true
			})
		}
	}
}
