package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/timing"
)

func TestPausedHolderOfConfigurationLockIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, cluster := filepath.Join(t.TempDir(), "cluster.json"), configtest.NewCluster(2, 3, 3, "us")
		require.NoError(t, cluster.Save(path))
		reloader := newReloader(path, cluster, 0, slog.New(slog.DiscardHandler))
		lock, err := lockConfigDirectory(path)
		require.NoError(t, err)

		next := cluster.NewSuccessor()
		next.AddToken("new", config.ScopeRead)
		err = reloader.applyCluster(t.Context(), next, "admin")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "holds the lock")
		reloader.reloadFile()
		require.Nil(t, reloader.alarm.Load(), "a slow write of the other process is no fault")
		time.Sleep(timing.AlarmDelay)
		reloader.reloadFile()
		require.Contains(t, *reloader.alarm.Load(), "holds the lock")

		require.NoError(t, lock.Close())
		reloader.reloadFile()
		require.Nil(t, reloader.alarm.Load())
		require.NoError(t, reloader.applyCluster(t.Context(), next, "admin"))
	})
}
