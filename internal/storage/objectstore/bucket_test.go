package objectstore

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

const testPrefix, testName = "cluster/us/", "shard-0/object"

var testKey = bytes.Repeat([]byte{1}, keySize)

func openBucket(t *testing.T, url string, key []byte) *Bucket {
	bucket, err := Open(t.Context(), url, testPrefix, key)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, bucket.Close()) })
	return bucket
}

func putRandomObject(t *testing.T, bucket *Bucket, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	require.NoError(t, bucket.PutObject(t.Context(), testName, data))
	return data
}

// checkRangeReads checks the contract of archive.Store on an empty bucket.
func checkRangeReads(t *testing.T, bucket *Bucket) {
	require.NoError(t, bucket.PutObject(t.Context(), "deleted", []byte("content")))
	for range 2 {
		require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
		_, err := bucket.GetRange(t.Context(), "deleted", 0, archive.PageSize)
		require.ErrorIs(t, err, os.ErrNotExist)
	}
	_, err := bucket.GetRange(t.Context(), testName, 0, archive.PageSize)
	require.ErrorIs(t, err, os.ErrNotExist)
	for _, size := range []int{archive.MaxObjectSize, 0, 1, archive.PageSize, 2*archive.PageSize + 1} {
		expected := putRandomObject(t, bucket, size)
		for offset := 0; offset <= 3*archive.PageSize; offset += archive.PageSize {
			for _, length := range []int{0, archive.PageSize, archive.MaxObjectSize} {
				actual, err := bucket.GetRange(t.Context(), testName, offset, length)
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected[min(offset, size):min(offset+length, size)], actual),
					"size %d, offset %d, length %d", size, offset, length)
			}
		}
	}
}

// checkOutage checks that requests fail without reporting a missing or damaged object.
func checkOutage(t *testing.T, bucket *Bucket) {
	require.Error(t, bucket.PutObject(t.Context(), testName, []byte("data")))
	_, err := bucket.GetRange(t.Context(), testName, 0, archive.PageSize)
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrNotExist)
	require.NotErrorIs(t, err, storage.ErrCorrupt)
}

func TestDirectoryServesRanges(t *testing.T) {
	checkRangeReads(t, openBucket(t, "file://"+t.TempDir(), testKey))
}

func TestMissingDirectoryIsAnOutage(t *testing.T) {
	root := t.TempDir()
	bucket := openBucket(t, "file://"+root, testKey)
	require.NoError(t, os.Remove(root))
	checkOutage(t, bucket)
	_, err := Open(t.Context(), "file://"+root, testPrefix, testKey)
	require.ErrorContains(t, err, "create or mount it")
	require.NoDirExists(t, root)
}

func TestModifiedObjectFailsAuthentication(t *testing.T) {
	root := t.TempDir()
	bucket := openBucket(t, "file://"+root, testKey)
	data := putRandomObject(t, bucket, 3*archive.PageSize)
	stored, err := os.ReadFile(filepath.Join(root, testPrefix, testName))
	require.NoError(t, err)
	require.False(t, bytes.Contains(stored, data[:16]), "the object contains plaintext")
	pages := slices.Collect(slices.Chunk(stored, storedPageSize))
	for description, test := range map[string]struct {
		name         string
		content, key []byte
	}{
		"flipped bit":       {testName, slices.Concat(stored[:99], []byte{stored[99] ^ 1}, stored[100:]), testKey},
		"swapped pages":     {testName, slices.Concat(pages[1], pages[0], pages[2]), testKey},
		"missing last page": {testName, stored[:2*storedPageSize], testKey},
		"truncated page":    {testName, stored[:storedPageSize+1], testKey},
		"empty file":        {testName, nil, testKey},
		"other name":        {testName + "2", stored, testKey},
		"other key":         {testName, stored, make([]byte, keySize)},
	} {
		require.NoError(t, os.WriteFile(filepath.Join(root, testPrefix, test.name), test.content, 0o600))
		_, err := openBucket(t, "file://"+root, test.key).GetRange(t.Context(), test.name, 0, archive.MaxObjectSize)
		require.ErrorIs(t, err, storage.ErrCorrupt, description)
	}
}

func TestInvalidArgumentsAreRejected(t *testing.T) {
	for _, url := range []string{"", "/archive", "file://relative/path", "gs://bucket"} {
		_, err := Open(t.Context(), url, testPrefix, testKey)
		require.ErrorContains(t, err, "expected file:///DIRECTORY or s3://BUCKET")
	}
	_, err := Open(t.Context(), "file://"+t.TempDir(), testPrefix, nil)
	require.ErrorContains(t, err, "key has 0 bytes")
	_, err = openBucket(t, "file://"+t.TempDir(), testKey).GetRange(t.Context(), testName, 1, archive.PageSize)
	require.ErrorContains(t, err, "offset is 1")
}
