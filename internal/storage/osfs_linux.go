package storage

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// directFlags makes a commit one system call that bypasses the page cache (journal/write-ahead-log.md).
const directFlags = syscall.O_DIRECT | syscall.O_DSYNC

func syncData(file *os.File) error { return callOnDescriptor(file, "fdatasync", unix.Fdatasync) }

// writeBack writes a range's dirty pages to the disk and waits for them. It does not make them durable.
func writeBack(file *os.File, offset, length int64) error {
	return callOnDescriptor(file, "sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	})
}

func callOnDescriptor(file *os.File, operation string, call func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = connection.Control(func(descriptor uintptr) {
		callErr = call(int(descriptor))
		for errors.Is(callErr, syscall.EINTR) {
			callErr = call(int(descriptor))
		}
	})
	if err = errors.Join(err, callErr); err != nil {
		return &os.PathError{Op: operation, Path: file.Name(), Err: err}
	}
	return nil
}
