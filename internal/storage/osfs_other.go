//go:build !linux

package storage

// directFlags is empty because O_DSYNC on macOS does not flush the drive's cache.
const directFlags = 0
