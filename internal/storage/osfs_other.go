//go:build !linux

package storage

import "os"

// directFlags is empty because O_DSYNC on macOS does not flush the drive's cache.
const directFlags = 0

// syncData uses F_FULLFSYNC on macOS.
func syncData(file *os.File) error {
	return file.Sync()
}

// writeBack leaves the timing of writes to the operating system.
func writeBack(*os.File, int64, int64) error { return nil }
