//go:build external

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenAPITypeScriptGeneratesRequiredFields(t *testing.T) {
	c, directory := getSharedCluster(t), t.TempDir()
	runProgram(t, externalDirectory, nil, "node_modules/.bin/openapi-typescript",
		c.endpoints.Regions["us"].Nodes[0].HTTP+"/openapi.json", "--output", filepath.Join(directory, "schema.d.ts"))
	program, err := os.ReadFile(filepath.Join(externalDirectory, "api_types.ts"))
	require.NoError(t, err)
	programPath := filepath.Join(directory, "api_types.ts")
	require.NoError(t, os.WriteFile(programPath, program, 0o600))
	runProgram(t, externalDirectory, nil, "node_modules/.bin/tsc", "--strict", "--noEmit", programPath)
}

// TestProtocCompilesTheAPI runs the command of docs/integrating.md.
func TestProtocCompilesTheAPI(t *testing.T) {
	directory := t.TempDir()
	runProgram(t, moduleRoot, nil, "protoc", "-I", "api", "--fatal_warnings",
		"--python_out", directory, "--java_out", directory, "api/escrowdb/v1/ledger.proto")
	require.FileExists(t, filepath.Join(directory, "escrowdb/v1/ledger_pb2.py"))
}

func TestPromtoolAcceptsTheMetrics(t *testing.T) {
	c := getSharedCluster(t)
	c.requireConfirmed(t, newTransfer("us", c.openAccount(t, "eu", 100), c.openAccount(t, "us", 0), 100))
	for _, node := range c.endpoints.Regions["us"].Nodes {
		runProgram(t, moduleRoot, []string{"URL=" + node.HTTP}, "bash", "-o", "pipefail", "-c",
			`curl --fail --silent --show-error "$URL/metrics" | promtool check metrics`)
	}
}
