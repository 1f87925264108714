package storage

import (
	"errors"
	"os"
	"syscall"
)

// directFlags makes a commit one system call that bypasses the page cache (journal/write-ahead-log.md).
const directFlags = syscall.O_DIRECT | syscall.O_DSYNC

func syncData(file *os.File) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error
	err = connection.Control(func(descriptor uintptr) {
		syncErr = syscall.Fdatasync(int(descriptor))
		for errors.Is(syncErr, syscall.EINTR) {
			syncErr = syscall.Fdatasync(int(descriptor))
		}
	})
	if err = errors.Join(err, syncErr); err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}
