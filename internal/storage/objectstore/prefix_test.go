package objectstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

func openAsNode(t *testing.T, root, nodeName string) *Bucket {
	bucket, err := Open(t.Context(), "file://"+root, "cluster/us/", make([]byte, keySize))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, bucket.Close()) })
	bucket.NodeName = nodeName
	return bucket
}

var regionNodes = []config.Node{
	{Name: "us-1", Zone: "a"}, {Name: "us-2", Zone: "b"}, {Name: "us-3", Zone: "c"}, {Name: "us-4", Zone: "a"}, {Name: "us-5", Zone: "a"},
	{Name: "us-witness", Witness: true},
}

func TestDirectoryPassesTheCheckOnceNodesOfThreeZonesUseIt(t *testing.T) {
	root := t.TempDir()
	first, second, third, command := openAsNode(t, root, "us-1"), openAsNode(t, root, "us-2"), openAsNode(t, root, "us-3"), openAsNode(t, root, "")
	require.NoError(t, first.CreatePrefix(t.Context()))
	require.ErrorContains(t, command.CheckPrefix(t.Context(), regionNodes), "only us-1 has used")
	require.NoError(t, second.CreatePrefix(t.Context()))
	require.NoError(t, third.CreatePrefix(t.Context()))
	require.NoError(t, command.CheckPrefix(t.Context(), regionNodes))

	// The store is unmounted or emptied while the nodes run.
	require.NoError(t, os.RemoveAll(filepath.Join(root, "cluster")))
	require.NoError(t, first.PutObject(t.Context(), "object", []byte("data")))
	for _, reader := range []*Bucket{first, command, second} {
		require.ErrorContains(t, command.CheckPrefix(t.Context(), regionNodes), "only us-1 has used")
		_, err := reader.GetRange(t.Context(), "object", 0, archive.PageSize)
		require.NoError(t, err)
	}
	require.ErrorContains(t, command.CheckPrefix(t.Context(), regionNodes), "only us-1, us-2 have used")
	_, err := third.GetRange(t.Context(), "object", 0, archive.PageSize)
	require.NoError(t, err)
	require.NoError(t, command.CheckPrefix(t.Context(), regionNodes))
}

func TestDirectoryThatSeveralNodesOfOneHostHaveUsedFailsTheCheck(t *testing.T) {
	for _, nodeNames := range [][]string{{"us-1", "us-2"}, {"us-1", "us-4", "us-5"}, {"us-1", "us-2", "us-witness"}, {"us-1", "us-2", "unknown"}} {
		root := t.TempDir()
		for _, nodeName := range nodeNames {
			require.NoError(t, openAsNode(t, root, nodeName).CreatePrefix(t.Context()))
		}
		require.ErrorContains(t, openAsNode(t, root, "").CheckPrefix(t.Context(), regionNodes), "expected nodes of 3 zones", nodeNames)
	}
}

// An earlier release uploads without a marker, like a bucket without a NodeName.
func TestDirectoryThatOneNodeOfAnEarlierReleaseHasUsedFailsTheCheck(t *testing.T) {
	root := t.TempDir()
	bucket := openAsNode(t, root, "")
	require.NoError(t, bucket.PutObject(t.Context(), "object", []byte("data")))
	confirmationPath := filepath.Join(root, "cluster", "us", confirmationMarker)
	err := bucket.CheckPrefix(t.Context(), regionNodes)
	require.ErrorContains(t, err, "no node of this release has used")
	require.ErrorContains(t, err, confirmationPath)
	require.NoError(t, os.Mkdir(confirmationPath, 0o700))
	require.NoError(t, bucket.CheckPrefix(t.Context(), regionNodes))
}
