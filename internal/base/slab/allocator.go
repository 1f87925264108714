package slab

// valuesPerChunk is small, since one value that is still in use keeps its whole chunk, and all that the chunk refers to.
const valuesPerChunk = 16

// Allocator returns short-lived values from chunks. A chunk is cleared in one pass, where each value would miss the cache by itself.
type Allocator[T any] struct{ unused []T }

// NewValue is new(T).
func (a *Allocator[T]) NewValue() *T {
	if len(a.unused) == 0 {
		a.unused = make([]T, valuesPerChunk)
	}
	value := &a.unused[0]
	a.unused = a.unused[1:]
	return value
}
