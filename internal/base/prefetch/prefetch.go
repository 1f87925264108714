// Package prefetch loads memory into the cache so that the misses overlap.
package prefetch

import (
	"runtime"
	"unsafe"
)

const batchCapacity = 64

// Batch separates loads from the computation of their addresses. A processor overlaps only the loads within a few hundred instructions
// and before the next mispredicted branch, so a whole batch overlaps only in a loop that does nothing else (journal/capacity.md).
//
// Its zero value is empty.
type Batch struct {
	addresses [batchCapacity]*byte
	count     int
}

// AddValue adds the first cache line of value, which must not be nil, to batch. It first loads a full batch.
func AddValue[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64 | ~float64](batch *Batch, value *T) {
	if batch.count == batchCapacity {
		batch.LoadValues()
	}
	batch.addresses[batch.count] = (*byte)(unsafe.Pointer(value))
	batch.count++
}

// LoadValues loads the added values, and empties b.
func (b *Batch) LoadValues() {
	var touched byte
	for _, address := range b.addresses[:b.count] {
		touched |= *address
	}
	runtime.KeepAlive(touched)
	b.count = 0
}
