//go:build faultsuite

package faultsuite

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/bench"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	// waitTimeout is far above any normal duration, so it only turns a hang into a failure.
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	shardCount   = 4
	// coresPerCluster is about what a cluster under load uses. With fewer, its processes miss deadlines for lack of CPU.
	coresPerCluster = 3
)

var (
	seed          = flag.Uint64("seed", 1, "seed of the workloads")
	workDirectory string
	executable    string
	machineStalls *bench.MachineStalls
	clusterSlots  = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerCluster))
)

// TestMain keeps the logs and disks of a failed run.
func TestMain(m *testing.M) {
	flag.Parse()
	var err error
	if workDirectory, err = os.MkdirTemp("", "escrowdb-faultsuite-"); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	executable = filepath.Join(workDirectory, "escrowdb")
	if output, err := exec.Command("go", "build", "-o", executable, "../../../cmd/escrowdb").CombinedOutput(); err != nil {
		fmt.Printf("go build: %v\n%s", err, output)
		os.Exit(1)
	}
	// The reference process ends with this one, which closes its input.
	if machineStalls, err = bench.WatchMachineStalls(context.Background()); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	if m.Run() != 0 {
		fmt.Println("logs and disks are in", workDirectory)
		os.Exit(1)
	}
	_ = os.RemoveAll(workDirectory) // A leftover temporary directory does not affect the result.
}

// testCluster is a dev cluster with runs of bench. It implements bench.Observer.
type testCluster struct {
	*devcluster.Cluster
	t         *testing.T
	directory string
	endpoints *client.Endpoints
	clients   devcluster.Clients

	loadStarted chan struct{}
	confirmationLog

	isUnderLoad, hasRunLoad bool
	cancelConvergenceWatch  context.CancelFunc
	convergenceWatches      errgroup.Group
}

// startCluster starts the first regionCount regions of the default topology, with three nodes and a witness each.
func startCluster(t *testing.T, regionCount int, nodeArguments ...string) *testCluster {
	return startClusterWithOptions(t, regionCount, devcluster.Options{NodeArguments: nodeArguments})
}

// startClusterWithOptions sets the directory, the executable, the ports, the shards and the topology of options.
func startClusterWithOptions(t *testing.T, regionCount int, options devcluster.Options) *testCluster {
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	layout := topology.NewDefault()
	layout.Regions = layout.Regions[:regionCount]
	layout.Links = slices.DeleteFunc(layout.Links, func(link topology.Link) bool {
		return !slices.Contains(layout.Regions, link.Between[0]) || !slices.Contains(layout.Regions, link.Between[1])
	})
	directory, err := os.MkdirTemp(workDirectory, filepath.Base(t.Name())+"-")
	require.NoError(t, err)
	c := &testCluster{t: t, directory: directory, loadStarted: make(chan struct{})}
	c.epoch, c.regions = time.Now(), layout.Regions
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	options.DataDirectory, options.Executable, options.BasePort = directory, executable, new(0)
	options.ShardCount, options.Topology = new(shardCount), layout
	c.Cluster, err = devcluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if require.NoError(t, c.Stop()); !t.Failed() {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	c.connectClients(ctx)
	return c
}

// connectClients replaces the endpoints and the clients with those of the present configuration.
func (c *testCluster) connectClients(ctx context.Context) {
	endpoints, err := c.WaitUntilReady(ctx)
	require.NoError(c.t, err)
	clients, err := devcluster.NewClients(endpoints, client.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, clients.Close()) })
	c.endpoints, c.clients = endpoints, clients
}

func (c *testCluster) ObserveLoadStart() { close(c.loadStarted) }

func (c *testCluster) ObserveStall(description string) {
	c.t.Log("the test process was stalled", description)
}

// runLoad calls injectFaults during a run of bench, and requires that no promise was broken.
func (c *testCluster) runLoad(workloadName string, options bench.Options, injectFaults func()) {
	var err error
	options.Spec, err = workload.Load(workloadName)
	require.NoError(c.t, err)
	options.Endpoints, options.Seed, options.Observer = c.endpoints, *seed, c
	options.SettleTimeout, options.AuditInterval, options.Exclusive = waitTimeout, 500*time.Millisecond, !c.hasRunLoad
	var report *bench.Report
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		report, err = bench.Run(c.t.Context(), options)
	}()
	select {
	case <-c.loadStarted:
		c.isUnderLoad = true
		injectFaults()
		c.isUnderLoad = false
	case <-finished:
		c.t.Fatalf("bench ended before the load started: %v", err)
	}
	<-finished
	c.hasRunLoad, c.loadStarted = true, make(chan struct{})
	require.NoError(c.t, err)
	require.Empty(c.t, report.Violations)
	require.Zero(c.t, report.UnknownCount)
	require.NoError(c.t, c.CheckProcesses())
	require.NoError(c.t, c.convergenceWatches.Wait())
	require.LessOrEqual(c.t, *report.ConvergenceSeconds, convergenceLimit.Seconds(), "seconds until the balances were equal after the load")
	c.t.Logf("%d confirmed, %d attempts without an outcome, %d false refusals, %d elections, converged in %.2f s", report.ConfirmedCount,
		report.UnknownAttemptCount, report.FalseRefusalCount, report.Counters["elections"], *report.ConvergenceSeconds)
	c.t.Logf("generator lag: p99 %.1f ms, max %.1f ms", report.GeneratorLagP99Ms, report.GeneratorLagMaxMs)
}

// applyFaults applies actions of `escrowdb fault`.
func (c *testCluster) applyFaults(actions ...string) {
	c.t.Helper()
	for _, action := range actions {
		words := strings.Fields(action)
		c.watchConvergence(words[0], time.Now())
		require.NoError(c.t, c.ApplyFault(words[0], words[1:]...), action)
	}
}

func (c *testCluster) applyToNodes(action string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.applyFaults(action + " " + name)
	}
}

// listProcesses returns the nodes and witnesses of regions.
func listProcesses(regions ...string) (names []string) {
	for _, region := range regions {
		names = append(names, region+"-1", region+"-2", region+"-3", region+"-witness")
	}
	return names
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (c *testCluster) getStatuses(region string) (statuses []*pb.NodeStatus) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	for _, report := range c.clients[region].GetStatus(ctx) {
		if report.Status != nil {
			statuses = append(statuses, report.Status)
		}
	}
	return statuses
}

// getLeaders maps each group of region to the node that leads it in the highest term.
func (c *testCluster) getLeaders(region string) map[string]string {
	leaders, terms := map[string]string{}, map[string]uint64{}
	for _, status := range c.getStatuses(region) {
		for _, replica := range status.Replicas {
			if replica.Role == "leader" && replica.Term > terms[replica.Group] {
				leaders[replica.Group], terms[replica.Group] = status.Name, replica.Term
			}
		}
	}
	return leaders
}

// waitForLeaders waits until every group of region has a leader.
func (c *testCluster) waitForLeaders(region string) (leaders map[string]string) {
	c.t.Helper()
	c.waitUntil("every group of "+region+" has a leader", func() bool {
		leaders = c.getLeaders(region)
		return len(leaders) == shardCount+1
	})
	return leaders
}

// waitForVoters waits until every group of region has all its replicas as voters.
func (c *testCluster) waitForVoters(region string) {
	c.t.Helper()
	c.waitUntil("every replica of "+region+" votes", func() bool {
		voterCount := 0
		for _, status := range c.getStatuses(region) {
			for _, replica := range status.Replicas {
				if status.Ready && replica.VoterCount == config.ReplicaCount && (replica.Role == "leader" || replica.Role == "follower") {
					voterCount++
				}
			}
		}
		return voterCount == (shardCount+1)*config.ReplicaCount
	})
}

// requireAvailable requires that every shard of each region serves a linearizable read and commits a cut.
func (c *testCluster) requireAvailable(regions ...string) {
	c.t.Helper()
	for _, region := range regions {
		c.waitUntil(region+" serves an audit", func() bool {
			_, err := c.clients[region].GetAudit(c.t.Context())
			return err == nil
		})
	}
}

// requireConfirmation requires that region confirms a payment that starts after this call, before the load ends.
func (c *testCluster) requireConfirmation(region string) {
	c.t.Helper()
	start := time.Now()
	c.waitUntil(region+" confirms a payment", func() bool {
		for range c.iterateConfirmations(region, start) {
			return true
		}
		return false
	})
}
