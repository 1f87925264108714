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
