package objectstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func openAsNode(t *testing.T, root, nodeName string) *Bucket {
	bucket, err := Open(t.Context(), "file://"+root, "cluster/us/", make([]byte, keySize))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, bucket.Close()) })
	bucket.NodeName = nodeName
	return bucket
}

func TestDirectoryPassesTheCheckOnceASecondNodeUsesIt(t *testing.T) {
	root := t.TempDir()
	first, second, command := openAsNode(t, root, "us-1"), openAsNode(t, root, "us-2"), openAsNode(t, root, "")
	require.NoError(t, first.CreatePrefix())
	require.ErrorContains(t, command.CheckPrefix(), "only us-1 has used")
	require.NoError(t, second.CreatePrefix())
	require.NoError(t, command.CheckPrefix())

	// The store is unmounted or emptied while the nodes run.
	require.NoError(t, os.RemoveAll(filepath.Join(root, "cluster")))
	require.NoError(t, first.PutObject(t.Context(), "object", []byte("data")))
	for _, reader := range []*Bucket{first, command, second} {
		require.ErrorContains(t, command.CheckPrefix(), "only us-1 has used")
		_, err := reader.GetRange(t.Context(), "object", 0, archive.PageSize)
		require.NoError(t, err)
	}
	require.NoError(t, command.CheckPrefix())
}

// An earlier release uploads without a marker, like a bucket without a NodeName.
func TestDirectoryThatOneNodeOfAnEarlierReleaseHasUsedFailsTheCheck(t *testing.T) {
	bucket := openAsNode(t, t.TempDir(), "")
	require.NoError(t, bucket.PutObject(t.Context(), "object", []byte("data")))
	knownbugs.ExpectFailure(t, "restore-ignores-unmounted-store", func(t require.TestingT) { require.Error(t, bucket.CheckPrefix()) })
}
