package devcluster

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

const (
	testTimeout = time.Minute
	// silenceDuration is how long a request must hang for a test to conclude that it is blocked.
	silenceDuration = 150 * time.Millisecond
)

func newTestOptions(directory string) Options {
	return Options{DataDirectory: directory, BasePort: new(0), Topology: &topology.Topology{
		Regions: []string{"us", "eu", "ap"},
		Links:   []topology.Link{{Between: []string{"us", "eu"}}, {Between: []string{"us", "ap"}}, {Between: []string{"eu", "ap"}}},
	}}
}

func startReadyCluster(t *testing.T, options Options) (*Cluster, *client.Endpoints) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	cluster, err := Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	endpoints, err := cluster.WaitUntilReady(ctx)
	require.NoError(t, err)
	return cluster, endpoints
}

func readLog(t *testing.T, directory, nodeName string) string {
	content, err := os.ReadFile(filepath.Join(directory, nodeName+".log"))
	require.NoError(t, err)
	return string(content)
}

func isAnswering(t *testing.T, baseURL string, timeout time.Duration) bool {
	return probeReadiness(t.Context(), &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: timeout}, baseURL, "")
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 10*time.Millisecond)
}

func TestResumeKeepsLayoutAndNeverFormatsAgain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster, firstEndpoints := startReadyCluster(t, newTestOptions(directory))
	published, err := client.LoadEndpoints(GetEndpointsPath(directory))
	require.NoError(t, err)
	require.Equal(t, firstEndpoints, published)
	require.Len(t, published.Regions["us"].Nodes, 3)
	require.True(t, cluster.processes["us-witness"].isRunning())

	_, err = Start(t.Context(), newTestOptions(directory))
	require.ErrorContains(t, err, "already in use")
	require.FileExists(t, GetEndpointsPath(directory))

	require.NoError(t, cluster.ApplyFault("pause", "eu-1"))
	require.NoError(t, cluster.Stop())
	require.NoFileExists(t, GetEndpointsPath(directory))
	require.Equal(t, "formatted\nterminated\n", readLog(t, directory, "eu-1"))

	for expected, options := range map[string]Options{
		"--nodes is 4":  {NodesPerRegion: new(4)},
		"--shards is 9": {ShardCount: new(9)},
		"--topology":    {Topology: topology.NewDefault()},
	} {
		options.DataDirectory = directory
		_, err := Start(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}

	require.NoError(t, os.RemoveAll(filepath.Join(directory, "us-2")))
	_, secondEndpoints := startReadyCluster(t, Options{DataDirectory: directory})
	require.Equal(t, firstEndpoints.Token, secondEndpoints.Token)
	require.Equal(t, firstEndpoints.ListRegions(), secondEndpoints.ListRegions())
	require.Equal(t, 1, strings.Count(readLog(t, directory, "us-2"), "formatted"))
}

func TestInterruptedFormatIsRepeated(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	failurePath := filepath.Join(directory, "ap-3"+failFormatSuffix)
	require.NoError(t, os.WriteFile(failurePath, nil, 0o600))
	_, err := Start(t.Context(), newTestOptions(directory))
	require.ErrorContains(t, err, "injected failure")

	require.NoError(t, os.Remove(failurePath))
	cluster, _ := startReadyCluster(t, newTestOptions(directory))
	for name := range cluster.processes {
		require.FileExists(t, filepath.Join(directory, name, "disk"))
	}
}

func TestNewClusterNeverDeletesExistingFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "us-1"), 0o700))
	for range 2 {
		_, err := Start(t.Context(), newTestOptions(directory))
		require.ErrorContains(t, err, "us-1 exists")
	}
}

func TestInvalidOptionsAreNotStored(t *testing.T) {
	directory := t.TempDir()
	for expected, options := range map[string]Options{
		"--nodes is 2":         {NodesPerRegion: new(2)},
		"--shards is 0":        {ShardCount: new(0)},
		"--base-port is 65500": {BasePort: new(65500)},
		`region "../US"`:       {BasePort: new(0), Topology: &topology.Topology{Regions: []string{"../US"}}},
	} {
		options.DataDirectory = directory
		_, err := Start(t.Context(), options)
		require.ErrorContains(t, err, expected)
		require.NoFileExists(t, filepath.Join(directory, layoutFileName))
	}
}

func TestReadinessNeedsMajorityPerRegion(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "eu-1"+failStartSuffix), nil, 0o600))
	cluster, _ := startReadyCluster(t, newTestOptions(directory))
	require.NoError(t, cluster.Stop())

	require.NoError(t, os.WriteFile(filepath.Join(directory, "eu-2"+failStartSuffix), nil, 0o600))
	cluster, err := Start(t.Context(), newTestOptions(directory))
	require.NoError(t, err)
	_, err = cluster.WaitUntilReady(t.Context())
	require.NoError(t, cluster.Stop())
	require.ErrorContains(t, err, "no majority without eu-1, eu-2")
	require.ErrorContains(t, err, "injected failure")
}

func TestNodesDieWithKilledSupervisor(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	t.Parallel()
	directory := t.TempDir()
	supervisor := exec.CommandContext(t.Context(), os.Args[0], "dev", directory)
	require.NoError(t, supervisor.Start())
	waitUntil(t, func() bool {
		_, err := os.Stat(GetEndpointsPath(directory))
		return err == nil
	})
	require.NoError(t, SendFault(t.Context(), directory, "pause", "us-1"))
	require.NoError(t, supervisor.Process.Kill())
	require.Error(t, supervisor.Wait())

	// The lock is free only when every node has exited.
	cluster, err := Start(t.Context(), Options{DataDirectory: directory})
	require.NoError(t, err)
	require.NoFileExists(t, GetEndpointsPath(directory))
	require.NoError(t, cluster.Stop())
}

func TestConcurrentPortRangesAreDisjoint(t *testing.T) {
	const nodeCount = 120
	ranges := make([]*portRange, 6)
	var group errgroup.Group
	for index := range ranges {
		group.Go(func() (err error) {
			ranges[index], err = reservePorts(t.Context(), 0, 0, nodeCount)
			return err
		})
	}
	require.NoError(t, group.Wait())
	addresses := map[string]bool{}
	for _, ports := range ranges {
		t.Cleanup(ports.releasePorts)
		for kind := range portKindCount {
			for index := range nodeCount {
				addresses[ports.getAddress(kind, index)] = true
			}
		}
	}
	require.Len(t, addresses, len(ranges)*int(portKindCount)*nodeCount)
	_, err := reservePorts(t.Context(), ranges[0].base, 0, nodeCount)
	require.ErrorContains(t, err, "--base-port 0")
}

func TestDefaultPorts(t *testing.T) {
	ports := portRange{base: DefaultBasePort, stride: portBlockSize}
	require.Equal(t, "127.0.0.1:7101", ports.getAddress(httpPort, 0))
	require.Equal(t, "127.0.0.1:7201", ports.getAddress(grpcPort, 0))
}

func TestPreparationOfARegionCanBeRepeatedBeforeItIsApplied(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startReadyCluster(t, newTestOptions(directory))
	first, err := PrepareRegion(t.Context(), directory, "me", time.Millisecond)
	require.NoError(t, err)
	second, err := PrepareRegion(t.Context(), directory, "me", time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, string(first.Encode()), string(second.Encode()))
	_, err = PrepareRegion(t.Context(), directory, "sa", time.Millisecond)
	require.ErrorContains(t, err, "preparing")
}

func TestReloadOmitsAnAdditionThatHasLostItsDecision(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startReadyCluster(t, newTestOptions(directory))
	running, err := LoadConfiguration(directory)
	require.NoError(t, err)
	_, err = PrepareRegion(t.Context(), directory, "me", time.Millisecond)
	require.NoError(t, err)
	require.NoError(t, running.NewDecisionSuccessor(running.NewSuccessor(), 1).Save(GetNodeConfigPath(directory, "us-1")))
	require.NoError(t, SendFault(t.Context(), directory, ActionReload))
	reloaded, err := LoadConfiguration(directory)
	require.NoError(t, err)
	require.Len(t, reloaded.Regions, len(running.Regions))

	next, err := PrepareRegion(t.Context(), directory, "sa", time.Millisecond)
	require.NoError(t, err)
	require.NoError(t, next.Save(GetNodeConfigPath(directory, "us-1")))
	reloaded, err = LoadConfiguration(directory)
	require.NoError(t, err)
	require.Equal(t, "sa", reloaded.Regions[len(running.Regions)].Name)
}
