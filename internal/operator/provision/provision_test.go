package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/credentials"
)

func TestWriteCreatesPrivateFilesOnce(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	token, err := Write(directory, configtest.NewCluster(4, 3, 3, "us"))
	require.NoError(t, err)
	_, err = Write(directory, configtest.NewCluster(4, 3, 3, "eu"))
	require.ErrorIs(t, err, ErrClusterExists)

	cluster, err := config.Load(GetConfigPath(directory))
	require.NoError(t, err)
	admin, _ := cluster.Authenticate(token)
	require.Equal(t, config.ScopeAdmin, admin.Scope)
	for id := range cluster.IterateNodes() {
		_, err := credentials.Load(credentials.GetDirectory(GetConfigPath(directory)), cluster, id)
		require.NoError(t, err)
	}
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
		return nil
	}))
}

func TestWriteCreatesNothingForAnInvalidCluster(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	_, err := Write(directory, configtest.NewCluster(4, 2, 2, "us"))
	require.ErrorContains(t, err, "2 active nodes for replicas")
	require.NoDirExists(t, directory)
}
