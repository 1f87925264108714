package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
)

func runCommandLine(t *testing.T, line string, extraArguments ...string) (string, error) {
	t.Helper()
	var output strings.Builder
	command := newRootCommand()
	command.SetOut(&output)
	command.SetErr(&output)
	command.SetArgs(append(strings.Fields(line), extraArguments...))
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

// initializeCluster runs init in the working directory, on a hosts file with a byte order mark and CRLF line endings.
func initializeCluster(t *testing.T) *config.Cluster {
	t.Helper()
	require.NoError(t, os.WriteFile("hosts.txt", []byte("\ufeffus 127.0.0.1 tls\r\nus 127.0.0.2 tls\r\nus 127.0.0.3 tls\r\n"), 0o600))
	_, err := runCommandLine(t, "init --hosts hosts.txt")
	require.NoError(t, err)
	cluster, err := config.Load("cluster/cluster.json")
	require.NoError(t, err)
	return cluster
}

func TestUnknownSubcommandFails(t *testing.T) {
	for _, parent := range newRootCommand().Commands() {
		if parent.HasSubCommands() {
			_, err := runCommandLine(t, parent.Name()+" revok name")
			require.ErrorContains(t, err, `unknown command "revok"`, parent.Name())
		}
	}
}
