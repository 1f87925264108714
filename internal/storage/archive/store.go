// Package archive writes and reads the immutable segments of history in a region's object store. It is deterministic: a
// driver does the I/O through a Store. journal/archive.md has the design.
package archive

const (
	// PageSize is the unit of reads and checksums.
	PageSize = 16 << 10
	// MaxObjectSize is the size of every object of a section but the last.
	MaxObjectSize = 64 * PageSize
)

// Store is a region's object store. Its methods return at once, and later call done exactly once on the event loop, unless
// the node stops first. A request that hangs must end with an error. No error stops the node.
type Store interface {
	// PutObject durably creates or replaces an object. It does not modify data.
	PutObject(name string, data []byte, done func(err error))
	// GetRange reads length bytes of an object from offset, or fewer if the object ends before. Both are multiples of
	// PageSize. The error wraps os.ErrNotExist for a missing object, and storage.ErrCorrupt for one that fails authentication.
	GetRange(name string, offset, length int, done func(data []byte, err error))
	// DeleteObject removes an object. A missing one is no error.
	DeleteObject(name string, done func(err error))
}
