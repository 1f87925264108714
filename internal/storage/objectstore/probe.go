package objectstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/aws/smithy-go"
	"gocloud.dev/blob"
)

// probeName is an object that exists in every S3 bucket with other objects of this release. Without the permission s3:ListBucket, Amazon S3
// denies the read of a missing key. A read of the probe tells that from credentials that may read nothing.
const probeName = "probe"

// probeRewriteInterval limits the writes of a node whose credentials may read nothing.
const probeRewriteInterval = 10 * time.Second

var errDeniedAsMissing = errors.New("the object is denied although the bucket is readable")

func (b *Bucket) writeProbe(ctx context.Context) error {
	if b.directory != "" || b.hasProbe.Load() {
		return nil
	}
	name := b.prefix + probeName
	err := b.writeObject(ctx, name, Encrypt(b.key, name, nil))
	b.hasProbe.Store(err == nil)
	return err
}

// readProbe lets a node write the probe again if its read is denied, since the bucket may have been emptied.
func (b *Bucket) readProbe(ctx context.Context) error {
	_, err := b.objects.ReadAll(ctx, b.prefix+probeName)
	if !mayBeMissing(err) || b.NodeName == "" {
		return err
	}
	last, now := b.probeRewriteTime.Load(), time.Now()
	if last != nil && now.Sub(*last) < probeRewriteInterval || !b.probeRewriteTime.CompareAndSwap(last, &now) {
		return err
	}
	b.hasProbe.Store(false)
	if err = b.writeProbe(ctx); err == nil {
		_, err = b.objects.ReadAll(ctx, b.prefix+probeName)
	}
	return err
}

// mayBeMissing reports whether err denies access for another reason than an object's key in AWS KMS.
func mayBeMissing(err error) bool {
	apiError, found := errors.AsType[smithy.APIError](err)
	return found && apiError.ErrorCode() == "AccessDenied" && !strings.Contains(strings.ToLower(apiError.ErrorMessage()), "kms")
}

// openRange takes an object for missing if its read is denied both before and after a successful read of the probe.
func (b *Bucket) openRange(ctx context.Context, name string, offset, length int64) (*blob.Reader, error) {
	reader, err := b.objects.NewRangeReader(ctx, name, offset, length, nil)
	if !mayBeMissing(err) {
		return reader, err
	}
	if b.readProbe(ctx) != nil {
		return nil, fmt.Errorf("%w; expected the permissions s3:GetObject and s3:ListBucket", err)
	}
	if reader, err = b.objects.NewRangeReader(ctx, name, offset, length, nil); mayBeMissing(err) {
		return nil, errDeniedAsMissing
	}
	return reader, err
}
