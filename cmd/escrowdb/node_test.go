package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/replica"
)

func TestFormatExplainsAnInitializedDataDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	initializeCluster(t)
	const line = "node --config cluster/cluster.json --name us-1 --data-dir disks/us-1 --format"
	_, err := runCommandLine(t, line)
	require.NoError(t, err)

	_, err = runCommandLine(t, line)
	require.ErrorIs(t, err, replica.ErrAlreadyFormatted)
	require.ErrorContains(t, err, "or a start without --format, initialized --data-dir disks/us-1")
	require.ErrorContains(t, err, "has ever been ready, keep the directory")
	require.ErrorContains(t, err, "delete their data directories, and run --format on each")
}

func TestNodeLogsItsFatalErrorAsJSON(t *testing.T) {
	t.Chdir(t.TempDir())
	initializeCluster(t)
	var log strings.Builder
	command := newRootCommand()
	command.SetErr(&log)
	command.SetArgs(strings.Fields("node --config cluster/cluster.json --name us-9 --data-dir disks/us-9"))
	err := command.ExecuteContext(t.Context())
	require.Error(t, err)
	printError(&log, err)

	var line struct{ Level, Error string }
	require.NoError(t, json.Unmarshal([]byte(log.String()), &line), log.String())
	require.Equal(t, "ERROR", line.Level)
	require.Contains(t, line.Error, `node name is "us-9"`)
}
