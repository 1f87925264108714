package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/objectstore"
)

const objectReadTimeout = 30 * time.Second

// newObjectReader returns nil if cluster has no object stores. It opens each at its first read, and leaves it open until the
// process exits.
func (f *keyFlags) newObjectReader(ctx context.Context, cluster *config.Cluster) backup.ObjectReader {
	if cluster.Archive == nil {
		return nil
	}
	var openers []func() (*objectstore.Bucket, error)
	for region := range cluster.Regions {
		openers = append(openers, sync.OnceValues(func() (*objectstore.Bucket, error) {
			key, err := f.readKey(cluster)
			if err != nil {
				return nil, err
			}
			return objectstore.OpenArchive(ctx, cluster, region, key)
		}))
	}
	return func(region int, name string, offset, length int) ([]byte, error) {
		bucket, err := openers[region]()
		if err != nil {
			// A missing key file must not pass for a missing object.
			return nil, errors.New(err.Error())
		}
		readContext, cancel := context.WithTimeout(ctx, objectReadTimeout)
		defer cancel()
		data, err := bucket.GetRange(readContext, name, offset, length)
		if errors.Is(err, os.ErrNotExist) || archive.IsSlotObject(name) {
			// Nor must an unmounted store pass for one without restore points, or with older ones.
			if prefixErr := bucket.CheckPrefix(readContext, cluster.Regions[region].Nodes); prefixErr != nil {
				return nil, fmt.Errorf("%w: %w", backup.ErrUnknownStore, prefixErr)
			}
		}
		return data, err
	}
}
