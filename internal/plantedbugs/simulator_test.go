//go:build plantedbugs

package plantedbugs

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

var seedCount = flag.Int("seeds", 1000, "number of seeds within which each bug must be caught")

// buildSimulator builds escrowsim with the files in contents replaced.
func buildSimulator(t *testing.T, contents map[string]string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "escrowsim")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", executable, "../../cmd/escrowsim").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

// findFailure runs seeds in ascending order, and returns the first that fails, with its message.
func findFailure(t *testing.T, executable string, arguments []string) (seed int, message string) {
	command := exec.Command(executable, append(arguments, "--workers", "1", "--seeds", strconv.Itoa(*seedCount))...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }() // The remaining seeds do not matter.
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), "seed %d FAILED:", &seed); err == nil {
			return seed, lines.Text()
		}
	}
	t.Fatalf("none of %d seeds caught the bug", *seedCount)
	return 0, ""
}

func TestSimulatorCatchesBug(t *testing.T) {
	unmodified := buildSimulator(t, nil)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			var arguments []string
			if bug.faults != "" {
				arguments = []string{"--faults", bug.faults}
			}
			seed, message := findFailure(t, buildSimulator(t, applySubstitutions(t, bug)), arguments)
			t.Logf("%s: %.200s", bug.name, message)
			output, err := exec.Command(unmodified, append(arguments, "--seed", strconv.Itoa(seed))...).CombinedOutput()
			require.NoError(t, err, "seed %d fails without the bug too:\n%s", seed, output)
		})
	}
}
