package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
)

// restartWithUnreadableDisk restarts a node whose every open of the write-ahead log fails until repair is called.
func (c *devCluster) restartWithUnreadableDisk(t *testing.T, name string) (repair func()) {
	countFailures := func() int {
		output, err := os.ReadFile(filepath.Join(c.directory, name+".log"))
		require.NoError(t, err)
		return strings.Count(string(output), "storage failed; reopening")
	}
	c.applyFault(t, "kill "+name)
	segments, err := filepath.Glob(filepath.Join(c.directory, name, "wal.*"))
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	savedPath, failureCount := filepath.Join(t.TempDir(), "segment"), countFailures()
	require.NoError(t, os.Rename(segments[0], savedPath))
	require.NoError(t, os.Mkdir(segments[0], 0o700))
	c.applyFault(t, "start "+name)
	waitUntil(t, name+" fails to open its disk twice", func() bool { return countFailures() >= failureCount+2 })
	return func() {
		c.applyFault(t, "kill "+name)
		require.NoError(t, os.Remove(segments[0]))
		require.NoError(t, os.Rename(savedPath, segments[0]))
		c.applyFault(t, "start "+name)
	}
}

func TestPeerWhoseDisksDoNotOpenCausesNoRefusal(t *testing.T) {
	cluster := getSharedCluster(t)
	accountID := cluster.openAccount(t, "eu", 1000)
	cluster.waitForConvergence(t)
	var repairs []func()
	for _, name := range []string{"eu-1", "eu-2", "eu-3"} {
		repairs = append(repairs, cluster.restartWithUnreadableDisk(t, name))
	}
	withdrawal := newPayment("us", accountID, "withdrawals", 1000)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := cluster.clients["us"].Withdraw(ctx, accountID, 1000, client.WithID(withdrawal.body["id"].(string)))
	require.Error(t, err)
	require.NotContains(t, err.Error(), "rights_unavailable")

	for _, repair := range repairs {
		repair()
	}
	cluster.requireBalances(t, map[string]int64{accountID: 1000})
	cluster.requireConfirmed(t, withdrawal)
}
