package objectstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// NodeMarkerPrefix precedes a node's name in that of an empty directory, which shows that the node has used a directory store. A host's own
// directory below an empty mount point has only one.
const NodeMarkerPrefix = "used-by-"

// CreatePrefix durably creates the subdirectory of the bucket's objects, which its first object would create too, and the marker of
// NodeName in it. It does nothing in S3.
func (b *Bucket) CreatePrefix() error {
	if err := b.directory.checkExists(); err != nil || b.directory == "" {
		return err
	}
	if err := os.MkdirAll(filepath.Join(string(b.directory), b.prefix), 0o700); err != nil {
		return err
	}
	if err := b.createNodeMarker(); err != nil {
		return err
	}
	return b.directory.syncObject(b.prefix)
}

// createNodeMarker needs the subdirectory of the bucket's objects.
func (b *Bucket) createNodeMarker() error {
	if b.directory == "" || b.NodeName == "" {
		return nil
	}
	err := os.Mkdir(filepath.Join(string(b.directory), b.prefix, NodeMarkerPrefix+b.NodeName), 0o700)
	if errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return b.directory.syncObject(b.prefix)
}

// CheckPrefix returns an error if a directory lacks that subdirectory, or if just one node has used it, as at the mount point of an unmounted
// store. Earlier releases have left no markers. The error never wraps os.ErrNotExist.
func (b *Bucket) CheckPrefix() error {
	if b.directory == "" {
		return nil
	}
	path := filepath.Join(string(b.directory), b.prefix)
	entries, err := os.ReadDir(path)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s has no directory %s", b.directory, b.prefix)
	}
	markers := slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasPrefix(entry.Name(), NodeMarkerPrefix) })
	if err == nil && len(markers) == 1 {
		return fmt.Errorf("only %s has used %s; if that is the shared store, create the directory %soperator in it",
			strings.TrimPrefix(markers[0].Name(), NodeMarkerPrefix), path, NodeMarkerPrefix)
	}
	return err
}
