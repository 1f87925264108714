package deploy_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// By default, systemd leaves a unit failed after five starts in 10 s, even once the cause has ended.
func TestUnitRestartsANodeWithoutLimit(t *testing.T) {
	content, err := os.ReadFile("escrowdb@.service")
	require.NoError(t, err)
	settings, section := map[string]string{}, ""
	for line := range strings.Lines(string(content)) {
		if line = strings.TrimSpace(line); strings.HasPrefix(line, "[") {
			section = line
		} else if key, value, found := strings.Cut(line, "="); found {
			settings[section+key] = value
		}
	}
	require.Equal(t, "0", settings["[Unit]StartLimitIntervalSec"])
	require.Equal(t, "on-failure", settings["[Service]Restart"])
	require.Equal(t, "1", settings["[Service]RestartSec"])
	require.Equal(t, "3", settings["[Service]RestartPreventExitStatus"])
}
