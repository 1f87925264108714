package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/objectstore"
)

// A host's own directory may have an outdated restore point at every position, so that no read finds a missing object.
func TestObjectReaderRefusesARestorePointOfAnUnmarkedDirectory(t *testing.T) {
	root, keys := t.TempDir(), keyFlags{credentialsDirectory: t.TempDir()}
	key, err := credentials.EnsureArchiveKey(keys.credentialsDirectory)
	require.NoError(t, err)
	cluster := configtest.NewCluster(1, 3, 3, "us")
	cluster.Archive = &config.Archive{URLs: map[string]string{"us": "file://" + root}, KeySHA256: key.ComputeSHA256()}
	bucket, err := objectstore.OpenArchive(t.Context(), cluster, 0, key)
	require.NoError(t, err)
	header, _ := restorepoint.GetLocations(0, 0, 0)
	name := archive.ObjectID{Location: header}.GetName()
	require.NoError(t, bucket.PutObject(t.Context(), name, []byte("header")))

	readObject := keys.newObjectReader(t.Context(), cluster)
	for _, node := range cluster.Regions[0].Nodes {
		_, err = readObject(0, name, 0, archive.PageSize)
		require.ErrorIs(t, err, backup.ErrUnknownStore)
		require.NoError(t, os.Mkdir(filepath.Join(root, cluster.ID, "us", objectstore.NodeMarkerPrefix+node.Name), 0o700))
	}
	data, err := readObject(0, name, 0, archive.PageSize)
	require.NoError(t, err)
	require.Equal(t, "header", string(data))
}
