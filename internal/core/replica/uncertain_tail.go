package replica

import (
	"maps"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

// hasWALFiller is a storage.WALOptions.ExpectsFiller.
func hasWALFiller(records map[uint32][][]byte) bool {
	record, encoded := new(wire.NodeRecord), records[nodeRecordKey]
	return len(encoded) > 0 && record.UnmarshalVT(encoded[0]) == nil && record.HasWalFiller
}

// loadUncertainTail selects the replicas that must recover what a damaged last frame of the write-ahead log may have held.
func (h *Host) loadUncertainTail() {
	if !h.disk.wal.IsTailUncertain() {
		return
	}
	h.Counters["disk_damages"]++
	h.Logger.Error("dropped a damaged last frame of the write-ahead log, which may have been acknowledged")
	if !h.options.SkipWitnessCheck {
		h.startup.uncertainGroups = map[int]bool{}
		for _, hosted := range h.disk.record.Replicas {
			h.startup.uncertainGroups[h.GetGroupIndex(hosted.Group)] = true
		}
	}
}

func (h *Host) tickUncertainTail() {
	if !h.disk.wal.IsTailUncertain() {
		return
	}
	maps.DeleteFunc(h.startup.uncertainGroups, func(group int, _ bool) bool {
		running := h.findGroup(group)
		return h.findHosted(group) == nil || running != nil && !running.IsTailUncertain()
	})
	if len(h.startup.uncertainGroups) == 0 {
		h.disk.wal.ClearUncertainTail()
	} else if h.Now-h.startup.beginTime > timing.AlarmDelay {
		h.RaiseAlarm("the last frame of the write-ahead log is damaged; start all other replicas, or see --skip-witness-check if one is lost")
	}
}
