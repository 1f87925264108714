package e2e

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

const (
	// operationTimeout bounds each wait. It is far above any normal duration, so it only turns a hang into a failure.
	operationTimeout = time.Minute
	pollInterval     = 50 * time.Millisecond
	moduleRoot       = "../../.."
)

var (
	regions       = []string{"us", "eu", "sa", "ap", "af"}
	workDirectory string
	sharedCluster *devCluster
	idCounter     atomic.Int64
)

// TestMain keeps the logs and disks of the failed tests.
func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		return
	}
	var err error
	if workDirectory, err = os.MkdirTemp("", "escrowdb-e2e-"); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	exitCode := longtests.RunExclusively(m, "../longtests")
	if err = stopSharedCluster(); err == nil && exitCode == 0 {
		err = os.RemoveAll(workDirectory)
	}
	if err != nil || exitCode != 0 {
		fmt.Printf("logs and disks are in %s; cleanup error: %v\n", workDirectory, err)
		os.Exit(1)
	}
}

// listSources makes a cached result of the tests depend on all sources. The test cache does not see the inputs of a go command that a
// test runs. It does see the directories that a test lists.
func listSources() error {
	for _, directory := range []string{"api", "client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(moduleRoot, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	return nil
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if err := listSources(); err != nil {
		return "", err
	}
	path := filepath.Join(workDirectory, "escrowdb")
	if output, err := exec.Command("go", "build", "-o", path, moduleRoot+"/cmd/escrowdb").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	path, err := buildBinary()
	require.NoError(t, err)
	command := exec.Command(path, arguments...)
	command.SysProcAttr = devcluster.NewChildAttributes()
	return command
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), operationTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(operationTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// newID returns an account or payment ID that no other test uses.
func newID(region string) string { return fmt.Sprintf("%s.e2e-%d", region, idCounter.Add(1)) }

// devCluster is an `escrowdb dev` process with the default topology.
type devCluster struct {
	directory string
	// executable, if set, runs dev instead of the binary under test.
	executable string
	command    *exec.Cmd
	exited     chan struct{}
	endpoints  *client.Endpoints
	clients    devcluster.Clients
}

// getSharedCluster returns a running cluster without faults. Tests use it one at a time, and undo their faults.
// A failed test's cluster is not reused.
func getSharedCluster(t *testing.T) *devCluster {
	t.Cleanup(func() {
		if t.Failed() && sharedCluster != nil {
			t.Logf("logs and disks are in %s", sharedCluster.directory)
			require.NoError(t, stopSharedCluster())
		}
	})
	if sharedCluster == nil {
		directory, err := os.MkdirTemp(workDirectory, "cluster-")
		require.NoError(t, err)
		sharedCluster = &devCluster{directory: directory}
		sharedCluster.startProcesses(t)
	}
	return sharedCluster
}

func stopSharedCluster() error {
	cluster := sharedCluster
	sharedCluster = nil
	if cluster == nil || cluster.command == nil {
		return nil
	}
	return cluster.stopProcesses(syscall.SIGKILL)
}

// discardSharedCluster stops the shared cluster, and deletes its directory once t has passed.
func discardSharedCluster(t *testing.T) {
	if sharedCluster != nil {
		removeUnlessFailed(t, sharedCluster.directory)
	}
	require.NoError(t, stopSharedCluster())
}

// removeUnlessFailed deletes directory at the end of t. The clusters of a whole run would take 9 GB.
func removeUnlessFailed(t *testing.T, directory string) {
	t.Cleanup(func() {
		if !t.Failed() {
			_ = os.RemoveAll(directory) // TestMain reports a directory that cannot be deleted.
		}
	})
}

// startProcesses creates or resumes the cluster, and waits for its endpoints file. Any other cluster than the shared one makes
// its test a long one. It first stops the shared cluster, which takes most of a core even while it is idle.
func (c *devCluster) startProcesses(t *testing.T, flags ...string) {
	if c != sharedCluster {
		longtests.SkipUnlessTimeoutSuffices(t)
		discardSharedCluster(t)
	}
	endpointsPath, logPath := devcluster.GetEndpointsPath(c.directory), filepath.Join(c.directory, "dev.log")
	require.NoError(t, os.RemoveAll(endpointsPath))
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	defer logFile.Close()
	command, exited := newCommand(t, "dev", "--data-dir", c.directory, "--base-port", "0"), make(chan struct{})
	command.Path, command.Args = cmp.Or(c.executable, command.Path), append(command.Args, flags...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr.Setpgid = true
	require.NoError(t, command.Start())
	c.command, c.exited = command, exited
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	waitUntil(t, "dev writes endpoints.json", func() bool {
		select {
		case <-exited:
			output, _ := os.ReadFile(logPath)
			t.Fatalf("dev exited with %v:\n%s", command.ProcessState, output)
		default:
		}
		c.endpoints, err = client.LoadEndpoints(endpointsPath)
		return err == nil
	})
	c.clients, err = devcluster.NewClients(c.endpoints, client.Options{Timeout: operationTimeout})
	require.NoError(t, err)
}

// stopProcesses sends SIGKILL to dev and all its nodes at once, or any other signal to dev alone.
func (c *devCluster) stopProcesses(signal syscall.Signal) error {
	target := c.command.Process.Pid
	if signal == syscall.SIGKILL {
		target = -target
	}
	select {
	case <-c.exited:
	default:
		if err := syscall.Kill(target, signal); err != nil {
			return err
		}
	}
	select {
	case <-c.exited:
	case <-time.After(operationTimeout):
		return fmt.Errorf("dev did not exit within %v of %v", operationTimeout, signal)
	}
	var exitError error
	if signal != syscall.SIGKILL && !c.command.ProcessState.Success() {
		exitError = fmt.Errorf("dev exited with %v", c.command.ProcessState)
	}
	c.command = nil
	return errors.Join(exitError, c.clients.Close())
}

// applyFault runs `escrowdb fault` with the words of action.
func (c *devCluster) applyFault(t *testing.T, action string) {
	t.Helper()
	output, err := newCommand(t, append([]string{"fault", "--data-dir", c.directory}, strings.Fields(action)...)...).CombinedOutput()
	require.NoError(t, err, "fault %s: %s", action, output)
}

func (c *devCluster) waitForConvergence(t *testing.T) *pb.Audit {
	t.Helper()
	audit, err := c.clients.WaitForConvergence(newContext(t))
	require.NoError(t, err)
	return audit
}

// requireBalances waits for convergence, and checks the balances in every region.
func (c *devCluster) requireBalances(t *testing.T, expectedBalances map[string]int64) *pb.Audit {
	t.Helper()
	audit := c.waitForConvergence(t)
	require.NoError(t, c.clients.CheckBalances(newContext(t), expectedBalances))
	return audit
}
