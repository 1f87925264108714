//go:build faultsuite

package faultsuite

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/testtools/bench"
	"woodhaven.example/escrowdb/internal/testtools/porttest"
)

// requireEqualAudits waits until the regions have the same accounts, balances and history.
func (c *testCluster) requireEqualAudits(regions ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("the audits of ", regions, " are equal"), func() bool {
		digests := map[string]bool{}
		for _, region := range regions {
			audit, err := c.clients[region].GetAudit(c.t.Context())
			if err != nil {
				return false
			}
			digests[audit.GetDigest()] = true
		}
		return len(digests) == 1
	})
}

// The first load runs in the two old regions, and the second in all three.
func TestAddRegionUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	const add = "cluster add-region ap"
	options := bench.Options{Interface: bench.InterfaceSDK, Rate: 500, AccountCount: 10_000, Duration: 45 * time.Second, AddedRegions: []string{"ap"}}
	c.runLoad("card", options, func() {
		startTime := time.Now()
		t.Log(c.runCommand(add+" --prepare-only"), time.Since(startTime))
		require.Contains(t, c.runCommand("status"), "ap is joining")
		require.Contains(t, c.runCommand(add+" --abort"), "is aborted")
		requireCleanStatus(t, func() string { return c.runCommand("status") }, `ap-\d|ap=`)

		c.applyFaults("kill us-1")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		require.Error(t, exec.CommandContext(ctx, executable, append(strings.Fields(add), "--data-dir", c.directory)...).Run(), "the command is interrupted")
		c.applyFaults("start us-1")
		require.Contains(t, c.runCommand(add+" --prepare-only"), "has caught up")
		c.applyFaults("kill ap-1", "kill us-2", "start ap-1", "start us-2")
		require.Contains(t, c.runCommand(add), "is open")
		require.Contains(t, c.runCommand(add), "is open")
	})
	c.connectClients(t.Context())
	c.requireEqualAudits("us", "eu", "ap")

	c.regions, options.Duration, options.AddedRegions = append(c.regions, "ap"), 20*time.Second, nil
	c.runLoad("peak", options, func() {
		c.requireConfirmation("ap")
		c.applyFaults("kill ap-2")
		c.requireConfirmation("ap")
		c.applyFaults("start ap-2")
	})
	c.requireEqualAudits(c.regions...)
}

func TestRegionIsAddedBetweenSplitsAndRetired(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	options := bench.Options{Interface: bench.InterfaceSDK, Rate: 300, AccountCount: 5_000, Duration: 30 * time.Second, AddedRegions: []string{"ap"}}
	c.runLoad("retail", options, func() {
		c.addSplitNodes("us")
		c.runCommand("cluster split-shards")
		require.Contains(t, c.runCommand("cluster add-region ap"), "is open")
	})
	c.connectClients(t.Context())
	c.requireEqualAudits("us", "ap")
	c.runCommand("account create us.shop --currency USD --opening-balance 100")
	c.addSplitNodes("ap")
	c.runCommand("cluster split-shards --shards 16")
	c.requireEqualAudits("us", "ap")
	c.runCommand("cluster retire-region us --successor ap")
	c.runCommand("withdraw us.shop 100 --id ap.last --local-only")
}

func TestRegionIsAddedToADeployedCluster(t *testing.T) {
	t.Parallel()
	d, ports := &deployment{t: t, directory: t.TempDir(), processes: map[string]*exec.Cmd{}}, porttest.ListFreePorts(t, 20)
	listHosts := func(region string, ports []any) string {
		host := " --host " + region + ",127.0.0.1,peer_port=%d,http_port=%d,grpc_port=%d,zone="
		return fmt.Sprintf(host+"a"+host+"b"+host+"c --host "+region+",127.0.0.1,witness,name="+region+"-witness,peer_port=%d", ports...)
	}
	startRegion := func(region string) {
		for _, name := range listProcesses(region) {
			d.installNode(name)
			d.run("%s --format", getNodeLine(name))
			d.startNode(name)
		}
	}
	d.run("init%s", listHosts("us", ports[:10]))
	startRegion("us")
	d.run("account create us.alice --currency USD --opening-balance 100")
	d.run("backup --region us backup")

	add := "cluster add-region eu --config cluster/cluster.json" + listHosts("eu", ports[10:])
	output, err := d.newCommand(t.Context(), add+" --timeout 3s").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "--format")
	startRegion("eu")
	require.Contains(t, d.run("%s", add), "is open")
	for _, name := range []string{"endpoints.json", "application-endpoints.json"} {
		endpoints, err := client.LoadEndpoints(filepath.Join(d.directory, "cluster", name))
		require.NoError(t, err)
		require.Contains(t, endpoints.Regions, "eu", name)
	}
	d.run("withdraw us.alice 30 --id eu.first")
	d.run("deposit us.alice 5 --id us.durable --durability two_regions")
	require.Regexp(t, `"balance": ?"75"`, d.run("account get us.alice --region eu --json"))
	requireCleanStatus(t, func() string { return d.run("status") })
	d.run("backup --region us backup")
	d.run("backup --region eu second")
	for _, name := range listProcesses("us", "eu") {
		d.killNode(name)
	}
	for _, source := range []string{"backup", "second"} {
		d.run("restore us eu --config cluster/cluster.json --from %s --output restored-%[1]s --accept-data-loss", source)
	}
}

// The endpoints file lists an added region only from its opening, but a restore needs a replay from its commit.
func TestRegionIsRestoredBetweenItsCommitAndItsOpening(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runCommand("account create us.alice --currency USD --opening-balance 100")
	c.runCommand("cluster add-region ap --prepare-only")
	endpoints, err := client.LoadEndpoints(filepath.Join(c.directory, "endpoints.json"))
	require.NoError(t, err)
	operator, err := admin.Connect(t.Context(), endpoints, log.New(io.Discard, "", 0))
	require.NoError(t, err)
	next := operator.Cluster.NewSuccessor()
	next.SetRegionState(1, config.RegionMember)
	require.NoError(t, operator.ApplyDurably(t.Context(), next))

	c.applyToNodes("kill", listProcesses("ap")...)
	c.runCommand("restore ap --accept-data-loss")
	c.runCommand("replay " + os.DevNull)
	c.runCommand("open ap")
	require.Contains(t, c.runCommand("cluster add-region ap"), "is open")
	c.runCommand("withdraw us.alice 100 --id ap.first")
}
