package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/credentials"
)

func TestBackupStoresTheLoadBalancers(t *testing.T) {
	d := startDeployment(t, "--load-balancer", "ledger.example")
	d.requireCLI("backup --region us archive")
	hosts, err := credentials.ReadLoadBalancers(d.getPath("archive"))
	require.NoError(t, err)
	require.Equal(t, []string{"ledger.example"}, hosts)
}

func TestBackupDirectoryFollowsOneHistory(t *testing.T) {
	cluster := startRecordingCluster(t)
	account := cluster.openAccount(t, "us", 0)
	cluster.waitForConvergence(t)
	shared, earlier := filepath.Join(t.TempDir(), "shared"), filepath.Join(t.TempDir(), "earlier")
	cluster.requireSuccess(t, "backup", "--region", "eu", earlier)

	// These deposits make the stream of us longer than it is after its restore.
	cluster.applyRegionFault(t, "kill", "eu")
	const depositCount = 40
	for range depositCount {
		deposit := newPayment("us", account, "deposits", 1)
		deposit.body["metadata"] = jsonObject{"note": strings.Repeat("x", 900)}
		cluster.requireConfirmed(t, deposit)
	}
	cluster.requireSuccess(t, "backup", "--region", "us", shared)
	cluster.applyRegionFault(t, "kill", "us")
	cluster.applyRegionFault(t, "start", "eu")
	cluster.requireSuccess(t, "backup", "--region", "eu", shared)

	cluster.removeDisks(t, "us-1", "us-2", "us-3")
	cluster.requireSuccess(t, "restore", "us", "--accept-data-loss")
	cluster.requireBalances(t, map[string]int64{account: 0})
	require.Contains(t, cluster.requireFailure(t, "backup", "--region", "eu", shared), "holds records that a restore discarded")
	cluster.requireSuccess(t, "backup", "--region", "eu", earlier)

	// The backup of eu, which lagged, has not moved the cut backwards.
	cluster.applyRegionFault(t, "kill", "us")
	cluster.applyRegionFault(t, "kill", "eu")
	cluster.removeDisks(t, "us-1", "us-2", "us-3", "eu-1", "eu-2", "eu-3")
	cluster.requireSuccess(t, "restore", "us", "eu", "--from", shared, "--accept-data-loss")
	cluster.requireBalances(t, map[string]int64{account: depositCount})
}
