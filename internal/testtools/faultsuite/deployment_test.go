//go:build faultsuite

package faultsuite

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/porttest"
)

// deployment is a cluster from `escrowdb init`.
type deployment struct {
	t         *testing.T
	directory string
	processes map[string]*exec.Cmd
}

func (d *deployment) newCommand(ctx context.Context, line string) *exec.Cmd {
	command := exec.CommandContext(ctx, executable, strings.Fields(line)...)
	command.Dir, command.Env = d.directory, append(os.Environ(), "ESCROWDB_ENDPOINTS=cluster/endpoints.json")
	command.SysProcAttr = devcluster.NewChildAttributes()
	return command
}

func (d *deployment) run(format string, arguments ...any) string {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), waitTimeout)
	defer cancel()
	line := fmt.Sprintf(format, arguments...)
	output, err := d.newCommand(ctx, line).CombinedOutput()
	require.NoError(d.t, err, "%s:\n%s", line, output)
	return string(output)
}

func (d *deployment) installNode(name string) {
	require.NoError(d.t, os.CopyFS(filepath.Join(d.directory, name), os.DirFS(filepath.Join(d.directory, "cluster"))))
}

func getNodeLine(name string) string {
	return fmt.Sprintf("node --config %[1]s/cluster.json --name %[1]s --data-dir %[1]s/data", name)
}

func (d *deployment) startNode(name string) {
	command := d.newCommand(d.t.Context(), getNodeLine(name))
	require.NoError(d.t, command.Start())
	d.processes[name] = command
	d.t.Cleanup(func() { _ = command.Wait() })
}

func (d *deployment) killNode(name string) {
	require.NoError(d.t, d.processes[name].Process.Kill())
	require.Error(d.t, d.processes[name].Wait())
}

func TestDeployedClusterIsChangedAndRestored(t *testing.T) {
	t.Parallel()
	d, ports := &deployment{t: t, directory: t.TempDir(), processes: map[string]*exec.Cmd{}}, porttest.ListFreePorts(t, 13)
	const host = " --host us,127.0.0.1,peer_port=%d,http_port=%d,grpc_port=%d,zone="
	d.run("init"+host+"a"+host+"b"+host+"c --host us,127.0.0.1,witness,name=us-witness,peer_port=%d", ports[:10]...)
	for _, name := range listProcesses("us") {
		d.installNode(name)
		d.run("%s --format", getNodeLine(name))
		d.startNode(name)
	}
	d.run("account create us.alice --currency USD --opening-balance 100")

	// us-3 is down during the change, and the witness has no API. Both must get it from their peers.
	d.killNode("us-3")
	d.run("cluster add us-4 --region us --zone a --no-rebalance --config cluster/cluster.json"+
		" --peer-address 127.0.0.1:%d --http-address 127.0.0.1:%d --grpc-address 127.0.0.1:%d", ports[10:]...)
	d.installNode("us-4")
	d.startNode("us-4")
	d.startNode("us-3")
	d.run("cluster remove us-1")
	require.NoError(t, d.processes["us-1"].Wait(), "a removed node exits by itself")
	expected := d.run("cluster export")
	for _, name := range []string{"us-2", "us-3", "us-4", "us-witness"} {
		require.Eventually(t, func() bool {
			stored, err := config.Load(filepath.Join(d.directory, name, "cluster.json"))
			return err == nil && string(stored.Encode()) == expected
		}, waitTimeout, 10*time.Millisecond, name)
	}

	d.run("backup --region us archive")
	d.killNode("us-2")
	d.run("withdraw us.alice 30")
	for _, name := range []string{"us-3", "us-4", "us-witness"} {
		d.killNode(name)
	}
	d.run("salvage --config us-4/cluster.json us-4/data salvaged")
	d.run("restore us --config us-4/cluster.json --from archive --from salvaged --output restored --accept-data-loss")
	restored, err := config.Load(filepath.Join(d.directory, "restored", "cluster.json"))
	require.NoError(t, err)
	for _, node := range restored.IterateNodes() {
		home := filepath.Join(d.directory, node.Name)
		require.NoError(t, os.RemoveAll(filepath.Join(home, "data")))
		require.NoError(t, os.Rename(filepath.Join(d.directory, "restored", node.Name), filepath.Join(home, "data")))
		require.NoError(t, restored.Save(filepath.Join(home, "cluster.json")))
		require.NoError(t, os.RemoveAll(filepath.Join(home, "credentials")))
		require.NoError(t, os.CopyFS(filepath.Join(home, "credentials"), os.DirFS(filepath.Join(d.directory, "restored", "credentials"))))
		d.startNode(node.Name)
	}
	require.NoError(t, os.Rename(filepath.Join(d.directory, "restored", "endpoints.json"), filepath.Join(d.directory, "cluster", "endpoints.json")))
	require.Regexp(t, `"balance": ?"70"`, d.run("account get us.alice --json"))

	// A restored region can replace a disk like any other.
	d.run("cluster wait")
	d.killNode("us-2")
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "us-2", "data")))
	d.startNode("us-2")
	d.run("cluster wait")
}
