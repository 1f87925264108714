package storage

import (
	"runtime"
	"runtime/debug"
)

// readMapped calls read, which reads from a file mapping, and reports whether it finished. The kernel raises SIGBUS for a page
// that the device cannot read or that lies past the end of the file.
func readMapped(read func()) (isFinished bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isFinished = recover() == nil }()
	read()
	return true
}

// gatherUnits implements prefixMapper. It first loads each cache line, in independent reads whose misses overlap.
func (file *osFile) gatherUnits(buffer []byte, unitSize int, unitNumbers []uint64) bool {
	file.mutex.RLock()
	defer file.mutex.RUnlock()
	return file.mapping != nil && readMapped(func() {
		var touched byte
		for offset := 0; offset < unitSize; offset += filterLineSize {
			for _, number := range unitNumbers {
				touched |= file.mapping[int(number)*unitSize+offset]
			}
		}
		runtime.KeepAlive(touched)
		for index, number := range unitNumbers {
			copy(buffer[index*unitSize:], file.mapping[int(number)*unitSize:][:unitSize])
		}
	})
}
