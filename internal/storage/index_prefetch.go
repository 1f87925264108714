package storage

import "runtime"

// Prefetch loads the memtable slots that Find and Insert will read for hashes, so that their cache misses overlap.
func (x *Index) Prefetch(hashes []uint64) {
	x.active.prefetchSlots(hashes)
	for _, table := range x.flushing {
		table.prefetchSlots(hashes)
	}
}

func (m *memtable) prefetchSlots(hashes []uint64) {
	if len(m.slots) == 0 {
		return
	}
	var touched uint32
	for _, hash := range hashes {
		touched |= m.slots[m.getHomeSlot(hash)]
	}
	runtime.KeepAlive(touched)
}
