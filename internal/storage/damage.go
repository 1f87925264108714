package storage

import (
	"errors"
	"fmt"
	"syscall"
)

// DamageError locates data that is missing, unreadable or fails its checksum. It wraps ErrCorrupt.
type DamageError struct {
	Name string
	// Start and End are the file offsets of a range that holds the damage. Parts of it may be intact.
	Start, End int64
	cause      error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("file %s is damaged between offsets %d and %d: %v", e.Name, e.Start, e.End, e.cause)
}

func (e *DamageError) Unwrap() error { return ErrCorrupt }

var (
	errUnlinked  = errors.New("it has been deleted or replaced while open")
	errTruncated = errors.New("it has only")
)

// IsUnlinked reports whether Name no longer refers to the open file, which may be intact.
func (e *DamageError) IsUnlinked() bool { return errors.Is(e.cause, errUnlinked) }

func newTruncationError(name string, size, minSize int64) error {
	return &DamageError{name, size - size%blockSize, minSize, fmt.Errorf("%w %d bytes", errTruncated, size)}
}

// NewMemoryDamage returns the damage of structure, which is in memory and is stored in the file name.
func NewMemoryDamage(name, structure string) error {
	return &DamageError{Name: name, cause: fmt.Errorf("%s does not match its checksum in memory", structure)}
}

// FindDamage returns the DamageError that err wraps, or nil.
func FindDamage(err error) *DamageError {
	damage, _ := errors.AsType[*DamageError](err)
	return damage
}

// readBlocks fills buffer with consecutive blocks of size bytes each, starting at firstBlock, and verifies them.
func readBlocks(file File, name string, seed uint32, buffer []byte, firstBlock uint64, size int) error {
	start := int64(firstBlock) * int64(size)
	if err := readFull(file, name, buffer, start); err != nil {
		return locateReadError(err, name, start, start+int64(len(buffer)))
	}
	return verifyBlocks(name, seed, buffer, firstBlock, size)
}

// locateReadError turns the error of a read into a DamageError if rewriting the range can remove it. That includes EIO,
// since a device remaps an unreadable sector when it is written.
func locateReadError(err error, name string, start, end int64) error {
	if errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) {
		return &DamageError{name, start, end, err}
	}
	return err
}

// verifyBlocks reports the range from the first to the last block with a bad checksum.
func verifyBlocks(name string, seed uint32, buffer []byte, firstBlock uint64, size int) error {
	var damage *DamageError
	for block := firstBlock; len(buffer) > 0; block, buffer = block+1, buffer[size:] {
		switch err := verifyTrailer(buffer[:size], seed+uint32(block)); {
		case err == nil:
			continue
		case !errors.Is(err, ErrCorrupt):
			return fmt.Errorf("block %d of %s: %w", block, name, err)
		case damage == nil:
			damage = &DamageError{Name: name, Start: int64(block) * int64(size), cause: err}
		}
		damage.End = int64(block+1) * int64(size)
	}
	if damage != nil {
		return damage
	}
	return nil
}
