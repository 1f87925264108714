package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestConfigCopyKeepsARevocation(t *testing.T) {
	installedPath, dataDirectory := filepath.Join(t.TempDir(), "cluster.json"), filepath.Join(t.TempDir(), "data")
	first := configtest.NewCluster(2, 3, 3, "us")
	first.AddToken("admin", config.ScopeAdmin)
	secret := first.AddToken("leaked", config.ScopeWrite)
	require.NoError(t, first.Save(installedPath))
	configCopy, err := OpenConfigCopy(installedPath, dataDirectory)
	require.NoError(t, err)
	require.Nil(t, configCopy, "the directory is writable")
	require.NoError(t, newConfigCopy(installedPath, dataDirectory).importInstalledFile())

	var running *reloader
	requireState := func(isRevoked, hasAlarm bool) {
		t.Helper()
		running.reloadFile()
		_, isValid := running.current.Load().Authenticate(secret)
		require.Equal(t, !isRevoked, isValid)
		require.Equal(t, hasAlarm, running.alarm.Load() != nil)
	}
	restartNode := func() {
		configCopy, err := OpenConfigCopy(installedPath, dataDirectory)
		require.NoError(t, err)
		cluster, err := config.LoadAccepted(configCopy.Path, time.Now())
		require.NoError(t, err)
		running = newReloader(configCopy.Path, cluster, 0, slog.New(slog.DiscardHandler))
		running.configCopy = configCopy
	}
	restartNode()
	requireState(false, false)
	revoked := running.current.Load().NewSuccessor()
	revoked.Tokens = slices.DeleteFunc(revoked.Tokens, func(token config.Token) bool { return token.Name == "leaked" })
	require.NoError(t, running.applyCluster(t.Context(), revoked, "admin"))
	restartNode()
	requireState(true, false)

	require.NoError(t, os.RemoveAll(dataDirectory))
	requireState(true, false)
	restartNode()
	requireState(true, false)

	// An outdated file is installed while the node is stopped.
	require.NoError(t, os.WriteFile(installedPath, append(first.Encode(), '\n'), 0o600))
	restartNode()
	requireState(true, true)

	// A file that the node cannot start from is installed while it is stopped, and is then rolled back.
	foreign := first.Clone()
	foreign.ID = "another"
	for _, content := range [][]byte{foreign.Encode(), []byte(`{"format_version": 1000}`)} {
		require.NoError(t, os.WriteFile(installedPath, content, 0o600))
		_, err := OpenConfigCopy(installedPath, dataDirectory)
		require.NoError(t, err)
		require.NoError(t, first.Save(installedPath))
		restartNode()
		requireState(true, true)
	}

	require.NoError(t, os.Remove(installedPath))
	requireState(true, true)
	edited := running.current.Load().NewSuccessor()
	edited.Tokens[0].Name = "renamed"
	require.NoError(t, edited.Save(installedPath))
	requireState(true, false)
	restartNode()
	require.Equal(t, "renamed", running.current.Load().Tokens[0].Name)
}
