//go:build conformance

package conformance

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/operator/provision"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

const (
	// waitTimeout is far above any normal duration, so it only turns a hang into a failure.
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	moduleRoot   = "../../.."
)

var (
	languageList  = flag.String("languages", "", "the clients to test, separated by commas (default: go and all of clients/)")
	languages     = []string{"go"}
	workDirectory string
	// The processes of the home region us. The other region is eu.
	gateways = []string{"us-gateway-1", "us-gateway-2", "us-gateway-3"}
	replicas = []string{"us-1", "us-2", "us-3", "us-witness"}
)

// TestMain keeps the logs, disks and records of a failed run.
func TestMain(m *testing.M) {
	flag.Parse()
	if err := buildPrograms(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	if m.Run() != 0 {
		fmt.Println("logs, disks and records are in", workDirectory)
		os.Exit(1)
	}
	_ = os.RemoveAll(workDirectory) // A leftover temporary directory does not affect the result.
}

func buildPrograms() error {
	directories, err := os.ReadDir(filepath.Join(moduleRoot, "clients"))
	if err != nil {
		return err
	}
	for _, directory := range directories {
		languages = append(languages, directory.Name())
	}
	if *languageList != "" {
		languages = strings.Split(*languageList, ",")
	}
	if workDirectory, err = os.MkdirTemp("", "escrowdb-conformance-"); err != nil {
		return err
	}
	commands := []*exec.Cmd{exec.Command("go", "build", "-o", workDirectory, moduleRoot+"/cmd/escrowdb", "./godriver")}
	for _, language := range languages {
		if language != "go" {
			commands = append(commands, exec.Command(getDriverPath(language), "build"))
		}
	}
	var builds errgroup.Group
	for _, command := range commands {
		builds.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", command, err, output)
			}
			return nil
		})
	}
	return builds.Wait()
}

func getDriverPath(language string) string {
	if language == "go" {
		return filepath.Join(workDirectory, "godriver")
	}
	return filepath.Join(moduleRoot, "clients", language, "conformance-driver")
}

// testCluster is a dev cluster of the regions us and eu, each with gateways.
type testCluster struct {
	*devcluster.Cluster
	directory string
	endpoints *client.Endpoints
	// references read the ledger for the checks. They send no token.
	references devcluster.Clients
}

func startCluster(t *testing.T) *testCluster {
	directory, err := os.MkdirTemp(workDirectory, t.Name()+"-")
	require.NoError(t, err)
	layout := topology.NewDefault()
	layout.Regions, layout.Links = layout.Regions[:2], layout.Links[:1]
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	c := &testCluster{directory: directory}
	c.Cluster, err = devcluster.Start(ctx, devcluster.Options{
		DataDirectory: directory, Executable: filepath.Join(workDirectory, "escrowdb"), BasePort: new(0), Topology: layout, GatewaysPerRegion: new(len(gateways)),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Stop()) })
	c.endpoints, err = c.WaitUntilReady(ctx)
	require.NoError(t, err)
	c.references, err = devcluster.NewClients(c.endpoints, client.Options{Timeout: waitTimeout, DisableConsistencyToken: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.references.Close()) })
	return c
}

func (c *testCluster) getApplicationEndpointsPath() string {
	return provision.GetApplicationEndpointsPath(c.directory)
}

// saveEndpoints returns the path of a copy of the endpoints, with the admin token, after edit.
func (c *testCluster) saveEndpoints(t *testing.T, edit func(*client.Endpoints)) string {
	endpoints, err := client.LoadEndpoints(devcluster.GetEndpointsPath(c.directory))
	require.NoError(t, err)
	edit(endpoints)
	path := filepath.Join(t.TempDir(), "endpoints.json")
	require.NoError(t, endpoints.Save(path))
	return path
}

func (c *testCluster) applyToNodes(t *testing.T, action string, names ...string) {
	for _, name := range names {
		require.NoError(t, c.ApplyFault(action, name))
	}
}

func (c *testCluster) runCommand(t *testing.T, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, filepath.Join(workDirectory, "escrowdb"), append(arguments, "--data-dir", c.directory)...).CombinedOutput()
	return string(output), err
}

// waitUntilReady waits until every node of us knows all leaders.
func (c *testCluster) waitUntilReady(t *testing.T) {
	waitUntil(t, "every node of us is ready", func() bool {
		for _, report := range c.references["us"].GetStatus(t.Context()) {
			if !report.Status.GetReady() {
				return false
			}
		}
		return true
	})
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// runForEachLanguage runs test concurrently for all languages, as subtests of a step, and ends t if one fails.
func runForEachLanguage(t *testing.T, step string, test func(t *testing.T, language string)) {
	var subtests sync.WaitGroup
	for _, language := range languages {
		subtests.Go(func() { t.Run(step+"/"+language, func(t *testing.T) { test(t, language) }) })
	}
	if subtests.Wait(); t.Failed() {
		t.FailNow()
	}
}
