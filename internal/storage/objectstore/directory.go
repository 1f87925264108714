package objectstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"

	"woodhaven.example/escrowdb/internal/base/config"
)

// directory is the root of a bucket in a file system. It adds the durability that fileblob lacks. For the empty
// directory, checkExists and syncObject do nothing.
type directory string

func (d directory) openBucket() (*blob.Bucket, error) {
	if err := d.checkExists(); err != nil {
		return nil, err
	}
	return fileblob.OpenBucket(string(d), &fileblob.Options{NoTempDir: true, Metadata: fileblob.MetadataDontWrite, DirFileMode: 0o700})
}

// checkExists keeps fileblob from recreating the root of an unmounted file system. Its error never wraps os.ErrNotExist.
func (d directory) checkExists() error {
	if d == "" {
		return nil
	}
	_, err := os.Stat(string(d))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("directory %s is missing; create or mount it", d)
	}
	return err
}

// syncObject syncs the object's file, and every directory from its parent to the root.
func (d directory) syncObject(name string) error {
	if d == "" {
		return nil
	}
	for path := filepath.Join(".", name); ; path = filepath.Dir(path) {
		if err := config.SyncDirectory(filepath.Join(string(d), path)); err != nil || path == "." {
			return err
		}
	}
}
