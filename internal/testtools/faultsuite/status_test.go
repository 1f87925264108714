//go:build faultsuite

package faultsuite

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireCleanStatus requires that no output of runStatus matches forbiddenPatterns, or lists a problem that a busy test machine cannot cause.
// Such a machine causes slow nodes and elections. An election must end within waitTimeout.
func requireCleanStatus(t *testing.T, runStatus func() string, forbiddenPatterns ...string) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		output := runStatus()
		for _, pattern := range forbiddenPatterns {
			require.NotRegexp(t, pattern, output)
		}
		_, problems, _ := strings.Cut(output, "PROBLEM\n")
		for row := range strings.Lines(problems) {
			require.Regexp(t, `the machine is slow|has the role candidate`, row, output)
		}
		if !strings.Contains(problems, "has the role") {
			return
		}
		require.True(t, time.Now().Before(deadline), "an election has not ended within %v: %s", waitTimeout, output)
	}
}
