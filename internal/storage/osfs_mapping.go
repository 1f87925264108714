package storage

import "runtime/debug"

// copyMapped copies from a file mapping, and reports whether it could. The kernel raises SIGBUS for a page that the
// device cannot read or that lies past the end of the file.
func copyMapped(buffer, mapping []byte) (isCopied bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isCopied = recover() == nil }()
	copy(buffer, mapping)
	return true
}
