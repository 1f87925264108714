package node

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

func startReloaderOnFile(t *testing.T, cluster *config.Cluster) *reloader {
	path := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, cluster.Save(path))
	started := newReloader(path, cluster.Clone(), 0, slog.New(slog.DiscardHandler))
	started.reloadFile()
	return started
}

func TestNodeRewritesAFileBelowTheOldestVersion(t *testing.T) {
	var fields map[string]any
	require.NoError(t, json.Unmarshal(configtest.NewCluster(1, 3, 3, "us").Encode(), &fields))
	fields["format_version"], fields["cluster_version"] = 2, version.Negotiated
	delete(fields, "issued_tokens_digest")
	content, err := json.Marshal(fields)
	require.NoError(t, err)
	migrated, err := config.Parse(content)
	require.NoError(t, err)
	require.Equal(t, version.Oldest, migrated.ClusterVersion)

	reloader := startReloaderOnFile(t, migrated)
	require.NoError(t, config.WriteFile(reloader.path, content))
	reloader.reloadFile()
	stored, err := os.ReadFile(reloader.path)
	require.NoError(t, err)
	require.Equal(t, string(migrated.Encode()), string(stored))
}
