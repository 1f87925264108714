package sim

import (
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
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
			state.Holds.OpenHolds.Items.Ascend(func(hold holds.Item) bool {
				// Damage that the scrub has not repaired yet can fail the read.
				if expected, err := state.ReadHoldState(hold.OpenHold); err == nil && hold.State != "" && hold.State != expected {
					failRun("hold_state: %s has the state %x for the hold at offset %d of shard %d, but its history has %x",
						target.name, hold.State, hold.Offset, shard, expected)
				}
				return true
			})
		}
	}
}
