package storage

import "runtime/debug"

// readMapped calls read, which reads from a file mapping, and reports whether it finished. The kernel raises SIGBUS for a page
// that the device cannot read or that lies past the end of the file.
func readMapped(read func()) (isFinished bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isFinished = recover() == nil }()
	read()
	return true
}

// gatherLines implements prefixMapper. The copies are independent, so their cache misses overlap.
func (file *osFile) gatherLines(lines [][filterLineSize]byte, lineNumbers []uint64) bool {
	file.mutex.RLock()
	defer file.mutex.RUnlock()
	return file.mapping != nil && readMapped(func() {
		for index, number := range lineNumbers {
			lines[index] = [filterLineSize]byte(file.mapping[number*filterLineSize:])
		}
	})
}
