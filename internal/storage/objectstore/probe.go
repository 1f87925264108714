package objectstore

import "context"

// probeName is an object that a node writes to an S3 bucket before any other, so that CheckPrefix recognizes a store without segments.
const probeName = "probe"

func (b *Bucket) writeProbe(ctx context.Context) error {
	if b.directory != "" || b.hasProbe.Load() {
		return nil
	}
	name := b.prefix + probeName
	err := b.writeObject(ctx, name, Encrypt(b.key, name, nil))
	b.hasProbe.Store(err == nil)
	return err
}
