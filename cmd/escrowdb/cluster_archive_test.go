package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

func TestArchiveFlagsConfigureEveryRegion(t *testing.T) {
	cluster, directory := configtest.NewCluster(1, 3, 3, "us", "eu"), t.TempDir()
	var flags archiveFlags
	for _, text := range []string{"", "0", "-1", "1,5GB", "large"} {
		require.Error(t, (*sizeFlag)(&flags.localHistory).Set(text), text)
	}
	require.NoError(t, (*sizeFlag)(&flags.localHistory).Set("2MiB"))
	require.ErrorContains(t, flags.editCluster(cluster), "--local-history needs --archive")
	flags.urls = []string{"eu=file:///first", "eu=file:///second"}
	require.ErrorContains(t, flags.editCluster(cluster), "two URLs for one region")

	flags.urls = []string{"eu=file:///archive", "s3://bucket?region=us-east-1"}
	require.NoError(t, flags.editCluster(cluster))
	_, err := provision.Write(directory, cluster)
	require.NoError(t, err)
	stored, err := config.Load(provision.GetConfigPath(directory))
	require.NoError(t, err)
	key, err := credentials.ReadArchiveKey(credentials.GetDirectory(provision.GetConfigPath(directory)), "")
	require.NoError(t, err)
	require.Equal(t, &config.Archive{
		URLs:         map[string]string{"us": "s3://bucket?region=us-east-1", "eu": "file:///archive"},
		LocalHistory: 2 << 20, KeySHA256: key.ComputeSHA256(),
	}, stored.Archive)
}

func TestNewArchiveKeyMustBeDistributedFirst(t *testing.T) {
	t.Chdir(t.TempDir())
	cluster := initializeCluster(t)
	require.NoError(t, os.Remove("cluster/credentials/archive.key"))
	_, err := hashDistributedKey(cluster, "cluster/cluster.json")
	require.ErrorContains(t, err, "copy it to credentials/ on every node")
	hash, err := hashDistributedKey(cluster, "cluster/cluster.json")
	require.NoError(t, err)
	_, err = credentials.ReadArchiveKey("cluster/credentials", hash)
	require.NoError(t, err)
}
