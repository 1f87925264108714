package node

import (
	"errors"
	"fmt"
	"os"

	"woodhaven.example/escrowdb/internal/storage"
)

// UseStoppedDisk calls use with an existing data directory, and keeps its node from running meanwhile.
func UseStoppedDisk(dataDirectory string, use func(disk storage.FS) error) error {
	if _, err := os.Stat(dataDirectory); err != nil {
		return err
	}
	return useDisk(dataDirectory, use)
}

// useDisk calls use with a locked data directory, which it creates if necessary.
func useDisk(dataDirectory string, use func(disk storage.FS) error) error {
	directory, err := lockDataDirectory(dataDirectory)
	if err != nil {
		return err
	}
	defer directory.unlock()
	fs, err := storage.NewOSFS(dataDirectory)
	if err != nil {
		return err
	}
	if err := errors.Join(use(fs), fs.Close()); err != nil {
		return fmt.Errorf("%s: %w", dataDirectory, err)
	}
	return nil
}
