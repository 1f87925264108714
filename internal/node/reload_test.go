package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestReloadAcceptsOnlyValidSuccessors(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 3, 3, "us")
	require.NoError(t, first.Save(path))
	reloader := newReloader(path, first, 0, slog.New(slog.DiscardHandler))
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
	history := reloader.current.Load().History
	require.Len(t, history, 1)
	require.Contains(t, history[0].Description, `create token "new"`)
	require.Equal(t, second.ReplaceHistory(history), reloader.current.Load())
	require.Equal(t, []uint64{second.Version}, versions)
	// The same file may be distributed again, without the history.
	require.NoError(t, second.Save(path))
	reloader.reloadFile()
	require.Nil(t, reloader.alarm.Load())

	fromPeer := reloader.current.Load().NewSuccessor()
	reloader.adoptCluster(fromPeer)
	reloader.reloadFile()
	stored, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, fromPeer, stored)
	require.NoError(t, second.Save(path))
	reloader.reloadFile()
	require.Contains(t, *reloader.alarm.Load(), "version is 1")

	forged := fromPeer.NewSuccessor().ReplaceHistory([]config.Change{{TokenName: "forged"}})
	require.NoError(t, reloader.applyCluster(t.Context(), forged, "admin"))
	require.Equal(t, history, reloader.current.Load().History)
	require.ErrorContains(t, reloader.applyCluster(t.Context(), fromPeer, "admin"), "version is 2, expected 4")
}

func TestNoFileUndoesARevocation(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 3, 3, "us")
	secret := first.AddToken("leaked", config.ScopeAdmin)
	require.NoError(t, first.Save(path))
	reloader := newReloader(path, first, 0, slog.New(slog.DiscardHandler))
	revoked, outdated := first.NewSuccessor(), first.NewSuccessor().NewSuccessor()
	revoked.Tokens = nil
	for _, file := range []*config.Cluster{revoked, outdated} {
		require.NoError(t, file.Save(path))
		reloader.reloadFile()
		_, isAccepted := reloader.current.Load().Authenticate(secret)
		require.False(t, isAccepted)
	}
	require.Contains(t, *reloader.alarm.Load(), `token "leaked" is revoked`)

	// A change from a peer replaces the rejected file, but never one of an unknown format.
	reloader.adoptCluster(revoked.NewSuccessor())
	reloader.reloadFile()
	stored, err := config.Load(path)
	require.NoError(t, err)
	require.Empty(t, stored.Tokens)
	require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 99}`), 0o600))
	reloader.adoptCluster(stored.NewSuccessor())
	reloader.reloadFile()
	_, err = config.Load(path)
	require.ErrorContains(t, err, "format_version is 99")
}

func TestMembershipChangeNeedsTheCoordinator(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 6, 3, "us")
	reloader := newReloader(path, first, 0, slog.New(slog.DiscardHandler))
	committed, concurrent := first.NewRegionSuccessor(0), first.NewRegionSuccessor(0)
	committed.GetNode(1).State, concurrent.GetNode(2).State = config.NodeDraining, config.NodeDraining
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, reloader.applyCluster(canceled, concurrent, "admin"), "has not committed version 1")
	require.Equal(t, first.Clone(), reloader.current.Load().ReplaceHistory(nil))
	require.Equal(t, "propose membership version 1 of region us: mark us-3 as draining", reloader.current.Load().History[0].Description)
	require.Equal(t, concurrent.Clone(), reloader.proposal.Load())

	reloader.adoptCluster(committed)
	require.ErrorIs(t, reloader.commitMembership(t.Context(), concurrent), config.ErrConcurrentChange)
	require.ErrorIs(t, reloader.applyCluster(t.Context(), concurrent, "admin"), config.ErrConcurrentChange)
	require.NoError(t, reloader.applyCluster(t.Context(), committed, "admin"))
}
