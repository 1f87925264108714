package objectstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// CreatePrefix durably creates the subdirectory of the bucket's objects, which its first object would create too. It does nothing in S3.
func (b *Bucket) CreatePrefix() error {
	if err := b.directory.checkExists(); err != nil || b.directory == "" {
		return err
	}
	if err := os.MkdirAll(filepath.Join(string(b.directory), b.prefix), 0o700); err != nil {
		return err
	}
	return b.directory.syncObject(b.prefix)
}

// CheckPrefix returns an error if a directory lacks that subdirectory, as the mount point of an unmounted store does. The error never
// wraps os.ErrNotExist.
func (b *Bucket) CheckPrefix() error {
	if b.directory == "" {
		return nil
	}
	_, err := os.Stat(filepath.Join(string(b.directory), b.prefix))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s has no directory %s", b.directory, b.prefix)
	}
	return err
}
