//go:build plantedbugs

package plantedbugs

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScriptedRunsCatchLinkBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("-short selects sampleNames only")
	}
	for testName, bugs := range linkBugs {
		for _, bug := range bugs {
			t.Run(bug.name, func(t *testing.T) {
				t.Parallel()
				output, _ := exec.Command("go", "test", "-overlay", writeOverlay(t, applySubstitutions(t, bug)), "-vet=off", "-timeout", "30m",
					"-run", "^"+testName+"$", "../sim").CombinedOutput()
				require.Contains(t, string(output), "--- FAIL: "+testName)
			})
		}
	}
}
