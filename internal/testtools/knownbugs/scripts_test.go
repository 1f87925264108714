//go:build knownbugs

package knownbugs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const scriptTimeout = 10 * time.Minute

// TestOpenBugScripts runs each testdata/NAME.py. A script exits with 1 and prints "BUG" if its bug shows, exits with 0 if it does
// not, and with 2 after a harness error.
func TestOpenBugScripts(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "escrowdb")
	output, err := exec.Command("go", "build", "-o", binaryPath, "../../../cmd/escrowdb").CombinedOutput()
	require.NoError(t, err, "%s", output)
	paths, err := filepath.Glob("testdata/*.py")
	require.NoError(t, err)
	for _, path := range paths {
		bugName := strings.TrimSuffix(filepath.Base(path), ".py")
		t.Run(bugName, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, "python3", "-B", path)
			command.Env, command.WaitDelay = append(os.Environ(), "ESCROWDB_BINARY="+binaryPath, "PYTHONPATH=testdata/lib"), time.Second
			output, err := command.CombinedOutput()
			hasBug := command.ProcessState.ExitCode() == 1 && strings.Contains(string(output), "BUG")
			require.True(t, err == nil || hasBug, "harness error: %v\n%s", err, output)
			ExpectFailure(t, bugName, func(t require.TestingT) { require.False(t, hasBug, "%s", output) })
		})
	}
}
