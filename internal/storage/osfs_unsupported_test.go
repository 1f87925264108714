package storage

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyErrorsOfTheDiskFailAnOptionalCall(t *testing.T) {
	for errno, isFailure := range map[syscall.Errno]bool{
		syscall.ENOSYS: false, syscall.EOPNOTSUPP: false, syscall.EPERM: false, syscall.EINVAL: false, syscall.EIO: true, syscall.ENOSPC: true,
	} {
		require.Equal(t, isFailure, ignoreUnsupported(&os.PathError{Op: "sync_file_range", Err: errno}) != nil, errno)
	}
}
