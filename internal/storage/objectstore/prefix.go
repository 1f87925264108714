package objectstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gocloud.dev/blob"

	"woodhaven.example/escrowdb/internal/base/config"
)

// NodeMarkerPrefix precedes a node's name in that of an empty directory, which shows that the node has used a directory store. A host's own
// directory below an empty mount point has only those of the nodes that have run on it. Earlier releases have left no markers.
const NodeMarkerPrefix = "used-by-"

// confirmationMarker is the directory with which an operator confirms that a store with too few markers of nodes is the shared one.
const confirmationMarker = "confirmed-by-operator"

// CreatePrefix durably creates the subdirectory of the bucket's objects, which its first object would create too, and the marker of
// NodeName in it. In S3, it writes probeName.
func (b *Bucket) CreatePrefix(ctx context.Context) error {
	if b.directory == "" {
		return b.writeProbe(ctx)
	}
	if err := b.directory.checkExists(); err != nil {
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

// CheckPrefix returns an error unless a directory has that subdirectory, with confirmationMarker or with the markers of nodes of
// config.ReplicaCount zones. Any other may be a host's own, below the mount point of an unmounted store. nodes are those of the bucket's region.
// In S3, any object passes. The error never wraps os.ErrNotExist.
func (b *Bucket) CheckPrefix(ctx context.Context, nodes []config.Node) error {
	if b.directory == "" {
		return b.checkHasObjects(ctx)
	}
	path := filepath.Join(string(b.directory), b.prefix)
	entries, err := os.ReadDir(path)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s has no directory %s", b.directory, b.prefix)
	} else if err != nil {
		return err
	}
	hasEntry := func(name string) bool {
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == name })
	}
	var names []string
	zones := map[string]bool{}
	for _, node := range nodes {
		if !node.Witness && !node.Gateway && hasEntry(NodeMarkerPrefix+node.Name) {
			names, zones[node.Zone] = append(names, node.Name), true
		}
	}
	if len(zones) >= config.ReplicaCount || hasEntry(confirmationMarker) {
		return nil
	}
	usage := "no node of this release has used"
	if len(names) == 1 {
		usage = "only " + names[0] + " has used"
	} else if len(names) > 1 {
		usage = "only " + strings.Join(names, ", ") + " have used"
	}
	return fmt.Errorf("%s %s, expected nodes of %d zones; check the mount, and only if that is the shared store, create the directory %s",
		usage, path, config.ReplicaCount, filepath.Join(path, confirmationMarker))
}

// checkHasObjects returns an error unless an S3 bucket has an object below the prefix. One without may be that of another server or tenant.
// An earlier release has written no probe.
func (b *Bucket) checkHasObjects(ctx context.Context) error {
	if b.hasObjects.Load() {
		return nil
	}
	if _, err := b.objects.ReadAll(ctx, b.prefix+probeName); err != nil {
		objects, _, err := b.objects.ListPage(ctx, blob.FirstPageToken, 1, &blob.ListOptions{Prefix: b.prefix})
		if err != nil {
			return fmt.Errorf("the bucket has no readable object %s, and its listing failed: %s", b.prefix+probeName, err.Error())
		}
		if len(objects) == 0 {
			return fmt.Errorf("the bucket has no object below %s; check its endpoint and the credentials", b.prefix)
		}
	}
	b.hasObjects.Store(true)
	return nil
}
