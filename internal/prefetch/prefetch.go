// Package prefetch starts to load memory into the CPU's cache. Unlike a read, it does not stall the instructions that follow.
package prefetch

import "unsafe"

// LineSize is the size of a cache line.
const LineSize = 64

// LoadValue prefetches the cache line in which value starts. value may be nil.
func LoadValue[T any](value *T) { loadLine(unsafe.Pointer(value)) }

// LoadBytes prefetches data.
func LoadBytes(data []byte) {
	for index := 0; index < len(data); index += LineSize {
		LoadValue(&data[index])
	}
}
