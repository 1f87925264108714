// Package objectstore keeps encrypted objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

const metadataDisabledVariable = "AWS_EC2_METADATA_DISABLED"

// Bucket is the part of an object store below a prefix. Its methods block, and may be called concurrently.
type Bucket struct {
	// NodeName is set before the first request if a node uses the bucket; see NodeMarkerPrefix.
	NodeName string

	objects *blob.Bucket
	prefix  string
	key     []byte
	// directory is empty unless the URL's scheme is file.
	directory directory
	// hasProbe means that this Bucket has written probeName.
	hasProbe atomic.Bool
	// hasObjects means that a read or checkHasObjects has found an object.
	hasObjects atomic.Bool
}

// Open returns the bucket at file:///DIRECTORY, which must exist, or at s3://BUCKET. It sends no request.
// prefix is prepended to every name, and key encrypts every object.
func Open(ctx context.Context, rawURL, prefix string, key []byte) (*Bucket, error) {
	location, err := url.Parse(rawURL)
	bucket := &Bucket{prefix: prefix, key: key}
	switch {
	case err != nil:
	case len(key) != keySize:
		err = fmt.Errorf("key has %d bytes, expected %d", len(key), keySize)
	case location.Scheme == fileblob.Scheme && location.Host == "" && location.Path != "":
		bucket.directory = directory(location.Path)
		bucket.objects, err = bucket.directory.openBucket()
	case location.Scheme == s3blob.Scheme:
		bucket.objects, err = openS3Bucket(ctx, location)
	default:
		err = fmt.Errorf("URL is %q, expected file:///DIRECTORY or s3://BUCKET", location.Redacted())
	}
	if err != nil {
		return nil, fmt.Errorf("open the object store: %w", newOutageError(err))
	}
	return bucket, nil
}

// OpenArchive returns the part of cluster.Archive, which must be set, that holds the segments of region.
func OpenArchive(ctx context.Context, cluster *config.Cluster, region int, key []byte) (*Bucket, error) {
	name := cluster.Regions[region].Name
	return Open(ctx, cluster.Archive.URLs[name], cluster.ID+"/"+name+"/", key)
}

func openS3Bucket(ctx context.Context, location *url.URL) (*blob.Bucket, error) {
	// The instance metadata service is opt-in. The SDK would query it on any machine that lacks credentials.
	if os.Getenv(metadataDisabledVariable) == "" {
		if err := os.Setenv(metadataDisabledVariable, "true"); err != nil {
			return nil, err
		}
	}
	// Pages are authenticated, so the SDK's checksums are redundant. Some S3-compatible servers reject them.
	query := location.Query()
	for _, parameter := range []string{"request_checksum_calculation", "response_checksum_validation"} {
		if !query.Has(parameter) {
			query.Set(parameter, "when_required")
		}
	}
	location.RawQuery = query.Encode()
	return new(s3blob.URLOpener).OpenBucketURL(ctx, location)
}

// PutObject durably creates or replaces an object.
func (b *Bucket) PutObject(ctx context.Context, name string, data []byte) error {
	if err := b.directory.checkExists(); err != nil {
		return err
	}
	if err := b.writeProbe(ctx); err != nil {
		return err
	}
	name = b.prefix + name
	if err := b.writeObject(ctx, name, newObjectCipher(b.key, name).encryptObject(data)); err != nil {
		return err
	}
	if err := b.createNodeMarker(); err != nil {
		return err
	}
	return b.directory.syncObject(name)
}

// writeObject keeps the previous object after an error. In a directory, blob.Bucket.Upload would replace it with the partial file.
func (b *Bucket) writeObject(ctx context.Context, name string, stored []byte) error {
	options := &blob.WriterOptions{ContentType: "application/octet-stream"}
	if b.directory == "" {
		return b.objects.Upload(ctx, name, bytes.NewReader(stored), options)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	writer, err := b.objects.NewWriter(ctx, name, options)
	if err != nil {
		return err
	}
	if _, err = writer.Write(stored); err != nil {
		cancel()
	}
	return cmp.Or(err, writer.Close())
}

// DeleteObject removes an object, unless it is missing.
func (b *Bucket) DeleteObject(ctx context.Context, name string) error {
	err := b.objects.Delete(ctx, b.prefix+name)
	if gcerrors.Code(err) != gcerrors.NotFound {
		return newOutageError(err)
	}
	// In S3, that error is from a HEAD request, whose response has no error code.
	if _, readErr := b.GetRange(ctx, name, 0, 0); errors.Is(readErr, os.ErrNotExist) {
		return nil
	}
	return newOutageError(err)
}

// GetRange reads length bytes of an object from offset, or fewer if the object ends before. Both are multiples of
// archive.PageSize. The error wraps os.ErrNotExist for a missing object, and storage.ErrCorrupt for a page that fails authentication.
func (b *Bucket) GetRange(ctx context.Context, name string, offset, length int) ([]byte, error) {
	if offset < 0 || length < 0 || offset%archive.PageSize != 0 || length%archive.PageSize != 0 {
		return nil, fmt.Errorf("offset is %d and length is %d, expected multiples of %d", offset, length, archive.PageSize)
	}
	name = b.prefix + name
	storedOffset, storedLength := int64(offset/archive.PageSize*storedPageSize), int64(length/archive.PageSize*storedPageSize)
	reader, err := b.objects.NewRangeReader(ctx, name, storedOffset, storedLength, nil)
	if err != nil {
		if err = b.convertReadError(name, err); err == nil && offset > 0 {
			err = b.checkObjectEnd(ctx, name, storedOffset)
		}
		return nil, err
	}
	defer reader.Close()
	if reader.Size() == 0 {
		return nil, newDamageError(name, reader, fmt.Errorf("it has no page: %w", storage.ErrCorrupt))
	}
	if storedOffset >= reader.Size() {
		// No page would be authenticated, and a caller takes a short object for a damaged one.
		return nil, checkRangeResponse(name, reader)
	}
	stored := make([]byte, min(storedLength, reader.Size()-storedOffset))
	if _, err := io.ReadFull(reader, stored); err != nil {
		return nil, fmt.Errorf("read object %s: %w", name, err)
	}
	data, err := newObjectCipher(b.key, name).decryptPages(stored, offset/archive.PageSize, int((reader.Size()-1)/storedPageSize))
	if err != nil {
		return nil, newDamageError(name, reader, err)
	}
	b.hasObjects.Store(true)
	// A store that was emptied has lost its markers. A read must also succeed in a full or read-only one.
	_ = b.createNodeMarker()
	return data, nil
}

// checkObjectEnd returns an error unless the object name ends by storedOffset. The code InvalidRange does not prove that, since a proxy may have
// redirected the request to its page in another bucket.
func (b *Bucket) checkObjectEnd(ctx context.Context, name string, storedOffset int64) error {
	reader, err := b.objects.NewRangeReader(ctx, name, 0, 1, nil)
	if err != nil {
		return b.convertReadError(name, err)
	}
	defer reader.Close()
	if reader.Size() > storedOffset {
		return fmt.Errorf("object %s has %d bytes, but offset %d was rejected as beyond its end; check the store's endpoint", name, reader.Size(), storedOffset)
	}
	return checkRangeResponse(name, reader)
}

// convertReadError returns nil for a range beyond the end of the object. In S3, only the error code in the body proves that an object is
// missing: a proxy without a backend also responds with the status 404, and gcerrors.NotFound includes that and a missing bucket.
func (b *Bucket) convertReadError(name string, err error) error {
	var code string
	if apiError, found := errors.AsType[smithy.APIError](err); found {
		code = apiError.ErrorCode()
	}
	if code == "InvalidRange" {
		return nil
	}
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found && isRedirectedToAnotherKey(failure.Response.Request, name) {
		return fmt.Errorf("the request for object %s was redirected to %s; check the store's endpoint: %w", name, failure.Response.Request.URL.Path, newOutageError(err))
	}
	if code == "AccessDenied" {
		// Without s3:ListBucket, Amazon S3 denies a missing key too. No other request distinguishes that from a policy on this object.
		return fmt.Errorf("%w; expected the permissions s3:GetObject on every object and s3:ListBucket on the bucket", err)
	}
	if code != "NoSuchKey" && (b.directory == "" || gcerrors.Code(err) != gcerrors.NotFound) {
		return newOutageError(err)
	}
	if err := b.directory.checkExists(); err != nil {
		return err
	}
	return fmt.Errorf("object %s: %w", name, os.ErrNotExist)
}

// isRedirectedToAnotherKey reports whether request, which may be nil, follows a redirect, and no longer names the object name.
func isRedirectedToAnotherKey(request *http.Request, name string) bool {
	return request != nil && request.Response != nil && !strings.HasSuffix(request.URL.Path, name)
}

// newOutageError returns err, but never an error that wraps os.ErrNotExist, as that of a missing credential file does.
func newOutageError(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return errors.New(err.Error())
	}
	return err
}

// newDamageError wraps err, which wraps storage.ErrCorrupt, unless checkRangeResponse fails.
func newDamageError(name string, reader *blob.Reader, err error) error {
	return cmp.Or(checkRangeResponse(name, reader), fmt.Errorf("object %s: %w", name, err))
}

// checkRangeResponse returns an error if reader has a proxy's own page instead of a range of the object name.
func checkRangeResponse(name string, reader *blob.Reader) error {
	var response s3.GetObjectOutput
	if reader.As(&response) && (response.ContentRange == nil || strings.HasPrefix(reader.ContentType(), "text/")) {
		return fmt.Errorf("the response for object %s has Content-Type %q and Content-Range %q, expected a range of binary data; check the store's endpoint",
			name, reader.ContentType(), aws.ToString(response.ContentRange))
	}
	return nil
}

// Close releases the bucket.
func (b *Bucket) Close() error { return b.objects.Close() }
