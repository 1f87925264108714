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
		lock, err := lockConfigDirectory(path, 0)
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

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		time.AfterFunc(1500*time.Millisecond, func() { _ = lock.Close() })
		require.NoError(t, reloader.applyCluster(ctx, next, "admin"), "a call waits for the lock as long as its deadline allows")
		reloader.reloadFile()
		require.Nil(t, reloader.alarm.Load())
	})
}
