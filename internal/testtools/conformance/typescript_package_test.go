//go:build conformance

package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestTypeScriptPackage runs docs/typescript.md in a project outside the checkout. It builds the package in a copy, so that it changes
// no file of a running driver.
func TestTypeScriptPackage(t *testing.T) {
	if !slices.Contains(languages, "typescript") {
		t.Skip("-languages omits typescript")
	}
	page, err := os.ReadFile(filepath.Join(moduleRoot, "docs/typescript.md"))
	require.NoError(t, err)
	getBlock := func(language string) string {
		return regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindStringSubmatch(string(page))[1]
	}
	checkout, err := filepath.Abs(moduleRoot)
	require.NoError(t, err)
	project, copied := t.TempDir(), t.TempDir()
	runScript := func(script string) string {
		command := exec.CommandContext(t.Context(), "bash", "-eo", "pipefail", "-c", script)
		command.Dir = project
		command.Env = append(os.Environ(), "CHECKOUT="+checkout, "ESCROWDB="+copied, "npm_config_prefer_offline=true", "npm_config_audit=false")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.NoError(t, os.WriteFile(filepath.Join(project, "package.json"), []byte(`{"type": "module"}`), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(project, "cards.ts"), []byte(getBlock("ts")), 0o600))
	runScript(`tar -c -C "$CHECKOUT" --exclude={node_modules,dist,build,generated} api clients/typescript | tar -x -C "$ESCROWDB"`)
	runScript(getBlock("sh"))
	runScript(`rm -r "$ESCROWDB/clients" && "$CHECKOUT/clients/typescript/node_modules/.bin/tsc" --strict --module nodenext --target es2022 cards.ts`)
	require.Equal(t, getBlock("text"), runScript("timeout 60 node cards.js "+startCluster(t).getApplicationEndpointsPath()))
}
