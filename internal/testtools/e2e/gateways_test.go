package e2e

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

func (c *devCluster) findEndpoint(t *testing.T, name string) client.NodeEndpoint {
	endpoints, err := client.LoadEndpoints(devcluster.GetEndpointsPath(c.directory))
	require.NoError(t, err)
	nodes := endpoints.Regions["us"].Nodes
	if index := slices.IndexFunc(nodes, func(node client.NodeEndpoint) bool { return node.Name == name }); index >= 0 {
		return nodes[index]
	}
	return client.NodeEndpoint{}
}

func fetchPage(t *testing.T, url, token string) (statusCode int, body string) {
	request, err := http.NewRequestWithContext(newContext(t), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestGatewayIsReplacedUnderLoad(t *testing.T) {
	cluster := &devCluster{directory: t.TempDir()}
	cluster.startProcesses(t, "--gateways", "1", "--shards", "2")
	defer func() { require.NoError(t, cluster.stopProcesses(syscall.SIGTERM)) }()
	require.NoError(t, cluster.clients["us"].Close())
	var err error
	// A single client would otherwise go to the leaders.
	cluster.clients["us"], err = client.New(cluster.endpoints, client.Options{Region: "us", DisableLeaderRouting: true, Timeout: operationTimeout})
	require.NoError(t, err)
	load := startLoad(t, cluster)
	load.waitForProgress(t)
	first := cluster.findEndpoint(t, "us-gateway-1")
	_, metrics := fetchPage(t, first.HTTP+"/metrics", cluster.endpoints.Token)
	require.Regexp(t, `gateway_requests\S* \d{2}`, metrics)

	require.Contains(t, cluster.runCommandLine(t, "cluster add us-gateway-2 --region us --gateway"), "us-gateway-2 is ready")
	added := cluster.findEndpoint(t, "us-gateway-2")
	require.True(t, added.Gateway)
	statusCode, report := fetchPage(t, added.HTTP+"/console/api/cluster", cluster.endpoints.Token)
	require.Equal(t, http.StatusOK, statusCode)
	require.Contains(t, report, `"name":"us-gateway-2","region":"us","gateway":true`)
	require.Regexp(t, `us-gateway-2 +us +ready(, slow)?(, withdrawn)? +gateway`, cluster.runCommandLine(t, "status --region us"))

	token := cluster.runCommandLine(t, "token create reader --scope read")
	accountURL := added.HTTP + "/v1/accounts/" + load.workers[0].accountID
	statusCode, _ = fetchPage(t, accountURL, token)
	require.Equal(t, http.StatusOK, statusCode)
	cluster.runCommandLine(t, "token revoke reader")
	statusCode, _ = fetchPage(t, accountURL, token)
	require.Equal(t, http.StatusUnauthorized, statusCode)

	require.NotContains(t, cluster.runCommandLine(t, "cluster drain us-gateway-1"), "Warning", "the SDK must leave a draining gateway")
	statusCode, _ = fetchPage(t, first.HTTP+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	cluster.runCommandLine(t, "cluster remove us-gateway-1")
	require.Zero(t, cluster.findEndpoint(t, "us-gateway-1"))

	// A gateway that is down keeps no command waiting, and needs nothing of its directory.
	cluster.applyFault(t, "kill us-gateway-2")
	cluster.runCommandLine(t, "cluster wait --region us")
	cluster.runCommandLine(t, "cluster upgrade")
	require.NoError(t, os.Remove(filepath.Join(cluster.directory, "us-gateway-2")), "the directory must be empty")
	cluster.applyFault(t, "start us-gateway-2")
	waitUntil(t, "a leader has confirmed the gateway's configuration", func() bool {
		statusCode, _ = fetchPage(t, added.HTTP+"/readyz", "")
		return statusCode == http.StatusOK
	})
	statusCode, _ = fetchPage(t, accountURL, cluster.endpoints.Token)
	require.Equal(t, http.StatusOK, statusCode)
	load.waitForProgress(t)
	load.verifyLedger(t)
}

func TestRunningGatewayFollowsARestore(t *testing.T) {
	cluster := startRecordingCluster(t)
	cluster.requireSuccess(t, "cluster", "add", "us-gateway-1", "--region", "us", "--gateway")
	endpoints := *cluster.endpoints
	endpoints.Regions = map[string]client.RegionEndpoints{"us": {Nodes: []client.NodeEndpoint{cluster.findEndpoint(t, "us-gateway-1")}}}
	ledger, err := client.New(&endpoints, client.Options{Timeout: operationTimeout})
	require.NoError(t, err)
	defer func() { require.NoError(t, ledger.Close()) }()
	accountID := cluster.openAccount(t, "us", 100)
	cluster.waitForConvergence(t)

	cluster.applyRegionFault(t, "kill", "us")
	cluster.requireSuccess(t, "restore", "us", "--accept-data-loss")
	waitUntil(t, "the gateway reports that us is closed", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return ledger.GetStatus(ctx)[0].Status.GetClosed()
	})
	cluster.requireSuccess(t, "open", "us", "--accept-data-loss", "--accept-unreplayed")
	_, err = ledger.Withdraw(t.Context(), accountID, 30)
	require.NoError(t, err)
	_, err = ledger.GetAccount(t.Context(), accountID)
	require.NoError(t, err, "the read has the consistency token of the withdrawal")
	cluster.requireBalances(t, map[string]int64{accountID: 70})
}
