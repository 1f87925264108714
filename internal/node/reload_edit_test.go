package node

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestStoppedNodeAtVersion3RejectsATokenThatIsDeletedFromBothLists(t *testing.T) {
	initial := configtest.NewCluster(1, 3, 3, "us")
	initial.ClusterVersion = version.Negotiated
	reloader, peer := startReloaderOnFile(t, initial), initial.NewSuccessor()
	peer.AddToken("deleted", config.ScopeRead)
	reloader.adoptCluster(peer.Clone())
	reloader.reloadFile()
	loadFile := func(file *config.Cluster) error {
		require.NoError(t, file.Save(reloader.path))
		_, err := config.LoadAccepted(reloader.path, time.Now())
		return err
	}
	edited := peer.NewSuccessor()
	edited.Tokens = nil
	require.NoError(t, loadFile(edited))
	edited.IssuedTokens = nil
	require.ErrorContains(t, loadFile(edited), `token "deleted" would stay valid`)
	require.NoError(t, loadFile(initial), "an older file")
	edited.MarkRestored(0)
	require.NoError(t, loadFile(edited), "the file of a restore")
}

func TestArchiveEditOfAFileNeedsVersion5(t *testing.T) {
	for _, clusterVersion := range []version.Number{version.V4, version.V5} {
		cluster := configtest.NewCluster(1, 3, 3, "us")
		archive := cluster.EditArchive()
		cluster.ClusterVersion, archive.URLs["us"], archive.KeySHA256 = clusterVersion, "s3://old", strings.Repeat("0", 64)
		reloader, isAllowed := startReloaderOnFile(t, cluster), clusterVersion == version.V5
		edited := bytes.Replace(cluster.NewSuccessor().Encode(), []byte("s3://old"), []byte("s3://new"), 1)
		require.NoError(t, os.WriteFile(reloader.path, edited, 0o600))
		_, err := config.LoadAccepted(reloader.path, time.Now())
		require.NoError(t, err, "a stopped node may get the file of a successful `cluster apply`")
		reloader.reloadFile()
		require.Equal(t, isAllowed, reloader.current.Load().Archive.URLs["us"] == "s3://new")
		require.Equal(t, isAllowed, reloader.alarm.Load() == nil)

		// A process that shares the file has stored a command's change.
		stored := reloader.current.Load().NewSuccessor()
		stored.EditArchive().LocalHistory = 1 << 20
		require.NoError(t, stored.Save(reloader.path))
		_, err = config.LoadAccepted(reloader.path, time.Now())
		require.NoError(t, err)
		reloader.reloadFile()
		require.EqualValues(t, 1<<20, reloader.current.Load().Archive.LocalHistory)
	}
}
