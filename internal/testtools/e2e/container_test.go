//go:build external

package e2e

import (
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// restartNodes calls prepare between the stop and the start.
func (d *deployment) restartNodes(prepare func(node string)) {
	for _, node := range deployedNodes {
		d.stopNode(node)
	}
	for _, node := range deployedNodes {
		prepare(node)
		d.startNode(node)
	}
	d.waitUntilReady()
}

func TestContainerWithReadOnlyConfigurationKeepsARevocation(t *testing.T) {
	const nobody = 65534
	d, isRoot := startDeployment(t), os.Getuid() == 0
	d.prepareNode = func(command *exec.Cmd) {
		if command.Env = []string{"GOMEMLIMIT=128MiB"}; isRoot {
			command.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		}
	}
	for _, path := range []string{workDirectory, d.directory} {
		require.NoError(t, os.Chmod(path, 0o711))
	}
	d.restartNodes(func(node string) {
		if isRoot {
			require.NoError(t, filepath.WalkDir(d.getPath(node), func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, nobody, nobody) }))
		}
		require.NoError(t, os.Chmod(d.getPath(node), 0o500))
		t.Cleanup(func() { require.NoError(t, os.Chmod(d.getPath(node), 0o700)) })
	})
	installed, err := os.ReadFile(d.getPath("us-1", "cluster.json"))
	require.NoError(t, err)

	d.requireCLI("account create us.alice --currency USD")
	kept, leaked := d.requireCLI("token create kept --scope read"), d.requireCLI("token create leaked --scope read")
	d.requireCLI("token revoke leaked")
	d.requireCLI("token revoke write")
	original, err := os.ReadFile(d.getPath("cluster", "credentials", "write.token"))
	require.NoError(t, err)
	d.restartNodes(func(string) {})
	for _, node := range d.endpoints.Regions["us"].Nodes {
		for token, expected := range map[string]int{
			kept: http.StatusOK, leaked: http.StatusUnauthorized, strings.TrimSpace(string(original)): http.StatusUnauthorized,
		} {
			statusCode, body := d.sendGet(node.HTTP+"/v1/accounts/us.alice", token)
			require.Equal(t, expected, statusCode, body)
		}
	}
	d.requireCLI("cluster wait")
	unchanged, err := os.ReadFile(d.getPath("us-1", "cluster.json"))
	require.NoError(t, err)
	require.Equal(t, installed, unchanged)
}

func TestSandboxWithoutOptionalSystemCalls(t *testing.T) {
	const calls = "sync_file_range,fallocate,fadvise64,preadv2"
	strace, err := exec.LookPath("strace")
	require.NoError(t, err)
	d := startDeployment(t)
	d.prepareNode = func(command *exec.Cmd) {
		// With -D, the node stays the child of this process.
		command.Path, command.Args = strace, append([]string{
			strace, "-D", "-f", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=" + calls, "-e", "inject=" + calls + ":error=ENOSYS",
		}, command.Args...)
	}
	d.restartNodes(func(string) {})
	accounts := []byte("id,currency,opening_balance,reference\n")
	for range 20000 {
		accounts = append(accounts, newID("us")+",USD,1,"+strings.Repeat("x", 100)+"\n"...)
	}
	require.NoError(t, os.WriteFile(d.getPath("accounts.csv"), accounts, 0o600))
	d.requireCLI("import accounts.csv")
	for _, node := range deployedNodes {
		d.stopNode(node)
		output, err := os.ReadFile(d.getPath(node + ".log"))
		require.NoError(t, err)
		require.NotContains(t, string(output), "function not implemented")
	}
}
