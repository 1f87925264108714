package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/config/configtest"
)

func TestReloadAcceptsOnlyValidSuccessors(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 3, 3, "us")
	require.NoError(t, first.Save(path))
	reloader := newReloader(path, first, slog.New(slog.DiscardHandler))
	var versions []uint64
	reloader.subscribers = append(reloader.subscribers, func(cluster *config.Cluster) { versions = append(versions, cluster.Version) })
	reloader.reloadFile()
	require.Nil(t, reloader.alarm.Load())

	second := first.Clone()
	second.AddToken("new", config.ScopeRead)
	resharded := first.Clone()
	resharded.Version, resharded.ShardCount = 9, 3
	for expected, content := range map[string][]byte{
		"expected more than the running version": second.Encode(), "shard_count is 3": resharded.Encode(), "decode JSON": {},
	} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		reloader.reloadFile()
		require.Contains(t, *reloader.alarm.Load(), expected)
		require.Same(t, first, reloader.current.Load())
	}

	second.Version++
	require.NoError(t, second.Save(path))
	reloader.reloadFile()
	require.Nil(t, reloader.alarm.Load())
	require.Equal(t, second, reloader.current.Load())
	require.Equal(t, []uint64{second.Version}, versions)

	fromPeer := second.NewSuccessor()
	reloader.adoptCluster(fromPeer)
	reloader.reloadFile()
	stored, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, fromPeer, stored)
	require.NoError(t, second.Save(path))
	reloader.reloadFile()
	require.Contains(t, *reloader.alarm.Load(), "version is 1")

	require.NoError(t, reloader.applyCluster(fromPeer.NewSuccessor()))
	require.ErrorContains(t, reloader.applyCluster(fromPeer.NewSuccessor()), "version is 3, expected 4")
}
