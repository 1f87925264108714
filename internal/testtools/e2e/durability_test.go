package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

func TestKillingEveryProcessLosesNoConfirmedPayment(t *testing.T) {
	cluster := getSharedCluster(t)
	load := startLoad(t, cluster)
	load.waitForProgress(t)
	require.NoError(t, cluster.stopProcesses(syscall.SIGKILL))
	load.stopWorkers()
	cluster.startProcesses(t)
	load.verifyLedger(t)
}

func TestPaymentsContinueWithOneNodeDownPerRegion(t *testing.T) {
	cluster := getSharedCluster(t)
	load := startLoad(t, cluster)
	load.waitForProgress(t)
	for _, action := range []string{"kill", "start"} {
		for index, region := range regions {
			cluster.applyFault(t, fmt.Sprintf("%s %s-%d", action, region, 1+index%devcluster.DefaultNodesPerRegion))
		}
		load.waitForProgress(t)
	}
	load.verifyLedger(t)
}

func TestGracefulRestartKeepsLedger(t *testing.T) {
	cluster := getSharedCluster(t)
	accountID := cluster.openAccount(t, "af", 100)
	cluster.requireConfirmed(t, newPayment("af", accountID, "deposits", 23))
	expectedDigest := cluster.waitForConvergence(t).GetDigest()

	cluster.applyFault(t, "pause us-2")
	require.NoError(t, cluster.stopProcesses(syscall.SIGTERM))
	require.NoFileExists(t, devcluster.GetEndpointsPath(cluster.directory))
	cluster.startProcesses(t)
	require.Equal(t, expectedDigest, cluster.requireBalances(t, map[string]int64{accountID: 123}).GetDigest())
}
