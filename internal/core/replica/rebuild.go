package replica

import (
	"errors"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// rebuildOutvotedReplicas discards each replica that its peers have outvoted. reconcileReplicas then creates an empty
// one under a new Raft ID, which votes only once it has caught up. The node's other replicas keep running.
//
// The two peers that agree are the group's majority, so no rebuild discards a copy that the group needs.
func (h *Host) rebuildOutvotedReplicas() {
	for _, shard := range h.shards {
		if shard != nil && shard.IsOutvoted() {
			h.rebuildReplica(shard.GetShard(), "both other replicas have outvoted it")
		}
	}
}

// storeUnverifiedCopy appends the node record in the same frame as the snapshot that has made the copy.
func (h *Host) storeUnverifiedCopy(shard int, isUnverified bool) {
	if hosted := h.findHosted(shard); hosted != nil && hosted.IsUnverifiedCopy != isUnverified {
		hosted.IsUnverifiedCopy = isUnverified
		h.disk.storeNodeRecord()
	}
}

// rebuildReplica must not be called from within a method of a replica.
func (h *Host) rebuildReplica(shard int, cause string) {
	h.RaiseAlarm(fmt.Sprintf("shard %d: this replica is quarantined and rebuilt, since %s", shard, cause))
	h.Counters["replicas_rebuilt"]++
	record := h.disk.record
	record.RebuildCount++
	record.Quarantines = append(record.Quarantines, &wire.Quarantine{Shard: uint32(shard), Number: record.RebuildCount})
	h.deleteReplica(h.findHosted(shard))
	h.disk.storeNodeRecord()
}

// newDiscardTask returns the work that removes a file of a deleted replica of shard. After rebuildReplica, it renames
// the file instead, since a replica that led may hold confirmed payments that no other has. names lists the files of fs.
func newDiscardTask(fs storage.FS, record *wire.NodeRecord, shard int, name string, names []string) func() error {
	for _, quarantine := range record.Quarantines {
		// After a power loss, name may be a file of the successor.
		newName := fmt.Sprintf("quarantine-%d.%s", quarantine.Number, name)
		if int(quarantine.Shard) == shard && !slices.Contains(names, newName) {
			return func() error { return errors.Join(fs.Rename(name, newName), fs.SyncDirectory()) }
		}
	}
	return func() error { return fs.Remove(name) }
}
