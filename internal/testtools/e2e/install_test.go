//go:build external

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/operator/provision"
)

// TestInstallFromGitURL runs the commands of docs/deployment.md and docs/sdk.md on the last commit. It needs git.
func TestInstallFromGitURL(t *testing.T) {
	repository, err := filepath.Abs(moduleRoot)
	require.NoError(t, err)
	directory, cluster := t.TempDir(), getSharedCluster(t)
	runScript := func(script string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), "sh", "-ec", script)
		command.Dir = directory
		command.Env = append(os.Environ(), "GOWORK=off", "GOBIN="+filepath.Join(directory, "bin"), "URL=file://"+repository,
			"PROGRAM="+filepath.Join(repository, "internal/testtools/e2e/testdata/application.go"),
			"ENDPOINTS="+provision.GetApplicationEndpointsPath(cluster.directory))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	runScript(`git clone "$URL" escrowdb && go install -C escrowdb ./cmd/escrowdb`)

	require.Contains(t, runScript(`mkdir application && cd application && cp "$PROGRAM" main.go
		go mod init application.example/payments
		go mod edit -require woodhaven.example/escrowdb@v0.0.0 -replace woodhaven.example/escrowdb=../escrowdb
		go mod tidy
		go run . "$ENDPOINTS"`), "confirmed, balance 1250")

	// The binary must need nothing from the checkout.
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "escrowdb")))
	discardSharedCluster(t)
	require.Contains(t, runScript(`bin/escrowdb completion bash`), "__start_escrowdb")
	require.Contains(t, runScript(`bin/escrowdb demo`), "Audit passed")
}
