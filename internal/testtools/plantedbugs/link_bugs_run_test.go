//go:build plantedbugs

package plantedbugs

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireTestFailures runs test once with each of bugs, in parallel subtests.
func requireTestFailures(t *testing.T, test unitTest, bugs []plantedBug) {
	if testing.Short() {
		t.Skip("-short selects sampleNames only")
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.Command("go", "test", "-overlay", writeOverlay(t, applySubstitutions(t, bug)), "-vet=off", "-timeout", "30m",
				"-run", "^"+test.name+"$", filepath.Join("../..", test.directory)).CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: "+test.name)
		})
	}
}

func TestScriptedRunsCatchLinkBugs(t *testing.T) {
	for testName, bugs := range linkBugs {
		requireTestFailures(t, unitTest{"testtools/sim", testName}, bugs)
	}
}

func TestUnitTestCatchesBug(t *testing.T) {
	for test, bugs := range unitBugs {
		requireTestFailures(t, test, bugs)
	}
}
