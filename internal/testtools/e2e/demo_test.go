package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemoPassesAuditAndRemovesItsFiles(t *testing.T) {
	discardSharedCluster(t)
	temporaryDirectory, err := os.MkdirTemp(workDirectory, "demo-")
	require.NoError(t, err)
	command := newCommand(t, "demo")
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Logf("%s", output)
	require.Contains(t, string(output), "refused (rights_unavailable)")
	require.Contains(t, string(output), "Audit passed")
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
