//go:build external

package objectstore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/testtools/s3test"
)

func TestSeaweedFS(t *testing.T) {
	server := s3test.StartServer(t)
	bucket := openBucket(t, server.GetURL(s3test.BucketName), testKey)
	checkRangeReads(t, bucket)

	_, err := openBucket(t, server.GetURL(s3test.BucketName), make([]byte, keySize)).GetRange(t.Context(), testName, 0, archive.MaxObjectSize)
	require.ErrorIs(t, err, storage.ErrCorrupt, "the server's response must not pass for that of a proxy")

	_, err = openBucket(t, server.GetURL("missing"), testKey).GetRange(t.Context(), testName, 0, 0)
	require.ErrorContains(t, err, "NoSuchBucket")
	require.NotErrorIs(t, err, os.ErrNotExist)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
	checkOutage(t, openBucket(t, server.GetURL(s3test.BucketName), testKey))

	server.Stop()
	checkOutage(t, bucket)
}
