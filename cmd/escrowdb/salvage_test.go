package main

import (
	"archive/zip"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

func TestSalvageFailsWithoutHistory(t *testing.T) {
	t.Chdir(t.TempDir())
	initializeCluster(t)
	_, err := runCommandLine(t, "node --config cluster/cluster.json --name us-witness --data-dir disks/us-witness --format")
	require.NoError(t, err)

	_, err = runCommandLine(t, "salvage --config cluster/cluster.json disks/us-witness archive")
	require.ErrorContains(t, err, "disks/us-witness has no history")
	_, err = runCommandLine(t, "salvage --config cluster/cluster.json disks archive")
	require.ErrorContains(t, err, "expected the node's --data-dir")
}

// The directory in the output makes the write of the second shard fail with an error that is not specific to a full disk.
func TestSalvageDeletesAnOutputThatItCannotWrite(t *testing.T) {
	release, err := zip.OpenReader("../../internal/testtools/e2e/testdata/releases/74d0812.zip")
	require.NoError(t, err)
	defer release.Close()
	t.Chdir(t.TempDir())
	for _, path := range []string{"data/us-1", "data/us-1.config"} {
		files, err := fs.Sub(release, path)
		require.NoError(t, err)
		require.NoError(t, os.CopyFS(path, files))
	}
	const commandLine = "salvage --unencrypted --full-history --config data/us-1.config/cluster.json data/us-1 salvaged"
	cluster, err := config.Load("data/us-1.config/cluster.json")
	require.NoError(t, err)
	archive, err := backup.Open("salvaged", cluster, true)
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	require.NoError(t, os.Mkdir("salvaged/shard-1.origin-0", 0o700))

	_, err = runCommandLine(t, commandLine)
	require.ErrorContains(t, err, "repeat the salvage")
	require.NotContains(t, err.Error(), "--from")
	entries, err := os.ReadDir("salvaged")
	require.NoError(t, err)
	require.Empty(t, entries)

	output, err := runCommandLine(t, commandLine)
	require.NoError(t, err)
	require.Contains(t, output, "Pass --from salvaged")
}
