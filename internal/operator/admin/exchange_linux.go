package admin

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// exchangePaths atomically swaps two existing paths. It returns errors.ErrUnsupported if their file system cannot.
func exchangePaths(firstPath, secondPath string) error {
	switch err := unix.Renameat2(unix.AT_FDCWD, firstPath, unix.AT_FDCWD, secondPath, unix.RENAME_EXCHANGE); {
	case err == nil:
		return nil
	case errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported):
		return errors.ErrUnsupported
	default:
		return &os.LinkError{Op: "exchange", Old: firstPath, New: secondPath, Err: err}
	}
}
